#include "bench/workload.h"

#include <algorithm>
#include <array>
#include <variant>

#include "base/errors.h"
#include "base/names.h"

namespace deed::bench {
namespace {

constexpr double kMaxPartBytes = 256 << 20;

struct Field {
  std::string_view name;
  std::variant<double Workload::*, uint64_t Workload::*> member;
  double min_value;
  double max_value;
};

constexpr auto kFields = std::to_array<Field>({
    {"parts_per_second_per_node", &Workload::parts_per_second_per_node, 0.001, 1e7},
    {"tables_per_node", &Workload::tables_per_node, 1, 10'000},
    {"table_zipf_exponent", &Workload::table_zipf_exponent, 0, 10},
    {"min_writers_per_table", &Workload::min_writers_per_table, 1, 1000},
    {"max_writers_per_table", &Workload::max_writers_per_table, 1, 1000},
    {"shared_table_fraction", &Workload::shared_table_fraction, 0, 1},
    {"partitions_per_table", &Workload::partitions_per_table, 0, 1e6},
    {"uses_properties", &Workload::uses_properties, 0, 1},
    {"files_per_part", &Workload::files_per_part, 1, 10'000},
    {"part_median_bytes", &Workload::part_median_bytes, 1, kMaxPartBytes},
    {"part_p99_bytes", &Workload::part_p99_bytes, 1, kMaxPartBytes},
    {"race_fraction", &Workload::race_fraction, 0, 1},
    {"read_back_fraction", &Workload::read_back_fraction, 0, 1},
    {"aligned_id_fraction", &Workload::aligned_id_fraction, 0, 1},
    {"manages_uploads", &Workload::manages_uploads, 0, 1},
    {"guarded_insert_fraction", &Workload::guarded_insert_fraction, 0, 1},
    {"schema_changes_per_second", &Workload::schema_changes_per_second, 0, 1e6},
    {"merge_source_count", &Workload::merge_source_count, 0, 10'000},
    {"merge_rename_fraction", &Workload::merge_rename_fraction, 0, 1},
    {"marks_merges", &Workload::marks_merges, 0, 1},
    {"lifetime_s", &Workload::lifetime_s, 0, 86'400},
    {"large_part_fraction", &Workload::large_part_fraction, 0, 1},
    {"large_part_min_bytes", &Workload::large_part_min_bytes, 1, kMaxPartBytes},
    {"large_part_max_bytes", &Workload::large_part_max_bytes, 1, kMaxPartBytes},
    {"files_per_large_part", &Workload::files_per_large_part, 1, 10'000},
    {"large_duplicate_fraction", &Workload::large_duplicate_fraction, 0, 1},
    {"overwrite_fraction", &Workload::overwrite_fraction, 0, 1},
    {"clone_fraction", &Workload::clone_fraction, 0, 1},
    {"derive_fraction", &Workload::derive_fraction, 0, 1},
    {"move_fraction", &Workload::move_fraction, 0, 1},
    {"republish_fraction", &Workload::republish_fraction, 0, 1},
    {"max_republish_delay_s", &Workload::max_republish_delay_s, 0, 3600},
    {"listings_per_second", &Workload::listings_per_second, 0, 1e6},
    {"snapshots_per_second", &Workload::snapshots_per_second, 0, 1e6},
    {"drops_per_second", &Workload::drops_per_second, 0, 1e6},
});

Status SetField(Workload& workload, const std::string& name, const Json& value) {
  const auto* field = std::ranges::find(kFields, name, &Field::name);
  if (field == kFields.end()) {
    return MakeError(StatusCode::kInvalidArgument, "unknown field {}", QuoteText(name));
  }
  const bool is_integer = std::holds_alternative<uint64_t Workload::*>(field->member);
  if (!(is_integer ? value.is_number_integer() : value.is_number()) ||
      value.get<double>() < field->min_value || value.get<double>() > field->max_value) {
    return MakeError(StatusCode::kInvalidArgument, "{} must be {} from {} to {}", name,
                     is_integer ? "an integer" : "a number", field->min_value, field->max_value);
  }
  std::visit([&](auto member) { value.get_to(workload.*member); }, field->member);
  return {};
}

Status CheckOrder(std::string_view low_name, uint64_t low, std::string_view high_name,
                  uint64_t high) {
  return low <= high ? Status()
                     : MakeError(StatusCode::kInvalidArgument, "{} ({}) exceeds {} ({})", low_name,
                                 low, high_name, high);
}

}  // namespace

Result<Workload> ParseWorkload(std::string_view text) {
  DEED_ASSIGN_OR_RETURN(const Json object, ParseJsonObject(text));
  Workload workload;
  for (const auto& [name, value] : object.items()) {
    DEED_RETURN_IF_ERROR(SetField(workload, name, value));
  }
  DEED_RETURN_IF_ERROR(CheckOrder("min_writers_per_table", workload.min_writers_per_table,
                                  "max_writers_per_table", workload.max_writers_per_table));
  DEED_RETURN_IF_ERROR(CheckOrder("part_median_bytes", workload.part_median_bytes, "part_p99_bytes",
                                  workload.part_p99_bytes));
  DEED_RETURN_IF_ERROR(CheckOrder("large_part_min_bytes", workload.large_part_min_bytes,
                                  "large_part_max_bytes", workload.large_part_max_bytes));
  return workload;
}

}  // namespace deed::bench
