#pragma once

#include "attempt/pool_access.h"
#include "deed/transaction.h"
#include "runtime/task.h"

namespace deed {

// Reads the segment that `outcome.evidence` names, and checks that its attempt id is the stated one
// and that it holds this operation's receipt, committed or refused as stated. Fails with kExpired
// if the segment was collected, and with kCorrupt if it contradicts `outcome`.
Task<Status> VerifyEvidence(PoolAccess& pool, Outcome outcome, TimePoint deadline);

}  // namespace deed
