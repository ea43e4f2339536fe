#include "fsck/shard_group.h"

#include <ranges>
#include <tuple>

#include "base/names.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kConcurrentShardLoadCount = 16;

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
    if (GetCurrentGeneration(map_) == generation) {
      co_return;
    }
    for (const uint32_t number : GetShardNumbers(map_, GetCurrentGeneration(map_))) {
      const std::string name = GetShardName(namespace_name, number);
      shards_.try_emplace(name, context_, name);
    }
  }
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
      Change resolution;
      PlanInheritance(table, lock.intent, state.last_index(), resolution);
      DEED_RETURN_IF_ERROR(
          table.ApplyEdit(resolution.header.catalog_edit(), [](const SerializedPart& /*part*/) {}));
    }
  }
  return table;
}

}  // namespace deed
