#include "flow/link_monitor.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace deed {

void LinkMonitor::RecordCall(TimePoint now, Path& path, Duration transit, size_t size_bytes) {
  path.max_transit.Record(now, transit);
  if (&path != slowest_path_) {
    second_transit_.Record(now, std::min(transit, slowest_transit_.Get(now)));
  }
  if (&path == slowest_path_ || transit > slowest_transit_.Get(now)) {
    slowest_path_ = &path;
    slowest_transit_.Record(now, transit);
  }
  path.min_transit = std::min(path.min_transit, transit);
  // A bypass costs a store write, so it pays only for a queue of about that length. A saturated
  // thread delays calls too, and a bypass of small payloads would relieve nothing.
  const Duration bypass_cost = std::max(GetBaseLatency() / 2, tuning_.min_base_latency);
  if ((size_bytes >= tuning_.min_congesting_bytes || now < path.congestion_end_time) &&
      path.excess_delay.RecordSample(transit - path.min_transit - bypass_cost, now)) {
    path.congestion_end_time = now + tuning_.queue_lifetime;
  }
  if (size_bytes <= tuning_.min_inline_limit_bytes) {
    UpdateHeadroom(now, transit);
  }
}

void LinkMonitor::UpdateHeadroom(TimePoint now, Duration transit) {
  if (now >= min_transit_expiry_time_) {
    previous_min_transit_ = std::exchange(min_transit_, transit);
    min_transit_expiry_time_ = now + tuning_.min_transit_lifetime;
  }
  min_transit_ = std::min(min_transit_, transit);
  const Duration queue_delay = transit - std::min(min_transit_, previous_min_transit_);
  queue_delays_.Record(queue_delay, 0);
  if (queue_delays_.median() > tuning_.max_hedged_queue_delay) {
    queue_end_time_ = now + tuning_.queue_lifetime;
  }
  if (queue_delay <= tuning_.max_queue_delay) {
    headroom_ += tuning_.headroom_per_timely_call;
  } else if (now >= decrease_time_ + tuning_.max_queue_delay) {
    headroom_ = GetTransitHeadroom(now) * tuning_.headroom_decrease_factor;
    decrease_time_ = now;
  }
}

void LinkMonitor::RecordWrite(TimePoint now, Duration latency, size_t size_bytes) {
  if (size_bytes < tuning_.min_large_request_bytes) {
    small_writes_.Record(latency, size_bytes);
    return;
  }
  const Duration base_latency = GetBaseLatency();
  const Duration delay = latency - GetTransferTime(size_bytes) - base_latency;
  const bool is_slow = delay > base_latency;
  slow_write_count_ =
      std::clamp(slow_write_count_ + (is_slow ? 1 : -1), 0, 2 * tuning_.min_slow_write_count);
  if (is_slow) {
    delay_seconds_per_byte_ =
        std::lerp(delay_seconds_per_byte_, delay / ((1.0 * 1s) * size_bytes), 0.5);
  }
  large_write_expiry_time_ = now + latency + tuning_.large_write_lifetime;
}

void LinkMonitor::RecordRead(Duration latency, size_t size_bytes) {
  if (size_bytes < tuning_.min_large_request_bytes) {
    small_reads_.Record(latency, size_bytes);
  }
}

LinkState LinkMonitor::GetState(TimePoint now) const {
  if (AreWritesSlow(now)) {
    return LinkState::kCongested;
  }
  return GetTransitHeadroom(now) < tuning_.min_spare_headroom ? LinkState::kBusy
                                                              : LinkState::kSpare;
}

LinkState LinkMonitor::GetPathState(TimePoint now, const Path* path) const {
  if (path != nullptr && now < path->congestion_end_time) {
    return LinkState::kCongested;
  }
  const LinkState state = GetState(now);
  const bool is_queue_short = slowest_transit_.Get(now) < min_transit_ + tuning_.min_pack_delay;
  return state == LinkState::kBusy && is_queue_short ? LinkState::kSpare : state;
}

bool LinkMonitor::HasLongQueue(TimePoint now) const {
  return HasStandingQueue(now) &&
         std::min(queue_delays_.median(), GetTailTransit(now)) > tuning_.max_healthy_queue_delay;
}

double LinkMonitor::GetHeadroom(TimePoint now) const {
  return AreWritesSlow(now) || HasStandingQueue(now) ? 0 : GetTransitHeadroom(now);
}

// Small writes may be rare, so reads stand in for them. On S3 they take 0.4 times as long.
Duration LinkMonitor::GetBaseLatency() const {
  return std::max({small_writes_.median(), 3 * small_reads_.median(), tuning_.min_base_latency});
}

Duration LinkMonitor::EstimateQueueDelay(TimePoint now, size_t size_bytes) const {
  return AreWritesSlow(now)
             ? std::chrono::ceil<Duration>(delay_seconds_per_byte_ * (1.0 * 1s) * size_bytes)
             : Duration::zero();
}

bool LinkMonitor::AreWritesSlow(TimePoint now) const {
  return now < large_write_expiry_time_ && slow_write_count_ >= tuning_.min_slow_write_count;
}

double LinkMonitor::GetTransitHeadroom(TimePoint now) const {
  return std::min(
      1.0, headroom_ + (tuning_.headroom_per_second * ((now - decrease_time_) / (1.0 * 1s))));
}

}  // namespace deed
