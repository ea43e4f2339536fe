// The retention period and the undo period of the pool, which `gc/state` holds (S82).
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "format/collector.pb.h"

namespace deed {

// A page token or a revision is valid for this long after the retention period.
inline constexpr uint64_t kListingGraceMs = 10'000;

// Returns the time from the condemnation of an object to its deletion. A listing reads the removed
// parts from their segments. A retention period of a few seconds asks for prompt deletion.
inline uint64_t GetDeletionDelayMs(uint64_t retention_ms) {
  return retention_ms + std::min(retention_ms, kListingGraceMs);
}

// Those of one server, or the greatest of several. A server of version 0.3.0 states no undo period.
struct ServerPeriods {
  std::optional<uint64_t> retention_ms;
  std::optional<uint64_t> undo_period_ms;
};

// Makes the periods of `state` at least `periods`. Returns true if that changed it.
bool RaisePoolPeriods(const ServerPeriods& periods, pb::CollectorState& state);

// For the commit of a round, with the greatest `periods` of its servers. A shorter period takes
// effect only after the pool's retention period, because a stopped server has promised that.
void UpdatePoolPeriods(const ServerPeriods& periods, pb::CollectorState& state);

}  // namespace deed
