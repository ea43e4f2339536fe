// Streams rows into uploads, with DuckDB's Parquet writer.
#pragma once

#include <memory>
#include <vector>

#include "duckdb/function/copy_function.hpp"
#include "extensions/duckdb/data_part.h"
#include "extensions/duckdb/table_scan.h"

namespace duckdb::deedstore {

// A writer starts the next part after the row group that reaches this size.
inline constexpr uint64_t kTargetPartBytes = uint64_t{128} << 20;

class RowWriter {
 public:
  RowWriter(ClientContext& context, Pool& pool, const TableDefinition& definition,
            bool keeps_local_copies);
  ~RowWriter();

  // `rows` has all columns of the table. Throws for a forbidden NULL, and for a value that cannot
  // be stored exactly.
  void AppendRows(DataChunk& rows);
  DataParts FinishParts();

 private:
  struct OpenPart;

  void StartPart();
  void WriteRowGroup();
  void FinishPart();

  ClientContext& context_;
  Pool& pool_;
  const TableDefinition& definition_;
  bool keeps_local_copies_;
  const CopyFunction& parquet_;
  vector<LogicalType> stored_types_;
  bool uses_dictionaries_ = true;  // See CheckStoredValues.
  std::unique_ptr<OpenPart> open_part_;
  DataParts finished_parts_;
};

// Copies the rows of `source` into new parts. `is_deleted` has one flag for each row, or is empty.
DataParts RewriteParts(ClientContext& context, const ScanSource& source,
                       const std::vector<bool>& is_deleted, bool keeps_local_copies);

}  // namespace duckdb::deedstore
