// The receipt horizon (S14).
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "catalog/namespace_state.h"

namespace deed {

// The recent times at which a node served with a healthy store. Receipts expire only as fast as
// these advance, so an outage does not use up the time in which callers can learn their outcomes.
class ServiceHistory {
 public:
  explicit ServiceHistory(uint64_t retention_ms);

  // Records service at `now_ms`, unless the interval of `monotonic_ms` has a record.
  void RecordService(uint64_t monotonic_ms, uint64_t now_ms);

  // Returns the timestamp below which receipts have expired at `now_ms`.
  uint64_t GetExpiryLimitMs(uint64_t now_ms) const;

  // The same for a process that exits. It includes the receipts that are a week overdue, so that
  // they also expire in a pool whose processes are all short-lived.
  uint64_t GetFinalExpiryLimitMs(uint64_t now_ms) const;

 private:
  const uint64_t retention_ms_;
  const uint64_t window_ms_;  // The service time that `times_ms_` covers.
  std::optional<uint64_t> last_interval_;
  std::deque<uint64_t> times_ms_;
};

// Sets the horizon of `change`, which has a receipt, if the timestamp of its id alone would let
// that receipt expire too early. `horizon` is the current one.
void PlanLateReceipt(const pb::Horizon& horizon, uint64_t now_ms, uint64_t retention_ms,
                     pb::Change& change);

// Returns the least id timestamp of the late receipts, or UINT64_MAX if there are none.
uint64_t GetMinLateIdTimeMs(const pb::Horizon& horizon);

// Sets the fields of `change` that drop receipts older than `limit_ms`, and returns false if it
// needs none. The horizon rises only to just above their ids, also those that stay because of a
// late receipt. A log time above `max_log_time_ms` is from wrong clocks, and keeps no receipt.
bool PlanExpiry(const NamespaceState& state, uint64_t limit_ms, pb::Change& change,
                uint64_t max_log_time_ms = UINT64_MAX);

// Returns the replacement of a horizon that a wrong clock raised past `now_ms` before format
// version 3, or nullopt for any other. No process of those versions ran after `upgraded_time_ms`.
std::optional<pb::Horizon> RevokeFutureHorizon(const pb::Horizon& horizon, uint64_t now_ms,
                                               uint64_t upgraded_time_ms);

// Returns true if `timestamp_ms` is below a revoked horizon, and no correct clock can show it yet.
bool IsFromRevokedClock(const pb::Horizon& horizon, uint64_t timestamp_ms, uint64_t now_ms);

}  // namespace deed
