#include "bench/statistics.h"

#include <algorithm>
#include <cmath>

namespace deed::bench {
namespace {

size_t CountSeconds(Duration duration) {
  return std::chrono::ceil<std::chrono::seconds>(duration).count();
}

}  // namespace

void Samples::Append(const Samples& other) {
  for (size_t index = 0; index < latencies_ms.size(); ++index) {
    latencies_ms[index].insert(latencies_ms[index].end(), other.latencies_ms[index].begin(),
                               other.latencies_ms[index].end());
  }
  std::ranges::transform(counts, other.counts, counts.begin(), std::plus());
}

std::optional<double> Samples::GetQuantileMs(Latency latency, double quantile) {
  std::vector<float>& samples = latencies_ms[std::to_underlying(latency)];
  if (samples.empty()) {
    return std::nullopt;
  }
  const auto rank = std::llround(std::ceil(quantile * static_cast<double>(samples.size())));
  const auto sample = samples.begin() + rank - 1;
  std::ranges::nth_element(samples, sample);
  return *sample;
}

Statistics::Statistics(const Schedule& schedule)
    : schedule_(schedule),
      warmup_second_count_(CountSeconds(schedule.measure_start - schedule.load_start)),
      buckets_(warmup_second_count_ + CountSeconds(schedule.load_end - schedule.measure_start) +
               1) {}

void Statistics::RecordLatency(Latency latency, TimePoint scheduled_start) {
  const std::chrono::duration<float, std::milli> elapsed =
      std::chrono::steady_clock::now() - scheduled_start;
  FindBucket(scheduled_start).latencies_ms[std::to_underlying(latency)].push_back(elapsed.count());
}

void Statistics::RecordCall(Latency kind, Target target, TimePoint scheduled_start,
                            bool is_successful) {
  calls_.push_back({kind, target, scheduled_start - schedule_.measure_start,
                    std::chrono::steady_clock::now() - scheduled_start, is_successful});
}

void Statistics::Count(Counter counter, uint64_t amount) {
  FindBucket(std::chrono::steady_clock::now()).counts[std::to_underlying(counter)] += amount;
}

void Statistics::Merge(const Statistics& other) {
  calls_.insert(calls_.end(), other.calls_.begin(), other.calls_.end());
  for (size_t index = 0; index < buckets_.size(); ++index) {
    buckets_[index].Append(other.buckets_[index]);
  }
}

Samples Statistics::GetMeasuredSamples() const {
  Samples samples;
  for (size_t index = warmup_second_count_; index + 1 < buckets_.size(); ++index) {
    samples.Append(buckets_[index]);
  }
  return samples;
}

uint64_t Statistics::GetTotalCount(Counter counter) const {
  uint64_t count = 0;
  for (const Samples& bucket : buckets_) {
    count += bucket.GetCount(counter);
  }
  return count;
}

Samples& Statistics::FindBucket(TimePoint time) {
  if (time >= schedule_.load_end) {
    return buckets_.back();
  }
  const TimePoint origin = schedule_.measure_start - std::chrono::seconds(warmup_second_count_);
  return buckets_[(std::max(time, origin) - origin) / 1s];
}

}  // namespace deed::bench
