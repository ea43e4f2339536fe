// The least and greatest value of each column of a part, as its attributes "min.N" and "max.N".
#pragma once

#include <optional>
#include <string>

#include "deed/part.h"
#include "duckdb.hpp"
#include "duckdb/planner/table_filter.hpp"
#include "duckdb/storage/statistics/base_statistics.hpp"

namespace duckdb::deedstore {

// Keeps the attributes of a part below deed::kMaxAttributeBytes.
inline constexpr idx_t kMaxBoundedColumnCount = 128;

class ColumnBounds {
 public:
  explicit ColumnBounds(const LogicalType& type) : numbers_(BaseStatistics::CreateEmpty(type)) {}

  void AddValues(Vector& values, idx_t row_count);
  void WriteAttributes(idx_t column_index, deed::Attributes& attributes) const;

 private:
  template <typename T>
  void AddTypedValues(Vector& values, idx_t row_count);

  bool has_value_ = false;
  BaseStatistics numbers_;
  // DuckDB compares only the first bytes of a string with its bounds.
  std::string min_prefix_;
  std::string max_prefix_;
};

// Returns false only if the bounds prove that no row of the part passes `filter`.
bool MayMatchFilter(const deed::Attributes& attributes, idx_t column_index, const LogicalType& type,
                    const TableFilter& filter);

}  // namespace duckdb::deedstore
