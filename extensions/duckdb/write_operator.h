// Executes INSERT, COPY FROM, CREATE TABLE AS, DELETE and UPDATE.
#pragma once

#include "duckdb/execution/physical_plan_generator.hpp"
#include "duckdb/planner/parsed_data/bound_create_table_info.hpp"
#include "extensions/duckdb/table_entry.h"

namespace duckdb::deedstore {

// What a statement does with each row of its input.
struct WritePlan {
  // Exactly one of these two is set.
  TableEntry* table = nullptr;
  unique_ptr<BoundCreateTableInfo> new_table = {};
  // The input columns that identify the row to delete; see GetRowIdColumnIds. Empty for an insert.
  vector<idx_t> row_id_indexes = {};
  // The columns of the row to insert. Empty for a delete.
  vector<unique_ptr<Expression>> new_values = {};
};

PhysicalOperator& CreateWriteOperator(ClientContext& context, PhysicalPlanGenerator& planner,
                                      WritePlan plan, PhysicalOperator& input);

}  // namespace duckdb::deedstore
