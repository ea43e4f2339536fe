#pragma once

#include <absl/container/btree_map.h>

#include <chrono>
#include <cstdint>
#include <utility>

namespace deed {

// The work that a split would divide, in operations per second. See ShardPolicy.
struct ShardLoad {
  double served = 0;  // By one shard.
  // To the whole namespace, by the callers that this shard has heard from. An overloaded leader
  // serves only a fraction of it.
  double offered = 0;
};

// Measures the ShardLoad of one shard in consecutive intervals.
class LoadMeter {
 public:
  void RecordWork(double operation_count) { operation_count_ += operation_count; }
  // `load` is the value of the caller's DemandMeter.
  void RecordReport(uint64_t process_id, float load) {
    if (load > 0) {
      offered_loads_[process_id] = load;
    }
  }

  // Ends the current interval, whose length is `duration`.
  ShardLoad TakeSample(std::chrono::duration<double> duration) {
    ShardLoad load{.served = std::exchange(operation_count_, 0) / duration.count()};
    for (const auto& [process_id, offered_load] : std::exchange(offered_loads_, {})) {
      load.offered += offered_load;
    }
    return load;
  }

 private:
  double operation_count_ = 0;
  absl::btree_map<uint64_t, float> offered_loads_;  // The latest, by process id.
};

}  // namespace deed
