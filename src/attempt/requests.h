// What all store requests share: a permit, a report to the controller, and the delay of a retry.
#pragma once

#include <algorithm>
#include <type_traits>
#include <utility>

#include "attempt/pool_access.h"
#include "attempt/store_controller.h"
#include "base/errors.h"

namespace deed {

// The transport ends a request that has moved no byte for this long, whatever its size.
inline constexpr Duration kInactivityTimeout = 10s;

// The latency of such a body depends on the link more than on the store.
inline bool IsLargeTransfer(size_t size_bytes) { return size_bytes > size_t{256} << 10; }

inline Priority GetPriority(const PoolAccess& pool, const RequestContext& context,
                            TrafficClass traffic_class) {
  return context.priority.value_or(pool.GetDefaultPriority(traffic_class));
}

// Returns the permit of `context` if it has one, and otherwise waits for one. A retry states
// `first_try_time`.
Task<Result<Permit>> AcquirePermit(PoolAccess& pool, RequestLimiter& limiter,
                                   RequestContext& context, TrafficClass traffic_class,
                                   std::optional<TimePoint> first_try_time = std::nullopt);

// Returns false if requests are slow because of this node's thread or network. A hedge would then
// wait in the same queue, and lengthen it. Only the first one is omitted, because a connection that
// has lost a packet is far slower than the queue.
bool CanHedgeHelp(PoolAccess& pool);

// Some stores and proxies throttle with a 503 of any code. Unlike kOverloaded, such a reply may
// also mean an outage, or follow a write that was applied, so it needs a read-back.
bool MayBeThrottling(const Status& reply);

// Reports the reply to a request that the store would have throttled only for its total load.
// A timeout, or a server error other than 503, says nothing about the rate.
void RecordReply(RequestLimiter& limiter, double cost, const Status& reply);

// Reports the reply to the read of `slot`, which had `deadline`.
void RecordReadReply(PoolAccess& pool, WindowSlot& slot, const Status& reply, size_t size_bytes,
                     TimePoint deadline);

// Returns the class with which a request goes to the store.
inline TrafficClass SelectTrafficClass(TrafficClass traffic_class, const RequestContext& context) {
  return context.priority == Priority::kLog ? TrafficClass::kLog : traffic_class;
}

// Sends one GET.
Task<Result<GetReply>> SendGet(PoolAccess& pool, GetRequest request, Permit permit,
                               TimePoint deadline);

// Sends one PUT, which counts in the window of `gate`. `is_key_idle` tells that no recent write of
// the key can have been accepted. Otherwise SlowDown may come from a limit on that key, and does
// not lower the node's rate.
Task<Result<VersionToken>> SendPut(PoolAccess& pool, PutRequest request, Permit permit,
                                   WindowGate& gate, bool is_key_idle, TimePoint deadline);

// The delays between the tries of one request. It reports an error that they do not cure.
class RetrySchedule {
 public:
  explicit RetrySchedule(PoolAccess& pool) : pool_(pool) {}

  // `error` is transient, or a 412.
  void RecordError(const Status& error);
  void Reset() { error_count_ = 0; }
  // Is set after an error.
  std::optional<TimePoint> GetFirstTryTime() const {
    return error_count_ > 0 ? std::optional(start_time_) : std::nullopt;
  }

  // Sleeps for the delay after the last error. Returns false, at `deadline`, if no time remains.
  Task<bool> Wait(TimePoint deadline);

  // Returns false at once if `error` is permanent or a ShedRequest. Otherwise records it and waits.
  Task<bool> WaitAfter(Status error, TimePoint deadline);

 private:
  PoolAccess& pool_;
  const TimePoint start_time_ = pool_.runtime.GetTime();
  int error_count_ = 0;
  bool is_throttled_ = false;
};

// The delays after which a request that has no reply is sent again.
class HedgeSchedule {
 public:
  // Bounds the extra requests in flight for one read or write.
  static constexpr size_t kMaxCopiesInFlight = 8;

  explicit HedgeSchedule(Duration initial_delay) : initial_delay_(initial_delay) {}

  Duration initial_delay() const { return initial_delay_; }
  Duration TakeDelay() {
    return std::exchange(delay_, std::min<Duration>(delay_ * 5 / 4, initial_delay_ + 1s));
  }

  // Returns true if the newest copy is so old that another one is no longer optional.
  bool IsOverdue(Duration age) const { return age >= (4 << loss_count_) * initial_delay_; }
  // For a copy that replaces an overtaken one. No window limits those, so they back off.
  void RecordLoss() { loss_count_ = std::min(loss_count_ + 1, kMaxLossCount); }

 private:
  static constexpr int kMaxLossCount = 3;

  Duration initial_delay_;
  Duration delay_ = initial_delay_;
  int loss_count_ = 0;
};

// Calls `send` with a deadline until its result is not transient. `send` makes one small request
// that is safe to repeat, such as a read of the bucket's configuration. A store has far lower
// limits for those, so their errors affect no other request.
template <typename Send>
std::invoke_result_t<Send, TimePoint> SendWithRetries(PoolAccess& pool, TimePoint deadline,
                                                      Send send) {
  RetrySchedule retries(pool);
  Duration timeout = 2s;  // A lost reply must not cost the whole request timeout.
  while (true) {
    auto reply = co_await send(std::min(deadline, pool.runtime.GetTime() + timeout));
    if (!co_await retries.WaitAfter(reply.status(), deadline)) {
      co_return reply;
    }
    timeout = std::min(2 * timeout, kInactivityTimeout);
  }
}

}  // namespace deed
