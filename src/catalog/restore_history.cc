#include "catalog/restore_history.h"

#include <algorithm>

#include "catalog/internal_parts.h"
#include "catalog/namespace_state.h"

namespace deed {
namespace {

pb::Properties::FormerName CreateFormerName(const pb::Properties& properties,
                                            const std::string& namespace_name, uint64_t max_index) {
  pb::Properties::FormerName name;
  name.set_namespace_name(namespace_name);
  name.set_base_index(properties.base_index());
  name.set_max_index(max_index);
  return name;
}

}  // namespace

std::map<std::string_view, uint64_t> GetRestoredStateDigests(const pb::Operation& operation) {
  const bool is_import = operation.drop_fence().restored_state_digest() == kImportStateDigest;
  if (operation.has_drop_fence() && !is_import) {
    return {
        {operation.drop_fence().namespace_name(), operation.drop_fence().restored_state_digest()}};
  }
  std::map<std::string_view, uint64_t> digests;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.type() == pb::Mutation::SNAPSHOT || mutation.sequence() != 0) {
      digests[mutation.target_namespace()] = is_import ? kImportStateDigest : kUnknownStateDigest;
    }
  }
  return digests;
}

uint64_t FindOtherRestoreIndex(const pb::RestoreHistory& history, uint64_t state_digest) {
  return history.state_digest() == state_digest ? history.other_index() : history.index();
}

void RecordRestore(uint64_t index, uint64_t state_digest, pb::RestoreHistory& history) {
  if (index < history.index()) {
    return;
  }
  history.set_other_index(FindOtherRestoreIndex(history, state_digest));
  history.set_index(index);
  history.set_state_digest(state_digest);
}

void MergeRestoreHistory(const pb::RestoreHistory& later, pb::RestoreHistory& history) {
  const auto merge_entries = [](const pb::RestoreHistory& source, pb::RestoreHistory& target) {
    RecordRestore(source.index(), source.state_digest(), target);
    target.set_other_index(std::max(target.other_index(), source.other_index()));
  };
  merge_entries(later, history);
  if (later.has_records()) {
    merge_entries(later.records(), *history.mutable_records());
  }
}

pb::RestoreHistory ReadRestoreHistory(const NamespaceState& state) {
  pb::RestoreHistory history = state.timeline().message().restores();
  const auto& parts = state.part_table().map();
  for (auto entry = parts.lower_bound(kIntentPrefix);
       entry != parts.end() && entry->second->name().starts_with(kIntentPrefix); ++entry) {
    pb::Intent intent;
    ParseControlPart(*entry->second, intent);
    if (intent.restored_state_digest() != 0) {
      RecordRestore(UINT64_MAX, intent.restored_state_digest(), history);
    }
    if (intent.restore_record_id() != 0) {
      RecordRestore(UINT64_MAX, intent.restore_record_id(), *history.mutable_records());
    }
  }
  return history;
}

bool HasOtherRestoreAfter(const std::vector<pb::RestoreHistory>& histories,
                          const pb::RevisionToken& revision, uint64_t state_digest) {
  // S44: the indexes of a generation are above those of the earlier ones, so any shard of
  // `revision` separates its earlier generations from its later ones.
  std::vector<uint64_t> indexes(
      histories.size(), revision.shards().empty() ? 0 : revision.shards(0).position().index());
  for (const pb::RevisionToken::Shard& shard : revision.shards()) {
    if (shard.id() < indexes.size()) {
      indexes[shard.id()] = shard.position().index();
    }
  }
  return !std::ranges::equal(histories, indexes,
                             [&](const pb::RestoreHistory& history, uint64_t index) {
                               return FindOtherRestoreIndex(history, state_digest) <= index;
                             });
}

void RecordFormerName(const pb::Properties& departed, const std::string& source_namespace,
                      uint64_t max_index, pb::Properties& arrived) {
  auto& names = *arrived.mutable_former_names() = departed.former_names();
  *names.Add() = CreateFormerName(departed, source_namespace, max_index);
  names.erase(names.begin(), names.end() - std::min(names.size(), kMaxFormerNameCount));
}

// S153: the indexes that one table has had in a namespace are above its `base_index`, and that of
// the next table is at least as great as them.
std::vector<pb::Properties::FormerName> FindNamesSince(const pb::Properties& properties,
                                                       const std::string& namespace_name,
                                                       const std::string& earlier_namespace,
                                                       uint64_t index) {
  std::vector names(properties.former_names().begin(), properties.former_names().end());
  names.push_back(CreateFormerName(properties, namespace_name, UINT64_MAX));
  const auto has_index = [&](const pb::Properties::FormerName& name) {
    return name.namespace_name() == earlier_namespace && name.base_index() < index &&
           index <= name.max_index();
  };
  names.erase(names.begin(), std::ranges::find_if(names, has_index));
  return names;
}

}  // namespace deed
