#include "sharding/stated_sequences.h"

#include <algorithm>
#include <map>

#include "catalog/version.h"
#include "format/shard_name.h"

namespace deed {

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
