// S3's request limits: partitions of the key space, which split under sustained load.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "emulator/model/rate_limiter.h"
#include "emulator/model/seeded_random.h"
#include "runtime/runtime.h"

namespace deed {

// A rate of 0 is unlimited.
struct RequestLimits {
  double writes_per_second = 0;  // Per partition. Each key of a DELETE is one write.
  double reads_per_second = 0;   // Per partition.
  // A partition splits in two once it was offered 80% of a limit for this long. 0 never splits.
  Duration split_delay{};
  double key_writes_per_second = 0;
};

// AWS documents the rates, but not the time that a split takes.
inline constexpr RequestLimits kS3RequestLimits{3500, 5500, 5min};

// For each key of a request, whether the limits admit it.
using KeyPermits = std::vector<bool>;

// Thread-safe. The results are a function of the calls and their times.
class PartitionLimiter {
 public:
  explicit PartitionLimiter(const RequestLimits& limits) { SetLimits(limits); }

  // Starts again with one partition, like a new bucket.
  void SetLimits(const RequestLimits& limits);

  bool HasLimits() const { return has_limits_; }
  size_t GetPartitionCount();

  KeyPermits AcquirePermits(bool is_write, std::span<const std::string> keys, TimePoint now);

 private:
  // The writes or the reads of a partition.
  struct Traffic {
    TokenBucket tokens;
    // Both since the partition's `window_start`, including the throttled keys.
    uint64_t key_count = 0;
    std::vector<std::string> sampled_keys;
  };

  struct Partition {
    Traffic writes;
    Traffic reads;
    std::optional<TimePoint> window_start;
  };

  bool AcquirePermit(bool is_write, const std::string& key, TimePoint now);
  void SampleKey(const std::string& key, Traffic& traffic);
  void EndWindow(Partition& partition, Duration window);

  std::atomic<bool> has_limits_ = false;  // Lets requests skip the lock.
  std::mutex mutex_;
  RequestLimits limits_;
  std::map<std::string, Partition> partitions_;  // By least key.
  std::optional<RateLimiter> key_limiter_;
  SeededRandom random_{0, 0};
};

}  // namespace deed
