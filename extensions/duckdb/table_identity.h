// Proves that the data parts of a namespace belong to the definition in its properties.
#pragma once

#include <string>
#include <vector>

#include "extensions/duckdb/data_part.h"
#include "extensions/duckdb/pool.h"

namespace duckdb::deedstore {

// A table has an empty part with this name. A drop of all parts removes it, and a restore or an
// import binds it after the data parts.
std::string GetIdentityPartName(const TableDefinition& definition);

// The part of a new table states a digest of its columns. ALTER TABLE replaces it with one that has
// none, since the stored columns then differ from those of a new table with the same names.
deed::Put CreateIdentityPut(const std::string& namespace_name, const TableDefinition& definition,
                            bool is_new_table);

// Throws IOException if the listing, which has attributes, lacks the table's identity part, or has
// parts of another table whose columns may differ. The data parts of version 0.5 do not name their
// table, and the copies of a table share its id, so a scan also calls CheckFileColumns for each
// part.
void CheckIdentity(const std::vector<deed::PartInfo>& listing, const TableDefinition& definition);

// Throws IOException unless `file_columns`, which are those of the part's Parquet file, are the
// first columns of the table, and ADD COLUMN can have appended the others.
void CheckFileColumns(const DataPart& part, const child_list_t<LogicalType>& file_columns,
                      const TableDefinition& definition);

[[noreturn]] void ThrowMissingIdentity(const TableDefinition& definition);

}  // namespace duckdb::deedstore
