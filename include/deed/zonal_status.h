#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace deed {

// One bucket of one set. A bucket appears once for each set that has used it.
struct ZonalBucketStatus {
  std::string name;
  uint32_t set_number = 0;
  bool is_active = false;  // New logs use this set.
  bool is_forgotten = false;
  std::string error = {};  // Empty if the bucket answers and has kept its objects.
  // If no bucket of an inactive set holds segments, the pool no longer needs that set. So in an
  // inactive set this is also true while `log_count` is positive, or the bucket may answer later.
  bool holds_segments = false;
  bool has_pending_cleanups = false;  // It has missed deletions, which the servers will repeat.
  // The logs of the set that the collector has not retired. Each needs two of its buckets.
  uint64_t log_count = 0;
};

struct ZonalStatus {
  bool is_enabled = false;
  std::vector<ZonalBucketStatus> buckets = {};
};

}  // namespace deed
