#include "attempt/window_gate.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

// A pool has fewer active ranges, but the source of an import may have any keys.
constexpr size_t kMaxWindowRangeCount = 4096;
constexpr Duration kCleanupInterval = 10s;

// While the store throttles, data yields to takeovers, and both to the log. The least windows of
// 300 nodes together fit into the limit of a new bucket. A takeover reads a tail with many
// requests, and one collector must keep up with all nodes.
RequestWindow::Options GetWindowOptions(Priority priority) {
  switch (priority) {
    case Priority::kLog:
      return {.min_late_size = 4, .min_throttled_size = 0.4, .tolerated_fraction = 0.09};
    case Priority::kControl:
      return {.min_late_size = 32, .min_throttled_size = 0.25, .tolerated_fraction = 0.07};
    case Priority::kData:
      return {.min_late_size = 8, .min_throttled_size = 0.03, .tolerated_fraction = 0.05};
    case Priority::kBackground:
      break;
  }
  return {.min_late_size = 32, .min_throttled_size = 0.5, .tolerated_fraction = 0.05};
}

}  // namespace

std::string_view GetKeyRange(std::string_view key) {
  const size_t slash_index = key.find('/');
  if (slash_index == std::string_view::npos) {
    return {};
  }
  return key.substr(0, key.starts_with("logs/") ? key.find('/', slash_index + 1) : slash_index + 2);
}

template <typename Record>
void WindowSlot::End(Record record) {
  const std::shared_ptr<WindowGate> gate = std::exchange(gate_, nullptr);
  DEED_CHECK(gate != nullptr);
  const TimePoint now = gate->runtime_.GetTime();
  record(gate->window_, now, RequestWindow::Ticket{index_, send_time_});
  gate->NotifyWaiters();
  if (gate->bucket_ != nullptr) {
    record(gate->bucket_->window_, now, RequestWindow::Ticket{bucket_index_, send_time_});
    gate->bucket_->NotifyWaiters();
  }
}

WindowSlot& WindowSlot::operator=(WindowSlot&& other) noexcept {
  std::swap(gate_, other.gate_);
  std::swap(send_time_, other.send_time_);
  std::swap(index_, other.index_);
  std::swap(bucket_index_, other.bucket_index_);
  return *this;
}

WindowSlot::~WindowSlot() {
  if (gate_ != nullptr) {
    End([](RequestWindow& window, TimePoint now, RequestWindow::Ticket ticket) {
      window.RecordCancellation(now, ticket);
    });
  }
}

void WindowSlot::RecordAnswer(bool is_large) {
  End([is_large](RequestWindow& window, TimePoint now, RequestWindow::Ticket ticket) {
    window.RecordAnswer(now, ticket, is_large);
  });
}

void WindowSlot::RecordError() {
  End([](RequestWindow& window, TimePoint, RequestWindow::Ticket ticket) {
    window.RecordError(ticket);
  });
}

WindowGate::Request::Request(WindowGate& owner, TimePoint order_time)
    : gate(owner), first_try_time(order_time) {
  const auto is_later = [this](const Request& other) {
    return other.first_try_time > first_try_time;
  };
  gate.requests_.insert(first_try_time == kNoDeadline
                            ? gate.requests_.end()
                            : std::ranges::find_if(gate.requests_, is_later),
                        *this);
}

WindowGate::Request::~Request() {
  unlink();
  gate.NotifyNextRequest();
}

Task<Result<Permit>> WindowGate::Acquire(TimePoint deadline,
                                         std::optional<TimePoint> first_try_time, bool is_large) {
  const TimePoint start_time = runtime_.GetTime();
  if (requests_.empty() && window_.GetSendTime(start_time) <= start_time) {
    co_return Borrow(is_large);
  }
  runtime_.Count<"attempt.window_waits">();
  if (priority_ == Priority::kData && IsThrottled()) {
    deadline -= (deadline - start_time) / 2;
  }
  Request request(*this, first_try_time.value_or(kNoDeadline));
  while (true) {
    const TimePoint now = runtime_.GetTime();
    const TimePoint send_time =
        &requests_.front() == &request ? window_.GetSendTime(now) : kNoDeadline;
    if (send_time <= now) {
      co_return Borrow(is_large);
    }
    if (now >= deadline) {
      runtime_.Count<"attempt.requests_shed">();
      co_return IsThrottled()
          ? MakeOverloadError()
          : MakeError(StatusCode::kUnavailable,
                      "timeout behind {} earlier requests that the store has not answered",
                      window_.in_flight_count())
                .WithDetail(ShedRequest());
    }
    co_await request.changed.Wait(std::min(send_time, deadline));
  }
}

