#pragma once

#include <memory>
#include <vector>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "gc/collector_tuning.h"
#include "gc/index_entry.h"
#include "gc/run_cache.h"
#include "gc/run_format.h"
#include "runtime/task_scope.h"

namespace deed {

// Writes sorted entries as the runs of one tier, in bounded memory.
class RunWriter {
 public:
  // `round` is the round that will name the runs. If `cache` is not null, it receives them.
  RunWriter(PoolAccess& pool, Epoch round, uint32_t level, const IndexTuning& tuning,
            RunCache* cache = nullptr);

  // Object ids must be valid and must rise, within a call and across calls.
  Task<Status> Add(std::vector<IndexEntry> entries, TimePoint deadline);

  // Returns the tier once all its runs are proven.
  Task<Result<pb::Tier>> Finish(TimePoint deadline);

 private:
  Task<Status> StartWrites(std::vector<BuiltRun> runs, TimePoint deadline);
  Task<> WriteRun(BuiltRun built, TimePoint deadline);

  PoolAccess& pool_;
  const Epoch round_;
  RunCache* cache_;
  std::shared_ptr<RunBuilder> builder_;
  pb::Tier tier_;
  Status write_error_;
  TaskScope writes_;
};

}  // namespace deed
