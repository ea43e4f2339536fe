#pragma once

#include <atomic>
#include <cstdint>

#include "base/errors.h"
#include "runtime/backoff.h"

namespace deed {

// A bound on the bytes that the handlers of all threads buffer.
class MemoryBudget {
 public:
  explicit MemoryBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  uint64_t GetUsedBytes() const { return used_bytes_; }

 private:
  friend class MemoryReservation;

  const uint64_t limit_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

// A share of a budget, which returns to it on destruction.
class MemoryReservation {
 public:
  explicit MemoryReservation(MemoryBudget& budget) : budget_(budget) {}
  MemoryReservation(const MemoryReservation&) = delete;
  MemoryReservation& operator=(const MemoryReservation&) = delete;
  ~MemoryReservation() { budget_.used_bytes_ -= bytes_; }

  // Fails with kOverloaded, and changes nothing, if more than `max_percent` of the budget would be
  // in use.
  Status Grow(uint64_t bytes, uint64_t max_percent = 100) {
    if (budget_.used_bytes_.fetch_add(bytes) + bytes > budget_.limit_bytes_ * max_percent / 100) {
      budget_.used_bytes_ -= bytes;
      return MakeError(StatusCode::kOverloaded, "HTTP bodies fill the limit of {} bytes",
                       budget_.limit_bytes_);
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

  void Shrink(uint64_t bytes) {
    bytes_ -= bytes;
    budget_.used_bytes_ -= bytes;
  }

 private:
  MemoryBudget& budget_;
  uint64_t bytes_ = 0;
};

}  // namespace deed
