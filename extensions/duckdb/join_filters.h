// Keeps the filters of a join from changing which rows a subquery selects.
#pragma once

#include "duckdb/optimizer/optimizer_extension.hpp"

namespace duckdb::deedstore {

// DuckDB passes the range of a join's keys to the scans of its other side, also through a LIMIT or
// a DISTINCT ON. In a recursive query, such a scan can start with the range of the previous
// iteration. This optimizer rule removes those filters from the scans of a pool.
void RemoveUnsafeJoinFilters(OptimizerExtensionInput& input, unique_ptr<LogicalOperator>& plan);

}  // namespace duckdb::deedstore
