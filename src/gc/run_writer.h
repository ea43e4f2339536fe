#pragma once

#include <memory>
#include <vector>

#include "attempt/pool_access.h"
#include "gc/index_root.h"
#include "gc/run_cache.h"
#include "gc/run_format.h"
#include "runtime/task_scope.h"

namespace deed {

// Stores the runs of one tier or list, a few at a time.
class RunUploader {
 public:
  // `round` is the round that will name the runs. If `cache` is not null, it is offered them.
  RunUploader(PoolAccess& pool, Epoch round, RunCache* cache = nullptr, bool is_dry_run = false)
      : pool_(pool), round_(round), cache_(cache), is_dry_run_(is_dry_run), writes_(pool.runtime) {}

  Task<Status> Upload(std::vector<BuiltRun> runs, TimePoint deadline);

  // Each returns the runs once all are proven. FinishLists requires the entries of a GarbageList.
  Task<Result<pb::Tier>> Finish();
  Task<Result<GarbageLists>> FinishLists();

 private:
  Task<> WriteRun(BuiltRun built, TimePoint deadline);

  PoolAccess& pool_;
  const Epoch round_;
  RunCache* const cache_;
  const bool is_dry_run_;
  GarbageLists lists_;
  Status write_error_;
  TaskScope writes_;
};

// Encodes and stores sorted entries in bounded memory.
class RunWriter {
 public:
  RunWriter(PoolAccess& pool, Epoch round, const IndexTuning& tuning, bool has_filter = false)
      : runtime_(pool.runtime),
        builder_(std::make_shared<RunBuilder>(tuning, has_filter)),
        uploader_(pool, round) {}

  // Object ids must be valid and must rise, within a call and across calls.
  Task<Status> Add(std::vector<IndexEntry> entries, TimePoint deadline);

  // Each returns the runs once all are proven. A later Add starts a new run.
  Task<Result<GarbageLists>> FinishLists(TimePoint deadline);
  Task<Result<pb::Tier>> Finish(TimePoint deadline);

 private:
  Runtime& runtime_;
  std::shared_ptr<RunBuilder> builder_;
  RunUploader uploader_;
};

}  // namespace deed
