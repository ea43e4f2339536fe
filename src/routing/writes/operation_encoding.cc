#include "routing/writes/operation_encoding.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/manifest.h"
#include "catalog/planner.h"
#include "catalog/properties.h"
#include "catalog/shard_map.h"
#include "deed/limits.h"
#include "routing/writes/operation_validation.h"
#include "routing/writes/overlapping_drops.h"
#include "runtime/hash.h"

namespace deed {
namespace {

void AddAttributes(const Attributes& attributes, pb::Mutation& mutation) {
  for (const auto& [key, value] : attributes) {
    pb::Attribute& attribute = *mutation.add_attributes();
    attribute.set_key(key);
    attribute.set_value(value);
  }
}

// Appends each visited mutation to a transaction.
struct MutationEncoder {
  void operator()(const Put& put) const {
    pb::Mutation& mutation = Add(pb::Mutation::PUT, put.if_version);
    mutation.set_target_namespace(put.namespace_name);
    mutation.set_target_name(put.name);
    mutation.set_overwrite(put.overwrite);
    mutation.set_ignore_existing(put.ignore_existing);
    mutation.set_has_upload(true);
    AddAttributes(put.attributes, mutation);
    mutation.set_ttl_ms(put.ttl.count());
    mutation.set_sequence(put.sequence);
    if (put.is_empty) {
      *mutation.mutable_content() = *BuildContent({}, {});
    }
    encoded.uploads.back() = put.upload;
  }

  void operator()(const Remove& remove) const {
    AddWithSource(pb::Mutation::REMOVE, remove).set_ignore_missing(remove.ignore_missing);
  }

  void operator()(const Require& require) const { AddWithSource(pb::Mutation::REQUIRE, require); }

  void operator()(const Rename& rename) const { AddWithTarget(pb::Mutation::RENAME, rename); }

  void operator()(const Clone& clone) const {
    pb::Mutation& mutation = AddWithTarget(pb::Mutation::CLONE, clone);
    mutation.mutable_remove_paths()->Assign(clone.remove_paths.begin(), clone.remove_paths.end());
    mutation.set_has_upload(clone.upload.has_value());
    mutation.set_overwrite(clone.overwrite);
    mutation.set_ignore_missing(clone.ignore_missing);
    mutation.set_ignore_existing(clone.ignore_existing);
    mutation.set_sequence(clone.sequence);
    if (clone.version) {
      mutation.set_source_version(*clone.version);
    }
    mutation.set_replaces_attributes(clone.attributes.has_value());
    AddAttributes(clone.attributes.value_or(Attributes()), mutation);
    encoded.uploads.back() = clone.upload.value_or(nullptr);
  }

  void operator()(const Concatenate& concatenate) const {
    pb::Mutation& mutation = Add(pb::Mutation::CONCATENATE, {});
    mutation.set_source_namespace(concatenate.namespace_name);
    SetTarget(concatenate, mutation);
    mutation.set_overwrite(concatenate.overwrite);
    for (const Concatenate::Source& source : concatenate.sources) {
      pb::Mutation::Source& added = *mutation.add_sources();
      added.set_name(source.name);
      if (source.if_version) {
        added.set_if_version(*source.if_version);
      }
    }
  }

  void operator()(const Drop& drop) const {
    pb::Mutation& mutation =
        Add(drop.if_owner_prefix.empty() ? pb::Mutation::DROP : pb::Mutation::CONDITIONAL_DROP, {});
    mutation.set_source_namespace(drop.namespace_name);
    mutation.set_source_name(drop.prefix);
    mutation.set_is_permanent(drop.is_permanent);
    mutation.set_if_owner_prefix(drop.if_owner_prefix);
  }

  void operator()(const Snapshot& snapshot) const {
    AddWithNamespaces(pb::Mutation::SNAPSHOT, snapshot);
  }

  void operator()(const SetProperties& set) const {
    pb::Mutation& mutation = Add(pb::Mutation::SET_PROPERTIES, set.if_version);
    mutation.set_source_namespace(set.namespace_name);
    mutation.set_overwrite(set.overwrite);
    *mutation.mutable_properties() = EncodeProperties(set.properties);
  }

  void operator()(const RequireProperties& require) const {
    Add(pb::Mutation::REQUIRE_PROPERTIES, require.if_version)
        .set_source_namespace(require.namespace_name);
  }

  void operator()(const DeleteNamespace& deletion) const {
    pb::Mutation& mutation = Add(pb::Mutation::DELETE_NAMESPACE, deletion.if_version);
    mutation.set_source_namespace(deletion.namespace_name);
    mutation.set_is_permanent(deletion.is_permanent);
  }

  void operator()(const RenameNamespace& rename) const {
    AddWithNamespaces(pb::Mutation::RENAME_NAMESPACE, rename);
  }

  void operator()(const ExchangeNamespaces& exchange) const {
    AddWithNamespaces(pb::Mutation::EXCHANGE_NAMESPACES, exchange);
  }

  void AddWithNamespaces(pb::Mutation::Type type, const auto& source) const {
    pb::Mutation& mutation = Add(type, {});
    mutation.set_source_namespace(source.namespace_name);
    mutation.set_target_namespace(source.to_namespace);
  }

