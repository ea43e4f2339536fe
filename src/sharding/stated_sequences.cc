#include "sharding/stated_sequences.h"

#include <algorithm>
#include <map>

#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "format/shard_name.h"

namespace deed {

bool StatesSequence(const pb::Operation& operation, std::string_view namespace_name) {
  return std::ranges::any_of(operation.mutations(), [&](const pb::Mutation& mutation) {
    return mutation.sequence() > 0 && mutation.target_namespace() == namespace_name;
  });
}

bool StatesOnlyRemovedSequences(const pb::Operation& operation, std::string_view namespace_name,
                                const PartTable& parts, BlockSet& blocks) {
  std::set<uint64_t> removed_sequences;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.type() == pb::Mutation::REMOVE && mutation.source_namespace() == namespace_name) {
      if (const PartPointer part = parts.Find(mutation.source_name(), blocks)) {
        removed_sequences.insert(part->GetFields().GetSequence());
      }
    }
  }
  return std::ranges::all_of(operation.mutations(), [&](const pb::Mutation& mutation) {
    return mutation.sequence() == 0 || mutation.target_namespace() != namespace_name ||
           removed_sequences.contains(mutation.sequence());
  });
}

void AddSequenceShares(const std::string& namespace_name, const pb::ShardMap& map,
                       ShareMap& shares) {
  const std::string unused_name("\0q", 2);  // No part has it.
  for (const uint32_t number : GetShardNumbers(map, GetCurrentGeneration(map))) {
    if (const auto [entry, is_new] =
            shares.try_emplace(ShardId(GetShardName(namespace_name, number)));
        is_new) {
      entry->second.lock.mutable_scope()->add_names(unused_name);
      entry->second.lock.mutable_scope()->add_shared_names(unused_name);
    }
  }
}

std::set<std::string> StartStatedSequences(const pb::Operation& operation, const ShareMap& shares,
                                           PlannerInput& input) {
  std::set<std::string_view> target_names;
  std::set<std::string> names;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.type() == pb::Mutation::SNAPSHOT &&
        target_names.contains(mutation.source_namespace())) {
      names.insert(mutation.source_namespace());
    }
    target_names.insert(mutation.target_namespace());
  }
  for (const auto& [shard, share] : shares) {
    if (const std::string name(GetNamespaceOfShard(shard.namespace_name())); names.contains(name)) {
      NamespaceView& view = input.namespaces.at(name);
      view.last_index = std::max(view.last_index, share.locked.position().index());
      view.has_provisional_indexes = false;
    }
  }
  return names;
}

void StateSequences(const std::string& namespace_name, const std::string& home_namespace,
                    std::vector<Change>& changes) {
  std::map<uint64_t, uint64_t> provisional_indexes;
  const auto get_provisional_index = [&](uint64_t index) {
    return provisional_indexes.try_emplace(index, provisional_indexes.size() + 1).first->second;
  };
  for (pb::Receipt::BoundName& bound :
       *changes.back().header.mutable_receipt()->mutable_bound_names()) {
    if (!bound.name().empty() &&
        (bound.namespace_name().empty() ? home_namespace : bound.namespace_name()) ==
            namespace_name) {
      bound.set_sequence(GetSequence(bound));
      bound.mutable_version()->set_index(get_provisional_index(bound.version().index()));
    }
  }
  for (Change& change : changes) {
    if (change.header.namespace_name() != namespace_name || change.header.last_index() == 0) {
      continue;
    }
    for (PartPointer& part : change.added) {
      PartFields fields = part->GetFields();
      fields.sequence = fields.GetSequence();
      fields.index = get_provisional_index(fields.index);
      part = SerializePart(fields);
    }
    change.header.set_last_index(std::max<uint64_t>(provisional_indexes.size(), 1));
  }
}

}  // namespace deed
