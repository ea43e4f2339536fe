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

}  // namespace

RequestLimiter::Request::Request(RequestLimiter& owner, Queue& parent, double request_cost,
                                 TimePoint order_time)
    : limiter(owner), queue(parent), cost(request_cost), first_try_time(order_time) {
  if (queue.requests.empty()) {
    queue.virtual_time = std::max(queue.virtual_time, limiter.virtual_time_);
    queue.total_cost = 0;
  }
  const auto is_later = [this](const Request& other) {
    return other.first_try_time > first_try_time;
  };
  queue.requests.insert(first_try_time == kFirstTry
                            ? queue.requests.end()
                            : std::ranges::find_if(queue.requests, is_later),
                        *this);
  queue.total_cost += cost;
}

RequestLimiter::Request::~Request() {
  unlink();
  queue.total_cost -= cost;
  limiter.NotifyNextRequest();
}

Task<Result<Permit>> RequestLimiter::Acquire(Priority priority, TimePoint deadline, double cost) {
  return WaitForPermit(priority, deadline, cost, kFirstTry);
}

Task<Result<Permit>> RequestLimiter::AcquireForRetry(Priority priority, TimePoint deadline,
                                                     double cost, TimePoint first_try_time) {
  return WaitForPermit(priority, deadline, cost, first_try_time);
}

Permit RequestLimiter::Borrow(Priority priority) {
  const size_t index = std::to_underlying(priority);
  UpdateBalance();
  const double cost = priority == Priority::kLog ? log_cost_factor_ : 1;
  queues_[index].virtual_time += IsLimited() ? cost / kPriorityWeights[index] : 0;
  return GrantPermit(cost);
}

std::optional<Permit> RequestLimiter::TryAcquireSpare(double cost) {
  UpdateBalance();
  if (IsLimited() && (balance_ < cost || FindNextRequest() != nullptr)) {
    return std::nullopt;
  }
  return GrantPermit(cost);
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

Task<Result<Permit>> RequestLimiter::WaitForPermit(Priority priority, TimePoint deadline,
                                                   double cost, TimePoint first_try_time) {
  const bool is_log = priority == Priority::kLog;
  cost *= is_log ? log_cost_factor_ : 1;
  // A cheap request does not wait while an expensive one is being repaid.
  const double min_balance = is_log ? log_cost_factor_ - 1 : 0;
  const std::optional<double> limit = GetLimit();
  if (!limit) {
    co_return Permit(*this, cost);
  }
  UpdateBalance();
  const bool is_retry = first_try_time != kFirstTry;
  const size_t index = std::to_underlying(priority);
  const auto& waiters = queues_[index].requests;
  if (is_retry && is_log && balance_ >= -1 &&
      (waiters.empty() || waiters.front().first_try_time > first_try_time)) {
    co_return GrantPermit(cost);
  }
  if (priority == Priority::kData) {
    deadline -= (deadline - runtime_.GetTime()) / 2;
    if (!is_retry && EstimateDelay(priority, *limit) > deadline - runtime_.GetTime()) {
      runtime_.Count<"attempt.requests_shed">();
      co_return MakeOverloadError();
    }
  }
  Request request(*this, queues_[index], cost, first_try_time);
  while (true) {
    const TimePoint now = runtime_.GetTime();
    const TimePoint permit_time = FindNextRequest() == &request
                                      ? std::min(UpdateBalance(min_balance), now + kMaxWaitStep)
                                      : kNoDeadline;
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
  virtual_time_ = request.queue.virtual_time;
  request.queue.virtual_time += cost / kPriorityWeights[index];
  co_return GrantPermit(cost);
}

TimePoint RequestLimiter::UpdateBalance(double min_balance) {
  const TimePoint now = runtime_.GetTime();
  const double elapsed_s = (now - std::exchange(balance_time_, now)) / (1.0 * 1s);
  const std::optional<double> limit = controller_.GetLimit(now);
  balance_ =
      limit ? std::min(balance_ + (elapsed_s * *limit), std::max(1.0, kBurstSeconds * *limit)) : 0;
  return !limit || balance_ >= min_balance
             ? TimePoint::min()
             : now + std::chrono::ceil<Duration>((min_balance - balance_) / *limit * 1s) + 1us;
}

Permit RequestLimiter::GrantPermit(double cost) {
  balance_ -= cost;
  return Permit(*this, cost);
}

Duration RequestLimiter::EstimateDelay(Priority priority, double limit) const {
  const size_t own_index = std::to_underlying(priority);
  double total_weight = 0;
  for (size_t index = 0; index < queues_.size(); ++index) {
    total_weight += queues_[index].requests.empty() ? 0 : kPriorityWeights[index];
  }
  const double rate = limit * kPriorityWeights[own_index] / std::max(total_weight, 1.0);
  return std::chrono::duration_cast<Duration>(queues_[own_index].total_cost / rate * 1s);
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
