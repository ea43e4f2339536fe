#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>

namespace deed {

// Limits hedges and retransmissions to a fraction of the first transmissions, so that a slow store
// does not get more requests. The same fraction applies to their bytes, because the large requests
// are the first to be late on a full link.
class RetryBudget {
 public:
  // Each `retry_cost` first transmissions pay for one more.
  explicit RetryBudget(int retry_cost, int max_burst = 16)
      : retry_cost_(retry_cost), max_balance_(max_burst * retry_cost) {}

  void RecordFirstTransmission(size_t size_bytes) {
    balance_ = std::min(balance_ + 1, max_balance_);
    byte_balance_ =
        std::min(byte_balance_ + (static_cast<int64_t>(size_bytes) / retry_cost_), kMaxBurstBytes);
  }

  // The last copy may overdraw the bytes. A copy of at most kSmallBytes needs only the request.
  bool TryWithdraw(size_t size_bytes) {
    const bool is_small = size_bytes <= kSmallBytes;
    if (balance_ < retry_cost_ || (byte_balance_ <= 0 && !is_small)) {
      return false;
    }
    balance_ -= retry_cost_;
    byte_balance_ -= is_small ? 0 : static_cast<int64_t>(size_bytes);
    return true;
  }

 private:
  static constexpr int64_t kMaxBurstBytes = int64_t{8} << 20;
  static constexpr size_t kSmallBytes = size_t{4} << 10;

  int retry_cost_;
  int max_balance_;
  int balance_ = max_balance_;
  int64_t byte_balance_ = kMaxBurstBytes;
};

}  // namespace deed
