#pragma once

#include <absl/cleanup/cleanup.h>

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace deed {

// Counts the running requests of a server, so that a shutdown can wait for them. Thread-safe.
class RequestTracker {
 public:
  // The request counts until the result is destroyed.
  [[nodiscard]] auto TrackRequest() {
    ++active_count_;
    return absl::Cleanup([this] {
      if (--active_count_ == 0 && is_draining_) {
        const std::lock_guard lock(mutex_);
        request_ended_.notify_all();
      }
    });
  }

  uint64_t GetActiveCount() const { return active_count_; }

  // A tracked request must not start any work if this returns true.
  bool IsDraining() const { return is_draining_; }

  // Waits for the running requests to end. Returns false if `timeout` passes first.
  bool Drain(std::chrono::milliseconds timeout) {
    is_draining_ = true;
    std::unique_lock lock(mutex_);
    return request_ended_.wait_for(lock, timeout, [this] { return active_count_ == 0; });
  }

 private:
  std::atomic<uint64_t> active_count_ = 0;
  std::atomic<bool> is_draining_ = false;
  std::mutex mutex_;
  std::condition_variable request_ended_;
};

}  // namespace deed
