#include "placement/traffic_meter.h"

#include <algorithm>
#include <cmath>

namespace deed {
namespace {

constexpr double kBytesPerOperation = 128 << 10;
constexpr double kTimeConstantS = 5;
constexpr double kMinDurationS = 1;
// One operation falls below this after 15 s.
constexpr double kMinWeight = 0.05;

}  // namespace

double TrafficMeter::ShardTraffic::GetLoad() const {
  return weight / std::max(duration_s, kMinDurationS);
}

void TrafficMeter::RecordOperation(const ShardId& shard, uint64_t process_id,
                                   size_t payload_bytes) {
  ShardTraffic& traffic = shards_[shard];
  traffic.weight += 1 + static_cast<double>(payload_bytes) / kBytesPerOperation;
  ++traffic.operation_counts[process_id == 0 ? own_process_id_ : process_id];
  ++work_count_;
}

void TrafficMeter::AddExpectedLoad(const ShardId& shard, double load) {
  shards_[shard] = {.weight = load * kTimeConstantS, .duration_s = kTimeConstantS};
}

void TrafficMeter::Advance(Duration elapsed) {
  const double elapsed_s = std::chrono::duration<double>(elapsed).count();
  const double factor = std::exp(-elapsed_s / kTimeConstantS);
  for (auto& [shard, traffic] : shards_) {
    traffic.weight *= factor;
    traffic.duration_s = (traffic.duration_s + elapsed_s) * factor;
    for (auto& [process_id, count] : traffic.operation_counts) {
      count *= factor;
    }
    std::erase_if(traffic.operation_counts,
                  [](const auto& entry) { return entry.second < kMinWeight; });
  }
  std::erase_if(shards_, [](const auto& entry) { return entry.second.weight < kMinWeight; });
}

double TrafficMeter::GetTotalLoad() const {
  double load = 0;
  for (const auto& [shard, traffic] : shards_) {
    load += traffic.GetLoad();
  }
  return load;
}

}  // namespace deed
