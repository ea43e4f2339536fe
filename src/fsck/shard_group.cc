#include "fsck/shard_group.h"

#include <ranges>
#include <tuple>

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

Status ReplaceRuns(const pb::Intent& intent, uint64_t position, PartTable& table) {
  Change resolution;
  PlanInheritance(table, intent, position, resolution);
  return table.ApplyEdit(resolution.header.catalog_edit(), [](const SerializedPart& /*part*/) {});
}

// The resident parts of `original` stay references until the resolution of a transfer. They get
// internal names in its copy `table`, so that they hide no part that arrives in a run.
Status HideResidentParts(const PartTable& original, PartTable& table) {
  for (auto entry = original.map().lower_bound(GetFirstVisibleName(""));
       entry != original.map().end(); ++entry) {
    PartFields fields = entry->second->GetFields();
    table.Extract(fields.name);
    const std::string name = GetTryPartName(kStagedPrefix, 0).append(fields.name);
    fields.name = name;
    DEED_RETURN_IF_ERROR(table.Insert(SerializePart(fields)));
  }
  return {};
}

}  // namespace

// A shard that is loaded after a generation was seen has that generation, or its intent, unless it
// took no part in it.
Task<> ShardGroup::Load(std::vector<std::string> names) {
  const std::string namespace_name(GetNamespaceOfShard(names.front()));
  for (const std::string& name : names) {
    shards_.try_emplace(name, context_, name);
  }
  while (true) {
    const uint32_t generation = GetCurrentGeneration(map_);
    auto next_shard = shards_.begin();
    const auto load = [&](size_t /*index*/) -> Task<Status> {
      auto& [name, shard] = *next_shard++;
      shard.status = co_await shard.loader.Refresh(context_.GetDeadline());
      if (shard.status.ok()) {
        const ShardControl control(name, shard.loader.state());
        if (GetCurrentGeneration(control.map()) > GetCurrentGeneration(map_)) {
          map_ = control.map();
        }
      }
      co_return Status();
    };
    std::ignore = co_await RunInParallel(context_.pool.runtime, shards_.size(),
                                         kConcurrentShardLoadCount, load);
    if (const bool has_new_transfer = co_await ReadTransferDecisions();
        !has_new_transfer && GetCurrentGeneration(map_) == generation) {
      co_return;
    }
    for (const uint32_t number : GetShardNumbers(map_, GetCurrentGeneration(map_))) {
      const std::string name = GetShardName(namespace_name, number);
      shards_.try_emplace(name, context_, name);
    }
  }
}

Task<bool> ShardGroup::ReadTransferDecisions() {
  bool has_new_transfer = false;
  for (Shard& shard : std::views::values(shards_)) {
    const std::optional<pb::Intent> intent =
        shard.status.ok() ? FindTransferIntent(shard.loader.state()) : std::nullopt;
    if (!intent || read_transfer_ids_.contains(intent->try_id())) {
      continue;
    }
    const Result<bool> is_decided = co_await ReadIsDecided(context_, *intent);
    if (!is_decided.ok() && !context_.IsDamage(is_decided.status())) {  // The home reports damage.
      shard.status = is_decided.status();
      co_return false;
    }
    has_new_transfer = read_transfer_ids_.insert(intent->try_id()).second;
    if (is_decided.ok() && *is_decided) {
      decided_transfer_ids_.insert(intent->try_id());
    }
  }
  co_return has_new_transfer;
}

Result<PartTable> ShardGroup::SelectTable(const std::string& name) const {
  const NamespaceState& state = shards_.at(name).loader.state();
  const ShardControl control(name, state);
  if (GetCurrentGeneration(control.map()) > GetCurrentGeneration(map_)) {
    return MakeError(StatusCode::kUnavailable,
                     "namespace {} was split or joined while its catalog runs were read",
                     QuoteText(GetNamespaceOfShard(name)));
  }
  PartTable table = state.part_table();
  for (const LockTable::Lock& lock : std::views::values(control.locks().locks())) {
    // No other try with the same shards can have committed while the shard has this intent.
    const uint32_t generation = GetCurrentGeneration(lock.intent.map());
    if (lock.intent.has_map() && generation <= GetCurrentGeneration(map_) &&
        GetShardCount(lock.intent.map(), generation) == GetShardCount(map_, generation)) {
      DEED_RETURN_IF_ERROR(ReplaceRuns(lock.intent, state.last_index(), table));
    } else if (IsTransferDecided(lock.intent.try_id())) {
      DEED_RETURN_IF_ERROR(HideResidentParts(state.part_table(), table));
      DEED_RETURN_IF_ERROR(ReplaceRuns(lock.intent, state.last_index(), table));
    }
  }
  return table;
}

}  // namespace deed
