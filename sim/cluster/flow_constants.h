#pragma once

#include <algorithm>
#include <chrono>
#include <cmath>
#include <functional>
#include <type_traits>

#include "flow/flow_tuning.h"

namespace deed::sim {

// Multiplies each constant of `tuning` by its own result of `draw_factor`, which is at most 4.
inline void ScaleFlowConstants(FlowTuning& tuning, const std::function<double()>& draw_factor) {
  const auto scale = [&]<typename T>(T& value) {
    if constexpr (std::is_same_v<T, Duration>) {
      value = std::chrono::ceil<Duration>(value * draw_factor());
    } else if constexpr (std::is_integral_v<T>) {
      value = static_cast<T>(std::ceil(static_cast<double>(value) * draw_factor()));
    } else {
      value *= draw_factor();
    }
  };
  const auto scale_all = [&](auto&... values) { (scale(values), ...); };
  scale_all(tuning.target_delay, tuning.interval, tuning.client_requests_per_round,
            tuning.leader_requests_per_round, tuning.max_client_queue_delay,
            tuning.initial_credit_count, tuning.max_inline_limit_bytes,
            tuning.min_inline_limit_bytes, tuning.target_delayed_fraction, tuning.grant_lifetime,
            tuning.target_log_fraction, tuning.target_log_delay);
  scale_all(tuning.max_queue_delay, tuning.min_transit_lifetime, tuning.headroom_per_second,
            tuning.headroom_per_timely_call, tuning.min_spare_headroom,
            tuning.min_large_request_bytes, tuning.min_slow_write_count,
            tuning.large_write_lifetime, tuning.min_congesting_bytes, tuning.max_hedged_queue_delay,
            tuning.queue_lifetime, tuning.max_healthy_queue_delay, tuning.min_pack_delay,
            tuning.min_base_latency, tuning.min_queued_read_count, tuning.min_store_queue_duration,
            tuning.queued_read_factor);
  scale_all(tuning.redundant_fraction, tuning.max_balance_bytes, tuning.max_free_copy_bytes,
            tuning.max_hedge_burst);
  scale_all(tuning.max_busy_inline_bytes, tuning.max_busy_inline_merge_bytes, tuning.pack_timeout,
            tuning.pack_suspension, tuning.max_concurrent_background_bytes,
            tuning.max_background_pack_bytes, tuning.min_late_duration, tuning.backlog_lifetime);
  tuning.headroom_decrease_factor = std::pow(tuning.headroom_decrease_factor, draw_factor());
  tuning.target_log_fraction = std::min(tuning.target_log_fraction, 0.9);
}

}  // namespace deed::sim
