#include "runtime/memory_budget.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/errors.h"

namespace deed {
namespace {

struct ClassLimits {
  uint64_t headroom_unit_count = 0;
  uint64_t max_percent = 100;
  bool has_large_queue = false;
};

// By MemoryClass.
constexpr auto kClassLimits = std::to_array<ClassLimits>({{0, 100},
                                                          {1, 100},
                                                          {2, 33, true},
                                                          {2, 10},
                                                          {2, 33, true},
                                                          {2, 15, true},
                                                          {2, 33, true},
                                                          {2, 33, true},
                                                          {3, 45},
                                                          {3, 33, true},
                                                          {3, 33},
                                                          {4, kOpenFilesPercent},
                                                          {4, 100}});

// A reservation above this share of its class is large. The ordinary ones keep as much beside it.
constexpr uint64_t kOrdinaryShareDivisor = 4;

// Every other byte that large parts may use raises their rate on a store with latency.
constexpr uint64_t kMaxHeadroomUnitBytes = uint64_t{16} << 20;

// A shorter wait is the usual backpressure on a writer that is faster than the store.
constexpr Duration kShortageDelay = 200ms;

// This share of the limit is never lent, so that small requests cause no recall.
constexpr uint64_t kLoanMarginDivisor = 8;

}  // namespace

MemoryBudget::MemoryBudget(uint64_t limit_bytes, std::shared_ptr<RuntimeHandle> handle,
                           uint64_t cache_limit_bytes, uint64_t max_overdraft_bytes)
    : limit_bytes_(limit_bytes),
      shared_limit_bytes_(
          std::max(limit_bytes, cache_limit_bytes + limit_bytes / kLoanMarginDivisor)),
      max_overdraft_bytes_(max_overdraft_bytes),
      handle_(std::move(handle)) {
  const uint64_t headroom_unit_bytes = std::min(limit_bytes / 16, kMaxHeadroomUnitBytes);
  for (size_t index = 0; index < classes_.size(); ++index) {
    const ClassLimits& limits = kClassLimits.at(index);
    ClassState& state = classes_.at(index);
    state.max_total_bytes = limit_bytes - limits.headroom_unit_count * headroom_unit_bytes;
    state.max_class_bytes = std::min(state.max_total_bytes, limit_bytes * limits.max_percent / 100);
    if (limits.has_large_queue) {
      state.max_ordinary_bytes = state.max_class_bytes / kOrdinaryShareDivisor;
    }
  }
}

void MemoryBudget::ClassState::AddShare(uint64_t size) {
  reserved_bytes += size;
  large_bytes += IsLarge(size) ? size : 0;
}

void MemoryBudget::ClassState::RemoveShare(uint64_t size) {
  reserved_bytes -= size;
  large_bytes -= IsLarge(size) ? size : 0;
}

uint64_t MemoryBudget::GetReservedBytes() const {
  const std::scoped_lock lock(mutex_);
  return SumReservedBytes();
}

uint64_t MemoryBudget::GetMaxReservationBytes(MemoryClass memory_class) const {
  const uint64_t class_bytes = classes_.at(std::to_underlying(memory_class)).max_class_bytes;
  return class_bytes + std::min(max_overdraft_bytes_, UINT64_MAX - class_bytes);
}

uint64_t MemoryBudget::GetFailedTryCount(MemoryClass memory_class) const {
  const std::scoped_lock lock(mutex_);
  return classes_.at(std::to_underlying(memory_class)).failed_try_count;
}

Task<> MemoryBudget::WaitForShortage() {
  while (!has_shortage_.exchange(false)) {
    co_await shortage_reported_.Wait();
  }
}

uint64_t MemoryBudget::RecordLoan(uint64_t size) {
  const std::scoped_lock lock(mutex_);
  lent_bytes_ = size;
  const uint64_t withheld_bytes = SumReservedBytes() + limit_bytes_ / kLoanMarginDivisor;
  return shared_limit_bytes_ - std::min(shared_limit_bytes_, withheld_bytes);
}

Task<> MemoryBudget::WaitForRecall(TimePoint deadline) { co_await loan_recalled_.Wait(deadline); }

bool MemoryBudget::TryReplace(Share old_share, Share new_share, const Condition* waiter) {
  std::unique_lock lock(mutex_);
  ClassState& old_state = GetState(old_share.memory_class);
  ClassState& new_state = GetState(new_share.memory_class);
  if (const std::list<Condition>& queue = new_state.GetQueue(new_share.size);
      !queue.empty() && &queue.front() != waiter) {
    ++new_state.failed_try_count;
    return false;
  }
  old_state.RemoveShare(old_share.size);
  if (!HasSpace(new_state, new_share.size)) {
    old_state.AddShare(old_share.size);
    ++new_state.failed_try_count;
    return false;
  }
  new_state.AddShare(new_share.size);
  if (old_share.size > 0 || IsLoanExcessive()) {
    NotifyFirstWaiters(std::move(lock));
  }
  return true;
}

void MemoryBudget::Replace(Share old_share, Share new_share) {
  if (handle_->IsInherited()) {
    return;
  }
  std::unique_lock lock(mutex_);
  GetState(old_share.memory_class).RemoveShare(old_share.size);
  GetState(new_share.memory_class).AddShare(new_share.size);
  NotifyFirstWaiters(std::move(lock));
}

void MemoryBudget::Divide(Share share, uint64_t size) {
  ClassState& state = GetState(share.memory_class);
  if (!state.IsLarge(share.size) || handle_->IsInherited()) {
    return;
  }
  std::unique_lock lock(mutex_);
  state.RemoveShare(share.size);
  state.AddShare(size);
  state.AddShare(share.size - size);
  NotifyFirstWaiters(std::move(lock));
}

Task<bool> MemoryBudget::WaitAndReplace(Share old_share, Share new_share, Runtime& runtime,
                                        TimePoint deadline) {
  std::list<Condition>& waiters = GetState(new_share.memory_class).GetQueue(new_share.size);
  std::unique_lock lock(mutex_);
  const auto waiter = waiters.emplace(waiters.end());
  ++waiter_count_;
  lock.unlock();
  const absl::Cleanup leave_queue = [&] {
    lock.lock();
    waiters.erase(waiter);
    --waiter_count_;
    NotifyFirstWaiters(std::move(lock));
  };
  const TimePoint shortage_time = runtime.GetTime() + kShortageDelay;
  while (!TryReplace(old_share, new_share, &*waiter)) {
    const TimePoint now = runtime.GetTime();
    if (now >= deadline) {
      co_return false;
    }
    if (now >= shortage_time) {
      ReportShortage();
    }
    // Only this thread changes the queue.
    co_await waiter->Wait(waiter == waiters.begin() ? std::min(deadline, now + kShortageDelay)
                                                    : deadline);
  }
  co_return true;
}

uint64_t MemoryBudget::SumReservedBytes() const {
  uint64_t total_bytes = 0;
  for (const ClassState& state : classes_) {
    total_bytes += state.reserved_bytes;
  }
  return total_bytes;
}

bool MemoryBudget::IsLoanExcessive() const {
  return lent_bytes_ > 0 && SumReservedBytes() + lent_bytes_ > shared_limit_bytes_;
}

bool MemoryBudget::HasSpace(const ClassState& state, uint64_t size) const {
  // An oversized reservation counts only up to the limit of its class, so it blocks no other class.
  uint64_t total_bytes = size;
  for (const ClassState& other : classes_) {
    total_bytes += std::min(other.reserved_bytes, other.max_class_bytes);
  }
  if (state.reserved_bytes + size <= state.max_class_bytes &&
      total_bytes <= state.max_total_bytes) {
    return true;
  }
  if (state.reserved_bytes == 0 && size <= state.max_class_bytes) {
    return true;
  }
  const uint64_t ordinary_bytes = state.reserved_bytes - state.large_bytes;
  const bool may_exceed_limits =
      state.IsLarge(size)
          ? state.large_bytes == 0
          : state.reserved_bytes == 0 ||
                (state.large_bytes > 0 && ordinary_bytes + size <= state.max_ordinary_bytes);
  uint64_t overdraft_bytes = 0;
  for (const ClassState& other : classes_) {
    const uint64_t class_bytes = other.reserved_bytes + (&other == &state ? size : 0);
    overdraft_bytes += class_bytes - std::min(class_bytes, other.max_class_bytes);
  }
  return may_exceed_limits && overdraft_bytes <= max_overdraft_bytes_;
}

void MemoryBudget::NotifyFirstWaiters(std::unique_lock<std::mutex> lock) {
  if ((waiter_count_ == 0 && !IsLoanExcessive()) || std::exchange(is_notification_pending_, true)) {
    return;
  }
  lock.unlock();
  handle_->Dispatch([self = shared_from_this()] {
    const std::scoped_lock notification_lock(self->mutex_);
    self->is_notification_pending_ = false;
    if (self->IsLoanExcessive()) {
      self->loan_recalled_.NotifyAll();
    }
    for (ClassState& state : self->classes_) {
      for (std::list<Condition>* queue : {&state.waiters, &state.large_waiters}) {
        if (!queue->empty()) {
          queue->front().NotifyAll();
        }
      }
    }
  });
}

void MemoryBudget::ReportShortage() {
  if (!has_shortage_.exchange(true)) {
    handle_->Dispatch([self = shared_from_this()] { self->shortage_reported_.NotifyAll(); });
  }
}

MemoryReservation::MemoryReservation(MemoryReservation&& other) noexcept
    : account_(std::move(other.account_)), share_(std::exchange(other.share_, {})) {}

MemoryReservation& MemoryReservation::operator=(MemoryReservation&& other) noexcept {
  std::swap(account_, other.account_);
  std::swap(share_, other.share_);
  return *this;
}

bool MemoryReservation::TryResize(MemoryClass memory_class, uint64_t size) {
  const Share share = ClassifyShare(memory_class, size);
  if (share.memory_class == share_.memory_class && size <= share_.size) {
    SetSize(size);
    return true;
  }
  if (!account_->budget->TryReplace(share_, share, /*waiter=*/nullptr)) {
    return false;
  }
  RecordShare(share);
  return true;
}

Task<Status> MemoryReservation::Resize(Runtime& runtime, MemoryClass memory_class, uint64_t size,
                                       TimePoint deadline) {
  if (TryResize(memory_class, size)) {
    co_return Status();
  }
  const Share share = ClassifyShare(memory_class, size);
  MemoryBudget& budget = *account_->budget;
  if (const uint64_t max_bytes = budget.GetMaxReservationBytes(share.memory_class) -
                                 std::min(held_overdraft_bytes_, budget.max_overdraft_bytes_);
      size > max_bytes) {
    co_return MakeError(
        StatusCode::kTooLarge,
        "the request needs {} bytes of memory, and the node's memory limit permits {}", size,
        max_bytes);
  }
  runtime.Count<"memory.waits">();
  if (!co_await budget.WaitAndReplace(share_, share, runtime, deadline)) {
    runtime.Count<"memory.timeouts">();
    co_return AddContext(ReportRefusal(size), "timeout");
  }
  RecordShare(share);
  co_return Status();
}

uint64_t MemoryReservation::GetOverdraftBytes() const {
  const uint64_t class_bytes = account_->budget->GetState(share_.memory_class).max_class_bytes;
  return share_.size - std::min(share_.size, class_bytes);
}

Status MemoryReservation::ReportRefusal(uint64_t size) const {
  MemoryBudget& budget = *account_->budget;
  budget.ReportShortage();
  return MakeError(StatusCode::kOverloaded,
                   "the node has no buffer space for {} bytes; {} bytes are in use, and "
                   "buffer_limit_bytes is {} bytes",
                   size, budget.GetReservedBytes(), budget.limit_bytes());
}

void MemoryReservation::SetSize(uint64_t size) {
  if (size != share_.size) {
    account_->budget->Replace(share_, {share_.memory_class, size});
    RecordShare({share_.memory_class, size});
  }
}

void MemoryReservation::SetClass(MemoryClass memory_class) {
  if (share_.size > 0) {
    account_->budget->Replace(share_, {memory_class, share_.size});
  }
  share_.memory_class = memory_class;
}

MemoryReservation MemoryReservation::Split(uint64_t size, std::shared_ptr<MemoryAccount> account) {
  MemoryReservation part(std::move(account));
  part.RecordShare({share_.memory_class, std::min(size, share_.size)});
  account_->budget->Divide(share_, part.size());
  RecordShare({share_.memory_class, share_.size - part.size()});
  return part;
}

// A batch read waits for more memory while it holds these two classes, so they must not fill
// kSmall.
MemoryReservation::Share MemoryReservation::ClassifyShare(MemoryClass memory_class, uint64_t size) {
  const bool is_small = size <= kMaxSmallReservationBytes &&
                        memory_class != MemoryClass::kBatchRequest &&
                        memory_class != MemoryClass::kBatchParts;
  return {is_small ? MemoryClass::kSmall : memory_class, size};
}

void MemoryReservation::RecordShare(Share share) {
  account_->reserved_bytes += share.size - share_.size;  // A decrease wraps around.
  share_ = share;
}

}  // namespace deed
