// One merge of the parts of a table.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "extensions/duckdb/data_part.h"
#include "extensions/duckdb/merge_lock.h"

namespace duckdb::deedstore {

// Returns the groups of parts of a similar size that are worth merging.
std::vector<DataParts> PlanMerges(const DataParts& parts, const SizeClass& size_class);

struct MergeResult {
  bool is_finished = false;  // The size class had nothing to merge.
  DataParts new_parts = {};  // Empty unless this call has committed a merge.
};

// Commits the merges of one plan in one transaction, unless another process holds a lock.
MergeResult MergeTable(ClientContext& context, Pool& pool, const std::string& namespace_name,
                       const SizeClass& size_class);

}  // namespace duckdb::deedstore
