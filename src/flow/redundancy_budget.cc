#include "flow/redundancy_budget.h"

#include <algorithm>
#include <utility>

namespace deed {

void RedundancyBudget::RecordAnswer(size_t size_bytes) {
  spent_request_count_ = std::max(0.0, spent_request_count_ - tuning_.redundant_fraction);
  balance_bytes_ =
      std::min(balance_bytes_ + (tuning_.redundant_fraction * static_cast<double>(size_bytes)),
               static_cast<double>(tuning_.max_balance_bytes));
}

bool RedundancyBudget::TrySpend(TimePoint now, Purpose purpose, size_t size_bytes) {
  const double expired_count =
      tuning_.overdue_copies_per_second * ((now - std::exchange(update_time_, now)) / (1.0 * 1s));
  spent_request_count_ =
      std::min(spent_request_count_,
               std::max(spent_request_count_ - expired_count, tuning_.max_hedge_burst));
  if (purpose == Purpose::kHedge) {
    if (spent_request_count_ + 1 > tuning_.max_hedge_burst ||
        (balance_bytes_ <= 0 && size_bytes > tuning_.max_free_copy_bytes)) {
      return false;
    }
    spent_request_count_ += 1;
    balance_bytes_ -=
        size_bytes > tuning_.max_free_copy_bytes ? static_cast<double>(size_bytes) : 0;
    return true;
  }
  const double extra_count =
      purpose == Purpose::kOverdueBulk ? tuning_.extra_bulk_burst : tuning_.extra_control_burst;
  if (spent_request_count_ + 1 > tuning_.max_hedge_burst + extra_count) {
    return false;
  }
  spent_request_count_ += GetOverdueCost(size_bytes);
  return true;
}

void RedundancyBudget::Refund(int copy_count, size_t size_bytes) {
  spent_request_count_ =
      std::max(0.0, spent_request_count_ - (copy_count * GetOverdueCost(size_bytes)));
}

double RedundancyBudget::GetOverdueCost(size_t size_bytes) const {
  return static_cast<double>(
      std::min(1 + (size_bytes / tuning_.min_large_request_bytes), tuning_.max_overdue_copy_cost));
}

}  // namespace deed
