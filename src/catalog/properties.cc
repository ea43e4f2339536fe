#include "catalog/properties.h"

#include <algorithm>
#include <utility>

#include "catalog/internal_parts.h"
#include "runtime/hash.h"

namespace deed {
namespace {

// Receipts store it, so a change needs one of DescribesDeletedNamespace too.
constexpr std::string_view kDeletedNamespaceText =
    "is deleted; setting its properties creates it again";

// The DuckDB extension stores the definition of a table in this attribute.
bool IsSqlTable(const pb::Properties& stored) {
  return stored.is_sql_table() ||
         std::ranges::count(stored.attributes(), "duckdb_table", &pb::Attribute::key) > 0;
}

bool HasProperties(const pb::Properties& stored) {
  return stored.has_version() && !stored.is_deleted();
}

// All shards need the same version, and no two operations have one id and digest (S45). The two
// namespaces of a transfer get different versions.
pb::Version CreatePropertyVersion(const pb::Operation& operation, int mutation_index,
                                  std::string_view namespace_name) {
  const Sha256Digest digest = ComputeSha256(fmt::format(
      "{}{}/{}", operation.operation_id(), operation.mutation_digest(), namespace_name));
  pb::Version version;
  version.set_term(mutation_index);
  version.set_index(ParseBigEndian(ViewBytes(digest).substr(0, 8)));
  version.set_term_nonce(static_cast<uint32_t>(ParseBigEndian(ViewBytes(digest).substr(8, 4))));
  return version;
}

MaybeRefusal CheckPropertyCondition(const pb::Mutation& mutation, const pb::Properties& stored) {
  const std::string& name = mutation.source_namespace();
  if (!HasProperties(stored)) {
    if (mutation.has_if_version() || mutation.type() == pb::Mutation::REQUIRE_PROPERTIES) {
      return Refusal{pb::Receipt::NOT_FOUND, DescribeAbsentProperties(name, stored)};
    }
  } else if (mutation.has_if_version()) {
    if (mutation.if_version() != FormatVersion(stored.version())) {
      return Refusal{pb::Receipt::VERSION_MISMATCH,
                     fmt::format("the properties of namespace {} do not have version {}",
                                 QuoteText(name), QuoteText(mutation.if_version()))};
    }
  } else if (mutation.type() == pb::Mutation::SET_PROPERTIES && !mutation.overwrite()) {
    return Refusal{pb::Receipt::ALREADY_EXISTS,
                   fmt::format("namespace {} already has properties", QuoteText(name))};
  }
  return std::nullopt;
}

pb::Properties CreateDeletion(const Draft& draft) {
  pb::Properties deletion;
  deletion.set_is_deleted(true);
  deletion.set_max_shard_count(1);  // After the join, its successor may have another delimiter.
  deletion.set_shard_key_delimiter(draft.properties().shard_key_delimiter());
  return deletion;
}

MaybeRefusal SetNextProperties(const std::string& namespace_name, pb::Properties next,
                               pb::Version version, Draft& draft) {
  const std::string& delimiter = draft.properties().shard_key_delimiter();
  if (draft.is_split() && next.shard_key_delimiter() != delimiter) {
    return Refusal{
        pb::Receipt::DELIMITER_IN_USE,
        fmt::format(
            "namespace {} is split by the delimiter {}; set max_shards to 1, and change the "
            "delimiter after the join",
            QuoteText(namespace_name), QuoteText(delimiter))};
  }
  *next.mutable_version() = std::move(version);
  next.set_change_count(draft.properties().change_count() + 1);
  next.set_base_index(draft.properties().base_index());
  next.set_max_transferred_index(draft.properties().max_transferred_index());
  next.set_recreation_count(draft.properties().recreation_count() +
                            (draft.properties().is_deleted() && !next.is_deleted() ? 1 : 0));
  next.clear_time_ms();  // The record sets it.
  *next.mutable_former_names() = draft.properties().former_names();
  draft.SetProperties(std::move(next));
  return std::nullopt;
}

}  // namespace

pb::Properties EncodeProperties(const NamespaceProperties& properties) {
  pb::Properties stored;
  for (const auto& [key, value] : properties.attributes) {
    pb::Attribute& attribute = *stored.add_attributes();
    attribute.set_key(key);
    attribute.set_value(value);
  }
  stored.set_max_shard_count(properties.max_shard_count);
  stored.set_shard_key_delimiter(properties.shard_key_delimiter);
  stored.set_undo_period_ms(properties.undo_period.count());
  return stored;
}

std::optional<VersionedProperties> DecodeProperties(const pb::Properties& stored) {
  if (!HasProperties(stored)) {
    return std::nullopt;
  }
  VersionedProperties decoded{FormatVersion(stored.version()),
                              {{},
                               stored.max_shard_count(),
                               stored.shard_key_delimiter(),
                               std::chrono::milliseconds(stored.undo_period_ms())}};
  for (const pb::Attribute& attribute : stored.attributes()) {
    decoded.properties.attributes.emplace(attribute.key(), attribute.value());
  }
  return decoded;
}

std::string FormatPropertiesVersion(const pb::Properties& stored) {
  return stored.has_version() ? FormatVersion(stored.version()) : "";
}

std::string DescribeAbsentProperties(const std::string& namespace_name,
                                     const pb::Properties& stored) {
  return fmt::format("namespace {} {}", QuoteText(namespace_name),
                     stored.is_deleted() ? kDeletedNamespaceText : "has no properties");
}

bool DescribesDeletedNamespace(std::string_view message) {
  return message.ends_with(kDeletedNamespaceText);  // The names in other messages are quoted.
}

pb::Properties SummarizeProperties(const pb::Properties& stored) {
  pb::Properties summary;
  if (stored.has_version()) {
    *summary.mutable_version() = stored.version();
  }
  summary.set_max_shard_count(stored.max_shard_count());
  summary.set_shard_key_delimiter(stored.shard_key_delimiter());
  summary.set_undo_period_ms(stored.undo_period_ms());
  summary.set_is_sql_table(IsSqlTable(stored));
  *summary.mutable_former_names() = stored.former_names();
  summary.set_is_deleted(stored.is_deleted());
  summary.set_change_count(stored.change_count());
  summary.set_base_index(stored.base_index());
  summary.set_max_transferred_index(stored.max_transferred_index());
  summary.set_transfer_time_ms(GetTransferTimeMs(stored));
  summary.set_recreation_count(stored.recreation_count());
  summary.set_is_renamed(stored.is_renamed());
  return summary;
}

uint64_t GetTransferTimeMs(const pb::Properties& stored) {
  const bool has_transfer = stored.base_index() > 0 || stored.max_transferred_index() > 0;
  return stored.transfer_time_ms() == 0 && has_transfer ? stored.time_ms()
                                                        : stored.transfer_time_ms();
}

void ReplaceProperties(const PartTable& parts, const pb::Properties& properties, Change& change) {
  DEED_CHECK(change.header.is_relocation() && properties.has_version());
  if (PartPointer previous = parts.FindResident(kPropertiesPartName)) {
    change.removed.push_back(std::move(previous));
  }
  change.added.push_back(CreateControlPart(kPropertiesPartName, properties));
}

MaybeRefusal ApplyToProperties(const pb::Operation& operation, int mutation_index, Draft& draft) {
  const pb::Mutation& mutation = operation.mutations(mutation_index);
  if (MaybeRefusal refusal = CheckPropertyCondition(mutation, draft.properties());
      refusal || mutation.type() == pb::Mutation::REQUIRE_PROPERTIES) {
    return refusal;
  }
  const bool is_deletion = mutation.type() == pb::Mutation::DELETE_NAMESPACE;
  pb::Properties next = is_deletion ? CreateDeletion(draft) : mutation.properties();
  next.set_transfer_time_ms(GetTransferTimeMs(draft.properties()));
  return SetNextProperties(
      mutation.source_namespace(), std::move(next),
      CreatePropertyVersion(operation, mutation_index, mutation.source_namespace()), draft);
}

MaybeRefusal ApplyTransfer(const pb::Operation& operation, int mutation_index, Draft& source,
                           Draft& target) {
  const pb::Mutation& mutation = operation.mutations(mutation_index);
  const bool is_exchange = mutation.type() == pb::Mutation::EXCHANGE_NAMESPACES;
  if (!source.Exists()) {
    return RefuseAbsentNamespace(mutation.source_namespace());
  }
  if (is_exchange && !target.Exists()) {
    return RefuseAbsentNamespace(mutation.target_namespace());
  }
  if (!is_exchange && (target.has_parts() || HasProperties(target.properties()))) {
    return Refusal{pb::Receipt::ALREADY_EXISTS,
                   fmt::format("namespace {} has parts or properties",
                               QuoteText(mutation.target_namespace()))};
  }
  source.ExchangeParts(target);
  pb::Properties next_of_source = is_exchange ? target.properties() : CreateDeletion(source);
  next_of_source.set_is_renamed(!is_exchange);
  const auto set_next = [&](const std::string& name, pb::Properties next, Draft& draft) {
    next.clear_transfer_time_ms();  // It is the time of this version.
    return SetNextProperties(name, std::move(next),
                             CreatePropertyVersion(operation, mutation_index, name), draft);
  };
  if (MaybeRefusal refusal = set_next(mutation.target_namespace(), source.properties(), target)) {
    return refusal;
  }
  return set_next(mutation.source_namespace(), std::move(next_of_source), source);
}

Refusal RefuseAbsentNamespace(const std::string& namespace_name) {
  return {pb::Receipt::NOT_FOUND,
          fmt::format("namespace {} was never written, or is deleted", QuoteText(namespace_name))};
}

MaybeRefusal CheckGatewayMayChange(const std::string& namespace_name, const Draft& draft) {
  if (!IsSqlTable(draft.properties())) {
    return std::nullopt;
  }
  return Refusal{pb::Receipt::READ_ONLY,
                 fmt::format("namespace {} is a DuckDB table, which the gateway can only read; "
                             "change it with SQL",
                             QuoteText(namespace_name))};
}

MaybeRefusal CheckNotDeleted(const std::string& namespace_name, const Draft& draft) {
  if (!draft.properties().is_deleted()) {
    return std::nullopt;
  }
  return Refusal{pb::Receipt::NOT_FOUND,
                 DescribeAbsentProperties(namespace_name, draft.properties())};
}

}  // namespace deed
