#pragma once

#include <algorithm>

namespace deed {

// Limits hedges and retransmissions to a fraction of the first transmissions, so that a slow store
// does not get more requests.
class RetryBudget {
 public:
  void RecordFirstTransmission() { balance_ = std::min(balance_ + 1, kMaxBalance); }

  bool TryWithdraw() {
    if (balance_ < kRetryCost) {
      return false;
    }
    balance_ -= kRetryCost;
    return true;
  }

 private:
  static constexpr int kRetryCost = 8;
  static constexpr int kMaxBalance = 16 * kRetryCost;

  int balance_ = kMaxBalance;
};

}  // namespace deed
