#include "extensions/duckdb/column_bounds.h"

#include <algorithm>
#include <string_view>
#include <type_traits>

#include "duckdb/common/types/blob.hpp"
#include "duckdb/planner/filter/conjunction_filter.hpp"
#include "duckdb/planner/filter/constant_filter.hpp"
#include "duckdb/planner/filter/in_filter.hpp"
#include "duckdb/planner/filter/optional_filter.hpp"
#include "extensions/duckdb/table_definition.h"

namespace duckdb::deedstore {
namespace {

// The bounds omit NULL, so only the comparisons that reject NULL can exclude a part.
bool MayMatchBounds(BaseStatistics& bounds, const TableFilter& filter) {
  const auto may_match = [&](const auto& child) { return MayMatchBounds(bounds, *child); };
  switch (filter.filter_type) {
    case TableFilterType::CONJUNCTION_AND:
      return std::ranges::all_of(filter.Cast<ConjunctionAndFilter>().child_filters, may_match);
    case TableFilterType::CONJUNCTION_OR:
      return std::ranges::any_of(filter.Cast<ConjunctionOrFilter>().child_filters, may_match);
    case TableFilterType::OPTIONAL_FILTER:
      return may_match(filter.Cast<OptionalFilter>().child_filter);
    case TableFilterType::CONSTANT_COMPARISON: {
      const auto& comparison = filter.Cast<ConstantFilter>();
      if (comparison.comparison_type == ExpressionType::COMPARE_DISTINCT_FROM ||
          comparison.constant.type() != bounds.GetType()) {
        return true;
      }
      break;
    }
    case TableFilterType::IN_FILTER:
      if (filter.Cast<InFilter>().values[0].type() != bounds.GetType()) {
        return true;
      }
      break;
    default:
      return true;
  }
  const FilterPropagateResult result = filter.CheckStatistics(bounds);
  return result != FilterPropagateResult::FILTER_ALWAYS_FALSE &&
         result != FilterPropagateResult::FILTER_FALSE_OR_NULL;
}

}  // namespace

template <typename T>
void ColumnBounds::AddTypedValues(Vector& values, idx_t row_count) {
  UnifiedVectorFormat format;
  values.ToUnifiedFormat(row_count, format);
  const T* data = UnifiedVectorFormat::GetData<T>(format);
  for (idx_t row = 0; row < row_count; ++row) {
    const idx_t index = format.sel->get_index(row);
    if (!format.validity.RowIsValid(index)) {
      continue;
    }
    if constexpr (std::is_same_v<T, string_t>) {
      const auto prefix = std::string_view(data[index].GetData(), data[index].GetSize())
                              .substr(0, StringStatsData::MAX_STRING_MINMAX_SIZE);
      if (!has_value_ || prefix < min_prefix_) {
        min_prefix_ = prefix;
      }
      if (prefix > max_prefix_) {
        max_prefix_ = prefix;
      }
    } else {
      numbers_.UpdateNumericStats<T>(data[index]);
    }
    has_value_ = true;
  }
}

void ColumnBounds::AddValues(Vector& values, idx_t row_count) {
  // Several of the types that are stored as text do not sort like their physical values.
  if (GetStoredType(values.GetType()) != values.GetType()) {
    return;
  }
  switch (values.GetType().InternalType()) {
    case PhysicalType::INT8:
      AddTypedValues<int8_t>(values, row_count);
      break;
    case PhysicalType::INT16:
      AddTypedValues<int16_t>(values, row_count);
      break;
    case PhysicalType::INT32:
      AddTypedValues<int32_t>(values, row_count);
      break;
    case PhysicalType::INT64:
      AddTypedValues<int64_t>(values, row_count);
      break;
    case PhysicalType::INT128:
      AddTypedValues<hugeint_t>(values, row_count);
      break;
    case PhysicalType::UINT8:
      AddTypedValues<uint8_t>(values, row_count);
      break;
    case PhysicalType::UINT16:
      AddTypedValues<uint16_t>(values, row_count);
      break;
    case PhysicalType::UINT32:
      AddTypedValues<uint32_t>(values, row_count);
      break;
    case PhysicalType::UINT64:
      AddTypedValues<uint64_t>(values, row_count);
      break;
    case PhysicalType::FLOAT:
      AddTypedValues<float>(values, row_count);
      break;
    case PhysicalType::DOUBLE:
      AddTypedValues<double>(values, row_count);
      break;
    case PhysicalType::VARCHAR:
      AddTypedValues<string_t>(values, row_count);
      break;
    default:
      break;
  }
}

void ColumnBounds::WriteAttributes(idx_t column_index, deed::Attributes& attributes) const {
  if (!has_value_) {
    return;
  }
  const bool is_string = numbers_.GetType().InternalType() == PhysicalType::VARCHAR;
  const auto min = is_string ? Blob::ToString(string_t(min_prefix_))
                             : FormatExactly(NumericStats::Min(numbers_));
  const auto max = is_string ? Blob::ToString(string_t(max_prefix_))
                             : FormatExactly(NumericStats::Max(numbers_));
  if (!min || !max) {
    return;
  }
  attributes["min." + std::to_string(column_index)] = *min;
  attributes["max." + std::to_string(column_index)] = *max;
}

bool MayMatchFilter(const deed::Attributes& attributes, idx_t column_index, const LogicalType& type,
                    const TableFilter& filter) {
  const auto min = attributes.find("min." + std::to_string(column_index));
  const auto max = attributes.find("max." + std::to_string(column_index));
  if (min == attributes.end() || max == attributes.end()) {
    return true;
  }
  BaseStatistics statistics = BaseStatistics::CreateUnknown(type);
  if (type.InternalType() == PhysicalType::VARCHAR) {
    StringStats::SetMin(statistics, string_t(Blob::ToBlob(string_t(min->second))));
    StringStats::SetMax(statistics, string_t(Blob::ToBlob(string_t(max->second))));
  } else {
    NumericStats::SetMin(statistics, Value(min->second).DefaultCastAs(type));
    NumericStats::SetMax(statistics, Value(max->second).DefaultCastAs(type));
  }
  return MayMatchBounds(statistics, filter);
}

}  // namespace duckdb::deedstore
