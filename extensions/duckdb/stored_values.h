// Finds the values that a Parquet file would not return exactly.
#pragma once

#include "extensions/duckdb/table_definition.h"

namespace duckdb::deedstore {

// Throws InvalidInputException for a value of `column`, at any depth, that cannot be stored
// exactly. Flattens `values`, and makes all that is below a NULL a NULL too. Returns false if they
// have a NaN or a negative zero, which a Parquet dictionary would replace with an equal number that
// has other bits.
bool CheckStoredValues(const Column& column, Vector& values, idx_t row_count);

}  // namespace duckdb::deedstore
