#pragma once

#include "leader/epoch_tracker.h"
#include "leader/log_session.h"

namespace deed {

// Logs the end of the views of `session` that expire or are erased, and the removal of the parts
// that only they retained (S66, S68). Runs until it is cancelled.
Task<> MaintainViews(Runtime& runtime, LogSession& session, const EpochTracker& epochs);

// Does the same work, and returns once none is due, or at `deadline`.
Task<> FinishViewMaintenance(Runtime& runtime, LogSession& session, const EpochTracker& epochs,
                             TimePoint deadline);

}  // namespace deed
