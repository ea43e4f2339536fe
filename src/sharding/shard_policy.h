#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "deed/options.h"
#include "leader/load_meter.h"
#include "sharding/request_mix.h"
#include "sharding/sharding_tuning.h"

namespace deed {

// The state of a whole node in one interval.
struct LeaderUsage {
  // Of the requests that wait for the thread. Its utilization would say less: a thread that is
  // always busy may still keep up, since its batches grow.
  bool has_standing_queue = false;
  bool are_uploads_delayed = false;  // By a full link.
  bool is_link_shared = false;       // The other nodes of its host have more load than it has.
  double total_load = 0;  // Of all its shards and its own callers, in the unit of ShardLoad.
};

struct ShardPlan {
  uint32_t shard_count = 1;
  double leader_capacity = 0;  // See pb::ShardMap.
  double load = 0;             // Of the whole namespace.
  std::string_view reason = {};
};

// Tells the saturation that a fault causes from that of too much load. If a leader has sustained
// the offered load before, then it was slow for a moment, or is draining the backlog of a stall. A
// split would outlast that cause by the join-delay, so such a saturation counts only once it has
// lasted.
class SaturationFilter {
 public:
  // Records an interval. Returns true if `is_saturated` holds, and a split may be the remedy. The
  // loads are those of the whole namespace.
  bool AddSample(bool is_saturated, double offered_load, double served_load, Duration interval);

 private:
  struct Period {
    Duration duration{};
    double offered_count = 0;
    double served_count = 0;
  };

  Period unsaturated_;             // It becomes the reference once it is long enough.
  double sustained_load_ = 0;      // What the latest reference has offered and served.
  Period since_reference_;         // From the start of that reference.
  Duration saturated_duration_{};  // Within `since_reference_`.
};

// Chooses the number of shards of one namespace from the state of one of them, which stands for
// all. It performs no I/O and proves nothing. See journal/split-policy.md.
//
// Shards make most requests slower, so a namespace gets them only if it needs more than a leader's
// thread or link can give, and if its RequestMix shows that they would relieve the busiest leader.
// A positive NodeOptions::split_load replaces both measurements.
class ShardPolicy {
 public:
  // `leader_capacity` is that of the namespace's map.
  ShardPolicy(const NodeOptions& options, const ShardingTuning& tuning, uint32_t shard_count,
              double leader_capacity, TimePoint now);

  // Returns false if a namespace with one shard is so far from a split that it needs no policy.
  static bool IsSplitPossible(const NodeOptions& options, ShardLoad load, LeaderUsage usage);

  // Returns true if the policy must outlast an interval without load, which may be a stall.
  bool HasRecentLoad() const;

  // Records the latest interval. Returns a better number of shards, if there is one.
  std::optional<ShardPlan> AddSample(ShardLoad sample, LeaderUsage usage,
                                     std::vector<RequestSample> requests, uint32_t max_shard_count,
                                     TimePoint now);

  // Returns true if many callers offer so much to a namespace with one shard that they may soon
  // congest its leader's network. Credits do not prevent that, since each caller needs only a few.
  bool IsSplitUrgent(ShardLoad recent_load) const;

  uint32_t shard_count() const { return shard_count_; }

 private:
  enum class Bottleneck { kNone, kThread, kLink };

  // Updates the averages, `bottleneck_` and `capacity_`.
  void MeasureLeader(ShardLoad sample, LeaderUsage usage, Duration interval);
  // Returns the resource of the leader that this shard saturates.
  Bottleneck FindBottleneck(ShardLoad sample, LeaderUsage usage) const;
  bool IsSplitSlow() const;
  double GetCapacity(ShardLoad sample) const;
  // Returns `capacity_` as it counts for a namespace with `shard_count` shards.
  double GetEffectiveCapacity(uint32_t shard_count) const;
  // Returns the value for the map.
  double GetMeasuredCapacity() const;
  bool IsFlooded(ShardLoad recent_load) const;
  // `load` is that of the whole namespace. `margin` multiplies it for the measured capacity.
  uint32_t GetNeededCount(double load, double margin = 1) const;
  bool WouldGain(uint32_t new_count) const;
  std::optional<ShardPlan> PlanJoin(uint32_t needed_count, uint32_t max_shard_count, TimePoint now);

  const bool is_measured_;
  const double known_capacity_;  // The split_load, or else that of the map.
  const ShardingTuning tuning_;
  const Duration join_delay_;
  const uint32_t shard_count_;
  const TimePoint min_split_time_;
  RequestMix mix_{shard_count_};       // Empty unless `is_measured_`.
  double capacity_ = known_capacity_;  // Of one leader. 0 is unknown.
  bool would_gain_ = false;            // From the split that the latest sample called for.
  double previous_load_ = 0;
  double previous_served_load_ = 0;
  Duration previous_interval_{};
  // Moving averages of the shard's own loads, and of its node's.
  double mean_served_load_ = 0;
  double mean_forwarded_load_ = 0;
  double mean_total_load_ = 0;
  double peak_served_load_ = 0;  // Of `mean_served_load_`.
  Duration arrival_delay_{};
  SaturationFilter saturation_filter_;
  Bottleneck latest_bottleneck_ = Bottleneck::kNone;
  Bottleneck bottleneck_ = Bottleneck::kNone;  // That of both of the last two intervals.
  TimePoint sample_time_;
  double excess_ = 0;  // Of the current overload. A split starts at 1.
  TimePoint quiet_start_time_;
  uint32_t max_quiet_count_ = 1;
  TimePoint last_gain_time_;  // When the requests last were cheaper with shards than without.
};

}  // namespace deed
