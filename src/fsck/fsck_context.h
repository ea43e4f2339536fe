#pragma once

#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "attempt/pool_access.h"
#include "deed/admin.h"
#include "fsck/fsck_survey.h"
#include "gc/collector_tuning.h"
#include "gc/run_cache.h"
#include "replica/log_tail_cache.h"

namespace deed {

// What the phases of one consistency check share.
struct FsckContext {
  TimePoint GetDeadline() const { return pool.runtime.GetTime() + timeout; }

  void AddProblem(FsckProblem problem);

  // If `status` reports a damaged or missing object, adds `problem` with that message and returns
  // success. Returns any other `status`, since it says nothing about the pool.
  Status AddDamage(const Status& status, FsckProblem problem);

  void ReportProgress(std::string_view phase, uint64_t completed_count, uint64_t total_count) const;

  // RunInParallel with progress reports.
  Task<Status> RunPhase(std::string_view phase, size_t count, size_t concurrency,
                        std::function<Task<Status>(size_t)> function) const;

  PoolAccess& pool;
  const uint32_t member_shard_count;
  const FsckOptions& options;
  const Duration timeout;
  LogTailCache tails{pool};
  RunCache runs{pool, IndexTuning().cache_bytes};
  // The index may list a blob for a whole pass after its last reference was removed.
  bool is_merged_in_slices = false;
  PoolSurvey survey = {};
  FsckReport report = {};
};

}  // namespace deed
