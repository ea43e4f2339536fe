// The parameters of a benchmark. bench/README.md describes each of them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "bench/random.h"
#include "deed/status.h"
#include "server/json.h"

namespace deed::bench {

// The defaults are the reference workload. A fraction is a probability per published part.
struct Workload {
  double parts_per_second_per_node = 40'000.0 / 300;

  uint64_t tables_per_node = 10;
  double table_zipf_exponent = 1;
  uint64_t min_writers_per_table = 1;
  uint64_t max_writers_per_table = 4;
  double shared_table_fraction = 0.1;
  uint64_t partitions_per_table = 0;  // 0 leaves the tables unpartitioned.
  // 1 stores the schema in the table's properties, and makes the partition the shard key.
  uint64_t uses_properties = 0;

  uint64_t files_per_part = 10;
  uint64_t part_median_bytes = 10 << 10;
  uint64_t part_p99_bytes = 256 << 10;
  double race_fraction = 0.01;
  double read_back_fraction = 0.1;

  double aligned_id_fraction = 0;  // Of all operations.
  // 0 neither bounds the staged uploads on a node nor deletes those that a failover abandons.
  uint64_t manages_uploads = 1;
  double guarded_insert_fraction = 0;
  double schema_changes_per_second = 0;

  uint64_t merge_source_count = 8;  // 0 disables merges.
  double merge_rename_fraction = 0.5;
  uint64_t marks_merges = 0;  // 1 marks their outputs as background work.
  double lifetime_s = 0;      // Of the parts that are not merged further. 0 keeps them.

  double large_part_fraction = 0;
  uint64_t large_part_min_bytes = 2 << 20;
  uint64_t large_part_max_bytes = 32 << 20;
  uint64_t files_per_large_part = 10;
  double large_duplicate_fraction = 1.0 / 3;

  double overwrite_fraction = 0;
  double clone_fraction = 0;
  double derive_fraction = 0;
  double move_fraction = 0;
  double republish_fraction = 0;
  double max_republish_delay_s = 2;

  double listings_per_second = 0;
  double snapshots_per_second = 0;
  double drops_per_second = 0;
};

// A guarded insert requires a version of the table's schema, and creates a deduplication marker.
inline constexpr std::string_view kSchemaName = "schema";
inline constexpr uint64_t kSchemaBytes = 1024;
inline constexpr uint64_t kMarkerBytes = 32;

inline std::string_view GetPartitionDelimiter(const Workload& workload) {
  return workload.uses_properties == 0 ? "" : "/";
}

// Returns the start of all names in a random partition, or nothing for an unpartitioned table.
inline std::string DrawPartitionPrefix(const Workload& workload, Random& random) {
  return workload.partitions_per_table == 0
             ? ""
             : "p" + std::to_string(random.DrawBelow(workload.partitions_per_table)) + "/";
}

// Returns the reference workload with the fields of a JSON object replaced. An unknown field or a
// value outside its range is an error.
Result<Workload> ParseWorkload(std::string_view text);

}  // namespace deed::bench
