#include "sharding/transfer_plan.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "catalog/mutated_namespaces.h"
#include "catalog/restore_history.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "deed/limits.h"
#include "format/shard_name.h"
#include "sharding/run_handover.h"

namespace deed {
namespace {

// Returns an index below the version indexes of all parts that `share` has read.
uint64_t FindBaseIndex(const ShardShare& share) {
  uint64_t min_index = UINT64_MAX;
  for (const PartPointer& part : share.read_parts) {
    min_index = std::min(min_index, part->version().index());
  }
  for (const pb::CatalogRun& run : share.locked.run_set().runs()) {
    if (share.locked.has_parts() && (run.part_count() > 0 || run.inheritance().is_narrowed())) {
      min_index = std::min(min_index, run.min_version_index() + run.inheritance().index_offset());
    }
  }
  return std::max<uint64_t>(min_index, 1) - 1;
}

// What the shares of one namespace have read.
struct LockedNamespace {
  LockedNamespace(const std::string& name, const NamespaceMaps& maps, const ShareMap& shares)
      : name(name), map(maps.at(name)) {
    for (const uint32_t number : GetShardNumbers(map, GetCurrentGeneration(map))) {
      const ShardShare& share = shares.at(shards.emplace_back(GetShardName(name, number)));
      const pb::ShardReply& locked = share.locked;
      base_index = std::min(base_index, FindBaseIndex(share));
      max_index = std::max(max_index, locked.position().index());
      has_parts = has_parts || locked.has_parts();
    }
    const pb::Properties& properties = shares.at(shards.front()).locked.properties();
    base_index = std::max(properties.base_index(), std::min(base_index, max_index));
    delimiter = properties.shard_key_delimiter();
  }

  const std::string& name;
  const pb::ShardMap& map;
  std::vector<ShardId> shards;
  uint64_t base_index = UINT64_MAX;  // All its parts have greater version indexes.
  uint64_t max_index = 0;
  bool has_parts = false;
  std::string delimiter;
};

// Returns the least offset that lifts the versions of `source` above those that `target` has
// issued. Without `base_index`, each exchange would double the indexes.
uint64_t GetIndexOffset(const LockedNamespace& source, const LockedNamespace& target) {
  return target.max_index - std::min(target.max_index, source.base_index);
}

Status PlanDeparture(const LockedNamespace& source, const LockedNamespace& target,
                     ShareMap& shares) {
  const uint64_t index_offset = GetIndexOffset(source, target);
  for (const ShardId& shard : source.shards) {
    ShardShare& share = shares.at(shard);
    share.intent.mutable_removed()->add_prefixes("");
    pb::Transfer& transfer = *share.intent.mutable_transfer();
    transfer.set_target_namespace(target.name);
    transfer.set_max_index(source.max_index);
    transfer.set_index_offset(index_offset);
    if (share.locked.has_parts()) {  // Otherwise its runs have only removed or dropped parts.
      DEED_RETURN_IF_ERROR(
          PassRuns(shard, source.map, {target.name, target.map}, source.delimiter, shares));
    }
    for (const PartPointer& resident : std::exchange(share.read_parts, {})) {
      pb::Part part = resident->Decode();
      ShiftVersionIndex(index_offset, part);
      const uint32_t owner =
          GetShardOfName(target.map, GetCurrentGeneration(target.map), part.name());
      shares.at(ShardId(GetShardName(target.name, owner)))
          .staged_parts.push_back(SerializePart(part));
    }
  }
  return {};
}

// Follows the departure from `source`.
void PlanArrival(const LockedNamespace& source, const LockedNamespace& target, ShareMap& shares) {
  const uint64_t index_offset = GetIndexOffset(source, target);
  const uint64_t max_index = std::max(target.max_index, source.max_index + index_offset);
  for (const ShardId& shard : target.shards) {
    pb::Intent& intent = shares.at(shard).intent;
    DEED_CHECK(intent.has_properties());
    intent.set_min_index(max_index);
    intent.set_min_root_index(max_index);
    intent.set_max_source_index(source.max_index);
    intent.mutable_properties()->set_max_transferred_index(max_index);
    intent.mutable_properties()->set_base_index(source.has_parts ? source.base_index + index_offset
                                                                 : max_index);
    RecordFormerName(shares.at(source.shards.front()).locked.properties(), source.name,
                     source.max_index, *intent.mutable_properties());
    for (int index = 0; index < intent.inherited().runs_size(); ++index) {
      auto& inheritance = *intent.mutable_inherited()->mutable_runs(index)->mutable_inheritance();
      inheritance.set_index_offset(inheritance.index_offset() + index_offset);
    }
  }
}

}  // namespace

std::map<std::string, std::string> GetTransferSources(const pb::Operation& operation) {
  std::map<std::string, std::string> sources;
  const auto get_source = [&](const std::string& name) -> std::string& {
    return sources.try_emplace(name, name).first->second;
  };
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (IsTransfer(mutation)) {
      std::swap(get_source(mutation.source_namespace()), get_source(mutation.target_namespace()));
    }
  }
  return sources;
}

bool ExceedsIndexLimit(const pb::Operation& operation, const NamespaceMaps& maps,
                       const ShareMap& shares) {
  return std::ranges::any_of(GetTransferSources(operation), [&](const auto& entry) {
    const LockedNamespace target(entry.first, maps, shares);
    const LockedNamespace source(entry.second, maps, shares);
    return source.max_index + GetIndexOffset(source, target) > kMaxSequence / 2;
  });
}

Status PlanTransfers(const pb::Operation& operation, const NamespaceMaps& maps, ShareMap& shares) {
  const std::map<std::string, std::string> sources = GetTransferSources(operation);
  std::map<std::string, LockedNamespace> namespaces;  // A departure takes the parts of its shares.
  for (const std::string& name : std::views::keys(sources)) {
    if (IsChangeIncomplete(maps.at(name))) {
      return MakeError(StatusCode::kUnavailable, "a split or a join must finish first");
    }
    namespaces.try_emplace(name, name, maps, shares);
  }
  for (const auto& [target_name, source_name] : sources) {
    const LockedNamespace& source = namespaces.at(source_name);
    const LockedNamespace& target = namespaces.at(target_name);
    DEED_RETURN_IF_ERROR(PlanDeparture(source, target, shares));
    PlanArrival(source, target, shares);
  }
  return {};
}

}  // namespace deed
