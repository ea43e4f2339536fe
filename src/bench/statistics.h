// Latency samples and event counts, by second of the run.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "bench/schedule.h"
#include "bench/topology.h"

namespace deed::bench {

enum class Latency : uint8_t {
  kPublish,
  kSharedPublish,
  kSmallPublish,
  kLargePublish,
  kMerge,
  kRename,
  kResolve,
  kRead,
  kList,
  kOtherMutation,
  kHealthyPublish,
  kAffectedPublish,
  kBarePut,
  kGeneratorLag,
};

inline constexpr auto kLatencyNames = std::to_array<std::string_view>(
    {"publish", "shared_publish", "small_publish", "large_publish", "merge", "rename", "resolve",
     "read", "list", "other_mutation", "healthy_publish", "affected_publish", "bare_put",
     "generator_lag"});

enum class Counter : uint8_t {
  kOfferedPart,
  kCommittedPart,
  kCommittedByte,
  kShed,
  kConnectionWait,
  kRetry,
  kRefused,
  kAborted,
  kUnresolved,
  kFailedRead,
  kVerifiedPart,
  kSurvivingPart,
  kError,
  kFailedBarePut,
};

inline constexpr auto kCounterNames = std::to_array<std::string_view>(
    {"offered_part_count", "committed_part_count", "committed_bytes", "shed_count",
     "connection_wait_count", "retry_count", "refused_count", "aborted_count", "unresolved_count",
     "failed_read_count", "verified_part_count", "surviving_part_count", "error_count",
     "failed_bare_put_count"});

struct Samples {
  void Append(const Samples& other);

  uint64_t GetCount(Counter counter) const { return counts[std::to_underlying(counter)]; }

  // Returns the nearest-rank quantile, or nullopt without samples. Reorders the samples.
  std::optional<double> GetQuantileMs(Latency latency, double quantile);

  std::array<std::vector<float>, kLatencyNames.size()> latencies_ms;
  std::array<uint64_t, kCounterNames.size()> counts{};
};

struct CallRecord {
  Latency kind;
  Target target;
  Duration scheduled_start;  // From the start of the measurement.
  Duration latency;
  bool is_successful;  // A publish committed, or a resolve got an answer.
};

// A latency belongs to the second of its scheduled start, and a count to that of its event.
class Statistics {
 public:
  explicit Statistics(const Schedule& schedule);

  // Records the time from `scheduled_start` until now.
  void RecordLatency(Latency latency, TimePoint scheduled_start);
  void RecordCall(Latency kind, Target target, TimePoint scheduled_start, bool is_successful);
  void Count(Counter counter, uint64_t amount = 1);

  void Merge(const Statistics& other);

  // The seconds of the warm-up, then those of the measurement.
  std::span<Samples> GetSeconds() { return std::span(buckets_).first(buckets_.size() - 1); }
  size_t GetWarmupSecondCount() const { return warmup_second_count_; }

  Samples GetMeasuredSamples() const;

  const std::vector<CallRecord>& GetCalls() const { return calls_; }

  // Includes the warm-up and everything after the load.
  uint64_t GetTotalCount(Counter counter) const;

 private:
  Samples& FindBucket(TimePoint time);

  Schedule schedule_;
  size_t warmup_second_count_;
  std::vector<Samples> buckets_;  // The last one is for the time after the load.
  std::vector<CallRecord> calls_;
};

}  // namespace deed::bench
