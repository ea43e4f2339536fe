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
  // The same with the callers of the last few intervals. In one interval, an overloaded leader
  // hears from only some of them.
  double recently_offered = 0;
  size_t caller_count = 0;  // Of `recently_offered`.
};

// Measures the ShardLoad of one shard in consecutive intervals.
class LoadMeter {
 public:
  void RecordWork(double operation_count) { operation_count_ += operation_count; }
  // `load` is the value of the caller's DemandMeter.
  void RecordReport(uint64_t process_id, float load) {
    if (load > 0) {
      reported_load_ += load - std::exchange(reports_[process_id], {.load = load}).load;
    }
  }

  // Sets only `recently_offered` and `caller_count`.
  ShardLoad recent() const {
    return {.recently_offered = reported_load_, .caller_count = reports_.size()};
  }

  // Ends the current interval, whose length is `duration`.
  ShardLoad TakeSample(std::chrono::duration<double> duration) {
    ShardLoad load = recent();
    load.served = std::exchange(operation_count_, 0) / duration.count();
    reported_load_ = 0;
    for (auto& [process_id, report] : reports_) {
      load.offered += report.interval_count++ == 0 ? report.load : 0;
      reported_load_ += report.interval_count < kMaxIntervalCount ? report.load : 0;
    }
    absl::erase_if(reports_, [](const auto& entry) {
      return entry.second.interval_count == kMaxIntervalCount;
    });
    return load;
  }

 private:
  static constexpr int kMaxIntervalCount = 4;

  struct Report {
    float load = 0;
    int interval_count = 0;  // Its age.
  };

  double operation_count_ = 0;
  double reported_load_ = 0;                   // The sum of `reports_`.
  absl::btree_map<uint64_t, Report> reports_;  // The latest, by process id.
};

}  // namespace deed
