#include "extensions/duckdb/table_identity.h"

#include <algorithm>
#include <set>

#include "duckdb/common/crypto/md5.hpp"
#include "duckdb/common/type_visitor.hpp"

namespace duckdb::deedstore {
namespace {

constexpr char kColumnDigestAttribute[] = "column_digest";

// Columns are only appended, so the digest of the first columns of a table never changes.
std::string ComputeColumnDigest(const TableDefinition& definition, size_t column_count) {
  MD5Context digest;
  for (size_t index = 0; index < std::min(column_count, definition.columns.size()); ++index) {
    const Column& column = definition.columns[index];
    digest.Add(StringUtil::Format("%s %s %s,", SQLIdentifier(column.stored_name),
                                  column.type.ToString(), column.is_nullable ? "" : "NOT NULL"));
  }
  return digest.FinishHex();
}

std::string GetAttribute(const deed::PartInfo& part, const std::string& name) {
  return part.attributes && part.attributes->contains(name) ? part.attributes->at(name) : "";
}

// Compares all columns of CREATE TABLE, since only those of ADD COLUMN have an initial value.
bool HasSameColumns(const deed::PartInfo& identity_part, const TableDefinition& definition) {
  return definition.created_column_count &&
         GetAttribute(identity_part, kColumnDigestAttribute) ==
             ComputeColumnDigest(definition, *definition.created_column_count);
}

// Replaces the types that a Parquet file does not distinguish with one of them.
LogicalType NormalizeFileType(const LogicalType& type) {
  return TypeVisitor::VisitReplace(type, [](const LogicalType& nested_type) -> LogicalType {
    switch (nested_type.id()) {
      case LogicalTypeId::ARRAY:
        return LogicalType::LIST(ArrayType::GetChildType(nested_type));
      case LogicalTypeId::TIMESTAMP_SEC:
      case LogicalTypeId::TIMESTAMP_MS:
        return LogicalType::TIMESTAMP;
      case LogicalTypeId::VARCHAR:
        return LogicalType::VARCHAR;  // Without the alias JSON.
      default:
        return nested_type;
    }
  });
}

[[noreturn]] void ThrowForeignPart(const deed::PartInfo& part, const TableDefinition& definition) {
  throw IOException(
      "deed_precondition_failed: table \"%s\" has the part \"%s\" of another table, whose columns "
      "may differ. Wait for a running restore, or remove the parts that it has restored, and "
      "restore them into another namespace.",
      definition.name, part.name);
}

// Version 0.5 recorded renamed columns and initial values only in the properties, which are lost.
[[noreturn]] void ThrowLegacyMix(const deed::PartInfo& part, const TableDefinition& definition) {
  throw IOException(
      "deed_precondition_failed: table \"%s\" has the parts of another table of version 0.5, whose "
      "columns are unknown. To read them with the columns of this table, run `deed rm %s %s`. The "
      "values are right if both tables had the same columns and the other one was never altered.",
      definition.name, GetNamespaceName(definition.name), part.name);
}

}  // namespace

std::string GetIdentityPartName(const TableDefinition& definition) {
  return kIdentityPartPrefix + definition.id;
}

deed::Put CreateIdentityPut(const std::string& namespace_name, const TableDefinition& definition,
                            bool is_new_table) {
  deed::Put put{.namespace_name = namespace_name,
                .name = GetIdentityPartName(definition),
                .overwrite = !is_new_table,
                .is_empty = true};
  if (is_new_table) {
    put.attributes = {
        {kColumnDigestAttribute, ComputeColumnDigest(definition, definition.columns.size())}};
  }
  return put;
}

void CheckIdentity(const std::vector<deed::PartInfo>& listing, const TableDefinition& definition) {
  const std::string own_name = GetIdentityPartName(definition);
  if (!std::ranges::binary_search(listing, own_name, {}, &deed::PartInfo::name)) {
    ThrowMissingIdentity(definition);
  }
  std::set<std::string> identity_names;
  for (const deed::PartInfo& part : listing) {
    if (!part.name.starts_with(kIdentityPartPrefix)) {
      continue;
    }
    if (part.name == own_name || HasSameColumns(part, definition)) {
      identity_names.insert(part.name);
    } else if (definition.created_column_count ||
               !GetAttribute(part, kColumnDigestAttribute).empty()) {
      ThrowForeignPart(part, definition);
    } else {
      ThrowLegacyMix(part, definition);
    }
  }
  for (const deed::PartInfo& part : listing) {
    if (part.name.starts_with(kDataPartPrefix) && GetAttribute(part, kRowCountAttribute).empty()) {
      throw IOException(
          "deed_precondition_failed: table \"%s\" has the part \"%s\", which SQL has not written. "
          "Remove it with `deed rm`, or run DROP TABLE.",
          definition.name, part.name);
    }
    // The parts of version 0.5 lack this attribute, and belong to no table of a later version.
    const std::string table_id = GetAttribute(part, kTableIdAttribute);
    if (table_id.empty() ? definition.created_column_count && part.name.starts_with(kDataPartPrefix)
                         : !identity_names.contains(kIdentityPartPrefix + table_id)) {
      ThrowForeignPart(part, definition);
    }
  }
}

void CheckFileColumns(const DataPart& part, const child_list_t<LogicalType>& file_columns,
                      const TableDefinition& definition) {
  if (file_columns.size() > definition.columns.size()) {
    ThrowForeignPart(part.info, definition);
  }
  // The id of a table proves the columns of its CREATE TABLE, but each copy can add other ones.
  const size_t first_index = part.lacks_table_id ? 0 : definition.created_column_count.value_or(0);
  for (size_t index = first_index; index < definition.columns.size(); ++index) {
    const Column& column = definition.columns[index];
    const bool is_valid = index < file_columns.size()
                              ? file_columns[index].first == column.stored_name &&
                                    NormalizeFileType(file_columns[index].second) ==
                                        NormalizeFileType(GetStoredType(column.type))
                              : column.is_nullable;
    if (!is_valid) {
      ThrowForeignPart(part.info, definition);
    }
  }
}

void ThrowMissingIdentity(const TableDefinition& definition) {
  throw IOException(
      "deed_precondition_failed: table \"%s\" lacks its part \"%s\", so `deed drop` has removed "
      "its "
      "parts, or a restore or an import has not finished. Undo the drop, finish that command, or "
      "run DROP TABLE.",
      definition.name, GetIdentityPartName(definition));
}

}  // namespace duckdb::deedstore
