#pragma once

#include <algorithm>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// The progress of one request. Its transport records it, and its sender decides from it whether a
// second copy could help. Both run on one thread.
class TransferProgress {
 public:
  // The transport ends the request at GetStallTime(`timeout`).
  TransferProgress(TimePoint start_time, Duration timeout)
      : start_time_(start_time), last_progress_time_(start_time), timeout_(timeout) {}

  // `byte_count` is the total that the server has acknowledged or sent. `is_mid_body` is true if a
  // part of the request or of the response is still to come, and false while the server computes.
  void Record(TimePoint time, uint64_t byte_count, bool is_mid_body) {
    if (byte_count > byte_count_) {
      byte_count_ = byte_count;
      last_progress_time_ = time;
      is_mid_body_ = is_mid_body;
    }
  }

  // Returns the time at which the request counts as stalled, unless it makes progress before. A
  // reply to a request without a body is expected within `reply_delay`. A slow transfer gets more
  // time, because it advances in bursts and its last bytes wait in the buffers of proxies.
  TimePoint GetStallTime(Duration reply_delay) const {
    return last_progress_time_ + reply_delay + std::min(GetTransferTime(), kMaxBufferDrainTime) +
           (is_mid_body_ ? kMaxBurstInterval : Duration::zero());
  }

  TimePoint GetTimeoutTime() const { return GetStallTime(timeout_); }

  // Returns the time from the start to the last progress.
  Duration GetTransferTime() const { return last_progress_time_ - start_time_; }
  bool is_mid_body() const { return is_mid_body_; }
  uint64_t byte_count() const { return byte_count_; }

 private:
  static constexpr Duration kMaxBurstInterval = 2s;
  static constexpr Duration kMaxBufferDrainTime = 30s;

  TimePoint start_time_;
  TimePoint last_progress_time_;
  Duration timeout_;
  uint64_t byte_count_ = 0;
  bool is_mid_body_ = false;
};

}  // namespace deed
