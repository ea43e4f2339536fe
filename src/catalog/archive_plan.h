// What one archiving of a namespace's receipts reads, and the edits that complete it (S32).
#pragma once

#include <cstdint>
#include <vector>

#include "catalog/receipt_run_builder.h"
#include "catalog/receipt_table.h"

namespace deed {

// Runs that are read and written again, which bounds the number of runs that a search reads.
struct RunCompaction {
  // The small runs of clocks that are ahead. They are merged with the receipts in memory.
  std::vector<ReceiptRunPointer> future_runs;
  // Each has the inputs of one MergeKeyRuns.
  std::vector<std::vector<ReceiptRunPointer>> key_merges;
};

// No merged key run spans more than `max_span_ms`, since it expires only with its newest id.
RunCompaction PlanRunCompaction(const ReceiptRunList& runs, uint64_t future_time_ms,
                                uint64_t max_span_ms, const ReceiptRunOptions& options);

// Returns the edits of one record that replaces the `archived` receipts and the inputs of
// `compaction` with `added_runs`. They keep the receipts that only `current` has.
std::vector<pb::ReceiptEdit> BuildArchiveEdits(const ReceiptSnapshot& archived,
                                               const ReceiptSnapshot& current,
                                               const RunCompaction& compaction,
                                               const std::vector<BuiltReceiptRun>& added_runs);

}  // namespace deed
