// Filters the chunks of the Parquet scan, and gives them the shape of those of DuckDB's own tables.
#pragma once

#include <functional>

#include "duckdb/execution/expression_executor.hpp"
#include "duckdb/planner/table_filter.hpp"

namespace duckdb::deedstore {

// The state of one thread of a scan. It avoids two defects of DuckDB 1.4.3:
// - With a filter, the Parquet reader returns wrong rows and values. So it gets none.
// - After a chunk with constant hashes, a parallel GROUP BY puts rows into wrong partitions.
//   Expressions give constant vectors for a constant input, and for a chunk of one row. So all
//   vectors are flat, and only the last chunk has one row.
class ScanOutput {
 public:
  // Fills an empty chunk with the next rows, and leaves it empty after the last.
  using ChunkSource = std::function<void(DataChunk&)>;

  // `filters` are keyed by the index in `types`. If `joins_single_rows` is false, each chunk has
  // rows of only the newest chunk of the source.
  ScanOutput(ClientContext& context, const vector<LogicalType>& types,
             optional_ptr<TableFilterSet> filters, bool joins_single_rows);

  void ReadChunk(const ChunkSource& read_source, DataChunk& output);

 private:
  // Sets `rows_` to the next chunk with a matching row, and returns false if there is none.
  bool ReadMatchingRows(const ChunkSource& read_source);

  ClientContext& context_;
  bool joins_single_rows_;
  unique_ptr<Expression> condition_;  // Null if all rows match.
  ExpressionExecutor executor_;
  DataChunk rows_;
  bool has_pending_rows_ = false;  // `rows_` has not been returned yet.
  bool is_source_exhausted_ = false;
};

}  // namespace duckdb::deedstore
