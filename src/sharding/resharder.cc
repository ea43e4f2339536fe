#include "sharding/resharder.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "format/shard_name.h"
#include "sharding/reshard.h"

namespace deed {
namespace {

constexpr Duration kPlacementTimeout = 2s;
// It bounds the time for which a failed change stops the writes to its namespace.
constexpr Duration kReshardTimeout = 10s;
// After a failure, the namespace is left alone for this many times the duration of the try.
constexpr int kFailureDelayFactor = 10;

}  // namespace

Task<> Resharder::Run() {
  TaskScope changes(runtime_);
  for (TimePoint time = runtime_.GetTime();;) {
    co_await Sleep(runtime_, tuning_.load_interval);
    const std::chrono::duration<double> interval = runtime_.GetTime() - time;
    time = runtime_.GetTime();
    std::erase_if(policies_, [&](const auto& entry) { return !own_log_.Find(entry.first); });
    if (const SessionPointer session = own_log_.GetSession()) {
      for (const auto& [id, shard] : session->shards()) {
        ReviewShard(shard, shard->TakeLoad() / interval.count(), changes);
      }
    }
  }
}

void Resharder::ReviewShard(const ShardLeaderPointer& shard, double load, TaskScope& changes) {
  const pb::ShardMap& map = shard->control().map();
  const uint32_t count = GetShardCount(map, GetCurrentGeneration(map));
  if (shard->control().number() != GetShardNumbers(map, GetCurrentGeneration(map)).front() ||
      (count == 1 && load <= tuning_.split_load) || changing_shards_.contains(shard->id())) {
    policies_.erase(shard->id());
    return;
  }
  const TimePoint now = runtime_.GetTime();
  ShardPolicy& policy = policies_.try_emplace(shard->id(), tuning_, count, now).first->second;
  if (policy.shard_count() != count) {
    policies_.erase(shard->id());
    return;
  }
  const auto max_count = static_cast<uint32_t>(std::min<size_t>(
      max_shard_count_, (members_.ListLivePeers().size() + 1) * tuning_.max_shards_per_server));
  const std::optional<uint32_t> new_count = policy.AddSample(load, max_count, now);
  if (new_count && !shard->is_partial() &&
      shard->state().parts().size() * count <= tuning_.max_moved_part_count) {
    changing_shards_.insert(shard->id());
    changes.Spawn(ChangeShardCount(own_log_.GetSession(), shard, count, *new_count));
  }
}

Task<> Resharder::ChangeShardCount(SessionPointer session, ShardLeaderPointer shard,
                                   uint32_t old_count, uint32_t new_count) {
  const absl::Cleanup on_end = [&] { changing_shards_.erase(shard->id()); };
  const std::string_view name = GetNamespaceOfShard(shard->namespace_name());
  // The writes go on while the new shards get their leaders.
  std::vector<ShardId> new_shards;
  for (uint32_t number = old_count == 1 ? 1 : old_count + 1; number <= new_count; ++number) {
    new_shards.emplace_back(GetShardName(name, number));
  }
  co_await balancer_.PlaceShards(std::move(new_shards), tuning_.target_load,
                                 runtime_.GetTime() + kPlacementTimeout);
  const TimePoint start_time = runtime_.GetTime();
  const Status status = co_await ReshardNamespace(dependencies_, session, shard, new_count,
                                                  start_time + kReshardTimeout);
  const Duration duration = runtime_.GetTime() - start_time;
  if (status.ok()) {
    runtime_.Count<"shard.splits">(new_count > old_count ? 1 : 0);
    runtime_.Count<"shard.joins">(new_count < old_count ? 1 : 0);
    GetLogger().info("namespace {} has {} shards instead of {}, after {} ms", QuoteText(name),
                     new_count, old_count, duration / 1ms);
    co_return;
  }
  runtime_.Count<"shard.failed_reshards">();
  GetLogger().info("cannot divide namespace {} into {} shards: {}", QuoteText(name), new_count,
                   status.message());
  co_await Sleep(runtime_, kFailureDelayFactor * std::max(duration, tuning_.load_interval));
}

}  // namespace deed
