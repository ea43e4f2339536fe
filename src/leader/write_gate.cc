#include "leader/write_gate.h"

#include <algorithm>

namespace deed {
namespace {

constexpr Duration kMaxWait = 100ms;
constexpr uint64_t kMaxLeaseMs = 5000;
// The time between two drains in which the tries that the first one has refused take their locks.
constexpr Duration kLockWindow = 30ms;

}  // namespace

Task<> WriteGate::ServeCut(Runtime& runtime, const pb::CutRequest& cut, TimePoint deadline) {
  const Duration lease = std::chrono::milliseconds(std::min(cut.lease_ms(), kMaxLeaseMs));
  if (cut.is_for_publication()) {
    last_publication_time_ = runtime.GetTime();
  }
  if (cut.round() == pb::CutRequest::DRAIN) {
    co_await DrainLocks(runtime, lease, deadline);
    co_return;
  }
  const TimePoint now = runtime.GetTime();
  pause_end_times_[cut.cut_id()] = cut.round() == pb::CutRequest::COLLECT ? now + lease : now;
  std::erase_if(pause_end_times_, [&](const auto& entry) { return entry.second <= now; });
  pause_end_time_ = TimePoint::min();
  for (const auto& [cut_id, end_time] : pause_end_times_) {
    pause_end_time_ = std::max(pause_end_time_, end_time);
  }
  if (cut.round() == pb::CutRequest::VERIFY) {
    drain_end_time_ = std::min(drain_end_time_, now);
    NotifyChange();
  }
}

Task<> WriteGate::DrainLocks(Runtime& runtime, Duration lease, TimePoint deadline) {
  if (has_refused_lock_ && runtime.GetTime() >= drain_end_time_) {
    co_await SleepUntil(std::min(drain_end_time_ + kLockWindow, deadline));
  }
  if (runtime.GetTime() >= drain_end_time_) {
    drain_end_time_ = runtime.GetTime() + lease;
    has_refused_lock_ = false;
  }
  co_await changed_.WaitUntil([this] { return control_.locks().locks().empty(); },
                              std::min(drain_end_time_, deadline));
}

bool WriteGate::AdmitLock(TimePoint now) {
  const bool is_admitted = now >= drain_end_time_ && !IsPaused(now);
  has_refused_lock_ = has_refused_lock_ || !is_admitted;
  return is_admitted;
}

Task<> WriteGate::WaitForChange(TimePoint now, TimePoint deadline) {
  deadline = std::min(deadline, now + kMaxWait);
  for (const TimePoint end_time : {pause_end_time_, drain_end_time_}) {
    deadline = end_time > now ? std::min(deadline, end_time) : deadline;
  }
  co_await changed_.Wait(deadline);
}

}  // namespace deed
