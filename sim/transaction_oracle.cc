#include "sim/transaction_oracle.h"

#include <algorithm>
#include <ranges>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "catalog/version.h"
#include "service/restore_record.h"

namespace deed::sim {
namespace {

using ModelPart = TransactionOracle::ModelPart;
using PartMap = TransactionOracle::PartMap;
using NamespaceMap = TransactionOracle::NamespaceMap;
using Refusal = pb::Receipt::Refusal;

const std::string& GetTargetNamespace(const auto& mutation) {
  return mutation.to_namespace.empty() ? mutation.namespace_name : mutation.to_namespace;
}

std::set<std::string> GetMutatedNamespaces(const std::vector<Mutation>& mutations) {
  std::set<std::string> names;
  const auto add_names = [&]<typename T>(const T& mutation) {
    if (!std::is_same_v<T, Clone> && !std::is_same_v<T, Snapshot>) {
      names.insert(mutation.namespace_name);
    }
    if constexpr (requires { mutation.to_namespace; }) {
      names.insert(GetTargetNamespace(mutation));
    }
  };
  for (const Mutation& mutation : mutations) {
    std::visit(add_names, mutation);
  }
  return names;
}

// Returns the namespaces whose state at the commit determines the result. A sole source may have
// been read at an earlier instant (S100).
std::set<std::string> GetCheckedNamespaces(const std::vector<Mutation>& mutations) {
  std::set<std::pair<std::string, std::string>> sources;
  const auto add_source = [&]<typename T>(const T& mutation) {
    if constexpr (!requires { mutation.name; }) {
      sources.emplace(mutation.namespace_name, "");
    } else if constexpr (!std::is_same_v<T, Put>) {
      sources.emplace(mutation.namespace_name, mutation.name);
    }
  };
  for (const Mutation& mutation : mutations) {
    std::visit(add_source, mutation);
  }
  std::set<std::string> names = GetMutatedNamespaces(mutations);
  if (sources.size() > 1) {
    std::ranges::copy(std::views::keys(sources), std::inserter(names, names.end()));
  }
  return names;
}

// Executes each visited mutation, and returns its refusal or NONE.
struct MutationModel {
  Refusal operator()(const Put& put) {
    const Refusal refusal = put.if_version ? CheckPresent(put.namespace_name, put) : Refusal();
    return refusal != pb::Receipt::NONE
               ? refusal
               : BindName(put.namespace_name, put.name, put.overwrite || put.if_version,
                          {.attributes = put.attributes});
  }

  // EngineOracle checks the mutations of properties, and no client of this oracle sends one.
  Refusal operator()(const auto& /*mutation*/) { return pb::Receipt::ABORTED; }

  Refusal operator()(const Require& require) {
    return CheckPresent(require.namespace_name, require);
  }

  Refusal operator()(const Remove& remove) {
    const Refusal refusal = CheckPresent(remove.namespace_name, remove);
    namespaces.at(remove.namespace_name).erase(remove.name);
    return refusal == pb::Receipt::NOT_FOUND && remove.ignore_missing ? pb::Receipt::NONE : refusal;
  }

  Refusal operator()(const Rename& rename) {
    PartMap& parts = namespaces.at(rename.namespace_name);
    Refusal refusal = CheckPresent(rename.namespace_name, rename);
    if (refusal == pb::Receipt::NONE) {
      refusal = BindName(GetTargetNamespace(rename), rename.to_name, false, parts.at(rename.name));
    }
    parts.erase(rename.name);
    return refusal;
  }