  pb::Mutation& Add(pb::Mutation::Type type, const std::optional<std::string>& if_version) const {
    encoded.uploads.emplace_back();
    pb::Mutation& mutation = *encoded.operation.add_mutations();
    mutation.set_type(type);
    if (if_version) {
      mutation.set_if_version(*if_version);
    }
    return mutation;
  }

  pb::Mutation& AddWithSource(pb::Mutation::Type type, const auto& source) const {
    pb::Mutation& mutation = Add(type, source.if_version);
    mutation.set_source_namespace(source.namespace_name);
    mutation.set_source_name(source.name);
    return mutation;
  }

  pb::Mutation& AddWithTarget(pb::Mutation::Type type, const auto& source) const {
    pb::Mutation& mutation = AddWithSource(type, source);
    SetTarget(source, mutation);
    return mutation;
  }

  static void SetTarget(const auto& source, pb::Mutation& mutation) {
    mutation.set_target_namespace(source.to_namespace.empty() ? source.namespace_name
                                                              : source.to_namespace);
    mutation.set_target_name(source.to_name);
  }

  EncodedTransaction& encoded;
};

EncodedTransaction EncodeUnchecked(const std::vector<Mutation>& mutations) {
  EncodedTransaction encoded;
  for (const Mutation& mutation : mutations) {
    std::visit(MutationEncoder{encoded}, mutation);
  }
  const std::set<std::string> names = GetMutatedNamespaces(encoded.operation);
  encoded.home = names.empty() ? "" : *names.begin();
  return encoded;
}

bool IsBulkMutation(const Mutation& mutation) {
  return std::holds_alternative<Drop>(mutation) || std::holds_alternative<Snapshot>(mutation) ||
         std::holds_alternative<DeleteNamespace>(mutation) ||
         std::holds_alternative<RenameNamespace>(mutation) ||
         std::holds_alternative<ExchangeNamespaces>(mutation);
}

size_t CountMutations(const std::vector<Mutation>& mutations) {
  size_t count = 0;
  for (const Mutation& mutation : mutations) {
    const auto* concatenate = std::get_if<Concatenate>(&mutation);
    count += concatenate == nullptr ? 1 : concatenate->sources.size();
  }
  return count;
}

// Zero is reserved for a digest that matches any other.
uint64_t ComputeDigest(std::string_view bytes) {
  return ParseBigEndian(ViewBytes(ComputeSha256(bytes)).substr(0, 8)) | 1;
}

}  // namespace

std::string GetHomeNamespace(const std::vector<Mutation>& mutations) {
  return EncodeUnchecked(mutations).home;
}

std::string GetFirstName(const std::vector<Mutation>& mutations) {
  const EncodedTransaction encoded = EncodeUnchecked(mutations);
  return std::string(FindFirstName(encoded.operation, encoded.home));
}

OperationId AlignOperationId(const OperationId& plain_id, const std::vector<Mutation>& mutations) {
  const EncodedTransaction encoded = EncodeUnchecked(mutations);
  return plain_id.AlignWith(encoded.home, FindFirstName(encoded.operation, encoded.home));
}

Result<EncodedTransaction> EncodeTransaction(const std::vector<Mutation>& mutations) {
  if (mutations.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "mutations must not be empty");
  }
  if (const size_t count = CountMutations(mutations); count > kMaxMutationsPerTransaction) {
    return MakeError(StatusCode::kTooLarge, "the transaction has {} mutations; the limit is {}",
                     count, kMaxMutationsPerTransaction);
  }
  if (const size_t count = std::ranges::count_if(mutations, IsBulkMutation);
      count > kMaxBulkMutationsPerTransaction) {
    return MakeError(StatusCode::kTooLarge,
                     "the transaction has {} drops and snapshots; the limit is {}", count,
                     kMaxBulkMutationsPerTransaction);
  }
  EncodedTransaction encoded = EncodeUnchecked(mutations);
  encoded.is_background = std::ranges::any_of(mutations, [](const Mutation& mutation) {
    const Put* put = std::get_if<Put>(&mutation);
    return put != nullptr && put->is_background;
  });
  for (int index = 0; index < encoded.operation.mutations_size(); ++index) {
    const pb::Mutation& mutation = encoded.operation.mutations(index);
    const Status status = mutation.has_content() && encoded.uploads[index] != nullptr
                              ? Status(StatusCode::kInvalidArgument, "is_empty excludes an upload")
                              : ValidateMutation(mutation);
    if (!status.ok()) {
      return mutations.size() == 1 ? status : AddContext(status, fmt::format("mutation {}", index));
    }
  }
  DEED_RETURN_IF_ERROR(ValidateTransfers(encoded.operation));
  if (const size_t count = GetMutatedNamespaces(encoded.operation).size();
      count > kMaxNamespacesPerTransaction) {
    return MakeError(StatusCode::kTooLarge,
                     "the transaction mutates {} namespaces; the limit is {}", count,
                     kMaxNamespacesPerTransaction);
  }
  encoded.operation.set_mutation_digest(ComputeDigest(encoded.operation.SerializeAsString()));
  DEED_RETURN_IF_ERROR(ResolveOverlappingDrops(encoded.operation));
  return encoded;
}

uint64_t ComputeContentDigest(const pb::Operation& operation) {
  std::string manifest_ids;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.has_upload() && !mutation.has_content()) {
      return 0;
    }
    manifest_ids += mutation.content().manifest_id();
  }
  return ComputeDigest(manifest_ids);
}

}  // namespace deed
