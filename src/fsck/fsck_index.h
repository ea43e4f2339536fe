// Comparing traced counts with the collector's index, and replacing the index with them.
#pragma once

#include <deque>

#include "fsck/fsck_objects.h"
#include "fsck/fsck_trace.h"
#include "gc/index_root.h"
#include "gc/index_scanner.h"

namespace deed {

// Compares one index with the consecutive ranges of a trace at its cut.
class IndexComparison {
 public:
  // The arguments must outlive the comparison.
  IndexComparison(FsckContext& context, const CommittedIndex& index, ObjectProblems& problems)
      : context_(context),
        index_(index),
        problems_(problems),
        scanner_(context.pool, index.root->tiers()) {}

  // Fails with kCorrupt if a run is damaged or missing, and is then unusable.
  Task<Status> CompareRange(TracedCounts& counts);

  // Returns true if the collector could delete a reachable object.
  bool is_unsafe() const { return is_unsafe_; }

 private:
  Task<Status> CompareCounts(TracedCounts& counts);
  Task<Status> CheckGarbageLists(TracedCounts& counts);
  void CompareObject(const std::string& object_id, const IndexValue& indexed,
                     const IndexValue& traced);

  FsckContext& context_;
  const CommittedIndex& index_;
  ObjectProblems& problems_;
  IndexScanner scanner_;
  std::deque<IndexEntry> pending_entries_;  // Scanned, and not yet compared.
  uint64_t compared_count_ = 0;
  bool is_unsafe_ = false;
};

// Installs the counts of a trace at `cut` as the index of `state`'s committed round (S22).
Task<Status> RebuildIndex(FsckContext& context, const pb::CollectorState& state, const Cut& cut);

}  // namespace deed
