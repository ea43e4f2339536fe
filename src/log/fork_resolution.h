// A process whose memory was restored writes its first segments before it can know that its earlier
// run has used their slots. With copies, the store may then hold two versions of one slot, and only
// this process knows which of them was never acknowledged (S29).
#pragma once

#include "log/log_writer.h"

namespace deed {

// Requires that `writer` has ended. If another version of one of its unanswered segments is stored,
// fences the log, and replaces that segment and its successors with seals.
Task<Status> WithdrawForkedSegments(PoolAccess& pool, LogWriter& writer);

}  // namespace deed
