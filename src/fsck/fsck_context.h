#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "attempt/pool_access.h"
#include "deed/admin.h"
#include "fsck/fsck_survey.h"
#include "gc/collector_tuning.h"
#include "gc/run_cache.h"
#include "replica/catalog_reader.h"
#include "replica/log_tail_cache.h"

namespace deed {

// What a repair adds to a check.
struct RepairChecks {
  bool HasSuspects() const { return !suspect_keys.empty() || has_suspect_manifests; }

  // A slot with two versions (S29) makes its log unreadable, instead of failing the check.
  bool treats_forks_as_damage = false;
  // The file bytes and the receipts in these objects are verified even without `verify_data`.
  std::set<std::string> suspect_keys = {};
  bool has_suspect_manifests = false;  // Likewise, all manifests are verified.
  // A rebuild of the index may free the hidden parts of these shards.
  std::set<std::string> shards_with_copied_parts = {};
};

// What the phases of one consistency check share.
struct FsckContext {
  TimePoint GetDeadline() const { return pool.runtime.GetTime() + timeout; }

  // Returns true if the check reads the bytes that parts and receipt runs have in `object_key`.
  bool IsVerified(const std::string& object_key) const {
    return options.verify_data || repair_checks.suspect_keys.contains(object_key);
  }

  void AddProblem(FsckProblem problem);

  // Returns true if `status` describes a stored object, and not the store's availability.
  bool IsDamage(const Status& status) const;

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
  const RepairChecks repair_checks = {};
  LogTailCache tails{pool};
  RunCache runs{pool, IndexTuning().cache_bytes};
  CatalogReader catalog{pool, /*cache_bytes=*/size_t{16} << 20};
  // The index may list a blob for a whole pass after its last reference was removed.
  bool is_merged_in_slices = false;
  PoolSurvey survey = {};
  FsckReport report = {};
  // By namespace: the transfers of runs that the earlier tries have found in the logs.
  std::map<std::string, uint64_t> transfer_counts = {};
  // By log: the slot after the last one that a load has found to be lost.
  std::map<LogId, uint64_t> min_end_positions = {};
};

}  // namespace deed
