#include "fsck/shard_group.h"

#include <ranges>
#include <tuple>
#include <utility>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "fsck/traced_transfers.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentShardLoadCount = 16;
// Later loads refresh only the outdated namespaces, so that busy ones do not keep each other busy.
constexpr int kMaxJointLoadCount = 32;

Status ReplaceRuns(const pb::Intent& intent, uint64_t position, PartTable& table) {
  Change resolution;
  PlanInheritance(table, intent, position, resolution);
  return table.ApplyEdit(resolution.header.catalog_edit(), [](const SerializedPart& /*part*/) {});
}

// The resident parts of `original` stay references until the resolution of a transfer. They get
// internal names in its copy `table`, so that they hide no part that arrives in a run.
Status HideResidentParts(const PartTable& original, PartTable& table) {
  PartTable::ResidentCursor cursor(original, /*includes_dropped=*/true);
  cursor.SeekTo(GetFirstVisibleName(""));
  while (const PartPointer* part = cursor.Next()) {
    PartFields fields = (*part)->GetFields();
    table.Extract(fields.name);
    const std::string name = GetTryPartName(kStagedPrefix, 0).append(fields.name);
    fields.name = name;
    DEED_RETURN_IF_ERROR(table.Insert(SerializePart(fields)));
  }
  return {};
}

// S44: the root, and the shards of a generation and of its predecessor, all get its map.
bool HasOutdatedMap(const ShardControl& control, const pb::ShardMap& newest) {
  const uint32_t generation = GetCurrentGeneration(control.map());
  return generation < GetCurrentGeneration(newest) && !control.IsResharding() &&
         (control.number() == 0 || control.IsInGeneration(generation) ||
          std::ranges::count(GetShardNumbers(newest, GetCurrentGeneration(newest)),
                             control.number()) > 0);
}

}  // namespace

// A shard that is loaded after a generation was seen has that generation, or its intent, unless it
// took no part in it.
Task<> ShardGroup::Load(std::vector<std::string> names) {
  NameSet namespace_names;
  for (const std::string& name : names) {
    shards_.try_emplace(name, context_, name);
    maps_.try_emplace(*namespace_names.emplace(GetNamespaceOfShard(name)).first);
  }
  NameSet outdated_names = namespace_names;
  if (namespace_names.size() > 1) {  // First loads differ in duration, and refreshes hardly do.
    co_await RefreshShards(namespace_names, outdated_names);
  }
  for (int load_count = 0; !outdated_names.empty(); ++load_count) {
    const NameSet previous_names = std::exchange(outdated_names, {});
    co_await RefreshShards(load_count < kMaxJointLoadCount ? namespace_names : previous_names,
                           outdated_names);
    co_await ReadTransferDecisions(outdated_names);
  }
  for (auto& [name, shard] : shards_) {
    shard.has_outdated_map = shard.status.ok() && shard.loader.has_state() &&
                             HasOutdatedMap(ShardControl(name, shard.loader.state()),
                                            maps_.at(std::string(GetNamespaceOfShard(name))));
  }
}

Task<> ShardGroup::RefreshShards(const NameSet& namespace_names, NameSet& outdated_names) {
  auto next_shard = shards_.begin();
  const auto load = [&](size_t /*index*/) -> Task<Status> {
    auto& [name, shard] = *next_shard++;
    const std::string namespace_name(GetNamespaceOfShard(name));
    if (!namespace_names.contains(namespace_name)) {
      co_return Status();
    }
    shard.status = co_await shard.loader.Refresh(context_.GetDeadline());
    if (shard.status.ok()) {
      const ShardControl control(name, shard.loader.state());
      if (pb::ShardMap& map = maps_.at(namespace_name);
          GetCurrentGeneration(control.map()) > GetCurrentGeneration(map)) {
        map = control.map();
        outdated_names.insert(namespace_name);
      }
    }
    co_return Status();
  };
  std::ignore = co_await RunInParallel(context_.pool.runtime, shards_.size(),
                                       kConcurrentShardLoadCount * maps_.size(), load);
  for (const std::string& namespace_name : outdated_names) {
    const pb::ShardMap& map = maps_.at(namespace_name);
    // The runs also have the changes of shards that have left since `names` were listed.
    for (uint32_t generation = 0; generation <= GetCurrentGeneration(map); ++generation) {
      for (const uint32_t number : GetShardNumbers(map, generation)) {
        const std::string name = GetShardName(namespace_name, number);
        shards_.try_emplace(name, context_, name);
      }
    }
  }
}

Task<> ShardGroup::ReadTransferDecisions(NameSet& outdated_names) {
  const std::set<uint64_t> earlier_ids = read_transfer_ids_;
  for (auto& [name, shard] : shards_) {
    const std::optional<pb::Intent> intent = shard.status.ok() && shard.loader.has_state()
                                                 ? FindTransferIntent(shard.loader.state())
                                                 : std::nullopt;
    if (!intent || earlier_ids.contains(intent->try_id())) {
      continue;
    }
    if (!read_transfer_ids_.contains(intent->try_id())) {
      const Result<bool> is_decided = co_await ReadIsDecided(context_, *intent);
      if (!is_decided.ok() &&
          !context_.IsDamage(is_decided.status())) {  // The home reports damage.
        shard.status = is_decided.status();
        co_return;
      }
      read_transfer_ids_.insert(intent->try_id());
      if (is_decided.ok() && *is_decided) {
        decided_transfer_ids_.insert(intent->try_id());
      }
    }
    outdated_names.emplace(GetNamespaceOfShard(name));
  }
}

Result<PartTable> ShardGroup::SelectTable(const std::string& name) const {
  const NamespaceState& state = shards_.at(name).loader.state();
  const ShardControl control(name, state);
  const pb::ShardMap& map = maps_.at(std::string(GetNamespaceOfShard(name)));
  if (GetCurrentGeneration(control.map()) > GetCurrentGeneration(map)) {
    return MakeError(StatusCode::kUnavailable,
                     "namespace {} was split or joined while its catalog runs were read",
                     QuoteText(GetNamespaceOfShard(name)))
        .WithDetail(DividedTrace{});
  }
  PartTable table = state.part_table();
  for (const LockTable::Lock& lock : std::views::values(control.locks().locks())) {
    // No other try with the same shards can have committed while the shard has this intent.
    const uint32_t generation = GetCurrentGeneration(lock.intent.map());
    if (lock.intent.has_map() && generation <= GetCurrentGeneration(map) &&
        GetShardCount(lock.intent.map(), generation) == GetShardCount(map, generation)) {
      DEED_RETURN_IF_ERROR(ReplaceRuns(lock.intent, state.last_index(), table));
    } else if (IsTransferDecided(lock.intent.try_id())) {
      DEED_RETURN_IF_ERROR(HideResidentParts(state.part_table(), table));
      DEED_RETURN_IF_ERROR(ReplaceRuns(lock.intent, state.last_index(), table));
    }
  }
  return table;
}

}  // namespace deed
