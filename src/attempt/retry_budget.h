#pragma once

#include <algorithm>

namespace deed {

// Limits hedges and retransmissions to a fraction of the first transmissions, so that a slow store
// does not get more requests.
class RetryBudget {
 public:
  // Each `retry_cost` first transmissions pay for one more.
  explicit RetryBudget(int retry_cost, int max_burst = 16)
      : retry_cost_(retry_cost), max_balance_(max_burst * retry_cost) {}

  void RecordFirstTransmission() { balance_ = std::min(balance_ + 1, max_balance_); }

  bool TryWithdraw() {
    if (balance_ < retry_cost_) {
      return false;
    }
    balance_ -= retry_cost_;
    return true;
  }

 private:
  int retry_cost_;
  int max_balance_;
  int balance_ = max_balance_;
};

}  // namespace deed
