#pragma once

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
  pb::IndexRoot::Totals totals_;
};

}  // namespace deed
