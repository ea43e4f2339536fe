#include "leader/ttl_timers.h"

namespace deed {
namespace {

constexpr size_t kMaxTotalTimerBytes = size_t{8} << 20;
// A shard keeps these whatever the other shards hold.
constexpr size_t kMinTimerCount = 8;

// The raw monotonic clock may be fast by 300 ppm.
Duration GetMaxDrift(Duration duration) { return duration / 10'000 * 3; }

size_t EstimateTimerBytes(std::string_view name) { return 256 + name.size(); }

}  // namespace

TtlTimers::~TtlTimers() {
  for (const auto& [name, timer] : timers_) {
    *total_bytes_ -= EstimateTimerBytes(name);
  }
}

void TtlTimers::StartTimer(const PartFields& part, TimePoint raw_time) {
  StopTimer(part.name);
  const Duration ttl = std::chrono::milliseconds(part.ttl_ms);
  const Timer timer{raw_time + ttl + GetMaxDrift(ttl), std::string(part.operation_id),
                    part.commit_time_ms, part.ttl_ms};
  ends_.emplace(timer.end_time, timers_.emplace(part.name, timer).first->first);
  *total_bytes_ += EstimateTimerBytes(part.name);
  if (*total_bytes_ > kMaxTotalTimerBytes && timers_.size() > kMinTimerCount) {
    StopTimer(ends_.rbegin()->second);
  }
}

void TtlTimers::StopTimer(std::string_view name) {
  if (const auto entry = timers_.find(name); entry != timers_.end()) {
    *total_bytes_ -= EstimateTimerBytes(name);
    ends_.erase({entry->second.end_time, name});
    timers_.erase(entry);
  }
}

bool TtlTimers::HasEnded(const PartFields& part, TimePoint raw_time) const {
  const auto entry = timers_.find(part.name);
  return entry != timers_.end() && entry->second.end_time <= raw_time &&
         entry->second.operation_id == part.operation_id &&
         entry->second.commit_time_ms == part.commit_time_ms && entry->second.ttl_ms == part.ttl_ms;
}

}  // namespace deed
