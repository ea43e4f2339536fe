#include "library/buffer_budget.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "library/node_thread.h"

namespace deed {

uint64_t BufferBudget::GetReservedBytes() const {
  const std::scoped_lock lock(mutex_);
  return non_blocking_bytes_ + large_bytes_;
}

void BufferBudget::Close() {
  const std::scoped_lock lock(mutex_);
  is_closed_ = true;
  NotifyFirstWaiter();
}

bool BufferBudget::TryReserve(PartClass part_class, uint64_t size) {
  const std::scoped_lock lock(mutex_);
  const bool is_large = part_class == PartClass::kLarge;
  if (!HasSpace(part_class, size) || (is_large && !waiters_.empty())) {
    return false;
  }
  (is_large ? large_bytes_ : non_blocking_bytes_) += size;
  return true;
}

Status BufferBudget::ReserveLarge(uint64_t size, TimePoint deadline) {
  std::unique_lock lock(mutex_);
  const auto waiter = waiters_.emplace(waiters_.end());
  const bool is_served = waiter->wait_until(lock, deadline, [&] {
    return is_closed_ || (waiter == waiters_.begin() && HasSpace(PartClass::kLarge, size));
  });
  waiters_.erase(waiter);
  NotifyFirstWaiter();
  if (is_closed_) {
    return MakeClosedError();
  }
  if (!is_served) {
    return MakeError(StatusCode::kOverloaded,
                     "timeout while waiting for {} bytes of buffer space; {} bytes are in use, and "
                     "buffer_limit_bytes is {}",
                     size, non_blocking_bytes_ + large_bytes_, limit_bytes_);
  }
  large_bytes_ += size;
  return {};
}

void BufferBudget::Release(bool is_large, uint64_t size, uint64_t kept_size) {
  const std::scoped_lock lock(mutex_);
  (is_large ? large_bytes_ : non_blocking_bytes_) -= size;
  non_blocking_bytes_ += kept_size;
  NotifyFirstWaiter();
}

bool BufferBudget::HasSpace(PartClass part_class, uint64_t size) const {
  // Every other byte that large parts may use raises their rate on a store with latency.
  constexpr uint64_t kMaxNonBlockingReserveBytes = uint64_t{64} << 20;
  const uint64_t large_limit =
      limit_bytes_ - std::min(limit_bytes_ / 4, kMaxNonBlockingReserveBytes);
  if (part_class == PartClass::kLarge) {
    return large_bytes_ == 0 || non_blocking_bytes_ + large_bytes_ + size <= large_limit;
  }
  const uint64_t headroom = part_class == PartClass::kMedium ? (limit_bytes_ - large_limit) / 4 : 0;
  return non_blocking_bytes_ + std::min(large_bytes_, large_limit) + size <=
         limit_bytes_ - headroom;
}

void BufferBudget::NotifyFirstWaiter() {
  if (!waiters_.empty()) {
    waiters_.front().notify_one();
  }
}

BufferReservation::BufferReservation(BufferReservation&& other) noexcept
    : budget_(std::move(other.budget_)),
      size_(std::exchange(other.size_, 0)),
      is_large_(other.is_large_) {}

BufferReservation& BufferReservation::operator=(BufferReservation&& other) noexcept {
  std::swap(budget_, other.budget_);
  std::swap(size_, other.size_);
  std::swap(is_large_, other.is_large_);
  return *this;
}

bool BufferReservation::TryGrow(PartClass part_class, uint64_t size) {
  DEED_CHECK(is_large_ == (part_class == PartClass::kLarge) && size >= size_);
  if (!budget_->TryReserve(part_class, size - size_)) {
    return false;
  }
  size_ = size;
  return true;
}

Status BufferReservation::WaitForLarge(uint64_t size, TimePoint deadline) {
  DEED_CHECK(!is_large_);
  DEED_RETURN_IF_ERROR(budget_->ReserveLarge(size, deadline));
  Shrink(0);
  size_ = size;
  is_large_ = true;
  return {};
}

BufferReservation BufferReservation::Split(uint64_t size) {
  BufferReservation part(budget_);
  part.size_ = std::min(size, size_);
  part.is_large_ = is_large_;
  size_ -= part.size_;
  return part;
}

void BufferReservation::Shrink(uint64_t size) {
  size = std::min(size, size_);
  if (size_ > 0) {
    budget_->Release(is_large_, size_, size);
  }
  size_ = size;
  is_large_ = false;
}

}  // namespace deed
