#include "routing/writes/operation_validation.h"

#include <map>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/mutated_namespaces.h"
#include "catalog/planner.h"
#include "deed/limits.h"
#include "deed/operation_id.h"
#include "format/ids.h"
#include "format/shard_name.h"

namespace deed {
namespace {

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

Status ValidateAttributes(const auto& message, size_t max_byte_count) {
  size_t byte_count = 0;
  for (const pb::Attribute& attribute : message.attributes()) {
    DEED_RETURN_IF_ERROR(ValidateName("attribute key", attribute.key(), kMaxAttributeBytes));
    byte_count += attribute.key().size() + attribute.value().size();
  }
  if (byte_count > max_byte_count) {
    return MakeError(StatusCode::kTooLarge, "the attributes have {} bytes; the limit is {}",
                     byte_count, max_byte_count);
  }
  return {};
}

Status CheckMayHaveProperties(const std::string& namespace_name) {
  if (!MayHaveProperties(namespace_name)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "namespace {} is internal; it has no properties and cannot be deleted or renamed",
        QuoteText(namespace_name));
  }
  return {};
}

Status ValidateTransfer(const pb::Mutation& mutation) {
  if (mutation.source_namespace() == mutation.target_namespace()) {
    return MakeError(StatusCode::kInvalidArgument, "to_namespace must differ from namespace");
  }
  if (!mutation.source_name().empty() || !mutation.target_name().empty() ||
      mutation.ignore_existing()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the rename of a namespace has no part name and no flag");
  }
  DEED_RETURN_IF_ERROR(CheckMayHaveProperties(mutation.source_namespace()));
  return CheckMayHaveProperties(mutation.target_namespace());
}

Status ValidateProperties(const pb::Mutation& mutation) {
  const pb::Properties& properties = mutation.properties();
  DEED_RETURN_IF_ERROR(CheckMayHaveProperties(mutation.source_namespace()));
  if (properties.max_shard_count() > kMaxShardCount) {
    return MakeError(StatusCode::kInvalidArgument, "max_shards is {}; it must be 0 to {}",
                     properties.max_shard_count(), kMaxShardCount);
  }
  if (properties.undo_period_ms() > kMaxPeriodMs) {
    return MakeError(StatusCode::kInvalidArgument, "undo_period_ms is {}; it must be 0 to {}",
                     static_cast<int64_t>(properties.undo_period_ms()), kMaxPeriodMs);
  }
  if (!properties.shard_key_delimiter().empty()) {
    DEED_RETURN_IF_ERROR(ValidateName("shard_key_delimiter", properties.shard_key_delimiter(),
                                      kMaxShardKeyDelimiterBytes));
  }
  return ValidateAttributes(properties, kMaxPropertyBytes);
}

// S144: a listing hides exactly the namespaces that have a part in kDeletionNamespace.
Status CheckKeepsDeletionMarkers(const pb::Mutation& mutation) {
  const pb::Mutation::Type type = mutation.type();
  const bool only_reads_source = type == pb::Mutation::REQUIRE || type == pb::Mutation::CLONE ||
                                 type == pb::Mutation::SNAPSHOT;
  if ((mutation.source_namespace() == kDeletionNamespace && !only_reads_source) ||
      mutation.target_namespace() == kDeletionNamespace) {
    return MakeError(StatusCode::kInvalidArgument,
                     "namespace {} is internal; listings need its parts to omit deleted namespaces",
                     QuoteText(kDeletionNamespace));
  }
  return {};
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

}  // namespace

bool MayHaveProperties(std::string_view namespace_name) {
  return namespace_name.starts_with(kAssemblyPrefix) ||
         (!IsInternalNamespace(namespace_name) && !IsMarkerNamespace(namespace_name));
}

Status ValidateMutation(const pb::Mutation& mutation) {
  DEED_RETURN_IF_ERROR(CheckKeepsDeletionMarkers(mutation));
  const pb::Mutation::Type type = mutation.type();
  const bool has_names = !IsDrop(mutation) && !UsesProperties(mutation) && !IsTransfer(mutation) &&
                         type != pb::Mutation::SNAPSHOT;
  const bool has_source_name = has_names || !mutation.source_name().empty();
  if (type == pb::Mutation::CONCATENATE) {
    DEED_RETURN_IF_ERROR(ValidateSources(mutation));
  } else if (type != pb::Mutation::PUT) {
    DEED_RETURN_IF_ERROR(ValidateLocation("", mutation.source_namespace(),
                                          has_source_name ? &mutation.source_name() : nullptr));
  }
  if (UsesProperties(mutation)) {
    DEED_RETURN_IF_ERROR(ValidateProperties(mutation));
  } else if (type != pb::Mutation::REMOVE && type != pb::Mutation::REQUIRE && !IsDrop(mutation)) {
    DEED_RETURN_IF_ERROR(ValidateLocation(type == pb::Mutation::PUT ? "" : "to_",
                                          mutation.target_namespace(),
                                          has_names ? &mutation.target_name() : nullptr));
  }
  if (IsTransfer(mutation)) {
    DEED_RETURN_IF_ERROR(ValidateTransfer(mutation));
  }
  if (mutation.has_if_version()) {
    DEED_RETURN_IF_ERROR(ValidateName("if_version", mutation.if_version(), kMaxVersionBytes));
    if ((type == pb::Mutation::PUT || UsesProperties(mutation)) && mutation.overwrite()) {
      return MakeError(StatusCode::kInvalidArgument, "if_version and overwrite exclude each other");
    }
  }
  if (!mutation.if_owner_prefix().empty()) {
    DEED_RETURN_IF_ERROR(
        ValidateName("if_owner_prefix", mutation.if_owner_prefix(), kMaxServerIdBytes));
  }
  if (mutation.has_source_version()) {
    DEED_RETURN_IF_ERROR(ValidateName("version", mutation.source_version(), kMaxVersionBytes));
  }
  for (const std::string& path : mutation.remove_paths()) {
    DEED_RETURN_IF_ERROR(ValidateFilePath(path));
  }
  if (mutation.ttl_ms() > kMaxTtlMs) {
    return MakeError(StatusCode::kInvalidArgument, "ttl_ms is {}; it must be 0 to {}",
                     static_cast<int64_t>(mutation.ttl_ms()), kMaxTtlMs);
  }
  if (mutation.sequence() > kMaxCopiedSequence) {
    return MakeError(StatusCode::kInvalidArgument, "sequence is {}; it must be 0 to {}",
                     mutation.sequence(), kMaxCopiedSequence);
  }
  return ValidateAttributes(mutation, kMaxAttributeBytes);
}

Status CheckStatedSequences(const std::vector<Mutation>& mutations, uint64_t max_sequence) {
  for (size_t index = 0; index < mutations.size(); ++index) {
    const auto* put = std::get_if<Put>(&mutations[index]);
    const auto* clone = std::get_if<Clone>(&mutations[index]);
    const uint64_t sequence =
        std::max(put == nullptr ? 0 : put->sequence, clone == nullptr ? 0 : clone->sequence);
    if (sequence > max_sequence) {
      return MakeError(StatusCode::kInvalidArgument,
                       "mutations[{}]: sequence is {}; it must be 0 to {}", index, sequence,
                       max_sequence);
    }
  }
  return {};
}

// The delimiter by which the parts are divided among shards must move with them, so new properties
// may only follow.
Status ValidateTransfers(const pb::Operation& operation) {
  std::map<std::string_view, int> last_transfer_indexes;  // By namespace.
  for (int index = 0; index < operation.mutations_size(); ++index) {
    if (const pb::Mutation& mutation = operation.mutations(index); IsTransfer(mutation)) {
      last_transfer_indexes[mutation.source_namespace()] = index;
      last_transfer_indexes[mutation.target_namespace()] = index;
    }
  }
  for (const auto& [name, last_index] : last_transfer_indexes) {
    for (int index = 0; index < operation.mutations_size(); ++index) {
      const pb::Mutation& mutation = operation.mutations(index);
      if ((mutation.source_namespace() == name || mutation.target_namespace() == name) &&
          !IsTransfer(mutation) && mutation.type() != pb::Mutation::REQUIRE_PROPERTIES &&
          (mutation.type() != pb::Mutation::SET_PROPERTIES || index < last_index)) {
        return MakeError(StatusCode::kInvalidArgument,
                         "mutation {}: the transaction renames or exchanges namespace {}, so it "
                         "can only require its properties, or set them afterwards",
                         index, QuoteText(name));
      }
    }
  }
  return {};
}

Status ValidateShardRequest(const pb::ShardRequest& request, size_t payload_size) {
  if (request.has_lock() || request.prepare().has_lock()) {
    const pb::ShardRequest::Lock& lock =
        request.has_lock() ? request.lock() : request.prepare().lock();
    DEED_RETURN_IF_ERROR(
        ValidateName("home namespace", GetNamespaceOfShard(lock.home_shard()), kMaxNamespaceBytes));
  }
  std::set<std::string_view> names;
  for (const pb::Part& part : request.prepare().parts()) {
    DEED_RETURN_IF_ERROR(ValidateName("name", part.name(), kMaxPartNameBytes));
    if (!names.insert(part.name()).second) {
      return MakeError(StatusCode::kInvalidArgument, "part {} is staged twice",
                       QuoteText(part.name()));
    }
    for (const pb::Span& span : part.content().spans()) {
      DEED_RETURN_IF_ERROR(ValidateSpan(span, payload_size));
    }
  }
  return {};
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
  if (!operation.mutations().empty() &&
      *GetMutatedNamespaces(operation).begin() != GetNamespaceOfShard(home)) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not the home of the operation",
                     QuoteText(home));
  }
  return ValidateTransfers(operation);
}

}  // namespace deed
