#include "sharding/resharder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <string_view>
#include <tuple>
#include <utility>

#include "attempt/store_controller.h"
#include "base/logging.h"
#include "base/names.h"
#include "format/shard_name.h"
#include "pool/generation_marker.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"
#include "sharding/participant.h"
#include "sharding/reshard.h"
#include "sharding/shard_placement.h"

namespace deed {
namespace {

constexpr Duration kPlacementTimeout = 1s;
// It bounds the time for which a failed step stops the writes to its namespace.
constexpr Duration kStepTimeout = 10s;
// The delay after a failed step, in multiples of its duration, doubles up to this value.
constexpr int kMaxDelayFactor = 16;
// After more failures, the split is too unlikely to justify slowing the callers.
constexpr int kMaxUrgentDelayFactor = 2;
// What a call of its own clients costs a node's thread, in operations that it executes for others.
constexpr double kSubmissionLoad = 5;
// Stands for checkpoints, collector rounds and takeovers, which must not be attributed to a small
// namespace on an otherwise idle node.
constexpr double kBackgroundLoad = 200;

// A log is late if a commit takes a whole `load_interval`, which is four usual writes, and this
// many times as long as a read, which a slow store delays too.
constexpr int kLateLogReadFactor = 4;
// With fewer bytes in flight, more links would not make the writes faster.
constexpr size_t kMinLateLogBytes = size_t{2} << 20;

constexpr std::string_view kRepeatedSplitReason = "an earlier try of this split was abandoned";

uint32_t GetPermittedShardCount(const ShardLeader& shard) {
  const uint32_t count = shard.control().properties().max_shard_count();
  return count == 0 ? kMaxShardCount : count;
}

SplitProposal CreateProposal(const ShardLeader& shard, const ShardPlan& plan) {
  SplitProposal proposal{.generation = GetCurrentGeneration(shard.control().map()), .plan = {}};
  proposal.plan.set_shard_count(plan.shard_count);
  proposal.plan.set_leader_capacity(plan.leader_capacity);
  proposal.plan.set_load(plan.load);
  return proposal;
}

ShardId GetSibling(const ShardLeader& shard, uint32_t number) {
  return ShardId(GetShardName(GetNamespaceOfShard(shard.namespace_name()), number));
}

}  // namespace

Task<> Resharder::Run() {
  TaskScope changes(runtime_);
  for (TimePoint time = runtime_.GetTime();;) {
    co_await Sleep(runtime_, tuning_.load_interval);
    const Duration interval = runtime_.GetTime() - time;
    time = runtime_.GetTime();
    std::erase_if(policies_, [&](const auto& entry) { return !own_log_.Find(entry.first); });
    std::erase_if(delay_factors_, [&](const auto& entry) { return !own_log_.Find(entry.first); });
    const SessionPointer session = own_log_.GetSession();
    std::vector<std::pair<ShardLeaderPointer, ShardLoad>> loads;
    double led_load = 0;
    if (session != nullptr) {
      for (const auto& [id, shard] : session->active_shards()) {
        const ShardLoad& load =
            loads.emplace_back(shard, shard->load().TakeSample(interval)).second;
        led_load += load.served + load.indivisible;
      }
    }
    const LeaderUsage usage = MeasureUsage(led_load, interval);
    for (const auto& [shard, load] : loads) {
      const ShardControl& control = shard->control();
      if (!control.IsInGeneration(GetCurrentGeneration(control.map()))) {
        policies_.erase(shard->id());
        if (std::optional<SplitProposal> proposal = shard->load().TakeSplitProposal()) {
          changes.Spawn(RepeatAbandonedSplit(shard, *std::move(proposal)));
        }
      } else if (const std::optional<ShardPlan> plan = ChoosePlan(*shard, load, usage)) {
        changing_shards_.insert(shard->id());
        changes.Spawn(shard->control().IsFirstShard() ? ChangeShardCount(session, shard, *plan)
                                                      : ProposeSplit(shard, *plan));
      }
    }
  }
}

LeaderUsage Resharder::MeasureUsage(double led_load, Duration interval) {
  // The scarcity itself outlasts its queue by several intervals.
  const TimePoint previous_end_time =
      std::exchange(scarcity_end_time_, pool_.cpu_load->scarcity_end_time);
  const uint64_t previous_count =
      std::exchange(submission_count_, balancer_.policy().traffic().submission_count());
  const double submission_rate =
      static_cast<double>(submission_count_ - previous_count) * (1.0s / interval);
  const bool is_log_late = SampleLogDelay();
  return {.has_standing_queue = scarcity_end_time_ > previous_end_time,
          // Throttling also slows large writes, and more logs would only add requests.
          .are_uploads_delayed =
              (is_log_late || pool_.controller->GetLinkState() == LinkState::kCongested) &&
              !pool_.controller->writes().IsLimited(),
          .is_link_shared = !policies_.empty() && HaveNeighborsMoreLoad(members_),
          .total_load = led_load + kSubmissionLoad * submission_rate + kBackgroundLoad};
}

// The state of the link compares large writes with small ones, which a full link delays as well.
// Between two bypasses, it may not turn congested although each commit takes several writes.
bool Resharder::SampleLogDelay() {
  const SessionPointer session = own_log_.GetSession();
  late_log_samples_ <<= 1;
  if (session != nullptr) {
    LogWriter& writer = session->writer();
    const uint64_t position = writer.slots().durable_position();
    // A log that does not advance waits for the store, and not for its link.
    late_log_samples_[0] =
        position > durable_position_ && position < appended_position_ &&
        writer.unproven_bytes() >= kMinLateLogBytes &&
        kLateLogReadFactor * pool_.control_reads.latency.median() < tuning_.load_interval;
    durable_position_ = position;
    appended_position_ = writer.GetAppendedPosition();
  }
  return 2 * late_log_samples_.count() > late_log_samples_.size();
}

bool Resharder::IsSplitUrgent(ShardLeader& shard) const {
  const pb::ShardMap& map = shard.control().map();
  const auto delay = delay_factors_.find(shard.id());
  const auto policy = policies_.find(shard.id());
  return policy != policies_.end() && policy->second.IsSplitUrgent(shard.load().recent()) &&
         shard.control().IsFirstShard() &&
         GetShardNumbers(map, GetCurrentGeneration(map)).size() == 1 &&
         (delay == delay_factors_.end() || delay->second <= kMaxUrgentDelayFactor) &&
         GetMaxShardCount(shard) > 1;
}

uint32_t Resharder::GetMaxShardCount(const ShardLeader& shard) const {
  return static_cast<uint32_t>(
      std::min<size_t>(std::min(options_.max_shard_count, GetPermittedShardCount(shard)),
                       (members_.ListLivePeers().size() + 1) * tuning_.max_shards_per_server));
}

std::optional<ShardPlan> Resharder::ChoosePlan(ShardLeader& shard, ShardLoad load,
                                               LeaderUsage usage) {
  if (changing_shards_.contains(shard.id())) {
    return std::nullopt;  // IsSplitUrgent still needs the policy.
  }
  const pb::ShardMap& map = shard.control().map();
  const uint32_t count = GetShardCount(map, GetCurrentGeneration(map));
  const bool is_first = shard.control().IsFirstShard();
  // A fixed split_load is compared with the mean of the shards, which the first one knows.
  if (shard.control().IsResharding() ||
      (!is_first &&
       (options_.split_load > 0 || IsChangeIncomplete(map) || count >= GetMaxShardCount(shard)))) {
    policies_.erase(shard.id());
    return std::nullopt;
  }
  if (count > GetPermittedShardCount(shard) && !IsChangeIncomplete(map)) {
    return ShardPlan{.shard_count = GetPermittedShardCount(shard),
                     .leader_capacity = map.leader_capacity(),
                     .reason = "the properties limit its shards"};
  }
  if (options_.mode != NodeMode::kServer) {  // It knows neither the load nor the other nodes.
    return std::nullopt;
  }
  if (const std::optional<ShardPlan> plan = is_first ? TakeProposedPlan(shard) : std::nullopt) {
    return plan;
  }
  const auto entry = policies_.find(shard.id());
  const bool is_watched = entry != policies_.end() && entry->second.HasRecentLoad();
  if (IsChangeIncomplete(map) ||
      (count == 1 && !is_watched && !ShardPolicy::IsSplitPossible(options_, load, usage))) {
    policies_.erase(shard.id());
    return IsChangeIncomplete(map) ? std::optional(ShardPlan{count, map.leader_capacity()})
                                   : std::nullopt;
  }
  const TimePoint now = runtime_.GetTime();
  ShardPolicy& policy =
      policies_.try_emplace(shard.id(), options_, tuning_, count, map.leader_capacity(), now)
          .first->second;
  if (policy.shard_count() != count) {
    policies_.erase(shard.id());
    return std::nullopt;
  }
  const std::optional<ShardPlan> plan = policy.AddSample(
      load, usage, shard.load().TakeRequestSamples(shard.control().shard_key_delimiter()),
      GetMaxShardCount(shard), now);
  return is_first || (plan && plan->shard_count > count) ? plan : std::nullopt;
}

std::optional<ShardPlan> Resharder::TakeProposedPlan(ShardLeader& shard) const {
  const pb::ShardMap& map = shard.control().map();
  const std::optional<SplitProposal> proposal = shard.load().TakeSplitProposal();
  if (!proposal || proposal->generation != GetCurrentGeneration(map)) {
    return std::nullopt;
  }
  const pb::ShardRequest::SplitProposal& plan = proposal->plan;
  const uint32_t count = std::min(plan.shard_count(), GetMaxShardCount(shard));
  const uint32_t old_count = GetShardCount(map, proposal->generation);
  // A sole shard gets proposals only from RepeatAbandonedSplit.
  const std::string_view reason =
      old_count == 1 ? kRepeatedSplitReason : "the leader of another shard has proposed it";
  return count > old_count
             ? std::optional(ShardPlan{count, plan.leader_capacity(), plan.load(), reason})
             : std::nullopt;
}

// A proposal that is lost is repeated after `min_split_interval`, by a new policy.
Task<> Resharder::ProposeSplit(ShardLeaderPointer shard, ShardPlan plan) {
  runtime_.Count<"shard.split_proposals">();
  // The shards of a split namespace are numbered from 1.
  std::ignore = co_await SendProposal(GetSibling(*shard, 1), CreateProposal(*shard, plan),
                                      runtime_.GetTime() + kPlacementTimeout);
  changing_shards_.erase(shard->id());
  policies_.erase(shard->id());
}

// If the leader that runs a split fails, its successor would need seconds to measure the overload
// again. So a new shard keeps the plan, and returns it unless the split has taken effect.
Task<> Resharder::RepeatAbandonedSplit(ShardLeaderPointer new_shard, SplitProposal proposal) {
  const TimePoint deadline = runtime_.GetTime() + kStepTimeout;
  const ShardControl& control = new_shard->control();
  // The placement of the other new shards precedes the locks.
  const TimePoint max_lock_time = runtime_.GetTime() + 2 * kPlacementTimeout;
  while (control.locks().locks().empty() && runtime_.GetTime() < max_lock_time) {
    co_await new_shard->gate().WaitForChange(runtime_.GetTime(), max_lock_time);
  }
  while (!control.locks().locks().empty() &&
         GetCurrentGeneration(control.map()) <= proposal.generation &&
         runtime_.GetTime() < deadline) {
    co_await new_shard->gate().WaitForChange(runtime_.GetTime(), deadline);
  }
  if (own_log_.Find(new_shard->id()) == new_shard &&
      GetCurrentGeneration(control.map()) <= proposal.generation) {
    runtime_.Count<"shard.repeated_splits">();
    std::ignore = co_await SendProposal(GetSibling(*new_shard, control.number() == 1 ? 0 : 1),
                                        std::move(proposal), deadline);
  }
}

Task<Status> Resharder::SendProposal(ShardId shard, SplitProposal proposal, TimePoint deadline) {
  PeerRequest request = CreateShardRequest(shard, 0);
  request.message.set_generation(proposal.generation);
  *request.message.mutable_shard()->mutable_split_proposal() = std::move(proposal.plan);
  Backoff backoff(runtime_);
  Status status;
  do {
    status = (co_await dependencies_.caller.Call(request, deadline)).status();
  } while (IsTransient(status.code()) && co_await backoff.Wait(deadline));
  co_return status;
}

// The writes go on meanwhile.
Task<> Resharder::PlaceNewShards(const ShardLeader& shard, const ShardPlan& plan) {
  const uint32_t new_count = plan.shard_count;
  const pb::ShardMap& map = shard.control().map();
  const uint32_t old_count = GetShardCount(map, GetCurrentGeneration(map));
  std::vector<ShardId> new_shards;
  for (uint32_t number = old_count == 1 ? 1 : old_count + 1;
       number <= new_count && new_count > old_count; ++number) {
    new_shards.emplace_back(GetShardName(GetNamespaceOfShard(shard.namespace_name()), number));
  }
  // The abandoned try has placed the shards. A second placement would only permute their leaders.
  if (plan.reason != kRepeatedSplitReason) {
    co_await balancer_.RunMoves(PlanShardPlacement(members_, new_shards, plan.load / new_count),
                                runtime_.GetTime() + kPlacementTimeout);
  }
  // This node leads the others. The step would bind them too, but while it stops the writes.
  const TimePoint deadline = runtime_.GetTime() + kPlacementTimeout;
  std::ignore =
      co_await RunInParallel(runtime_, new_shards.size(), kMaxShardCount, [&](size_t index) {
        return index == 0 ? SendProposal(new_shards[0], CreateProposal(shard, plan), deadline)
                          : dependencies_.caller.EstablishLeader(new_shards[index], deadline);
      });
}

Task<> Resharder::ChangeShardCount(SessionPointer session, ShardLeaderPointer shard,
                                   ShardPlan plan) {
  const absl::Cleanup on_end = [&] {
    changing_shards_.erase(shard->id());
    policies_.erase(shard->id());
    shard->load().TakeSplitProposal();  // Otherwise a split that fails would repeat for ever.
  };
  const uint32_t new_count = plan.shard_count;
  const std::string name = QuoteText(GetNamespaceOfShard(shard->namespace_name()));
  const pb::ShardMap old_map = shard->control().map();
  const uint32_t old_count = GetShardCount(old_map, GetCurrentGeneration(old_map));
  TaskScope flush(runtime_);
  if (old_count == 1) {  // Several shards flush while their locks wait for the running tries.
    flush.Spawn(FlushBeforeReshard(runtime_, own_log_, shard));
  }
  co_await PlaceNewShards(*shard, plan);
  co_await flush.Join();
  if (GetCurrentGeneration(shard->control().map()) != GetCurrentGeneration(old_map)) {
    co_return;  // The step of an earlier leader has been resolved.
  }
  const TimePoint start_time = runtime_.GetTime();
  Status status;
  if (const uint32_t generation = GetCurrentGeneration(old_map) + 1;
      generation % kGenerationsPerMarker == 0) {
    status = co_await CreateGenerationMarker(
        pool_, std::string(GetNamespaceOfShard(shard->namespace_name())), generation,
        start_time + kStepTimeout);
  }
  if (status.ok()) {
    status = co_await RunReshard(dependencies_, session, shard, plan, start_time + kStepTimeout);
  }
  const Duration duration = runtime_.GetTime() - start_time;
  if (status.ok()) {
    runtime_.Count<"shard.splits">(new_count > old_count ? 1 : 0);
    runtime_.Count<"shard.joins">(new_count < old_count ? 1 : 0);
    GetLogger().info("moved parts of namespace {} into {} shards in {} ms", name, new_count,
                     duration / 1ms);
    if (new_count != old_count) {
      const bool is_split = new_count > old_count;
      balancer_.policy().RecordChange({runtime_.GetWallTimeMs(), is_split ? "split" : "join",
                                       std::string(GetNamespaceOfShard(shard->namespace_name())),
                                       fmt::format("from {} to {} shards", old_count, new_count),
                                       std::string(plan.reason)});
    }
    delay_factors_.erase(shard->id());
    co_await Sleep(runtime_, duration);  // The writes get at least half of the time.
    co_return;
  }
  runtime_.Count<"shard.failed_reshards">();
  GetLogger().info("cannot divide namespace {} into {} shards: {}", name, new_count,
                   status.message());
  int& factor = delay_factors_[shard->id()];
  factor = std::clamp(2 * factor, 1, kMaxDelayFactor);
  co_await Sleep(runtime_, factor * std::max(duration, tuning_.load_interval));
}

}  // namespace deed
