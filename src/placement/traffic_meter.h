#pragma once

#include <cstddef>
#include <cstdint>
#include <map>

#include "pool/shard_id.h"
#include "runtime/runtime.h"

namespace deed {

// Measures the load of each shard that this node leads, and who causes it. It performs no I/O. A
// load is a rate per second, in which an operation counts 1, and 1 more per 128 KiB of its payload.
class TrafficMeter {
 public:
  struct ShardTraffic {
    double GetLoad() const;

    // All of these decay together.
    double weight = 0;
    double duration_s = 0;
    std::map<uint64_t, double> operation_counts;  // By the caller's process id.
  };

  explicit TrafficMeter(uint64_t own_process_id) : own_process_id_(own_process_id) {}

  // A `process_id` of 0 stands for this node.
  void RecordOperation(const ShardId& shard, uint64_t process_id, size_t payload_bytes);
  // For an operation of this node's callers.
  void RecordSubmission() {
    ++work_count_;
    ++submission_count_;
  }
  // Counts a shard that is about to arrive.
  void AddExpectedLoad(const ShardId& shard, double load);
  void Erase(const ShardId& shard) { shards_.erase(shard); }

  // Ages the measurements, and forgets the shards that are idle.
  void Advance(Duration elapsed);

  double GetTotalLoad() const;
  const std::map<ShardId, ShardTraffic>& shards() const { return shards_; }
  // The operations that were submitted or executed here.
  uint64_t work_count() const { return work_count_; }
  uint64_t submission_count() const { return submission_count_; }

 private:
  const uint64_t own_process_id_;
  std::map<ShardId, ShardTraffic> shards_;
  uint64_t work_count_ = 0;
  uint64_t submission_count_ = 0;
};

}  // namespace deed
