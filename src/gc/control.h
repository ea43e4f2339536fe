// Reading and changing the collector's state without running an actor.
#pragma once

#include <cstdint>
#include <string>

#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

// Byte counts are payload sizes at the committed cut.
struct CollectorStatus {
  Epoch announced_round = 0;
  Epoch committed_round = 0;
  uint64_t round_duration_ms = 0;
  uint64_t retention_ms = 0;
  bool is_paused = false;
  uint64_t live_object_count = 0;
  uint64_t logical_bytes = 0;   // Counts shared bytes once for each reference.
  uint64_t physical_bytes = 0;  // Includes `reclaimable_bytes`.
  uint64_t reclaimable_bytes = 0;
  uint64_t backlog_object_count = 0;  // Unreferenced objects that are not deleted yet.
  uint64_t index_run_count = 0;
  uint64_t unretired_log_count = 0;  // Sealed logs.
  std::string blocker;               // What delays reclamation; empty if nothing does.
  std::string last_error;            // The last list that was skipped, or deletion that failed.
};

Task<Result<CollectorStatus>> ReadCollectorStatus(PoolAccess& pool, TimePoint deadline);

// After it returns, no round commits and actors start no deletion once they have seen the state.
Task<Status> PauseCollector(PoolAccess& pool, TimePoint deadline);

// Ends a pause and a suspension, but not a stop, and clears `last_error`.
Task<Status> ResumeCollector(PoolAccess& pool, TimePoint deadline);

// A pause that ends by itself, at least `duration` after the call. It keeps the committed index
// and everything at or after its cut in the store. A later call replaces it; zero ends it.
Task<Status> SuspendCollector(PoolAccess& pool, Duration duration, TimePoint deadline);

// Stops rounds, deletions and index lookups until an index is rebuilt (S22).
Task<Status> StopCollector(PoolAccess& pool, std::string reason, TimePoint deadline);

}  // namespace deed
