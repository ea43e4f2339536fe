#pragma once

#include "attempt/latency_tracker.h"
#include "attempt/retry_budget.h"
#include "format/ids.h"
#include "runtime/runtime.h"
#include "store/object_store.h"

namespace deed {

// The state that the requests of one kind share.
struct RequestPolicy {
  LatencyTracker latency;
  RetryBudget retry_budget{8};
  // Separate, so that hedges for latency leave the budget for errors intact.
  RetryBudget early_hedge_budget{5};
};

// A node's access to its pool: the injected interfaces, and what it has learned about the store.
struct PoolAccess {
  AttemptId CreateAttemptId() { return {runtime.GenerateBytes<16>()}; }

  RequestPolicy& GetWritePolicy(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kControl ? control_writes : bulk_writes;
  }
  RequestPolicy& GetReadPolicy(TrafficClass traffic_class) {
    return traffic_class == TrafficClass::kControl ? control_reads : bulk_reads;
  }

  Runtime& runtime;
  ObjectStore& store;
  RequestPolicy control_writes = {LatencyTracker(60ms)};
  RequestPolicy bulk_writes = {LatencyTracker(200ms)};
  RequestPolicy control_reads = {LatencyTracker(30ms)};
  RequestPolicy bulk_reads = {LatencyTracker(100ms)};
};

}  // namespace deed
