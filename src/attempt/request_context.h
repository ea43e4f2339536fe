#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <utility>

#include "runtime/runtime.h"

namespace deed {

// Each priority has its own windows. While the store limits a node's writes, each priority with
// waiting ones gets a fixed share of the limit, so none starves.
enum class Priority {
  kLog,         // Segments, and the reads that prove a log open.
  kControl,     // Registers, and the rest of TrafficClass::kControl.
  kData,        // The rest of TrafficClass::kBulk: packs, blobs, checkpoints and clients' reads.
  kBackground,  // The collector and the repacker.
};

class RequestLimiter;
class WindowGate;

// Counts one request as in flight in the windows of a WindowGate. Its destruction without a reply
// is a cancellation.
class WindowSlot {
 public:
  WindowSlot(WindowSlot&&) = default;
  WindowSlot& operator=(WindowSlot&& other) noexcept;
  ~WindowSlot();

  // See RequestWindow. At most one of them may be called.
  void RecordAnswer(bool is_large);
  void RecordError();

  WindowGate& gate() const { return *gate_; }

 private:
  friend class WindowGate;
  WindowSlot(std::shared_ptr<WindowGate> gate, TimePoint send_time, uint64_t index,
             uint64_t bucket_index)
      : gate_(std::move(gate)), send_time_(send_time), index_(index), bucket_index_(bucket_index) {}

  template <typename Record>
  void End(Record record);

  std::shared_ptr<WindowGate> gate_;  // Null once the request has ended.
  TimePoint send_time_;
  uint64_t index_;
  uint64_t bucket_index_;
};

// The right to send one request now: a slot of a window for a read, and a share of a rate limit for
// a write or a deletion. An unused permit is lost.
class Permit {
 public:
  Permit(Permit&&) = default;
  Permit& operator=(Permit&&) = default;

  // For a read.
  WindowSlot& slot() { return slot_.value(); }  // NOLINT(bugprone-unchecked-optional-access)

  // For the others. The limiter that has granted it expects the reply.
  double cost() const { return cost_; }
  RequestLimiter& limiter() const { return *limiter_; }

 private:
  friend class RequestLimiter;
  friend class WindowGate;
  Permit(RequestLimiter& limiter, double cost) : limiter_(&limiter), cost_(cost) {}
  explicit Permit(WindowSlot slot) : slot_(std::move(slot)) {}

  RequestLimiter* limiter_ = nullptr;
  double cost_ = 0;
  std::optional<WindowSlot> slot_;
};

// The detail of the error of a request that got no permit, and was not sent.
struct ShedRequest {};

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
