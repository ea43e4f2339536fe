#include "emulator/model/partition_limiter.h"

#include <algorithm>
#include <iterator>

namespace deed {
namespace {

constexpr size_t kSampledKeyCount = 256;
// Below 1, so that a client which keeps just within a limit causes a split too.
constexpr double kSplitLoadFraction = 0.8;

// Returns the median, or the next greater key if no key would be below it.
std::optional<std::string> FindSplitKey(std::vector<std::string> keys) {
  std::ranges::sort(keys);
  const auto position =
      std::max(keys.begin() + (std::ssize(keys) / 2), std::ranges::upper_bound(keys, keys.front()));
  return position == keys.end() ? std::nullopt : std::optional(*position);
}

}  // namespace

void PartitionLimiter::SetLimits(const RequestLimits& limits) {
  const std::scoped_lock lock(mutex_);
  limits_ = limits;
  partitions_ = {{"", Partition()}};
  key_limiter_.reset();
  if (limits.key_writes_per_second > 0) {
    key_limiter_.emplace(limits.key_writes_per_second);
  }
  has_limits_ = limits.writes_per_second > 0 || limits.reads_per_second > 0 || key_limiter_;
}

size_t PartitionLimiter::GetPartitionCount() {
  const std::scoped_lock lock(mutex_);
  return partitions_.size();
}

KeyPermits PartitionLimiter::AcquirePermits(bool is_write, std::span<const std::string> keys,
                                            TimePoint now) {
  KeyPermits permits(keys.size(), true);
  if (has_limits_) {
    const std::scoped_lock lock(mutex_);
    for (size_t index = 0; index < keys.size(); ++index) {
      permits[index] = AcquirePermit(is_write, keys[index], now);
    }
  }
  return permits;
}

bool PartitionLimiter::AcquirePermit(bool is_write, const std::string& key, TimePoint now) {
  Partition& partition = std::prev(partitions_.upper_bound(key))->second;
  Traffic& traffic = is_write ? partition.writes : partition.reads;
  const double rate = is_write ? limits_.writes_per_second : limits_.reads_per_second;
  const bool is_admitted = (rate == 0 || traffic.tokens.TryAcquire(rate, now)) &&
                           (!is_write || !key_limiter_ || key_limiter_->TryAcquire(key, now));
  if (limits_.split_delay > Duration::zero()) {
    SampleKey(key, traffic);
    const TimePoint window_start = partition.window_start.value_or(now);
    partition.window_start = window_start;
    if (now - window_start >= limits_.split_delay) {
      EndWindow(partition, now - window_start);
    }
  }
  return is_admitted;
}

// Reservoir sampling.
void PartitionLimiter::SampleKey(const std::string& key, Traffic& traffic) {
  const uint64_t index = random_.GenerateBelow(++traffic.key_count);
  if (traffic.sampled_keys.size() < kSampledKeyCount) {
    traffic.sampled_keys.push_back(key);
  } else if (index < kSampledKeyCount) {
    traffic.sampled_keys[index] = key;
  }
}

void PartitionLimiter::EndWindow(Partition& partition, Duration window) {
  const auto get_load = [window](const Traffic& traffic, double rate) {
    return rate == 0 ? 0 : static_cast<double>(traffic.key_count) / (rate * window / 1s);
  };
  const double write_load = get_load(partition.writes, limits_.writes_per_second);
  const double read_load = get_load(partition.reads, limits_.reads_per_second);
  std::optional<std::string> split_key;
  if (std::max(write_load, read_load) >= kSplitLoadFraction) {
    split_key =
        FindSplitKey((write_load >= read_load ? partition.writes : partition.reads).sampled_keys);
  }
  partition = {.writes = {.tokens = partition.writes.tokens},
               .reads = {.tokens = partition.reads.tokens}};
  if (split_key) {
    partitions_.emplace(*split_key, partition);
  }
}

}  // namespace deed
