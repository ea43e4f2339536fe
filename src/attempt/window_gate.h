// Makes requests wait for the decisions of their RequestWindow.
//
// Each priority has a window for each key range, so a slow or throttled range delays no other, and
// a takeover does not wait behind its node's log or its clients' reads. The requests of a priority
// also count in one window for the bucket. It bounds their probes during an outage of many ranges,
// and takes the place of the ranges' windows while the store throttles or delays all of them.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "attempt/request_context.h"
#include "deed/status.h"
#include "flow/request_window.h"
#include "runtime/condition.h"
#include "runtime/task.h"

namespace deed {

// Returns the prefix by which a store is likely to partition `key`: the directory of a log, or else
// the first directory with the first digit of the hash that follows it.
std::string_view GetKeyRange(std::string_view key);

// One window and its waiters.
class WindowGate : public std::enable_shared_from_this<WindowGate> {
 public:
  // `bucket` is null for the window of the bucket.
  WindowGate(Runtime& runtime, Priority priority, const RequestWindow::Options& options,
             std::shared_ptr<WindowGate> bucket)
      : runtime_(runtime), priority_(priority), window_(options), bucket_(std::move(bucket)) {}

  // Does not suspend while the window has room. Retries go first, by their `first_try_time`. Fails
  // at `deadline`, or for throttled kData after half of its time.
  Task<Result<Permit>> Acquire(TimePoint deadline,
                               std::optional<TimePoint> first_try_time = std::nullopt,
                               bool is_large = false);

  // Returns a permit at once, for a request that belongs to one that has just got its own.
  Permit Borrow(bool is_large = false) { return Permit(TakeSlot(is_large)); }
  // The same for a write, which has its permit from a RequestLimiter.
  WindowSlot TakeSlot(bool is_large);

  // Returns once the window has room for a write. For a window with a single sender.
  Task<> WaitUntilOpen();

  // Returns false if a copy of the request that was sent at `send_time` would probably join it in a
  // queue, or delay another request.
  bool TryStartHedge(TimePoint send_time);

  // Returns true once the request that was sent at `send_time` has been overtaken. Returns false
  // once its copy may be a probe, or at `deadline`.
  Task<bool> WaitUntilCopyCanHelp(TimePoint send_time, TimePoint deadline);

  void RecordAdmission(bool is_throttled);

  bool IsThrottled() const { return window_.IsThrottled(runtime_.GetTime()); }
  Status MakeOverloadError() const;
  Priority priority() const { return priority_; }
  const RequestWindow& window() const { return window_; }

 private:
  friend class WindowSlot;

  struct Request : boost::intrusive::list_base_hook<AutoUnlink> {
    Request(WindowGate& owner, TimePoint order_time);
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request();

    WindowGate& gate;
    const TimePoint first_try_time;  // kNoDeadline unless it is a retry.
    Condition changed;
  };

  void NotifyNextRequest();
  void NotifyWaiters();

  Runtime& runtime_;
  const Priority priority_;
  RequestWindow window_;
  const std::shared_ptr<WindowGate> bucket_;
  boost::intrusive::list<Request, VariableTimeSize> requests_;
  Condition request_ended_;
};

// The windows of a process for its reads, or for its writes.
class WindowSet {
 public:
  explicit WindowSet(Runtime& runtime);

  // A process has one log, so kLog has only the window of the bucket.
  std::shared_ptr<WindowGate> SelectGate(std::string_view key, Priority priority);
  WindowGate& GetBucketGate(Priority priority) const;

  // Records whether the store's rate limit has admitted a request of `gate`.
  void RecordAdmission(WindowGate& gate, bool is_throttled);

 private:
  struct Windows {
    RequestWindow::Options options;
    std::shared_ptr<WindowGate> bucket;
    std::map<std::string, std::shared_ptr<WindowGate>, std::less<>> ranges;
    TimePoint cleanup_time = TimePoint::min();
  };

  Runtime& runtime_;
  std::array<Windows, 4> windows_;  // By Priority.
};

}  // namespace deed
