#pragma once

#include "leader/log_session.h"

namespace deed {

// Logs the removal of the dropped parts of `session`, with one small record in flight (S37). Runs
// until it is cancelled.
Task<> PurgeDroppedParts(Runtime& runtime, LogSession& session, RetentionClock& retention);

// Purges in large records until nothing is left, or until `deadline`.
Task<> FinishPurges(Runtime& runtime, LogSession& session, RetentionClock& retention,
                    TimePoint deadline);

}  // namespace deed
