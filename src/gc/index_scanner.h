#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "gc/index_entry.h"
#include "gc/run_cache.h"
#include "runtime/task_scope.h"

namespace deed {

// Reads and decodes the whole of `run`. Fails with kCorrupt if it is damaged or missing. A run that
// is in `cache` is not read from the store.
Task<Result<std::vector<IndexEntry>>> ReadRunEntries(PoolAccess& pool, pb::Run run,
                                                     TimePoint deadline, RunCache* cache = nullptr);

// Iterates in key order over the sums of some tiers, with two runs of each tier in memory.
class IndexScanner {
 public:
  IndexScanner(PoolAccess& pool, const google::protobuf::RepeatedPtrField<pb::Tier>& tiers,
               RunCache* cache = nullptr);

  // Returns the next entries whose sum is not zero; none at the end. Fails with kCorrupt if a run
  // is damaged or missing. The scanner is unusable after an error or a cancellation.
  Task<Result<std::vector<IndexEntry>>> ReadBatch(TimePoint deadline);

 private:
  struct Merger;
  struct Source {
    pb::Tier tier;
    int next_run_index = 0;
    std::optional<Future<Result<std::string>>> next_payload = std::nullopt;
  };

  void StartRead(Source& source, TimePoint deadline);
  Task<Status> LoadRuns(TimePoint deadline);

  PoolAccess& pool_;
  RunCache* const cache_;
  std::vector<Source> sources_;
  std::shared_ptr<Merger> merger_;
  TaskScope reads_;
};

}  // namespace deed