WindowSlot WindowGate::TakeSlot(bool is_large) {
  const TimePoint now = runtime_.GetTime();
  return {shared_from_this(), now, window_.RecordSend(now, is_large).index,
          bucket_ != nullptr ? bucket_->window_.RecordSend(now, is_large).index : 0};
}

bool WindowGate::TryStartHedge(TimePoint send_time) {
  const TimePoint now = runtime_.GetTime();
  if (!requests_.empty() || !window_.CanHedge(now, send_time) ||
      (bucket_ != nullptr && !bucket_->TryStartHedge(send_time))) {
    return false;
  }
  if (!window_.IsOvertaken(send_time)) {
    window_.RecordProbe(now);
  }
  return true;
}

Task<bool> WindowGate::WaitUntilCopyCanHelp(TimePoint send_time, TimePoint deadline) {
  for (WindowGate* gate = this; gate != nullptr; gate = gate->bucket_.get()) {
    while (!gate->window_.IsOvertaken(send_time) && runtime_.GetTime() < deadline) {
      const TimePoint now = runtime_.GetTime();
      const TimePoint probe_time = gate->window_.GetProbeTime(now);
      if (probe_time <= now) {
        gate->window_.RecordProbe(now);
        break;
      }
      co_await gate->request_ended_.Wait(std::min(probe_time, deadline));
    }
  }
  co_return window_.IsOvertaken(send_time);
}

Task<> WindowGate::WaitUntilOpen() {
  for (TimePoint time; (time = window_.GetSendTime(runtime_.GetTime())) > runtime_.GetTime();) {
    runtime_.Count<"attempt.window_waits">();
    co_await request_ended_.Wait(time);
  }
}

void WindowGate::RecordAdmission(bool is_throttled) {
  const bool was_throttled = IsThrottled();
  window_.RecordAdmission(runtime_.GetTime(), is_throttled);
  if (!was_throttled && IsThrottled()) {
    runtime_.Count<"attempt.windows_throttled">();
  }
  NotifyNextRequest();
}

Status WindowGate::MakeOverloadError() const {
  return MakeError(StatusCode::kOverloaded,
                   "the store answers SlowDown, so this node limits its reads to {:.0f} a second",
                   window_.GetThrottledRate())
      .WithDetail(ShedRequest());
}

void WindowGate::NotifyNextRequest() {
  if (!requests_.empty()) {
    requests_.front().changed.NotifyAll();
  }
}

void WindowGate::NotifyWaiters() {
  NotifyNextRequest();
  request_ended_.NotifyAll();
}

WindowSet::WindowSet(Runtime& runtime) : runtime_(runtime) {
  for (size_t index = 0; index < windows_.size(); ++index) {
    const auto priority = static_cast<Priority>(index);
    Windows& windows = windows_[index];
    windows.options = GetWindowOptions(priority);
    windows.bucket = std::make_shared<WindowGate>(runtime, priority, windows.options, nullptr);
  }
}

std::shared_ptr<WindowGate> WindowSet::SelectGate(std::string_view key, Priority priority) {
  Windows& windows = windows_[std::to_underlying(priority)];
  if (priority == Priority::kLog || windows.bucket->IsThrottled() ||
      (priority != Priority::kControl && windows.bucket->window().IsLate(runtime_.GetTime()))) {
    return windows.bucket;
  }
  const std::string_view range = GetKeyRange(key);
  if (const auto entry = windows.ranges.find(range); entry != windows.ranges.end()) {
    return entry->second;
  }
  if (const TimePoint now = runtime_.GetTime(); now >= windows.cleanup_time) {
    windows.cleanup_time = now + kCleanupInterval;
    std::erase_if(windows.ranges, [now](const auto& entry) {
      return entry.second.use_count() == 1 && entry.second->window().IsIdle(now);
    });
  }
  if (windows.ranges.size() >= kMaxWindowRangeCount) {
    return windows.bucket;
  }
  return windows.ranges[std::string(range)] =
             std::make_shared<WindowGate>(runtime_, priority, windows.options, windows.bucket);
}

WindowGate& WindowSet::GetBucketGate(Priority priority) const {
  return *windows_[std::to_underlying(priority)].bucket;
}

// A client can overload one range of data. If logs and registers are throttled, so is the bucket.
void WindowSet::RecordAdmission(WindowGate& gate, bool is_throttled) {
  gate.RecordAdmission(is_throttled);
  if (gate.priority() > Priority::kControl) {
    return;
  }
  for (const Priority priority : {Priority::kControl, Priority::kData, Priority::kBackground}) {
    if (WindowGate& bucket = GetBucketGate(priority); &bucket != &gate) {
      bucket.RecordAdmission(is_throttled);
    }
  }
}

}  // namespace deed
