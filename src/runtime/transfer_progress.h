#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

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
  TimePoint last_progress_time() const { return last_progress_time_; }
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

// The progress of a body over all of its transmissions. Only the one that has advanced furthest
// counts, so retransmissions to a store that keeps failing are no progress.
class BodyProgress {
 public:
  void AddTransmission(std::shared_ptr<const TransferProgress> transmission) {
    const TransferProgress* furthest = FindFurthest();
    std::erase_if(transmissions_, [&](const auto& other) {
      return other.use_count() == 1 && other.get() != furthest;
    });
    transmissions_.push_back(std::move(transmission));
  }

  // Returns the time until which the body counts as making progress.
  TimePoint GetStallTime() const {
    const TransferProgress* furthest = FindFurthest();
    return furthest == nullptr || furthest->byte_count() == 0
               ? TimePoint::min()
               : furthest->GetStallTime(Duration::zero());
  }

  // Returns the last time at which the body has advanced, or the least time if it has not begun.
  TimePoint GetProgressTime() const {
    const TransferProgress* furthest = FindFurthest();
    return furthest == nullptr || furthest->byte_count() <= kMaxHeadBytes
               ? TimePoint::min()
               : furthest->last_progress_time();
  }

 private:
  // A transport also counts the head of a request, which a store that hangs still acknowledges.
  static constexpr uint64_t kMaxHeadBytes = uint64_t{8} << 10;

  const TransferProgress* FindFurthest() const {
    const auto furthest =
        std::ranges::max_element(transmissions_, {}, &TransferProgress::byte_count);
    return furthest == transmissions_.end() ? nullptr : furthest->get();
  }

  std::vector<std::shared_ptr<const TransferProgress>> transmissions_;
};

using UploadProgress = BodyProgress;

}  // namespace deed
