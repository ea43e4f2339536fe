// The retention period and the undo period, which belong to the pool (S82). No I/O.
//
// `gc/state` stores each period with its origin, and every leader and every collector actor applies
// the stored value. A configuration only provides the initial value: it is stored if the pool has
// none, or has only the default and the configured value is longer. After that, only
// ChangePeriods changes it. So no process shortens a period by leading a table, and none extends a
// chosen period by joining. journal/pool-periods.md has the rejected alternatives.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "deed/options.h"
#include "deed/status.h"
#include "format/collector.pb.h"
#include "format/ids.h"

namespace deed {

// A page token or a revision is valid for this long after the retention period.
inline constexpr uint64_t kListingGraceMs = 10'000;

// Returns the time from the condemnation of an object to its deletion. A listing reads the removed
// parts from their segments. A retention period of a few seconds asks for prompt deletion.
inline uint64_t GetDeletionDelayMs(uint64_t retention_ms) {
  return retention_ms + std::min(retention_ms, kListingGraceMs);
}

// These return the default if `state` has no value.
uint64_t GetRetentionMs(const pb::CollectorState& state);
uint64_t GetUndoPeriodMs(const pb::CollectorState& state);

// Returns the retention period of the objects that `round` has condemned (S251).
uint64_t GetRetentionOfRoundMs(const pb::CollectorState& state, Epoch round);

// Returns the longest retention period that still applies to any object.
inline uint64_t GetMaxRetentionMs(const pb::CollectorState& state) {
  return GetRetentionOfRoundMs(state, state.deleted_round() + 1);
}

// The values that one process would store in a pool that lacks them.
class InitialPeriods {
 public:
  // An option that has its default value counts as not configured.
  explicit InitialPeriods(const CollectorOptions& options);

  bool IsAnyConfigured() const;

  // For a server. Returns true if it has changed `state`.
  bool StoreAll(pb::CollectorState& state) const;
  // For the creator of a pool, which may be a command that does not know the servers' values.
  void StoreConfigured(pb::CollectorState& state) const;

  // Adopts the values of `state`, so that StoreAll restores them after a repair of `gc/state`.
  void Remember(const pb::CollectorState& state);

  // Fails with kMisconfigured if a configured value is longer than the pool's, because the process
  // would not get the protection that it expects. It logs any other difference. That includes one
  // from a value of ChangePeriods, which must not prevent the restart of a node.
  Status CheckConfiguration(const pb::CollectorState& state) const;

  struct Period {
    uint64_t duration_ms = 0;
    pb::CollectorState::PeriodOrigin origin{};
  };

 private:
  Period retention_;
  Period undo_period_;
};

// Sets the periods that have a value, on behalf of an operator.
void ChangePeriods(std::optional<uint64_t> retention_ms, std::optional<uint64_t> undo_period_ms,
                   pb::CollectorState& state);

}  // namespace deed
