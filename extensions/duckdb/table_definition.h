// The columns of a table, and their stored form in the properties of its namespace.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "duckdb.hpp"
#include "duckdb/parser/parsed_data/alter_table_info.hpp"
#include "duckdb/parser/parsed_data/create_table_info.hpp"

namespace duckdb::deedstore {

struct Column {
  std::string name;
  std::string stored_name;  // The name in the Parquet files, which a rename does not change.
  LogicalType type;
  bool is_nullable = true;
  std::optional<std::string> default_sql = {};
  Value initial_value = Value();  // The value in the parts that are older than the column.
};

// Columns are only ever appended, so an index identifies a column in all parts of the table.
struct TableDefinition {
  // Throws NotImplementedException for a constraint or a type that the extension cannot keep.
  static TableDefinition Create(ClientContext& context, const CreateTableInfo& info,
                                std::string table_id);
  static TableDefinition Decode(ClientContext& context, const std::string& text);

  // Throws if the definition has a `decoding_error`.
  void CheckUsable() const;
  std::string Encode() const;
  unique_ptr<CreateTableInfo> CreateCatalogInfo(SchemaCatalogEntry& schema) const;
  vector<LogicalType> GetTypes() const;

  void AddColumn(ClientContext& context, const AddColumnInfo& info);
  void RenameColumn(const RenameColumnInfo& info);

  std::string id;  // Distinguishes the tables that have had one name.
  std::string name;
  std::vector<Column> columns = {};
  // The number of columns of CREATE TABLE. Unknown for a table that version 0.5 has created.
  std::optional<size_t> created_column_count = {};
  // Not empty if the stored text of a column is invalid. The table can then only be listed and
  // dropped, and that column has the type NULL.
  std::string decoding_error = {};
};

// Returns `type` with VARCHAR in place of each type that DuckDB's Parquet writer would round.
LogicalType GetStoredType(const LogicalType& type);

// Returns a text from which Value::DefaultCastAs restores exactly `value`, if there is one.
std::optional<std::string> FormatExactly(const Value& value);

[[noreturn]] void ThrowUnsupported(const std::string& feature);

}  // namespace duckdb::deedstore
