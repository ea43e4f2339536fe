#include "node/operation_encoding.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/planner.h"
#include "catalog/version.h"
#include "deed/limits.h"
#include "log/segment.h"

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
    mutation.set_has_upload(true);
    AddAttributes(put.attributes, mutation);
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
    pb::Mutation& mutation = Add(pb::Mutation::DROP, {});
    mutation.set_source_namespace(drop.namespace_name);
    mutation.set_source_name(drop.prefix);
  }

  void operator()(const Snapshot& snapshot) const {
    pb::Mutation& mutation = Add(pb::Mutation::SNAPSHOT, {});
    mutation.set_source_namespace(snapshot.namespace_name);
    mutation.set_target_namespace(snapshot.to_namespace);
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

Status ValidateLocation(std::string_view field_prefix, const std::string& namespace_name,
                        const std::string* name) {
  const std::string prefix(field_prefix);
  DEED_RETURN_IF_ERROR(ValidateName(prefix + "namespace", namespace_name, kMaxNamespaceBytes));
  return name == nullptr ? Status() : ValidateName(prefix + "name", *name, kMaxPartNameBytes);
}

Status ValidateSources(const pb::Mutation& mutation) {
  if (mutation.sources().empty()) {
    return MakeError(StatusCode::kInvalidArgument, "sources must not be empty");
  }
  for (const pb::Mutation::Source& source : mutation.sources()) {
    DEED_RETURN_IF_ERROR(ValidateLocation("", mutation.source_namespace(), &source.name()));
    if (source.has_if_version()) {
      DEED_RETURN_IF_ERROR(ValidateName("if_version", source.if_version(), kMaxVersionBytes));
    }
  }
  return {};
}

Status ValidateAttributes(const pb::Mutation& mutation) {
  size_t byte_count = 0;
  for (const pb::Attribute& attribute : mutation.attributes()) {
    DEED_RETURN_IF_ERROR(ValidateName("attribute key", attribute.key(), kMaxAttributeBytes));
    byte_count += attribute.key().size() + attribute.value().size();
  }
  if (byte_count > kMaxAttributeBytes) {
    return MakeError(StatusCode::kTooLarge, "the attributes have {} bytes; the limit is {}",
                     byte_count, kMaxAttributeBytes);
  }
  return {};
}

Status ValidateMutation(const pb::Mutation& mutation) {
  const pb::Mutation::Type type = mutation.type();
  const bool has_names = type != pb::Mutation::DROP && type != pb::Mutation::SNAPSHOT;
  const bool has_source_name = has_names || !mutation.source_name().empty();
  if (type == pb::Mutation::CONCATENATE) {
    DEED_RETURN_IF_ERROR(ValidateSources(mutation));
  } else if (type != pb::Mutation::PUT) {
    DEED_RETURN_IF_ERROR(ValidateLocation("", mutation.source_namespace(),
                                          has_source_name ? &mutation.source_name() : nullptr));
  }
  if (type != pb::Mutation::REMOVE && type != pb::Mutation::REQUIRE && type != pb::Mutation::DROP) {
    DEED_RETURN_IF_ERROR(ValidateLocation(type == pb::Mutation::PUT ? "" : "to_",
                                          mutation.target_namespace(),
                                          has_names ? &mutation.target_name() : nullptr));
  }
  if (mutation.has_if_version()) {
    DEED_RETURN_IF_ERROR(ValidateName("if_version", mutation.if_version(), kMaxVersionBytes));
    if (type == pb::Mutation::PUT && mutation.overwrite()) {
      return MakeError(StatusCode::kInvalidArgument, "if_version and overwrite exclude each other");
    }
  }
  for (const std::string& path : mutation.remove_paths()) {
    DEED_RETURN_IF_ERROR(ValidateFilePath(path));
  }
  return ValidateAttributes(mutation);
}

Status ValidateSpan(const pb::Span& span, size_t payload_size) {
  const bool is_valid =
      span.object_id().empty()
          ? span.size() <= payload_size && span.offset() <= payload_size - span.size()
          : ObjectId::IsValid(span.object_id()) && span.size() <= kMaxPartBytes;
  return is_valid ? Status()
                  : MakeError(StatusCode::kInvalidArgument,
                              "the span of {} bytes at offset {} has no valid location",
                              span.size(), span.offset());
}

bool IsBulkMutation(const Mutation& mutation) {
  return std::holds_alternative<Drop>(mutation) || std::holds_alternative<Snapshot>(mutation);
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

Reason GetReason(pb::Receipt::Refusal refusal) {
  switch (refusal) {
    case pb::Receipt::ALREADY_EXISTS:
      return Reason::kAlreadyExists;
    case pb::Receipt::NOT_FOUND:
      return Reason::kNotFound;
    case pb::Receipt::VERSION_MISMATCH:
      return Reason::kVersionMismatch;
    case pb::Receipt::UPLOAD_LOST:
      return Reason::kUploadLost;
    case pb::Receipt::ABORTED:
      return Reason::kAborted;
    case pb::Receipt::INVALID_MANIFEST:
      return Reason::kInvalidManifest;
    default:
      return Reason::kNone;
  }
}

}  // namespace

std::string GetHomeNamespace(const std::vector<Mutation>& mutations) {
  return EncodeUnchecked(mutations).home;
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
  for (int index = 0; index < encoded.operation.mutations_size(); ++index) {
    if (const Status status = ValidateMutation(encoded.operation.mutations(index)); !status.ok()) {
      return mutations.size() == 1 ? status : AddContext(status, fmt::format("mutation {}", index));
    }
  }
  if (const size_t count = GetMutatedNamespaces(encoded.operation).size();
      count > kMaxNamespacesPerTransaction) {
    return MakeError(StatusCode::kTooLarge,
                     "the transaction mutates {} namespaces; the limit is {}", count,
                     kMaxNamespacesPerTransaction);
  }
  encoded.operation.set_mutation_digest(ComputeDigest(encoded.operation.SerializeAsString()));
  return encoded;
}

Status ValidatePeerOperation(const pb::Operation& operation, const std::string& home,
                             size_t payload_size) {
  if (operation.operation_id().size() != sizeof(OperationId::bytes)) {
    return MakeError(StatusCode::kInvalidArgument, "the operation id has {} bytes instead of 16",
                     operation.operation_id().size());
  }
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (!pb::Mutation::Type_IsValid(mutation.type())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "mutation type {} is unknown; upgrade deedstore",
                       std::to_underlying(mutation.type()));
    }
    DEED_RETURN_IF_ERROR(ValidateMutation(mutation));
    for (const pb::Span& span : mutation.content().spans()) {
      DEED_RETURN_IF_ERROR(ValidateSpan(span, payload_size));
    }
  }
  if (!operation.mutations().empty() && *GetMutatedNamespaces(operation).begin() != home) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not the home of the operation",
                     QuoteText(home));
  }
  return {};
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

