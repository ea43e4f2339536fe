#include "attempt/request_limiter.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

constexpr std::array<double, 4> kPriorityWeights = {28, 6, 3, 1};
// The balance accumulates for this long, and at least to one request.
constexpr double kBurstSeconds = 0.02;
// A waiter counts as a use of the limit this often, so a limit does not expire under it.
constexpr Duration kMaxWaitStep = 1s;
// Enough for the bindings and markers of a hundred tables.
constexpr int kReserveCount = 256;
constexpr Duration kReserveRefillInterval = 2s;

}  // namespace

RequestLimiter::Request::Request(RequestLimiter& owner, Queue& queue, TimePoint order_time)
    : limiter(owner), first_try_time(order_time) {
  if (queue.requests.empty()) {
    queue.virtual_time = std::max(queue.virtual_time, limiter.virtual_time_);
  }
  const auto is_later = [this](const Request& other) {
    return other.first_try_time > first_try_time;
  };
  queue.requests.insert(first_try_time == kFirstTry
                            ? queue.requests.end()
                            : std::ranges::find_if(queue.requests, is_later),
                        *this);
}

RequestLimiter::Request::~Request() {
  unlink();
  limiter.NotifyNextRequest();
}

void RequestLimiter::Refund(double cost) {
  balance_ += cost;
  NotifyNextRequest();
}

void RequestLimiter::RecordReply(double cost, double throttled_fraction) {
  const bool was_limited = IsLimited();
  UpdateBalance();
  for (; ambiguous_reply_count_ > 0; --ambiguous_reply_count_) {
    controller_.RecordReply(runtime_.GetTime(), cost, /*throttled_fraction=*/1);
  }
  controller_.RecordReply(runtime_.GetTime(), cost, throttled_fraction);
  if (!was_limited && IsLimited()) {
    runtime_.Count<"attempt.rate_limits_started">();
  }
  NotifyNextRequest();
}

void RequestLimiter::RecordAmbiguousReply() {
  constexpr int kMaxCountedReplyCount = 3;  // Too few to start a limit by themselves.
  ambiguous_reply_count_ = std::min(ambiguous_reply_count_ + 1, kMaxCountedReplyCount);
}

void RequestLimiter::SetMinLimit(double min_limit) {
  UpdateBalance();
  controller_.SetMinLimit(runtime_.GetTime(), min_limit);
  NotifyNextRequest();
}

Status RequestLimiter::MakeOverloadError() const {
  return MakeError(StatusCode::kOverloaded,
                   "the store answers SlowDown, so this node limits its {} to {:.0f} a second",
                   kind_, GetLimit().value_or(0))
      .WithDetail(ShedRequest());
}

Task<Result<Permit>> RequestLimiter::Acquire(Priority priority, TimePoint deadline, double cost,
                                             std::optional<TimePoint> first_try_time) {
  if (!IsLimited() || (priority == Priority::kControl && !first_try_time && TrySpendReserve())) {
    co_return Permit(*this, cost);
  }
  if (priority == Priority::kData) {
    deadline -= (deadline - runtime_.GetTime()) / 2;
  }
  const size_t index = std::to_underlying(priority);
  Queue& queue = queues_[index];
  Request request(*this, queue, first_try_time.value_or(kFirstTry));
  while (true) {
    const TimePoint now = runtime_.GetTime();
    const TimePoint permit_time =
        FindNextRequest() == &request ? std::min(UpdateBalance(), now + kMaxWaitStep) : kNoDeadline;
    if (permit_time <= now) {
      break;
    }
    if (now >= deadline) {
      runtime_.Count<"attempt.requests_shed">();
      co_return MakeOverloadError();
    }
    controller_.RecordDelay(now);
    co_await request.changed.Wait(std::min(permit_time, deadline));
  }
  virtual_time_ = queue.virtual_time;
  queue.virtual_time += cost / kPriorityWeights[index];
  co_return GrantPermit(cost);
}

TimePoint RequestLimiter::UpdateBalance() {
  const TimePoint now = runtime_.GetTime();
  const double elapsed_s = (now - std::exchange(balance_time_, now)) / (1.0 * 1s);
  const std::optional<double> limit = controller_.GetLimit(now);
  balance_ =
      limit ? std::min(balance_ + (elapsed_s * *limit), std::max(1.0, kBurstSeconds * *limit)) : 0;
  return !limit || balance_ >= 0 ? TimePoint::min()
                                 : now + std::chrono::ceil<Duration>(-balance_ / *limit * 1s) + 1us;
}

bool RequestLimiter::TrySpendReserve() {
  const TimePoint now = runtime_.GetTime();
  const TimePoint refill_time = std::max(reserve_refill_time_, now) + kReserveRefillInterval;
  if (refill_time > now + kReserveCount * kReserveRefillInterval) {
    return false;
  }
  reserve_refill_time_ = refill_time;
  return true;
}

Permit RequestLimiter::GrantPermit(double cost) {
  balance_ -= cost;
  return Permit(*this, cost);
}

RequestLimiter::Request* RequestLimiter::FindNextRequest() {
  Queue* next = nullptr;
  for (Queue& queue : queues_) {
    if (!queue.requests.empty() && (next == nullptr || queue.virtual_time < next->virtual_time)) {
      next = &queue;
    }
  }
  return next == nullptr ? nullptr : &next->requests.front();
}

void RequestLimiter::NotifyNextRequest() {
  if (Request* request = FindNextRequest()) {
    request->changed.NotifyAll();
  }
}

}  // namespace deed
