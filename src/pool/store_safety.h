// The checks of the store that every writer runs when it starts, and repeats while it runs (S28).
#pragma once

#include <array>
#include <string_view>

#include "attempt/pool_access.h"
#include "pool/probe_objects.h"
#include "runtime/task.h"

namespace deed {

inline constexpr std::string_view kCreateCheck = "create-if-absent rejects an existing key";
inline constexpr std::string_view kStaleVersionCheck =
    "overwrite-if-version-matches rejects a stale version";
inline constexpr std::string_view kCurrentVersionCheck =
    "overwrite-if-version-matches accepts the current version";
inline constexpr std::string_view kChecksumCheck = "a write with a wrong checksum is rejected";

// The checks of CheckConsistency.
inline constexpr std::array kConsistencyChecks = {
    kCreateCheck, kStaleVersionCheck, kCurrentVersionCheck, kReadAfterWriteCheck, kChecksumCheck};

// Uses a temporary key as the protocol uses a register, in five round trips, and deletes it. Beside
// that, it sends a damaged body. Fails with kMisconfigured if the store fails a check, and with
// kUnavailable if faults leave one undecided at `deadline`.
Task<Status> CheckConsistency(PoolAccess& pool, TimePoint deadline);

// Runs CheckConsistency and CheckLifecycleRules concurrently, and logs the warnings.
Task<Status> CheckStoreSafety(PoolAccess& pool, TimePoint deadline);

// Returns true if `reply` states that the condition of its write was false. A 409 does not.
bool IsConditionRefusal(const Status& reply);
Status MakeAcceptedWriteDefect(const Attempt& false_write);

// Returns `check_status` unless it shows a defect. Then it repeats CheckConsistency, and stops the
// process if that finds one too. Otherwise it fails with kUnavailable. `timeout` is that of
// StoreMonitorTuning.
Task<Status> ConfirmStoreDefect(PoolAccess& pool, Status check_status, Duration timeout);

// For a process that reads, but may write for an operator's command or to decide a zonal slot. Each
// write outside `probe/` then follows a CheckStoreSafety from the last minute.
void CheckStoreBeforeWrites(PoolAccess& pool);

// Creates a temporary key and deletes it. It proves nothing about the store's conditions.
Task<Status> CheckStoreAcceptsWrites(PoolAccess& pool, TimePoint deadline);

struct StoreMonitorTuning {
  Duration interval = 60s;  // The mean.
  // Below the collector's probe_lifetime, after which the key of a check may disappear.
  Duration timeout = 30s;
};

// Repeats the checks until the store fails them, and then stops the process.
Task<> MonitorStoreSafety(PoolAccess& pool, StoreMonitorTuning tuning);

}  // namespace deed
