// The steps of a compaction of catalog runs that perform no I/O (S115).
#pragma once

#include <memory>
#include <span>
#include <vector>

#include "catalog/removed_range.h"
#include "catalog/stored_cursor.h"

namespace deed {

// Returns the adjacent `tiers` that should merge next, or none. Those up to the number
// `max_busy_tier` are excluded, because a running compaction has that tier.
std::span<const CatalogTier> SelectCompaction(std::span<const CatalogTier> tiers,
                                              uint64_t max_busy_tier,
                                              const CompactionOptions& options);

bool HasNarrowedRun(std::span<const CatalogTier> tiers);

struct CompactionPlan {
  // They overlap no other run, so they change their tier without a rewrite.
  std::vector<CatalogRunPointer> kept_runs;
  // The inputs of each merge. No two merges or kept runs overlap.
  std::vector<std::vector<CatalogRunPointer>> merges;
};

// A run below `min_kept_bytes` is rewritten in any case.
CompactionPlan PlanCompaction(std::span<const CatalogTier> tiers, uint64_t min_kept_bytes,
                              bool has_oldest_tier);

// Merges runs in steps of bounded memory. It may move between threads.
class CatalogMerger {
 public:
  // The result lacks the dead names of `excised`.
  CatalogMerger(std::vector<CatalogRunPointer> runs, bool has_oldest_tier,
                const CatalogRunOptions& options,
                std::shared_ptr<const RemovedRange> excised = nullptr);

  // Continues until a run ends, the merge is finished, or blocks() is incomplete. Requires that it
  // is complete.
  std::vector<BuiltCatalogRun> MergeNext();

  BlockSet& blocks() { return blocks_; }
  bool is_finished() const { return is_finished_; }

 private:
  const bool has_oldest_tier_;
  const std::shared_ptr<const RemovedRange> excised_;
  BlockSet blocks_ = BlockSet::CreateForScan();
  StoredCursor cursor_;
  CatalogRunBuilder builder_;
  bool is_finished_ = false;
};

}  // namespace deed
