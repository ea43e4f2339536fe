// A ModelServer and one client on separate runtimes, in virtual time.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "emulator/model/model_store.h"
#include "sim/world/scheduler.h"

namespace deed {

struct ModelFixture {
  explicit ModelFixture(const StoreModelOptions& options = {}) : server(server_runtime, options) {}

  TimePoint GetDeadline() const { return scheduler.GetTime() + 30s; }

  StatusCode Create(const std::string& key, const std::string& body = "body") {
    return runtime.Run(store.Put({.key = key, .body = Cord(body)}, GetDeadline())).code();
  }

  Result<GetReply> Get(const std::string& key, std::optional<ByteRange> range = {}) {
    return runtime.Run(store.Get({.key = key, .range = range}, GetDeadline()));
  }

  Result<std::vector<DeleteFailure>> Delete(std::vector<std::string> keys) {
    return runtime.Run(store.Delete(std::move(keys), GetDeadline()));
  }

  // Creates all `keys` at the same instant, and returns the number of successes.
  size_t CreateConcurrently(const std::vector<std::string>& keys) {
    size_t success_count = 0;
    const auto create = [&](std::string key) -> Task<> {
      const bool is_created = (co_await store.Put({.key = key}, GetDeadline())).ok();
      success_count += is_created ? 1 : 0;
    };
    TaskScope scope(runtime);
    for (const std::string& key : keys) {
      scope.Spawn(create(key));
    }
    runtime.Run(scope.Join());
    return success_count;
  }

  sim::Scheduler scheduler;
  sim::SimRuntime server_runtime{scheduler};
  sim::SimRuntime runtime{scheduler};
  ModelServer server;
  ModelStore store{server, "client"};
};

// Returns `prefix` followed by each of `count` numbers, in key order.
inline std::vector<std::string> GenerateKeys(std::string_view prefix, size_t count) {
  std::vector<std::string> keys(count);
  for (size_t index = 0; index < count; ++index) {
    keys[index] = fmt::format("{}{:06}", prefix, index);
  }
  return keys;
}

}  // namespace deed