  Refusal operator()(const Clone& clone) {
    ModelPart part;
    if (namespaces.contains(clone.namespace_name) && !IsRefusedAsUnwritten(clone.namespace_name)) {
      if (const Refusal refusal = CheckPresent(clone.namespace_name, clone)) {
        return refusal;
      }
      part = namespaces.at(clone.namespace_name).at(clone.name);
    } else if (logged_refusal == pb::Receipt::NOT_FOUND ||
               logged_refusal == pb::Receipt::VERSION_MISMATCH) {
      return logged_refusal;  // The history checker covers the earlier read of this source.
    }
    const bool is_derived = clone.upload || !clone.remove_paths.empty();
    part.manifest_id = is_derived ? std::nullopt : part.manifest_id;
    part.attributes = clone.attributes ? clone.attributes : part.attributes;
    const Refusal refusal =
        BindName(GetTargetNamespace(clone), clone.to_name, clone.overwrite, std::move(part));
    const bool has_invalid_files =
        (is_derived && logged_refusal == pb::Receipt::INVALID_MANIFEST) ||
        (!clone.remove_paths.empty() && logged_refusal == pb::Receipt::NOT_FOUND);
    return refusal == pb::Receipt::NONE && has_invalid_files ? logged_refusal : refusal;
  }

  Refusal operator()(const Concatenate& concatenate) {
    std::vector<ModelPart> sources;
    for (const Concatenate::Source& source : concatenate.sources) {
      if (const Refusal refusal = CheckPresent(concatenate.namespace_name, source)) {
        return refusal;
      }
      sources.push_back(namespaces.at(concatenate.namespace_name).extract(source.name).mapped());
    }
    const Refusal refusal = BindName(GetTargetNamespace(concatenate), concatenate.to_name,
                                     concatenate.overwrite, {.attributes = sources[0].attributes});
    return refusal == pb::Receipt::NONE && logged_refusal == pb::Receipt::INVALID_MANIFEST
               ? logged_refusal
               : refusal;
  }

  Refusal operator()(const Drop& drop) {
    std::erase_if(namespaces.at(drop.namespace_name),
                  [&](const auto& entry) { return entry.first.starts_with(drop.prefix); });
    return pb::Receipt::NONE;
  }

  Refusal operator()(const Snapshot& snapshot) {
    if (!namespaces.contains(snapshot.namespace_name)) {
      return ApplyEarlierSnapshot(snapshot);
    }
    if (!namespaces.at(snapshot.to_namespace).empty()) {
      return pb::Receipt::ALREADY_EXISTS;
    }
    if (!first_writes_ns.contains(snapshot.namespace_name) ||
        IsRefusedAsUnwritten(snapshot.namespace_name)) {
      return pb::Receipt::NOT_FOUND;
    }
    for (const auto& [name, part] : namespaces.at(snapshot.namespace_name)) {
      BindName(snapshot.to_namespace, name, false, part);
    }
    return pb::Receipt::NONE;
  }

  // The history checker covers the source, which is read at an earlier instant. Requires that the
  // snapshot is the only mutation.
  Refusal ApplyEarlierSnapshot(const Snapshot& snapshot) {
    const bool is_empty = namespaces.at(snapshot.to_namespace).empty();
    if (const auto logged = logged_namespaces.find(snapshot.to_namespace);
        logged != logged_namespaces.end()) {
      for (const std::string& name : std::views::keys(logged->second)) {
        namespaces.at(snapshot.to_namespace)[name] = {};
      }
    }
    if (!is_empty) {
      return pb::Receipt::ALREADY_EXISTS;
    }
    const bool is_unwritten = !first_writes_ns.contains(snapshot.namespace_name) ||
                              IsRefusedAsUnwritten(snapshot.namespace_name);
    return is_unwritten ? pb::Receipt::NOT_FOUND : pb::Receipt::NONE;
  }

  // A copy may be refused because its source was still unwritten at some instant of the call.
  bool IsRefusedAsUnwritten(const std::string& namespace_name) const {
    const auto first_write = first_writes_ns.find(namespace_name);
    return first_write != first_writes_ns.end() && first_write->second > creation_time_ns &&
           logged_refusal == pb::Receipt::NOT_FOUND && !mutated_names.contains(namespace_name);
  }

