#pragma once

#include <string>
#include <utility>

#include "attempt/pool_access.h"
#include "emulator/model/model_store.h"
#include "sim/world/scheduler.h"

namespace deed::sim {

// A simulated process with access to the pool. `name` is what the store's fault filters match.
struct StoreClient {
  StoreClient(Scheduler& scheduler, ModelServer& server, std::string name,
              SimRuntimeOptions options = {})
      : runtime(scheduler, options), store(server, std::move(name)) {}

  uint64_t GetCounter(const std::string& name) const {
    return runtime.counters().GetAll().at(name);
  }

  SimRuntime runtime;
  ModelStore store;
  PoolAccess pool{runtime, store};
};

}  // namespace deed::sim
