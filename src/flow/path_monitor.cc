#include "flow/path_monitor.h"

#include <algorithm>

namespace deed {
namespace {

// About the time that a pack adds to an operation.
constexpr Duration kMaxSpareQueueDelay = 40ms;
// One slow call is no congestion: a large payload or a pause of either thread also causes it.
constexpr Duration kMaxPathQueueDelay = 20ms;
constexpr Duration kMinPathQueueDuration = 100ms;
// A bypass removes the queue that has caused it, so it must outlast its evidence.
constexpr Duration kPathCongestionLifetime = 5s;
constexpr size_t kMinPathSweepSize = 64;

}  // namespace

void PathMonitor::RecordTransit(const std::string& address, Duration transit, TimePoint now) {
  if (paths_.size() >= next_sweep_size_) {
    std::erase_if(paths_, [&](const auto& entry) {
      return entry.second.last_sample_time < now - kPathCongestionLifetime;
    });
    next_sweep_size_ = std::max(kMinPathSweepSize, 2 * paths_.size());
  }
  Path& path = paths_.try_emplace(address, StandingDelay(kMaxPathQueueDelay, kMinPathQueueDuration))
                   .first->second;
  path.last_sample_time = now;
  path.min_transit = std::min(path.min_transit, transit);
  const Duration queue_delay = transit - path.min_transit;
  // Packs shorten the queue, so a shorter one suffices to keep them.
  if (queue_delay > (HasRecentQueue(now) ? kMaxPathQueueDelay : kMaxSpareQueueDelay)) {
    queue_end_time_ = now + kPathCongestionLifetime;
  }
  if (path.queue_delay.RecordSample(queue_delay, now)) {
    path.congestion_end_time = now + kPathCongestionLifetime;
  }
}

bool PathMonitor::IsCongested(const std::string& address, TimePoint now) const {
  const auto path = paths_.find(address);
  return path != paths_.end() && now < path->second.congestion_end_time;
}

}  // namespace deed
