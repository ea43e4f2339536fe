#include "sharding/transfer_plan.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/mutated_namespaces.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "deed/limits.h"
#include "format/shard_name.h"
#include "sharding/run_handover.h"

namespace deed {
namespace {

// What the shares of one namespace have read.
struct LockedNamespace {
  LockedNamespace(const std::string& name, const NamespaceMaps& maps, const ShareMap& shares)
      : name(name), map(maps.at(name)) {
    for (const uint32_t number : GetShardNumbers(map, GetCurrentGeneration(map))) {
      const pb::ShardReply& locked =
          shares.at(shards.emplace_back(GetShardName(name, number))).locked;
      max_index = std::max(max_index, locked.position().index());
      has_parts = has_parts || locked.has_parts();
      has_drops = has_drops || locked.has_drops();
    }
    const pb::Properties& properties = shares.at(shards.front()).locked.properties();
    base_index = properties.base_index();
    delimiter = properties.shard_key_delimiter();
  }

  const std::string& name;
  const pb::ShardMap& map;
  std::vector<ShardId> shards;
  uint64_t base_index = 0;
  uint64_t max_index = 0;
  bool has_parts = false;
  bool has_drops = false;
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
    if (share.locked.has_parts()) {  // Otherwise its runs have only removed parts.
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
    intent.mutable_properties()->set_base_index(source.has_parts ? source.base_index + index_offset
                                                                 : max_index);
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
  for (const auto& [target_name, source_name] : GetTransferSources(operation)) {
    if (IsChangeIncomplete(maps.at(source_name)) || IsChangeIncomplete(maps.at(target_name))) {
      return MakeError(StatusCode::kUnavailable, "a split or a join must finish first");
    }
    const LockedNamespace source(source_name, maps, shares);
    const LockedNamespace target(target_name, maps, shares);
    if (source.has_drops) {  // S152: its runs leave it, and the purge would miss their parts.
      return MakeError(StatusCode::kUnavailable, "namespace {} must purge its dropped parts first",
                       QuoteText(source_name));
    }
    DEED_RETURN_IF_ERROR(PlanDeparture(source, target, shares));
    PlanArrival(source, target, shares);
  }
  return {};
}

}  // namespace deed
