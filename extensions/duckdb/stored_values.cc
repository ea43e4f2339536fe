#include "extensions/duckdb/stored_values.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <string>
#include <vector>

#include "duckdb/common/vector_operations/vector_operations.hpp"

namespace duckdb::deedstore {
namespace {

using ValueIndexes = std::vector<sel_t>;

[[noreturn]] void ThrowInexactValue(const Column& column, const std::string& description) {
  throw InvalidInputException("A deed database cannot store %s exactly in column \"%s\"",
                              description, column.name);
}

template <typename T>
bool PermitsDictionary(Vector& values, const ValueIndexes& indexes) {
  const T* numbers = FlatVector::GetData<T>(values);
  return std::ranges::none_of(indexes, [&](sel_t index) {
    return std::isnan(numbers[index]) || (numbers[index] == 0 && std::signbit(numbers[index]));
  });
}

// The Parquet reader rejects other text, which an Arrow array can contain.
void CheckUtf8(const Column& column, Vector& values, const ValueIndexes& indexes) {
  const auto* strings = FlatVector::GetData<string_t>(values);
  for (const sel_t index : indexes) {
    if (!Value::StringIsValid(strings[index].GetData(), strings[index].GetSize())) {
      ThrowInexactValue(column, "a string that is not UTF-8");
    }
  }
}

// `read_type` is the type in which the Parquet reader returns the values.
void CheckRoundTrip(const Column& column, Vector& values, ValueIndexes& indexes,
                    const LogicalType& read_type) {
  for (idx_t offset = 0; offset < indexes.size(); offset += STANDARD_VECTOR_SIZE) {
    const idx_t count = std::min<idx_t>(indexes.size() - offset, STANDARD_VECTOR_SIZE);
    Vector original(values, SelectionVector(&indexes[offset]), count);
    Vector stored(read_type, count);
    Vector restored(values.GetType(), count);
    VectorOperations::DefaultCast(original, stored, count);
    std::string error;  // A value whose cast fails becomes NULL.
    VectorOperations::DefaultTryCast(stored, restored, count, &error);
    SelectionVector changed(count);
    if (VectorOperations::DistinctFrom(original, restored, nullptr, count, &changed, nullptr) > 0) {
      ThrowInexactValue(column, "the " + values.GetType().ToString() + " that prints as " +
                                    stored.GetValue(changed.get_index(0)).ToSQLString());
    }
  }
}

// Gives a flat vector children of its own, which refer to the same data.
void UnshareChildren(Vector& values, idx_t value_count) {
  Vector copy(values.GetType(), std::max<idx_t>(value_count, 1));
  if (values.GetType().InternalType() == PhysicalType::STRUCT) {
    const auto& fields = StructVector::GetEntries(values);
    for (idx_t index = 0; index < fields.size(); ++index) {
      StructVector::GetEntries(copy)[index]->Reference(*fields[index]);
    }
  } else if (values.GetType().InternalType() == PhysicalType::LIST) {
    std::copy_n(FlatVector::GetData<list_entry_t>(values), value_count,
                FlatVector::GetData<list_entry_t>(copy));
    ListVector::GetEntry(copy).Reference(ListVector::GetEntry(values));
    ListVector::SetListSize(copy, ListVector::GetListSize(values));
  } else {
    ArrayVector::GetEntry(copy).Reference(ArrayVector::GetEntry(values));
  }
  values.Reference(copy);
}

// Some functions and Arrow arrays leave the children of a NULL valid. The Parquet writer would
// store them as the values of later rows. Other vectors may share the children and their masks.
void SetOtherValuesNull(Vector& values, idx_t value_count, const ValueIndexes& valid_indexes) {
  if (values.GetType().IsNested()) {
    UnshareChildren(values, value_count);
  }
  ValidityMask validity(std::max<idx_t>(value_count, 1));
  validity.SetAllInvalid(value_count);
  for (const sel_t index : valid_indexes) {
    validity.SetValid(index);
  }
  FlatVector::SetValidity(values, validity);
}

// `indexes` selects the reachable ones of the `value_count` values.
bool CheckSelectedValues(const Column& column, Vector& values, idx_t value_count,
                         ValueIndexes indexes) {
  values.Flatten(value_count);
  const ValidityMask& validity = FlatVector::Validity(values);
  std::erase_if(indexes, [&](sel_t index) { return !validity.RowIsValid(index); });
  if (column.type.IsNested()) {
    SetOtherValuesNull(values, value_count, indexes);
  }
  ValueIndexes child_indexes;
  const auto select_children = [&](idx_t offset, idx_t length) {
    for (idx_t index = offset; index < offset + length; ++index) {
      child_indexes.push_back(NumericCast<sel_t>(index));
    }
  };
  const LogicalType& type = values.GetType();
  switch (type.id()) {
    case LogicalTypeId::STRUCT: {
      bool permits_dictionary = true;
      for (const auto& field : StructVector::GetEntries(values)) {
        permits_dictionary &= CheckSelectedValues(column, *field, value_count, indexes);
      }
      return permits_dictionary;
    }
    case LogicalTypeId::LIST:
    case LogicalTypeId::MAP:
      for (const sel_t index : indexes) {
        const list_entry_t& list = FlatVector::GetData<list_entry_t>(values)[index];
        select_children(list.offset, list.length);
      }
      return CheckSelectedValues(column, ListVector::GetEntry(values),
                                 ListVector::GetListSize(values), std::move(child_indexes));
    case LogicalTypeId::ARRAY: {
      const idx_t length = ArrayType::GetSize(type);
      for (const sel_t index : indexes) {
        select_children(index * length, length);
      }
      return CheckSelectedValues(column, ArrayVector::GetEntry(values), value_count * length,
                                 std::move(child_indexes));
    }
    case LogicalTypeId::FLOAT:
      return PermitsDictionary<float>(values, indexes);
    case LogicalTypeId::DOUBLE:
      return PermitsDictionary<double>(values, indexes);
    case LogicalTypeId::VARCHAR:
      CheckUtf8(column, values, indexes);
      return true;
    case LogicalTypeId::TIMESTAMP_SEC:
    case LogicalTypeId::TIMESTAMP_MS:
      CheckRoundTrip(column, values, indexes, LogicalType::TIMESTAMP);
      return true;
    default:
      if (GetStoredType(type) != type) {
        CheckRoundTrip(column, values, indexes, GetStoredType(type));
      }
      return true;
  }
}

}  // namespace

bool CheckStoredValues(const Column& column, Vector& values, idx_t row_count) {
  ValueIndexes indexes(row_count);
  std::iota(indexes.begin(), indexes.end(), 0);
  return CheckSelectedValues(column, values, row_count, std::move(indexes));
}

}  // namespace duckdb::deedstore
