#include "sharding/reshard.h"

#include <algorithm>
#include <utility>

#include "format/shard_name.h"
#include "sharding/participant.h"

namespace deed {
namespace {

// Operations with older ids than a generation's first need two phases. So an id from a clock that
// is far ahead would make a split slower than no split.
constexpr uint64_t kMaxIdLeadMs = 10'000;

// Each shard of both generations takes part, and so does the root.
ShareMap CreateShares(std::string_view namespace_name, const pb::ShardMap& new_map) {
  const uint32_t old_generation = GetCurrentGeneration(new_map) - 1;
  Share share{.generation = old_generation};
  share.lock.mutable_scope()->add_prefixes("");
  share.lock.set_mode(pb::ShardRequest::RESHARD);
  share.lock.set_reads_all_parts(true);
  share.lock.set_reads_all_contents(true);
  ShareMap shares = {{ShardId(std::string(namespace_name)), share}};
  for (const uint32_t generation : {old_generation, old_generation + 1}) {
    for (const uint32_t number : GetShardNumbers(new_map, generation)) {
      shares.emplace(ShardId(GetShardName(namespace_name, number)), share);
    }
  }
  return shares;
}

Status PlanMoves(std::string_view namespace_name, pb::ShardMap map, uint64_t now_ms,
                 ShareMap& shares) {
  const uint32_t generation = GetCurrentGeneration(map);
  uint64_t max_index = 0;
  uint64_t max_id_time_ms = 0;
  std::map<uint32_t, Share*> shares_by_number;
  for (auto& [shard, share] : shares) {
    max_index = std::max(max_index, share.locked.position().index());
    max_id_time_ms = std::max(max_id_time_ms, share.locked.max_id_time_ms());
    shares_by_number[GetShardNumber(shard.namespace_name())] = &share;
  }
  if (max_index == 0) {  // It would count as written (S12).
    return MakeError(StatusCode::kUnavailable, "namespace {} was never written", namespace_name);
  }
  if (GetShardCount(map, generation) > 1 && max_id_time_ms > now_ms + kMaxIdLeadMs) {
    return MakeError(StatusCode::kUnavailable, "an operation id is {} ms ahead of the clock",
                     max_id_time_ms - now_ms);
  }
  // S45: no id that has or had a receipt changes its home.
  map.mutable_generations()->rbegin()->set_min_id_time_ms(std::max(
      max_id_time_ms + 1,
      generation == 1 ? 0 : map.generations(static_cast<int>(generation) - 2).min_id_time_ms()));
  for (auto& [shard, share] : shares) {
    *share.intent.mutable_map() = map;
    share.intent.set_min_index(max_index);
    share.intent.mutable_removed()->add_prefixes("");
    for (PartPointer& part : std::exchange(share.read_parts, {})) {
      const uint32_t number = GetShardOfName(map, generation, part->name());
      shares_by_number.at(number)->staged_parts.push_back(std::move(part));
    }
  }
  return {};
}

}  // namespace

Task<Status> ReshardNamespace(const CommitTry::Dependencies& dependencies, SessionPointer session,
                              ShardLeaderPointer home, uint32_t shard_count, TimePoint deadline) {
  DEED_CHECK(shard_count >= 1 && shard_count <= kMaxShardCount);
  const std::string_view namespace_name = GetNamespaceOfShard(home->namespace_name());
  pb::ShardMap map = home->control().map();
  map.add_generations()->set_shard_count(shard_count);
  CommitTry commit_try(dependencies, session, home);
  commit_try.shares() = CreateShares(namespace_name, map);
  DEED_CO_RETURN_IF_ERROR(co_await commit_try.LockShares(deadline));
  DEED_CO_RETURN_IF_ERROR(PlanMoves(namespace_name, std::move(map),
                                    dependencies.runtime.GetWallTimeMs(), commit_try.shares()));
  DEED_CO_RETURN_IF_ERROR(co_await commit_try.PrepareShares(std::nullopt, {}, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await WaitUntilAppendable(*session, home, deadline));
  const uint64_t position = session->Append({.changes = {commit_try.Decide()}});
  co_return co_await session->writer().WaitUntilEffective(position, deadline);
}

}  // namespace deed
