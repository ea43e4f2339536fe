#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "attempt/request_context.h"
#include "deed/status.h"
#include "flow/rate_controller.h"
#include "runtime/condition.h"
#include "runtime/task.h"

namespace deed {

// Grants the permits for writes or for deletions, at the rate that its RateController sets, in
// weighted fair order of their priorities. It must outlive its waiters.
//
// A takeover needs a burst of writes, which its share of the rate would spread over many seconds.
// So kControl also has a reserve, which refills too slowly to matter to the store's limit.
class RequestLimiter {
 public:
  // `kind` is a plural noun for messages. See RateController for `idle_timeout` and `floor`.
  RequestLimiter(Runtime& runtime, std::string_view kind, Duration idle_timeout,
                 double floor = RateController::kMinLimit)
      : runtime_(runtime), kind_(kind), controller_(idle_timeout, floor) {}

  // Does not suspend while the rate is unlimited. Fails with kOverloaded at `deadline`, or for
  // kData after half of its time. Within a priority, retries go first, by their `first_try_time`.
  Task<Result<Permit>> Acquire(Priority priority, TimePoint deadline, double cost = 1,
                               std::optional<TimePoint> first_try_time = std::nullopt);

  // Returns a permit at once. Under a limit, the next permits repay it.
  Permit GrantPermit(double cost);

  // Returns a part of a permit's cost.
  void Refund(double cost);

  // See RateController.
  void RecordReply(double cost, double throttled_fraction);
  // For a reply that may mean throttling or an outage. A limit would only delay the recovery from
  // an outage, so at most a few such replies count, and only with the next other reply.
  void RecordAmbiguousReply();
  void SetMinLimit(double min_limit);
  std::optional<double> GetLimit() const { return controller_.GetLimit(runtime_.GetTime()); }
  bool IsAtMinLimit() const { return controller_.IsAtMinLimit(); }

  std::string_view kind() const { return kind_; }
  bool IsLimited() const { return GetLimit().has_value(); }
  Status MakeOverloadError() const;

 private:
  static constexpr TimePoint kFirstTry = TimePoint::max();

  struct Queue;

  struct Request : boost::intrusive::list_base_hook<AutoUnlink> {
    Request(RequestLimiter& owner, Queue& queue, TimePoint order_time);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    RequestLimiter& limiter;
    const TimePoint first_try_time;  // kFirstTry unless it is a retry.
    Condition changed;
  };

  struct Queue {
    boost::intrusive::list<Request, VariableTimeSize> requests;
    double virtual_time = 0;  // The queue with the least is served next (stride scheduling).
  };

  // Returns the earliest time at which the balance is not negative.
  TimePoint UpdateBalance();
  bool TrySpendReserve();
  Request* FindNextRequest();
  void NotifyNextRequest();

  Runtime& runtime_;
  const std::string_view kind_;
  RateController controller_;
  int ambiguous_reply_count_ = 0;
  double balance_ = 0;  // A token bucket that the last permit may overdraw.
  TimePoint balance_time_;
  TimePoint reserve_refill_time_ = TimePoint::min();  // At which it is full again.
  double virtual_time_ = 0;
  std::array<Queue, 4> queues_;  // By Priority.
};

}  // namespace deed
