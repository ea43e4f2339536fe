#pragma once

#include <atomic>
#include <cstdint>
#include <string_view>

#include "base/errors.h"
#include "runtime/backoff.h"

namespace deed {

// A bound on the bytes that the handlers of all threads buffer.
class MemoryBudget {
 public:
  // `description` is a plural noun for error messages, and must outlive the budget.
  explicit MemoryBudget(uint64_t limit_bytes, std::string_view description = "HTTP bodies")
      : limit_bytes_(limit_bytes), description_(description) {}

  uint64_t GetUsedBytes() const { return used_bytes_; }

 private:
  friend class MemoryReservation;

  const uint64_t limit_bytes_;
  const std::string_view description_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

// A share of a budget, which returns to it on destruction.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() {
    if (bytes_ > 0) {  // Avoids a write to a cache line that all threads share.
      Shrink(bytes_);
    }
  }

  uint64_t size_bytes() const { return bytes_; }

  // Fails with kOverloaded, and changes nothing, if more than `max_percent` of the budget would be
  // in use.
  Status Grow(uint64_t bytes, uint64_t max_percent = 100) {
    if (budget_.used_bytes_.fetch_add(bytes) + bytes > budget_.limit_bytes_ * max_percent / 100) {
      budget_.used_bytes_ -= bytes;
      return MakeError(StatusCode::kOverloaded, "{} fill the limit of {} bytes",
                       budget_.description_, budget_.limit_bytes_);
    }
    bytes_ += bytes;
    return {};
  }

  // Repeats Grow until it succeeds or `timeout` has passed.
  Task<Status> WaitAndGrow(Runtime& runtime, uint64_t bytes, uint64_t max_percent,
                           Duration timeout) {
    const TimePoint deadline = runtime.GetTime() + timeout;
    Backoff backoff(runtime, 2ms, 50ms);
    while (true) {
      Status status = Grow(bytes, max_percent);
      if (status.ok() || !co_await backoff.Wait(deadline)) {
        co_return status;
      }
    }
  }

  // Grows or shrinks to `bytes`. Fails like Grow.
  Status Resize(uint64_t bytes) {
    if (bytes < bytes_) {
      Shrink(bytes_ - bytes);
    }
    return bytes > bytes_ ? Grow(bytes - bytes_) : Status();
  }

  void Shrink(uint64_t bytes) {
    bytes_ -= bytes;
    budget_.used_bytes_ -= bytes;
  }

 private:
  MemoryBudget& budget_;
  uint64_t bytes_ = 0;
};

}  // namespace deed
