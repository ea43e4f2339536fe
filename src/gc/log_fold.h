// Step 3 of a round: the reference changes between the parent's cut and the new one.
#pragma once

#include <vector>

#include "gc/cut_waiter.h"
#include "gc/entry_sorter.h"

namespace deed {

struct Fold {
  std::vector<pb::LogCut> cut;  // Sorted by log id.
  // False if the cut lies before the announcement in some log. The round then condemns nothing.
  bool is_complete = true;
  // An estimate of the objects that the writers of the folded checkpoints created.
  uint64_t created_object_count = 0;
  // The changes that did not fit in memory, as temporary runs.
  std::vector<pb::Tier> spills;
};

// Adds the checkpoints up to each head, and the tails of sealed logs, to `changes` or to the
// result's `spills`. Unless an index is pinned, retires the logs that the parent has as sealed and
// that no binding needs. Fails with kCorrupt if an input is damaged or missing.
Task<Result<Fold>> FoldLogs(ActorContext& actor, const std::vector<LogStatus>& logs,
                            EntrySorter& changes, TimePoint deadline);

// Folds everything that the logs hold now, and writes nothing. The result is not complete.
Task<Result<Fold>> PreviewLogs(ActorContext& actor, const std::vector<LogStatus>& logs,
                               EntrySorter& changes, TimePoint deadline);

}  // namespace deed
