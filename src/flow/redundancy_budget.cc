#include "flow/redundancy_budget.h"

#include <algorithm>

namespace deed {

void RedundancyBudget::RecordAnswer(size_t size_bytes) {
  spent_request_count_ = std::max(0.0, spent_request_count_ - tuning_.redundant_fraction);
  balance_bytes_ =
      std::min(balance_bytes_ + (tuning_.redundant_fraction * static_cast<double>(size_bytes)),
               static_cast<double>(tuning_.max_balance_bytes));
}

bool RedundancyBudget::TrySpend(size_t size_bytes) {
  const bool costs_bytes = size_bytes > tuning_.max_free_copy_bytes;
  if (spent_request_count_ + 1 > tuning_.max_hedge_burst || (costs_bytes && balance_bytes_ <= 0)) {
    return false;
  }
  spent_request_count_ += 1;
  balance_bytes_ -= costs_bytes ? static_cast<double>(size_bytes) : 0;
  return true;
}

}  // namespace deed