Outcome DecodeOutcome(const OperationId& id, const std::string& home, const pb::Reply& reply) {
  Outcome outcome{.operation_id = id, .home_namespace = home};
  if (reply.code() == pb::Reply::BELOW_HORIZON) {
    outcome.reason = Reason::kBelowHorizon;
    outcome.horizon_ms = reply.horizon_ms();
    outcome.message = fmt::format(
        "the operation id has timestamp {}, and the namespace keeps receipts from {} on",
        id.GetTimestampMs(), reply.horizon_ms());
    return outcome;
  }
  if (reply.code() != pb::Reply::OK) {
    outcome.reason = Reason::kTimeout;
    outcome.message = "the namespace has no receipt for the operation yet";
    return outcome;
  }
  const pb::Receipt& receipt = reply.receipt();
  outcome.kind =
      receipt.refusal() == pb::Receipt::NONE ? OutcomeKind::kCommitted : OutcomeKind::kRefused;
  outcome.reason = GetReason(receipt.refusal());
  outcome.message = receipt.message();
  if (!receipt.operation_id().empty()) {  // It differs from `id` if another try derived it.
    outcome.operation_id = {CopyBytes<16>(receipt.operation_id())};
  }
  if (receipt.has_mutation_index()) {
    outcome.mutation_index = receipt.mutation_index();
  }
  for (const pb::Receipt::BoundName& bound : receipt.bound_names()) {
    outcome.parts.push_back({bound.namespace_name().empty() ? home : bound.namespace_name(),
                             bound.name(), FormatVersion(bound.version())});
  }
  if (receipt.has_slot()) {
    outcome.evidence = {GetSegmentId(receipt.slot()).ToKey(),
                        EncodeHex(receipt.slot().attempt_id())};
  }
  return outcome;
}

Outcome MakeUnresolvedOutcome(const OperationId& id, const std::string& home, const Status& cause) {
  Outcome outcome{.operation_id = id, .home_namespace = home, .message = cause.message()};
  if (cause.code() == StatusCode::kOverloaded) {
    outcome.reason = Reason::kOverloaded;
  } else {
    outcome.reason = IsTransient(cause.code()) ? Reason::kTimeout : Reason::kStoreError;
  }
  return outcome;
}

}  // namespace deed
