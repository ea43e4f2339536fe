// The obvious alternative to ownership logs: one object per file, then one conditional write of the
// manifest under the part's name. It has no transactions, so it only publishes.
#pragma once

#include <string>
#include <vector>

#include "attempt/attempt.h"
#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed::alternatives {

enum class RetryMode {
  kProven,  // The product's resolver: attempt ids, read-backs, hedges and a retry budget.
  kNaive,   // As an S3 SDK does: resend after an error or a timeout, and take 412 for a conflict.
};

// Returns the outcome of the write of the name.
Task<AttemptOutcome> PublishPart(PoolAccess& pool, RetryMode mode, std::string name,
                                 std::vector<std::string> files, TimePoint deadline);

}  // namespace deed::alternatives
