#include "sim/run_oracle.h"

#include <algorithm>

#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "format/shard_name.h"

namespace deed::sim {

void RunOracle::ObserveChange(const pb::Change& change) {
  if (auto inherited = inherited_parts_.extract({change.try_id(), change.namespace_name()})) {
    MoveStoredParts(change, std::move(inherited.mapped()));
  }
  for (const pb::Part& part : change.removed()) {
    if (!change.is_former_purge()) {
      stored_names_[change.namespace_name()].erase(part.name());
    }
  }
  for (const pb::Part& part : change.added()) {
    if (part.name().starts_with(kDecisionPrefix)) {
      ObserveDecision(part);
      reporter_.Check(change.receipt().last_index() == 0,
                      "S147: the receipt of a transaction with two phases has an index");
    }
  }
  if (change.has_catalog_edit()) {
    ObserveEdit(change);
  }
  reporter_.Check(!change.has_receipt() || !IsResharding(change.namespace_name()),
                  "S45: {} logs a receipt during a split or a join",
                  FormatShardName(change.namespace_name()));
}

bool RunOracle::IsResharding(const std::string& shard_name) {
  const auto& parts = shards_[shard_name].parts;
  for (auto entry = parts.lower_bound(std::string(kIntentPrefix));
       entry != parts.end() && entry->first.starts_with(kIntentPrefix); ++entry) {
    pb::Intent intent;
    ParseControlPart(*SerializePart(entry->second), intent);
    if (intent.has_map()) {
      return true;
    }
  }
  return false;
}

void RunOracle::ObserveEdit(const pb::Change& change) {
  const pb::CatalogEdit& edit = change.catalog_edit();
  const NamespaceModel& shard = shards_[change.namespace_name()];
  pb::ShardMap map;
  if (const auto part = shard.parts.find(std::string(kMapPartName)); part != shard.parts.end()) {
    ParseControlPart(*SerializePart(part->second), map);
  }
  for (const auto* parts : {&shard.parts, &shard.dropped_parts}) {
    for (const auto& [name, part] : *parts) {
      if (edit.evicts_parts() && edit.first_name() <= name && name <= edit.last_name() &&
          std::ranges::count(edit.kept_names(), name) == 0) {
        stored_names_[change.namespace_name()].insert(name);
        reporter_.Check(
            IsInternalName(name) || GetShardOfName(map, GetCurrentGeneration(map), name) ==
                                        GetShardNumber(change.namespace_name()),
            "S116: {} flushes {}, which belongs to another shard",
            FormatShardName(change.namespace_name()), name);
      }
    }
  }
  reporter_.Check(change.is_relocation() || !IsResharding(change.namespace_name()),
                  "S115: {} edits its runs during a split or a join",
                  FormatShardName(change.namespace_name()));
}

void RunOracle::ObserveDecision(const pb::Part& part) {
  const uint64_t try_id = ParseTryId(part.name());
  pb::Decision decision;
  ParseControlPart(*SerializePart(part), decision);
  for (const std::string& shard_name : decision.shards()) {
    const auto& parts = shards_[shard_name].parts;
    pb::Intent intent;
    if (const auto stored = parts.find(GetTryPartName(kIntentPrefix, try_id));
        stored != parts.end()) {
      ParseControlPart(*SerializePart(stored->second), intent);
    }
    if (!intent.has_map()) {
      continue;
    }
    inherited_parts_.try_emplace({try_id, shard_name});
    const auto& spans = parts.at(GetTryPartName(kIntentPrefix, try_id)).content().spans();
    for (const pb::CatalogRun& run : intent.inherited().runs()) {
      for (const pb::Span& copy : run.copies()) {
        reporter_.Check(std::ranges::count(spans, copy.object_id(), &pb::Span::object_id) > 0,
                        "S116: an intent of {} has no reference to one of its runs",
                        FormatShardName(shard_name));
      }
    }
    for (const std::string& name : stored_names_[shard_name]) {
      if (!IsInternalName(name) && parts.contains(name)) {  // Otherwise it is dropped.
        const uint32_t owner =
            GetShardOfName(intent.map(), GetCurrentGeneration(intent.map()), name);
        inherited_parts_[{try_id, GetShardName(GetNamespaceOfShard(shard_name), owner)}].push_back(
            parts.at(name));
      }
    }
  }
}

void RunOracle::MoveStoredParts(const pb::Change& change, std::vector<pb::Part> inherited) {
  NamespaceModel& shard = shards_[change.namespace_name()];
  std::set<std::string>& stored_names = stored_names_[change.namespace_name()];
  const size_t part_count = shard.parts.size() + shard.dropped_parts.size();
  std::erase_if(stored_names, [&](const std::string& name) {
    if (IsInternalName(name)) {
      return false;
    }
    if (const auto node = shard.parts.extract(name)) {
      shard.part_end_times_ns[node.mapped().SerializeAsString()] = reporter_.TakeTimestamp();
      shard.moved_versions.insert(FormatVersion(node.mapped().version()));
    }
    if (const auto node = shard.dropped_parts.extract(name)) {
      shard.detached_parts.emplace(node.mapped().SerializeAsString(), node.mapped());
    }
    return true;
  });
  reporter_.Check(shard.dropped_parts.empty(),
                  "S116: a split or a join leaves resident dropped parts in {}",
                  FormatShardName(change.namespace_name()));
  if (shard.parts.size() < part_count) {
    shard.run_moves.push_back({reporter_.TakeTimestamp(), change.time_ms()});
  }
  for (pb::Part& part : inherited) {
    reporter_.Trace("    inherited {}/{} {}", change.namespace_name(), part.name(),
                    FormatVersion(part.version()));
    part.mutable_version()->set_bound_index(change.last_index());
    stored_names.insert(part.name());
    shard.version_indexes.insert(part.version().index());
    shard.part_end_times_ns[part.SerializeAsString()] = INT64_MAX;
    reporter_.Check(shard.parts.emplace(part.name(), part).second,
                    "promise 2: {} inherits {}, which is bound", change.namespace_name(),
                    part.name());
  }
}

}  // namespace deed::sim
