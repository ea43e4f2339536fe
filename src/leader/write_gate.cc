#include "leader/write_gate.h"

#include <algorithm>

namespace deed {
namespace {

constexpr Duration kMaxWait = 100ms;
// A longer silence would make the caller suspect this leader.
constexpr Duration kMaxAdmissionWait = 1s;
constexpr uint64_t kMaxLeaseMs = 5000;
// The time between two drains in which the tries that the first one has refused take their locks.
constexpr Duration kLockWindow = 30ms;

}  // namespace

Task<bool> WriteGate::ServeCut(Runtime& runtime, const pb::CutRequest& cut, TimePoint deadline) {
  const Duration lease = std::chrono::milliseconds(std::min(cut.lease_ms(), kMaxLeaseMs));
  if (cut.is_for_publication()) {
    last_publication_time_ = runtime.GetTime();
  }
  if (cut.round() == pb::CutRequest::ADMIT) {
    co_return co_await JoinNextBatch(runtime, cut.cut_id(), lease, deadline);
  }
  if (cut.round() == pb::CutRequest::DRAIN) {
    co_await DrainLocks(runtime, lease, deadline);
    co_return true;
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
    if (batch_end_times_.erase(cut.cut_id()) > 0 && batch_end_times_.empty()) {
      // A try needs an instant at which no shard drains, and only this one can provide that.
      next_batch_time_ = now + (batch_changed_.HasWaiters() ? kLockWindow : Duration::zero());
      batch_changed_.NotifyAll();
    }
  }
  co_return true;
}

Task<bool> WriteGate::JoinNextBatch(Runtime& runtime, uint64_t cut_id, Duration lease,
                                    TimePoint deadline) {
  deadline = std::min(deadline, runtime.GetTime() + kMaxAdmissionWait);
  for (const uint64_t previous_number = batch_number_; batch_number_ == previous_number;) {
    const TimePoint now = runtime.GetTime();
    std::erase_if(batch_end_times_, [&](const auto& entry) { return entry.second <= now; });
    if (batch_end_times_.empty() && now >= next_batch_time_) {
      ++batch_number_;
      batch_changed_.NotifyAll();
    } else if (now >= deadline) {
      co_return false;
    } else {
      co_await batch_changed_.Wait(std::min(deadline, batch_end_times_.empty()
                                                          ? next_batch_time_
                                                          : batch_end_times_.begin()->second));
    }
  }
  batch_end_times_[cut_id] = runtime.GetTime() + lease;
  co_return true;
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
