#include "sharding/shard_policy.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "format/shard_name.h"

namespace deed {
namespace {

// A change moves most parts, so a smaller factor is not worth it.
constexpr double kMinGrowthFactor = 1.25;
// Of the target load. The count after a join does not cause a split, nor the reverse.
constexpr double kMaxLoadFactor = 2;
// A split starts once the excess over the threshold amounts to the threshold for this long. So a
// large overload has little time to build a backlog, and a small one must last.
constexpr std::chrono::duration<double> kMaxExcessDuration = 500ms;
// The same for a split namespace whose leader keeps up. The backlog of a stall must not reach it.
constexpr std::chrono::duration<double> kMaxUnsaturatedExcessDuration = 2s;
constexpr size_t kMinUrgentCallerCount = 4;

// A longer queue on the way to the leader shows that its link is full.
constexpr Duration kMaxArrivalDelay = 100ms;
// So does a bypass by this fraction of the operations, which keeps that queue short.
constexpr double kMaxBypassFraction = 0.1;
// A saturated leader counts as overloaded by these factors, also if it serves the whole load.
constexpr double kSaturatedThreadOverload = 1.2;
constexpr double kFullLinkOverload = 1.5;
// A leader that cannot serve this load, a few percent of a core or 16 MB/s, has to be replaced.
constexpr double kMinSplitLoad = 1000;
// If the shard causes less of its leader's work, placement has to move the rest instead.
constexpr double kMinWorkShare = 0.5;
constexpr double kMinWatchedShare = kMinWorkShare / 2;
// A leader that serves far less than it recently did is stalled or slow, and may be replaced in
// this time. A split would outlast that cause.
constexpr std::chrono::duration<double> kPeakLoadHalfLife = 10s;
// For a namespace that a fixed split_load has split. Trying one leader could overload it.
constexpr double kUnmeasuredCapacity = 1500;
// A load or a saturation is sustained if it lasts this long. A full link shows within half of that.
constexpr Duration kSustainedDuration = 4s;

}  // namespace

bool SaturationFilter::AddSample(bool is_saturated, double offered_load, double served_load,
                                 Duration interval) {
  for (Period* period : {&unsaturated_, &since_reference_}) {
    period->duration += interval;
    period->offered_count += offered_load * (interval / 1.0s);
    period->served_count += served_load * (interval / 1.0s);
  }
  if (!is_saturated) {
    if (unsaturated_.duration >= kSustainedDuration) {
      since_reference_ = std::exchange(unsaturated_, {});
      sustained_load_ = std::min(since_reference_.offered_count, since_reference_.served_count) /
                        (since_reference_.duration / 1.0s);
      saturated_duration_ = {};
    }
    return false;
  }
  unsaturated_ = {};
  // Bypassed payloads hide a full link from time to time, so the intervals need not be adjacent.
  saturated_duration_ += interval;
  // A backlog arrives at twice the load or more, but it was missing before, so the mean stays.
  return since_reference_.offered_count >=
             kMinGrowthFactor * sustained_load_ * (since_reference_.duration / 1.0s) ||
         saturated_duration_ >= kSustainedDuration;
}

ShardPolicy::ShardPolicy(const NodeOptions& options, const ShardingTuning& tuning,
                         uint32_t shard_count, double leader_capacity, TimePoint now)
    : is_measured_(options.split_load == 0),
      known_capacity_(is_measured_ ? leader_capacity : options.split_load),
      tuning_(tuning),
      join_delay_(options.join_delay),
      shard_count_(shard_count),
      min_split_time_(shard_count > 1 ? now + tuning.min_split_interval : now),
      sample_time_(now),
      quiet_start_time_(now),
      last_gain_time_(now) {}

bool ShardPolicy::IsSplitPossible(const NodeOptions& options, ShardLoad load, LeaderUsage usage) {
  if (options.split_load > 0) {
    return std::max(load.served, load.recently_offered) > options.split_load;
  }
  return std::max(load.forwarded, load.offered_by_peers) >= kMinWatchedShare * usage.total_load;
}

std::optional<ShardPlan> ShardPolicy::AddSample(ShardLoad sample, LeaderUsage usage,
                                                std::vector<RequestSample> requests,
                                                uint32_t max_shard_count, TimePoint now) {
  const Duration interval = now - std::exchange(sample_time_, now);
  const double load = std::max(sample.served * shard_count_, sample.offered);
  // A burst within one interval ends before a split could help.
  const double repeated_load = std::min(load, std::exchange(previous_load_, load));
  double sustained_load = repeated_load;
  if (is_measured_) {
    mix_.AddSamples(std::move(requests));
    MeasureLeader(sample, usage, interval);
    if (bottleneck_ != Bottleneck::kNone) {
      sustained_load = std::max(sustained_load, peak_served_load_ * shard_count_);
    }
  }
  const double max_fraction =
      std::max(1.0 / shard_count_, kMaxLoadFactor * tuning_.target_fraction);
  const double max_work = max_fraction * GetEffectiveCapacity(shard_count_);
  const double overload =
      capacity_ > 0 ? sustained_load * mix_.GetMeanWork(shard_count_) / max_work : 0;
  const auto excess_duration = is_measured_ && bottleneck_ == Bottleneck::kNone && shard_count_ > 1
                                   ? kMaxUnsaturatedExcessDuration
                                   : kMaxExcessDuration;
  excess_ = overload > 1 ? excess_ + (overload - 1) * (interval / excess_duration) : 0;

  // The reports of a flood lag behind its load, and lack the merges that will follow. A full link
  // has also given this shard some of the bandwidth that its other traffic needs.
  const double margin = IsFlooded(sample) || bottleneck_ == Bottleneck::kLink ? kMaxLoadFactor : 1;
  // One large merge, or the end of a stall, multiplies the sample of a small shard. Among many
  // shards that happens all the time, and each further split stops the namespace for a second.
  const double max_load =
      std::max(is_measured_ && shard_count_ > 1 ? repeated_load : std::max(load, sustained_load),
               sample.recently_offered);
  const uint32_t count = std::min(GetNeededCount(max_load, margin), max_shard_count);
  would_gain_ = WouldGain(count);
  // A full link shows only after a second or more, and bypassed payloads soon hide it again.
  const bool is_due = excess_ >= 1 || (bottleneck_ == Bottleneck::kLink && shard_count_ == 1);
  if (IsSplitUrgent(sample) || (would_gain_ && is_due && now >= min_split_time_)) {
    return ShardPlan{count, GetMeasuredCapacity(), margin * max_load,
                     is_measured_ ? "the load of a shard saturates a leader's thread or link"
                                  : "the load of a shard exceeded split-load"};
  }
  return PlanJoin(GetNeededCount(sustained_load), max_shard_count, now);
}

bool ShardPolicy::IsSplitUrgent(ShardLoad recent_load) const {
  return would_gain_ && IsFlooded(recent_load);
}

bool ShardPolicy::HasRecentLoad() const {
  return mean_forwarded_load_ > kMinWatchedShare * mean_total_load_;
}

void ShardPolicy::MeasureLeader(ShardLoad sample, LeaderUsage usage, Duration interval) {
  const double weight = interval > Duration::zero() ? 0.5 : 1;
  // A saturated thread alternates between receiving a batch of requests and serving it.
  const Duration both_intervals = interval + std::exchange(previous_interval_, interval);
  const double served_load =
      both_intervals > Duration::zero()
          ? std::lerp(previous_served_load_, sample.served, 1.0 * interval / both_intervals)
          : sample.served;
  mean_served_load_ = std::lerp(mean_served_load_, served_load, weight);
  // The peers of a saturated leader may be waiting for credits.
  const double forwarded_load = std::max(sample.forwarded, sample.offered_by_peers / shard_count_);
  mean_forwarded_load_ = std::lerp(mean_forwarded_load_, forwarded_load, weight);
  mean_total_load_ = std::lerp(mean_total_load_, usage.total_load, weight);
  peak_served_load_ =
      std::max(mean_served_load_, peak_served_load_ * std::exp2(-interval / kPeakLoadHalfLife));
  arrival_delay_ = sample.arrival_delay;
  // A single pause of the leader must not cause a split.
  const Bottleneck bottleneck = FindBottleneck(sample, usage);
  bottleneck_ =
      std::exchange(latest_bottleneck_, bottleneck) == bottleneck ? bottleneck : Bottleneck::kNone;
  if (!saturation_filter_.AddSample(bottleneck_ != Bottleneck::kNone, sample.recently_offered,
                                    sample.served * shard_count_, interval)) {
    bottleneck_ = Bottleneck::kNone;
  }
  capacity_ = GetCapacity(sample);
  previous_served_load_ = sample.served;
}

bool ShardPolicy::IsFlooded(ShardLoad recent_load) const {
  // A saturated leader needs no margin: its backlog grows, and will be slow to drain after a split.
  const double max_load =
      is_measured_ ? kMinGrowthFactor * peak_served_load_ : kMaxLoadFactor * capacity_;
  return shard_count_ == 1 && capacity_ > 0 && recent_load.caller_count >= kMinUrgentCallerCount &&
         (recent_load.recently_offered > max_load ||
          (bottleneck_ == Bottleneck::kLink && arrival_delay_ > kMaxArrivalDelay));
}

ShardPolicy::Bottleneck ShardPolicy::FindBottleneck(ShardLoad sample, LeaderUsage usage) const {
  if (std::max(sample.recently_offered, peak_served_load_ * shard_count_) < kMinSplitLoad) {
    return Bottleneck::kNone;
  }
  // The meter does not count the shard's shares of transactions across shards.
  const double share_load = mean_served_load_ * (mix_.GetMeanWork(shard_count_) * shard_count_ - 1);
  if (mean_forwarded_load_ + share_load < kMinWorkShare * (mean_total_load_ + share_load)) {
    return Bottleneck::kNone;
  }
  if (kMaxLoadFactor * mean_served_load_ < peak_served_load_ &&
      sample.recently_offered <= kMinGrowthFactor * peak_served_load_ * shard_count_) {
    return Bottleneck::kNone;  // See kPeakLoadHalfLife.
  }
  // Lower credits move the queue of a saturated thread to the callers.
  if (usage.has_standing_queue ||
      (latest_bottleneck_ == Bottleneck::kThread &&
       sample.recently_offered > kMaxLoadFactor * sample.served * shard_count_)) {
    return Bottleneck::kThread;
  }
  // Smaller shards would hardly relieve that link. The load of a sole leader may be too sudden for
  // the gossip from which this is known.
  if (shard_count_ > 1 && usage.is_link_shared) {
    return Bottleneck::kNone;
  }
  // The requests of only a few callers may be waiting for their own links.
  const bool are_arrivals_delayed =
      sample.caller_count >= kMinUrgentCallerCount &&
      (sample.arrival_delay > kMaxArrivalDelay || sample.bypass_fraction > kMaxBypassFraction);
  // If a split would slow most requests, their payloads had better bypass the link.
  return (usage.are_uploads_delayed || are_arrivals_delayed) && !IsSplitSlow() ? Bottleneck::kLink
                                                                               : Bottleneck::kNone;
}

// A request across shards takes three times as long.
bool ShardPolicy::IsSplitSlow() const {
  return shard_count_ == 1 && mix_.GetCrossShardFraction() > 0.5;
}

double ShardPolicy::GetCapacity(ShardLoad sample) const {
  // The average lags behind a sudden load. A single interval may also serve a backlog.
  const double recent_load = std::min(std::max(sample.served, previous_served_load_),
                                      sample.recently_offered / shard_count_);
  const double work_per_load = mix_.GetMeanWork(shard_count_) * shard_count_;
  const double work = std::max(peak_served_load_, recent_load) * work_per_load;
  // One leader among many that is far slower than the measured one has to be replaced instead.
  const double min_capacity = shard_count_ > 1 ? known_capacity_ / kMaxLoadFactor : 0;
  switch (bottleneck_) {
    case Bottleneck::kNone:
      return known_capacity_ > 0 || shard_count_ == 1 ? known_capacity_
                                                      : kUnmeasuredCapacity * work_per_load;
    case Bottleneck::kThread:  // A slow split is better only than a backlog that grows.
      return IsSplitSlow() ? work : std::max(work / kSaturatedThreadOverload, min_capacity);
    case Bottleneck::kLink:
      return work / kFullLinkOverload;
  }
  std::unreachable();
}

double ShardPolicy::GetEffectiveCapacity(uint32_t shard_count) const {
  return is_measured_ && shard_count >= tuning_.max_starved_shard_count
             ? std::max(capacity_, tuning_.min_thread_capacity)
             : capacity_;
}

double ShardPolicy::GetMeasuredCapacity() const {
  if (!is_measured_) {
    return 0;
  }
  return bottleneck_ == Bottleneck::kNone ? known_capacity_ : capacity_;
}

uint32_t ShardPolicy::GetNeededCount(double load, double margin) const {
  const auto is_too_small = [&](uint32_t count) {
    const double needed_capacity = load * mix_.GetMeanWork(count) / tuning_.target_fraction;
    return margin * needed_capacity > capacity_ &&
           (!is_measured_ || count < tuning_.max_starved_shard_count ||
            needed_capacity > tuning_.min_thread_capacity);
  };
  uint32_t count = 1;
  while (capacity_ > 0 && kMaxLoadFactor * margin * load > capacity_ && count < kMaxShardCount &&
         is_too_small(count)) {
    ++count;
  }
  return count;
}

bool ShardPolicy::WouldGain(uint32_t new_count) const {
  return (!is_measured_ || mix_.HasEnoughSamples()) &&
         kMinGrowthFactor * mix_.GetMaxWork(new_count) <=
             std::min(1.0, mix_.GetMaxWork(shard_count_));
}

std::optional<ShardPlan> ShardPolicy::PlanJoin(uint32_t needed_count, uint32_t max_shard_count,
                                               TimePoint now) {
  if (!mix_.HasEnoughSamples() || mix_.GetMaxWork(std::max(shard_count_, max_shard_count)) <= 1) {
    last_gain_time_ = now;
  }
  if (shard_count_ > 1 && now - last_gain_time_ >= tuning_.min_split_interval) {
    return ShardPlan{.reason = "its transactions cost more with shards than without"};
  }
  if (kMaxLoadFactor * needed_count > shard_count_) {
    quiet_start_time_ = now;
    max_quiet_count_ = 1;
    return std::nullopt;
  }
  max_quiet_count_ = std::max(max_quiet_count_, needed_count);
  if (now - quiet_start_time_ < join_delay_) {
    return std::nullopt;
  }
  return ShardPlan{.shard_count = max_quiet_count_,
                   .leader_capacity = max_quiet_count_ > 1 ? GetMeasuredCapacity() : 0,
                   .reason = "fewer shards sufficed for the whole join-delay"};
}

}  // namespace deed
