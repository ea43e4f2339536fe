#pragma once

#include <cstdint>
#include <string>

namespace deed {

// Sizes are those of file bytes and snapshots, as of the newest committed round.
struct CollectorStatus {
  uint64_t announced_round = 0;
  uint64_t committed_round = 0;
  uint64_t round_duration_ms = 0;
  uint64_t retention_ms = 0;
  bool is_paused = false;
  bool is_stopped = false;  // Nothing is deleted until the index is rebuilt.
  uint64_t live_object_count = 0;
  uint64_t logical_bytes = 0;   // Counts shared bytes once for each reference.
  uint64_t physical_bytes = 0;  // Includes `reclaimable_bytes`.
  uint64_t reclaimable_bytes = 0;
  uint64_t backlog_object_count = 0;  // Unreferenced objects that are not deleted yet.
  uint64_t index_run_count = 0;
  uint64_t unretired_log_count = 0;  // Sealed logs.
  std::string blocker;               // What delays reclamation; empty if nothing does.
  std::string last_error;            // The last list that was skipped, or deletion that failed.
  // An estimate of the unreferenced bytes in objects that other parts still use. They are included
  // in `physical_bytes`, and leave the store after the erasure period or Admin::EraseGarbage.
  uint64_t unerased_bytes = 0;
};

}  // namespace deed
