// Opening and creating a pool.
#pragma once

#include <string>

#include "attempt/pool_access.h"
#include "deed/options.h"
#include "format/control.pb.h"
#include "runtime/task.h"

namespace deed {

struct OpenedPool {
  pb::Pool settings;
  std::string peer_secret;  // Empty in kReadOnly mode.
  // The time in which the probe of a new pool has uploaded its chunk. No timeout includes it.
  Duration probe_transfer_time{};
};

// When a writer first checks the store of an existing pool (S28).
enum class StoreCheckTime : uint8_t {
  kAtOpen,
  // For a transient process that expects to write only introductions. It saves four round trips.
  kBeforeFirstWrite,
};

// Reads the pool. If `options` permits it, creates a missing pool with
// `options.pool_settings` after the store has passed the probe.
Task<Result<OpenedPool>> OpenPool(PoolAccess& pool, NodeOptions options, TimePoint deadline,
                                  StoreCheckTime check_time = StoreCheckTime::kAtOpen);

// Reads the pool again, and stops the process if it is gone or has another id (S27).
Task<Status> CheckPoolExists(PoolAccess& pool, TimePoint deadline);

pb::PeerSecret GenerateSecret(Runtime& runtime);

// Fails with kCorrupt if `secret` is damaged or missing.
Task<Result<std::string>> ReadSecret(PoolAccess& pool, TimePoint deadline);

// Returns once this or a concurrent call has replaced the `secret` that existed at its start.
Task<Status> RotateSecret(PoolAccess& pool, TimePoint deadline);

}  // namespace deed
