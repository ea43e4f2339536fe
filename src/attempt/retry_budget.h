#pragma once

#include <algorithm>

namespace deed {

// Limits hedges and retransmissions to a fraction of the first transmissions, so that a slow store
// does not get more requests.
class RetryBudget {
 public:
  // Each `retry_cost` first transmissions pay for one more.
  explicit RetryBudget(int retry_cost) : retry_cost_(retry_cost) {}

  void RecordFirstTransmission() { balance_ = std::min(balance_ + 1, kMaxBurst * retry_cost_); }

  bool TryWithdraw() {
    if (balance_ < retry_cost_) {
      return false;
    }
    balance_ -= retry_cost_;
    return true;
  }

 private:
  static constexpr int kMaxBurst = 16;

  int retry_cost_;
  int balance_ = kMaxBurst * retry_cost_;
};

}  // namespace deed
