// Accounting of the file bytes that uploads buffer. Thread-safe.
#pragma once

#include <condition_variable>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>

#include "deed/status.h"
#include "runtime/runtime.h"

namespace deed {

// Each class may fill a smaller share of the limit than the one before, so none starves a class of
// smaller parts.
enum class PartClass {
  kSmall,   // Up to kSmallPartBytes.
  kMedium,  // Up to kNonBlockingPartBytes.
  kLarge,
};

inline constexpr uint64_t kSmallPartBytes = uint64_t{256} << 10;

// Only large parts wait, in arrival order, and a waiter holds no bytes of class kLarge. The first
// waiter is served whenever no such bytes are reserved, even beyond the limit. So waiters cannot
// deadlock, and the total exceeds the limit by at most one writer's reservation.
class BufferBudget {
 public:
  explicit BufferBudget(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  uint64_t GetReservedBytes() const;

  // Ends all waits, present and future, with kUnavailable.
  void Close();

 private:
  friend class BufferReservation;

  bool TryReserve(PartClass part_class, uint64_t size);
  Status ReserveLarge(uint64_t size, TimePoint deadline);
  void Release(bool is_large, uint64_t size, uint64_t kept_size);

  // These require `mutex_`.
  bool HasSpace(PartClass part_class, uint64_t size) const;
  void NotifyFirstWaiter();

  const uint64_t limit_bytes_;
  mutable std::mutex mutex_;
  uint64_t non_blocking_bytes_ = 0;
  uint64_t large_bytes_ = 0;
  bool is_closed_ = false;
  std::list<std::condition_variable> waiters_;
};

// Bytes of a budget, which are returned on destruction. A reservation that is not empty grows
// either in class kLarge or in the other classes.
class BufferReservation {
 public:
  explicit BufferReservation(std::shared_ptr<BufferBudget> budget) : budget_(std::move(budget)) {}
  BufferReservation(BufferReservation&& other) noexcept;
  BufferReservation& operator=(BufferReservation&& other) noexcept;
  ~BufferReservation() { Shrink(0); }

  uint64_t size() const { return size_; }
  bool is_large() const { return is_large_; }

  // Raises the size to `size`. Returns false if that would have to wait.
  bool TryGrow(PartClass part_class, uint64_t size);

  // Replaces this reservation, which must not be large and stays during the wait, with `size`
  // bytes of class kLarge. Fails with kOverloaded at `deadline`.
  Status WaitForLarge(uint64_t size, TimePoint deadline);

  // Moves up to `size` bytes to a new reservation.
  BufferReservation Split(uint64_t size);

  // Lowers the size to at most `size`, and takes the rest out of class kLarge.
  void Shrink(uint64_t size);

 private:
  std::shared_ptr<BufferBudget> budget_;
  uint64_t size_ = 0;
  bool is_large_ = false;
};

}  // namespace deed
