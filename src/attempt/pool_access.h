#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <memory>

#include "attempt/pool_guard.h"
#include "attempt/request_context.h"
#include "attempt/wall_clocks.h"
#include "flow/latency_tracker.h"
#include "format/ids.h"
#include "runtime/cpu_load.h"
#include "runtime/runtime.h"
#include "store/object_store.h"

namespace deed {

// Nearly every source includes this header, so it only declares the controllers.
class SlotRouter;
class StoreController;
std::shared_ptr<StoreController> CreateStoreController(Runtime& runtime);

// The state that the requests of one kind share.
struct RequestPolicy {
  LatencyTracker latency;
};

// A node's access to its pool: the injected interfaces, and what it has learned about the store.
struct PoolAccess {
  // The body of the attempt must be final (S1).
  AttemptId CreateAttemptId() { return {runtime.GenerateBytes<16>()}; }

  // The same for an object whose metadata does not determine its `payload`. The id depends on the
  // payload, so a random generator that repeats itself gives two payloads different ids.
  AttemptId CreateAttemptId(const Cord& payload) {
    auto words = std::bit_cast<std::array<uint32_t, 4>>(CreateAttemptId());
    words.back() ^= ComputeCrc32c(payload);
    return std::bit_cast<AttemptId>(words);
  }

  // Returns a random id that is not zero.
  uint64_t CreateUniqueId() {
    return std::max<uint64_t>(1, std::bit_cast<uint64_t>(runtime.GenerateBytes<8>()));
  }

  RequestPolicy& GetWritePolicy(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kControl ? control_writes : bulk_writes;
  }
  RequestPolicy& GetReadPolicy(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kControl ? control_reads : bulk_reads;
  }

  Priority GetDefaultPriority(TrafficClass traffic_class) const {
    if (is_background) {
      return Priority::kBackground;
    }
    return traffic_class == TrafficClass::kControl ? Priority::kControl : Priority::kData;
  }

  // Returns an access with the lowest priority, which has its own latency estimates.
  PoolAccess CreateBackgroundAccess(ObjectStore& background_store, double cost = 1) const {
    return {runtime,     background_store,       guard, controller, cpu_load,
            slot_router, /*is_background=*/true, cost};
  }

  Runtime& runtime;
  ObjectStore& store;  // Only src/attempt calls it.
  // Shared by all accesses of one process.
  std::shared_ptr<PoolGuard> guard = std::make_shared<PoolGuard>();
  std::shared_ptr<StoreController> controller = CreateStoreController(runtime);
  std::shared_ptr<CpuLoad> cpu_load = std::make_shared<CpuLoad>();
  SlotRouter* slot_router = nullptr;  // Without it, each key is in `store` alone.
  bool is_background = false;
  double request_cost = 1;  // The share of the node's rate limit that one write takes.
  RequestPolicy control_writes = {LatencyTracker(60ms)};
  RequestPolicy bulk_writes = {LatencyTracker(200ms)};
  RequestPolicy control_reads = {LatencyTracker(30ms)};
  RequestPolicy bulk_reads = {LatencyTracker(100ms)};
  WallClocks clocks{runtime};
};

}  // namespace deed
