#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <vector>

#include "leader/load_meter.h"

namespace deed {

// Predicts from the recent requests of a namespace how much work each of its leaders would have
// with some number of shards. It performs no I/O. See journal/split-policy.md.
class RequestMix {
 public:
  // The samples are those of one of `sampled_shard_count` shards.
  explicit RequestMix(uint32_t sampled_shard_count = 1)
      : sampled_shard_count_(sampled_shard_count) {}

  // Forgets the oldest samples.
  void AddSamples(std::vector<RequestSample> samples);

  // Both are relative to the work of a sole leader. They exceed 1 if the transactions across shards
  // cost more than the division saves. The busiest shard is that of the most frequent name.
  double GetMeanWork(uint32_t shard_count) const;
  double GetMaxWork(uint32_t shard_count) const;

  // Returns the fraction of the requests that may need several shards.
  double GetCrossShardFraction() const { return totals_.cross_shard_fraction; }

  bool HasEnoughSamples() const;

 private:
  struct Totals {
    double load = 0;
    double cross_shard_fraction = 0;
    double max_key_load = 0;  // What the requests of one key would cost the shard of that key.
    std::map<size_t, double> request_counts;  // By their number of keys.
  };

  uint32_t sampled_shard_count_;
  std::deque<RequestSample> samples_;
  Totals totals_;  // Of `samples_`.
};

}  // namespace deed
