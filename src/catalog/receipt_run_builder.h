// Encoding runs. These functions perform no I/O, and run on any thread.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "catalog/receipt_block_set.h"
#include "catalog/receipt_run_options.h"
#include "catalog/receipt_table.h"
#include "deed/status.h"

namespace deed {

// Where runs end, so that the ids of a wrong clock widen no run of other ids.
struct RunBoundaries {
  // Ids after this time share no run with the others.
  uint64_t future_time_ms = UINT64_MAX;
  // A run also ends at the largest few gaps between timestamps that exceed this.
  uint64_t min_gap_ms = UINT64_MAX;
};

struct BuiltReceiptRun {
  pb::ReceiptRun run;  // Its span has only a size.
  std::string bytes;
};

// Returns runs with the receipts that `receipts` has in memory and those of `archived_blocks`, and
// key runs for the derived ids of the former. Fails with kCorrupt for a malformed block.
Result<std::vector<BuiltReceiptRun>> BuildReceiptRuns(
    const ReceiptSnapshot& receipts, const std::vector<ReceiptBlockPointer>& archived_blocks,
    const RunBoundaries& boundaries, const ReceiptRunOptions& options);

// Merges the `blocks` of key runs that all have `range` into the next level. A large result is
// split by digest, so that the size of a merge stays bounded, and a search reads one of its runs.
std::vector<BuiltReceiptRun> MergeKeyRuns(const pb::ReceiptRun::KeyRange& range,
                                          const std::vector<ReceiptBlockPointer>& blocks,
                                          const ReceiptRunOptions& options);

}  // namespace deed
