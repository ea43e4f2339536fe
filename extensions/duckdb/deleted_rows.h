// The rows that one DELETE or UPDATE removes from a table.
#pragma once

#include <vector>

#include "extensions/duckdb/table_entry.h"

namespace duckdb::deedstore {

class DeletedRows {
 public:
  explicit DeletedRows(const TableEntry& table);

  // Removes from `rows` those that were added before, since a join can select a row many times.
  void AddRows(DataChunk& rows, idx_t part_index_column, idx_t row_index_column);

  // In the table's transaction, replaces the parts that have deleted rows by their other rows.
  void RewriteAffectedParts(ClientContext& context) const;

 private:
  const TableEntry& table_;
  DataParts parts_;
  // For each part, a flag for each row. Empty for a part without a deleted row.
  std::vector<std::vector<bool>> is_deleted_;
};

}  // namespace duckdb::deedstore
