#include "peer/call_window.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

namespace deed {
namespace {

// The window grows by this fraction in each round trip.
constexpr double kGrowthPerReply = 0.25;

}  // namespace

CallWindow::Slot::Slot(CallWindow& window, TimePoint send_time)
    : window_(window),
      generation_(window.generation_),
      send_time_(window.send_times_.insert(window.send_times_.end(), send_time)) {}

CallWindow::Slot::~Slot() {
  window_.send_times_.erase(send_time_);
  window_.WakeWaiters();
}

void CallWindow::Slot::RecordRejection() {
  if (generation_ == window_.generation_) {
    ++window_.generation_;
    window_.size_ = static_cast<double>(std::max(kMinSize, window_.send_times_.size() / 2));
  }
}

void CallWindow::Slot::RecordReply() {
  window_.size_ = std::min<double>(kMaxSize, window_.size_ + kGrowthPerReply);
}

Task<bool> CallWindow::WaitForSlot(TimePoint deadline) {
  const auto waiter = waiters_.emplace(waiters_.begin());
  // A waiter that is cancelled after its notification passes that on.
  const absl::Cleanup on_end = [&] {
    waiters_.erase(waiter);
    WakeWaiters();
  };
  co_return co_await waiter->WaitUntil([this] { return !IsFull(); }, deadline);
}

size_t CallWindow::GetFreeSlotCount() const {
  return std::max(static_cast<size_t>(size_), send_times_.size()) - send_times_.size();
}

void CallWindow::WakeWaiters() {
  for (Condition& waiter : std::views::take(waiters_, static_cast<ptrdiff_t>(GetFreeSlotCount()))) {
    waiter.NotifyAll();
  }
}

}  // namespace deed
