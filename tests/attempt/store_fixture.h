#pragma once

#include <gtest/gtest.h>

#include "sim/world/store_client.h"

namespace deed {

// A store with constant latencies, and two clients.
class StoreFixture : public testing::Test {
 protected:
  static constexpr LatencyModel kLatency{.write = {60ms}, .read = {25ms}};

  TimePoint GetDeadline(Duration timeout = 30s) const { return scheduler_.GetTime() + timeout; }

  uint64_t GetRequestCount(StoreMethod method) {
    return server_.GetCounters().GetRequestCount(method);
  }

  sim::Scheduler scheduler_;
  sim::SimRuntime server_runtime_{scheduler_};
  ModelServer server_{server_runtime_, {.latency = kLatency}};
  sim::StoreClient first_{scheduler_, server_, "first"};
  sim::StoreClient second_{scheduler_, server_, "second"};
};

}  // namespace deed
