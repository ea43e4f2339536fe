#pragma once

#include <utility>
#include <vector>

#include "gc/index_root.h"
#include "gc/run_writer.h"

namespace deed {

// Replaces the committed index with independently computed counts (S22).
class IndexRebuild {
 public:
  // `base` is the state that the counts were computed under. Stop or suspend the collector before
  // reading it, or a round may commit first.
  IndexRebuild(PoolAccess& pool, pb::CollectorState base, uint64_t estimated_blob_count = 0,
               const IndexTuning& tuning = {});

  // Adds objects in rising order of object id. Those without references become candidates.
  Task<Status> Add(std::vector<IndexEntry> entries, TimePoint deadline);

  // Stores what was added, and returns its base, candidates and totals. More may be added.
  Task<Result<pb::IndexRoot>> Flush(TimePoint deadline);

  // Starts after `flushed`, a result of Flush under the same `base`. It precedes the first Add.
  void Continue(pb::IndexRoot flushed) { root_ = std::move(flushed); }

  // Installs the index as that of the committed round, voids all markers and ends a stop. The next
  // round condemns nothing. Fails with kUnavailable if another index was committed after `base`.
  //
  // The counts must be those of a fold up to `cut`, including holds, retained checkpoints and the
  // references that LogCut::Sealed describes. `cut` is usually the committed cut. It may be later,
  // and must include each log of the committed cut.
  Task<Status> Install(std::vector<pb::LogCut> cut, TimePoint deadline);

 private:
  PoolAccess& pool_;
  const pb::CollectorState base_;
  RunWriter writer_;
  RunWriter candidates_;
  pb::IndexRoot root_;  // Has all totals, and the runs that precede those of the writers.
};

}  // namespace deed
