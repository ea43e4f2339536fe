#include "flow/link_monitor.h"

#include <algorithm>
#include <cmath>

namespace deed {

void LinkMonitor::RecordCall(TimePoint now, Path& path, Duration transit, size_t size_bytes) {
  RecordTraffic(now, size_bytes);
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
  const Duration queue_delay = transit - min_transit_.Record(now, transit);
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

void LinkMonitor::RecordTraffic(TimePoint now, size_t size_bytes) {
  bytes_per_second_ =
      GetBytesPerSecond(now) + static_cast<double>(size_bytes) * (1.0s / tuning_.queue_lifetime);
  traffic_time_ = now;
}

double LinkMonitor::GetBytesPerSecond(TimePoint now) const {
  return bytes_per_second_ * std::exp(1.0 * (traffic_time_ - now) / tuning_.queue_lifetime);
}

void LinkMonitor::RecordWrite(TimePoint now, Duration latency, size_t size_bytes) {
  RecordTraffic(now, size_bytes);
  if (size_bytes < tuning_.min_large_request_bytes) {
    small_writes_.Record(latency, size_bytes);
    return;
  }
  const bool is_slow = latency - GetTransferTime(size_bytes) > 2 * GetBaseLatency();
  slow_write_count_ =
      std::clamp(slow_write_count_ + (is_slow ? 1 : -1), 0, 2 * tuning_.min_slow_write_count);
  large_write_expiry_time_ = now + latency + tuning_.large_write_lifetime;
}

void LinkMonitor::RecordRead(TimePoint now, Duration latency, size_t size_bytes) {
  if (size_bytes >= tuning_.min_large_request_bytes) {
    return;
  }
  small_reads_.Record(latency, size_bytes);
  const Duration usual_latency =
      std::max(usual_read_latency_.Record(now, small_reads_.median()), tuning_.min_base_latency);
  if (latency <= tuning_.queued_read_factor * usual_latency) {
    queued_read_count_ = 0;
    fast_read_time_ = now;
  } else if (++queued_read_count_ >= tuning_.min_queued_read_count &&
             now >= fast_read_time_ + tuning_.min_store_queue_duration) {
    queue_end_time_ = store_queue_end_time_ = now + tuning_.queue_lifetime;
  }
}

LinkState LinkMonitor::GetState(TimePoint now) const {
  if (AreWritesSlow(now)) {
    return LinkState::kCongested;
  }
  // Scheduling noise lowers the headroom of an idle link too, but leaves enough for few bytes.
  const double required_headroom =
      tuning_.min_spare_headroom *
      std::min(1.0, GetBytesPerSecond(now) / tuning_.busy_bytes_per_second);
  return GetTransitHeadroom(now) < required_headroom ? LinkState::kBusy : LinkState::kSpare;
}

LinkState LinkMonitor::GetPathState(TimePoint now, const Path* path) const {
  if (path != nullptr && now < path->congestion_end_time) {
    return LinkState::kCongested;
  }
  const LinkState state = GetState(now);
  const bool is_queue_short =
      slowest_transit_.Get(now) < min_transit_.Get() + tuning_.min_pack_delay;
  return state == LinkState::kBusy && is_queue_short ? LinkState::kSpare : state;
}

bool LinkMonitor::HasLongQueue(TimePoint now) const {
  return HasStandingQueue(now) &&
         std::min(queue_delays_.median(), GetTailTransit(now)) > tuning_.max_healthy_queue_delay;
}

double LinkMonitor::GetHeadroom(TimePoint now) const {
  // All nodes see the store's queue end together, so their repeats return gradually.
  const double store_headroom =
      tuning_.headroom_per_second * ((now - store_queue_end_time_) / (1.0 * 1s));
  return AreWritesSlow(now) || HasStandingQueue(now)
             ? 0
             : std::min(store_headroom, GetTransitHeadroom(now));
}

// The full headroom is worth half a base latency, which a brownout raises and a queue does not. The
// headroom follows the slowest calls, but one copy gains more than it costs until most calls wait.
Duration LinkMonitor::GetSpareTime(TimePoint now) const {
  const double headroom = GetHeadroom(now);
  const auto time = std::chrono::duration_cast<Duration>(headroom * GetBaseLatency() / 2);
  const bool are_most_calls_timely =
      headroom > 0 && queue_delays_.median() <= tuning_.max_queue_delay;
  return are_most_calls_timely ? std::max(time, tuning_.max_queue_delay) : time;
}

// Small writes may be rare, so reads stand in for them. On S3 they take 0.4 times as long.
Duration LinkMonitor::GetBaseLatency() const {
  return std::max({small_writes_.median(), 3 * small_reads_.median(), tuning_.min_base_latency});
}

bool LinkMonitor::AreWritesSlow(TimePoint now) const {
  return now < large_write_expiry_time_ && slow_write_count_ >= tuning_.min_slow_write_count;
}

double LinkMonitor::GetTransitHeadroom(TimePoint now) const {
  return std::min(
      1.0, headroom_ + (tuning_.headroom_per_second * ((now - decrease_time_) / (1.0 * 1s))));
}

}  // namespace deed
