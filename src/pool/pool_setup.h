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
};

// Reads the pool. If `options` permits it, creates a missing pool with
// `options.pool_settings` after the store has passed the probe.
Task<Result<OpenedPool>> OpenPool(PoolAccess& pool, NodeOptions options, TimePoint deadline);

}  // namespace deed