  Refusal CheckPresent(const std::string& namespace_name, const auto& condition) const {
    const PartMap& parts = namespaces.at(namespace_name);
    const auto part = parts.find(condition.name);
    if (part == parts.end()) {
      return pb::Receipt::NOT_FOUND;
    }
    return condition.if_version.value_or(part->second.version) == part->second.version
               ? pb::Receipt::NONE
               : pb::Receipt::VERSION_MISMATCH;
  }

  Refusal BindName(const std::string& namespace_name, const std::string& name, bool may_replace,
                   ModelPart part) {
    part.version.clear();
    const bool is_new = namespaces.at(namespace_name).insert_or_assign(name, part).second;
    return is_new || may_replace ? pb::Receipt::NONE : pb::Receipt::ALREADY_EXISTS;
  }

  // The mutated namespaces. They are meaningless after a refusal.
  NamespaceMap namespaces;
  // What the record states, for the cases in which several results are correct.
  const NamespaceMap& logged_namespaces;
  Refusal logged_refusal = pb::Receipt::NONE;  // Of the visited mutation.
  const std::map<std::string, int64_t>& first_writes_ns;
  int64_t creation_time_ns = 0;  // Of the operation.
  std::set<std::string> mutated_names;
};

bool IsExpectedState(const PartMap& previous, const PartMap& expected, const PartMap& logged) {
  return std::ranges::equal(expected, logged, [&](const auto& expected_entry, const auto& entry) {
    const auto& [name, part] = expected_entry;
    const bool is_new =
        !previous.contains(name) || previous.at(name).version != entry.second.version;
    return name == entry.first && is_new == part.version.empty() &&
           (!part.attributes || part.attributes == entry.second.attributes) &&
           (!part.manifest_id || part.manifest_id == entry.second.manifest_id);
  });
}

}  // namespace

OperationId GetCanonicalId(const OperationId& id) {
  std::array<uint8_t, 16> digest_bytes = id.bytes;
  std::fill_n(digest_bytes.begin(), sizeof(uint64_t), 0);
  return id.GetKeyDigest() ? OperationId::Create(0, digest_bytes) : id;
}

void TransactionOracle::AddOperation(const OperationId& id, std::vector<Mutation> mutations) {
  operations_.emplace(GetCanonicalId(id), std::move(mutations));
  creation_times_ns_.emplace(GetCanonicalId(id), reporter_.TakeTimestamp());
}

void TransactionOracle::ApplyChange(const pb::Change& change) {
  const std::string& name = change.namespace_name();
  if (change.last_index() > 0) {
    first_writes_ns_.try_emplace(name, reporter_.TakeTimestamp());
  }
  if (!change.is_relocation() && change.removed_size() + change.added_size() > 0) {
    PartMap& parts = edited_namespaces_.try_emplace(name, namespaces_[name]).first->second;
    for (const pb::Part& part : change.removed()) {
      parts.erase(part.name());
      removed_versions_.emplace_back(name, FormatVersion(part.version()));
    }
    for (const pb::Part& part : change.added()) {
      const std::string version = FormatVersion(part.version());
      Attributes& attributes = committed_attributes_[{name, version}];
      for (const pb::Attribute& attribute : part.attributes()) {
        attributes.emplace(attribute.key(), attribute.value());
      }
      parts[part.name()] = {version, attributes, part.content().manifest_id()};
    }
  }
  if (change.has_receipt()) {
    if (!name.starts_with(kRestoredNamespacePrefix) && name != kRestoreNamespace) {
      CheckRecord(change.receipt());
    }
    const OperationId id = GetCanonicalId({CopyBytes<16>(change.receipt().operation_id())});
    for (VersionKey& key : std::exchange(removed_versions_, {})) {
      earliest_removals_ns_.emplace(std::move(key), creation_times_ns_[id]);
    }
    for (auto& [edited_name, parts] : std::exchange(edited_namespaces_, {})) {
      namespaces_[edited_name] = std::move(parts);
      commits_[edited_name].push_back({{CopyBytes<16>(change.receipt().operation_id())},
                                       creation_times_ns_[id],
                                       reporter_.TakeTimestamp()});
    }
  }
}

void TransactionOracle::CheckRecord(const pb::Receipt& receipt) {
  const OperationId id{CopyBytes<16>(receipt.operation_id())};
  if (receipt.message().contains(kNameOfOperationWithoutId)) {
    reporter_.Check(refusals_without_id_.insert(receipt.message()).second,
                    "promise 3: operation {} was also executed under another id", id.ToString());
    return;
  }
  const auto operation = operations_.find(GetCanonicalId(id));
  if (!reporter_.Check(operation != operations_.end(), "promise 1: no client sent operation {}",
                       id.ToString()) ||
      !reporter_.Check(receipt.refusal() == pb::Receipt::NONE || edited_namespaces_.empty(),
                       "promise 2: the refused operation {} changes parts", id.ToString()) ||
      receipt.refusal() == pb::Receipt::ABORTED || receipt.refusal() == pb::Receipt::UPLOAD_LOST) {
    return;
  }
  MutationModel model{.logged_namespaces = edited_namespaces_,
                      .first_writes_ns = first_writes_ns_,
                      .creation_time_ns = creation_times_ns_[GetCanonicalId(id)],
                      .mutated_names = GetMutatedNamespaces(operation->second)};
  for (const std::string& name : GetCheckedNamespaces(operation->second)) {
    model.namespaces.emplace(name, namespaces_[name]);
  }
  for (size_t index = 0; index < operation->second.size(); ++index) {
    model.logged_refusal = receipt.mutation_index() == index ? receipt.refusal() : Refusal();
    const Refusal expected = std::visit(model, operation->second[index]);
    if (!reporter_.Check(expected == model.logged_refusal,
                         "promise 2: mutation {} of operation {} has refusal {}; expected {}",
                         index, id.ToString(), pb::Receipt::Refusal_Name(model.logged_refusal),
                         pb::Receipt::Refusal_Name(expected)) ||
        expected != pb::Receipt::NONE) {
      return;
    }
  }
  for (const auto& [name, previous] : namespaces_) {
    const auto get_parts = [&](const NamespaceMap& overlay) -> const PartMap& {
      return overlay.contains(name) ? overlay.at(name) : previous;
    };
    reporter_.Check(
        IsExpectedState(previous, get_parts(model.namespaces), get_parts(edited_namespaces_)),
        "promise 2: operation {} leaves other parts in {} than its mutations specify",
        id.ToString(), name);
  }
  RecordDrop(id, operation->second);
}

// Omits a drop after other mutations, which may leave it nothing to remove.
void TransactionOracle::RecordDrop(const OperationId& id, const std::vector<Mutation>& mutations) {
  const auto mutation = std::ranges::find_if_not(
      mutations, [](const Mutation& each) { return std::holds_alternative<Require>(each); });
  const Drop* drop = mutation == mutations.end() ? nullptr : std::get_if<Drop>(&*mutation);
  if (drop == nullptr) {
    return;
  }
  CommittedDrop committed{id, drop->namespace_name, drop->prefix,
                          creation_times_ns_[GetCanonicalId(id)]};
  for (const auto& [name, part] : namespaces_[drop->namespace_name]) {
    if (name.starts_with(drop->prefix)) {
      committed.versions.emplace(name, part.version);
    }
  }
  if (!committed.versions.empty()) {
    drops_.push_back(std::move(committed));
  }
}

std::optional<int64_t> TransactionOracle::FindEarliestRemovalNs(const std::string& namespace_name,
                                                                const std::string& version) const {
  const auto entry = earliest_removals_ns_.find({namespace_name, version});
  return entry == earliest_removals_ns_.end() ? std::nullopt : std::optional(entry->second);
}

void TransactionOracle::CheckAttributes(const Part& part) {
  const auto entry = committed_attributes_.find({part.namespace_name, part.info.version});
  reporter_.Check(entry == committed_attributes_.end() || entry->second == part.attributes,
                  "promise 1: version {} of {}/{} was read with other attributes than its record's",
                  part.info.version, part.namespace_name, part.info.name);
}

}  // namespace deed::sim
