#include "sharding/reshard.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

#include "catalog/properties.h"
#include "format/shard_name.h"
#include "sharding/participant.h"
#include "sharding/run_handover.h"

namespace deed {
namespace {

// Operations with older ids than a generation's first need two phases. So an id from a clock that
// is far ahead would make a split slower than no split.
constexpr uint64_t kMaxIdLeadMs = 10'000;

// The old and the new shards take part, and so does the root.
ShareMap CreateShares(std::string_view namespace_name, const pb::ShardMap& new_map) {
  ShardShare share{.generation = GetCurrentGeneration(new_map) - 1};
  share.lock.mutable_scope()->add_prefixes("");
  share.lock.set_mode(pb::ShardRequest::RESHARD);
  share.lock.set_reads_all_parts(true);
  share.lock.set_reads_all_contents(true);
  ShareMap shares = {{ShardId(std::string(namespace_name)), share}};
  for (const uint32_t generation : {share.generation, share.generation + 1}) {
    for (const uint32_t number : GetShardNumbers(new_map, generation)) {
      shares.emplace(ShardId(GetShardName(namespace_name, number)), share);
    }
  }
  return shares;
}

const pb::Properties& GetLockedProperties(std::string_view namespace_name, const ShareMap& shares,
                                          const pb::ShardMap& map) {
  const uint32_t number = GetShardNumbers(map, GetCurrentGeneration(map) - 1).front();
  return shares.at(ShardId(GetShardName(namespace_name, number))).locked.properties();
}

// The properties may have changed since the split was planned.
Status CheckShardLimit(const pb::Properties& properties, const pb::ShardMap& map) {
  const uint32_t generation = GetCurrentGeneration(map);
  const uint32_t limit = properties.max_shard_count();
  return limit == 0 || GetShardCount(map, generation) <=
                           std::max(limit, GetShardCount(map, generation - 1))
             ? Status()
             : MakeError(StatusCode::kUnavailable, "its max_shards is now {}", limit);
}

// S141: the new generation gets the properties, and divides the names by their delimiter. No change
// reaches a shard outside it, so such a shard keeps no attributes.
void InheritProperties(std::string_view namespace_name, ShareMap& shares, pb::ShardMap& map) {
  const uint32_t generation = GetCurrentGeneration(map);
  const pb::Properties& properties = GetLockedProperties(namespace_name, shares, map);
  map.mutable_generations()->rbegin()->set_shard_key_delimiter(properties.shard_key_delimiter());
  if (!properties.has_version()) {
    return;
  }
  for (auto& [shard, share] : shares) {
    const bool is_current = std::ranges::count(GetShardNumbers(map, generation),
                                               GetShardNumber(shard.namespace_name())) > 0;
    *share.intent.mutable_properties() = is_current ? properties : SummarizeProperties(properties);
  }
}

// S45: no id that has or had a receipt changes its home.
Status SetMinIdTime(const ShareMap& shares, uint64_t now_ms, pb::ShardMap& map) {
  uint64_t max_id_time_ms = 0;
  for (const auto& [shard, share] : shares) {
    max_id_time_ms = std::max(max_id_time_ms, share.locked.max_id_time_ms());
  }
  const int count = map.generations_size();
  if (GetShardCount(map, count) > 1 && max_id_time_ms > now_ms + kMaxIdLeadMs) {
    return MakeError(StatusCode::kUnavailable, "an operation id is {} ms ahead of the clock",
                     max_id_time_ms - now_ms);
  }
  map.mutable_generations(count - 1)->set_min_id_time_ms(
      std::max(max_id_time_ms + 1, count == 1 ? 0 : map.generations(count - 2).min_id_time_ms()));
  return {};
}

// S44: a shard issues indexes above those of the parts that it receives, and none that another
// shard may issue.
Status SetMinIndexes(ShareMap& shares) {
  uint64_t max_index = 0;
  for (const auto& [shard, share] : shares) {
    max_index = std::max(max_index, share.locked.position().index());
  }
  if (max_index == 0) {  // It would count as written (S12).
    return MakeError(StatusCode::kUnavailable, "the namespace was never written");
  }
  for (auto& [shard, share] : shares) {
    share.intent.set_min_index(max_index);
    share.intent.set_min_root_index(max_index);
  }
  return {};
}

void PlanMoves(const pb::ShardMap& map, uint64_t time_ms, ShareMap& shares) {
  std::map<uint32_t, ShardShare*> shares_by_number;
  for (auto& [shard, share] : shares) {
    shares_by_number[GetShardNumber(shard.namespace_name())] = &share;
  }
  for (auto& [shard, share] : shares) {
    *share.intent.mutable_map() = map;
    share.intent.set_time_ms(time_ms);
    for (PartPointer& part : std::exchange(share.read_parts, {})) {
      ShardShare* owner =
          shares_by_number.at(GetShardOfName(map, GetCurrentGeneration(map), part->name()));
      if (owner != &share) {
        share.intent.mutable_removed()->add_names(std::string(part->name()));
        owner->staged_parts.push_back(std::move(part));
      }
    }
  }
}

}  // namespace

Task<Status> RunReshard(const CommitTry::Dependencies& dependencies, SessionPointer session,
                        ShardLeaderPointer home, const ShardPlan& plan, TimePoint deadline) {
  DEED_CHECK(plan.shard_count >= 1 && plan.shard_count <= kMaxShardCount);
  const pb::ShardMap old_map = home->control().map();
  pb::ShardMap map = old_map;
  pb::ShardMap::Generation& generation = *map.add_generations();
  generation.set_shard_count(plan.shard_count);
  generation.set_has_checked_placement(true);
  map.set_leader_capacity(static_cast<float>(plan.leader_capacity));
  CommitTry commit_try(dependencies, session, home);
  ShareMap& shares = commit_try.shares();
  shares = CreateShares(GetNamespaceOfShard(home->namespace_name()), map);
  DEED_CO_RETURN_IF_ERROR(co_await commit_try.LockShares(deadline));
  DEED_CO_RETURN_IF_ERROR(co_await commit_try.TakeQueuedLocks(deadline));  // The writes stop here.

  const std::string_view namespace_name = GetNamespaceOfShard(home->namespace_name());
  DEED_CO_RETURN_IF_ERROR(CheckShardLimit(GetLockedProperties(namespace_name, shares, map), map));
  InheritProperties(namespace_name, shares, map);
  DEED_CO_RETURN_IF_ERROR(SetMinIdTime(shares, dependencies.runtime.GetWallTimeMs(), map));
  DEED_CO_RETURN_IF_ERROR(SetMinIndexes(shares));
  const RunTargets targets{namespace_name, map};
  for (const ShardId& source : std::views::keys(shares)) {
    DEED_CO_RETURN_IF_ERROR(PassRuns(source, old_map, targets, GetShardKeyDelimiter(map), shares));
  }
  PlanMoves(map, commit_try.CreateTimestampMs(), shares);
  dependencies.runtime.Count<"shard.planned_steps">();
  DEED_CO_RETURN_IF_ERROR(co_await commit_try.PrepareShares(std::nullopt, {}, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await WaitUntilAppendable(*session, home, deadline));
  const uint64_t position = session->Append({.changes = {commit_try.Decide()}});
  co_return co_await session->writer().WaitUntilEffective(position, deadline);
}

}  // namespace deed
