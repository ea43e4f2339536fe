#include "extensions/duckdb/scan_output.h"

#include <utility>

#include "duckdb/planner/expression/bound_conjunction_expression.hpp"
#include "duckdb/planner/expression/bound_reference_expression.hpp"
#include "duckdb/planner/filter/conjunction_filter.hpp"

namespace duckdb::deedstore {
namespace {

void AppendConditions(const TableFilter& filter, const Expression& column,
                      vector<unique_ptr<Expression>>& conditions) {
  if (filter.filter_type == TableFilterType::CONJUNCTION_AND) {
    for (const auto& child : filter.Cast<ConjunctionAndFilter>().child_filters) {
      AppendConditions(*child, column, conditions);
    }
  } else if (filter.filter_type != TableFilterType::OPTIONAL_FILTER) {
    // A later operator evaluates the condition of an optional filter.
    conditions.push_back(filter.ToExpression(column));
  }
}

}  // namespace

ScanOutput::ScanOutput(ClientContext& context, const vector<LogicalType>& types,
                       optional_ptr<TableFilterSet> filters, bool joins_single_rows)
    : context_(context), joins_single_rows_(joins_single_rows), executor_(context) {
  rows_.Initialize(context, types);
  if (!filters) {
    return;
  }
  auto conjunction = make_uniq<BoundConjunctionExpression>(ExpressionType::CONJUNCTION_AND);
  auto& conditions = conjunction->children;
  for (const auto& [index, filter] : filters->filters) {
    AppendConditions(*filter, BoundReferenceExpression(types[index], index), conditions);
  }
  if (conditions.empty()) {
    return;
  }
  if (conditions.size() == 1) {
    condition_ = std::move(conditions[0]);
  } else {
    condition_ = std::move(conjunction);
  }
  executor_.AddExpression(*condition_);
}

bool ScanOutput::ReadMatchingRows(const ChunkSource& read_source) {
  while (!is_source_exhausted_) {
    if (context_.interrupted) {
      throw InterruptException();
    }
    rows_.Reset();
    read_source(rows_);
    if (rows_.size() == 0) {
      is_source_exhausted_ = true;
      break;
    }
    rows_.Flatten();
    if (condition_) {
      SelectionVector matches(rows_.size());
      const idx_t match_count = executor_.SelectExpression(rows_, matches);
      if (match_count == 0) {
        continue;
      }
      if (match_count < rows_.size()) {
        rows_.Slice(matches, match_count);
      }
    }
    return true;
  }
  return false;
}

void ScanOutput::ReadChunk(const ChunkSource& read_source, DataChunk& output) {
  if (!std::exchange(has_pending_rows_, false) && !ReadMatchingRows(read_source)) {
    return;
  }
  if (rows_.size() > 1 || !joins_single_rows_) {
    output.Reference(rows_);
    return;
  }
  output.Append(rows_);
  if (!ReadMatchingRows(read_source)) {
    return;
  }
  if (rows_.size() < STANDARD_VECTOR_SIZE) {
    output.Append(rows_);
    return;
  }
  constexpr idx_t kHalfRowCount = STANDARD_VECTOR_SIZE / 2;
  SelectionVector first_half(0, kHalfRowCount);
  output.Append(rows_, /*resize=*/false, &first_half, kHalfRowCount);
  rows_.Slice(kHalfRowCount, kHalfRowCount);
  has_pending_rows_ = true;
}

}  // namespace duckdb::deedstore
