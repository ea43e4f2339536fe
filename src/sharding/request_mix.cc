#include "sharding/request_mix.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>
#include <iterator>

namespace deed {
namespace {

constexpr size_t kMinRequestSampleCount = 32;
constexpr size_t kMaxRequestSampleCount = 512;
// What the lock, the prepare and the resolution of one share cost its shard, in operations. Sending
// them costs the home as much again.
constexpr double kShareLoad = 4;

// Returns the expected number of shares of a request with `key_count` random keys. One whose keys
// all select the same shard is an ordinary record, and has none.
double GetExpectedShareCount(size_t key_count, double shard_count) {
  if (key_count == 0) {
    return shard_count;
  }
  const auto exponent = static_cast<double>(key_count);
  return shard_count * (1 - std::pow(1 - 1 / shard_count, exponent)) -
         std::pow(shard_count, 1 - exponent);
}

}  // namespace

void RequestMix::AddSamples(std::vector<RequestSample> samples) {
  if (samples.empty()) {
    return;
  }
  std::ranges::move(samples, std::back_inserter(samples_));
  while (samples_.size() > kMaxRequestSampleCount) {
    samples_.pop_front();
  }
  totals_ = {};
  absl::flat_hash_map<uint32_t, double> key_loads;
  for (const RequestSample& sample : samples_) {
    const bool is_across_shards = sample.key_hashes.size() != 1;
    totals_.load += sample.load;
    totals_.cross_shard_fraction +=
        is_across_shards ? 1.0 / static_cast<double>(samples_.size()) : 0;
    ++totals_.request_counts[sample.key_hashes.size()];
    for (const uint32_t hash : sample.key_hashes) {
      // The first use of a key is no sign that it is frequent.
      if (const auto [entry, is_new] = key_loads.try_emplace(hash); !is_new) {
        // A shard sees all uses of its own keys, but only its share of the namespace's load.
        entry->second += is_across_shards ? kShareLoad : sample.load / sampled_shard_count_;
        totals_.max_key_load = std::max(totals_.max_key_load, entry->second);
      }
    }
  }
}

double RequestMix::GetMeanWork(uint32_t shard_count) const {
  if (shard_count == 1 || samples_.empty()) {
    return 1.0 / shard_count;
  }
  double load = totals_.load;
  for (const auto& [key_count, request_count] : totals_.request_counts) {
    load += request_count * 2 * kShareLoad * GetExpectedShareCount(key_count, shard_count);
  }
  return load / shard_count / totals_.load;
}

double RequestMix::GetMaxWork(uint32_t shard_count) const {
  return shard_count == 1 || samples_.empty()
             ? GetMeanWork(shard_count)
             : std::max(GetMeanWork(shard_count), totals_.max_key_load / totals_.load);
}

bool RequestMix::HasEnoughSamples() const { return samples_.size() >= kMinRequestSampleCount; }

}  // namespace deed
