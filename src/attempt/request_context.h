#pragma once

#include <optional>
#include <utility>

#include "runtime/runtime.h"

namespace deed {

// While the store limits a node, each priority with waiting requests gets a fixed share of the
// limit, so none starves. Hedges get only what all of them leave.
enum class Priority {
  kLog,         // Segments, and the reads that prove a log open.
  kControl,     // Registers, and the rest of TrafficClass::kControl.
  kData,        // The rest of TrafficClass::kBulk: packs, blobs, checkpoints and clients' reads.
  kBackground,  // The collector and the repacker.
};

class RequestLimiter;

// The right to send one request now. An unused permit is lost.
class Permit {
 public:
  Permit(Permit&&) = default;
  Permit& operator=(Permit&&) = default;

  double cost() const { return cost_; }
  // The limiter that has granted it, and expects the reply.
  RequestLimiter& limiter() const { return *limiter_; }

 private:
  friend class RequestLimiter;
  Permit(RequestLimiter& limiter, double cost) : limiter_(&limiter), cost_(cost) {}

  RequestLimiter* limiter_;
  double cost_;
};

// What a caller passes down to all the requests of one read or write, including the retries.
struct RequestContext {
  // NOLINTNEXTLINE(google-explicit-constructor): most callers have only a deadline.
  RequestContext(TimePoint end_time, std::optional<Priority> request_priority = std::nullopt,
                 std::optional<Permit> first_permit = std::nullopt)
      : deadline(end_time), priority(request_priority), permit(std::move(first_permit)) {}

  // Returns the context of one step of the call. The first step gets the permit.
  RequestContext CreateChild() { return {deadline, priority, std::exchange(permit, std::nullopt)}; }

  TimePoint deadline;
  // If unset, it follows from the PoolAccess and the traffic class.
  std::optional<Priority> priority;
  // For the first request, if the caller needed it before the request existed.
  std::optional<Permit> permit;
};

}  // namespace deed
