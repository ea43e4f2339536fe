// Reads what remains of catalog runs, block by block from either copy (S124).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "catalog/part_table.h"
#include "deed/admin.h"
#include "fsck/fsck_context.h"

namespace deed {

struct SalvagedRun {
  // All bytes of the run, if each block has an intact copy or follows from the other blocks.
  std::optional<std::string> bytes = {};
  std::vector<SortedBlockPointer> content_blocks = {};  // The intact ones.
  std::vector<RepairLoss> losses = {};                  // Without a namespace.
};

Task<Result<SalvagedRun>> SalvageRun(FsckContext& context, const pb::CatalogRun& run);

struct SalvagedTable {
  // The bound, the dropped and the retained parts that are not resident, in name order.
  std::vector<PartPointer> stored_parts = {};
  std::map<std::string, uint64_t> removed_indexes = {};  // By name: the greatest of its shadows.
  std::vector<RepairLoss> losses = {};                   // Without a namespace.
};

// Needs memory for all parts of `table`.
Task<Result<SalvagedTable>> SalvageStoredParts(FsckContext& context, const PartTable& table);

}  // namespace deed
