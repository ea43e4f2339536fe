#include "runtime/stage_histograms.h"

#include <algorithm>
#include <bit>

namespace deed {
namespace {

constexpr uint64_t kBucketsPerOctave = 8;

std::vector<const char*>& GetStageNames() {
  // Never destroyed, because a node may run while the host program exits.
  static auto* const kNames = new std::vector<const char*>();
  return *kNames;
}

size_t GetBucketIndex(uint64_t duration_us) {
  if (duration_us <= StageHistogram::kMinBoundUs) {
    return 0;
  }
  const uint64_t value = std::min(duration_us - 1, StageHistogram::kMaxBoundUs);
  const uint64_t octave_start = std::bit_floor(value);
  return 1 + std::countr_zero(octave_start / StageHistogram::kMinBoundUs) * kBucketsPerOctave +
         (value - octave_start) * kBucketsPerOctave / octave_start;
}

}  // namespace

uint64_t StageHistogram::GetUpperBoundUs(size_t bucket_index) {
  const uint64_t octave_start = kMinBoundUs << (bucket_index / kBucketsPerOctave);
  return octave_start + octave_start / kBucketsPerOctave * (bucket_index % kBucketsPerOctave);
}

void StageHistogram::Add(std::chrono::nanoseconds duration) {
  const int64_t duration_us = std::chrono::ceil<std::chrono::microseconds>(duration).count();
  const size_t index = GetBucketIndex(std::max<int64_t>(duration_us, 0));
  if (index >= bucket_counts.size()) {
    bucket_counts.resize(index + 1);
  }
  ++bucket_counts[index];
  sum += duration;
}

size_t RegisterStage(const char* name) {
  GetStageNames().push_back(name);
  return GetStageNames().size() - 1;
}

void StageHistograms::Add(size_t index, std::chrono::nanoseconds duration) {
  if (index >= histograms_.size()) {
    histograms_.resize(index + 1);
  }
  histograms_[index].Add(duration);
}

std::map<std::string, StageHistogram> StageHistograms::GetAll() const {
  std::map<std::string, StageHistogram> histograms_by_name;
  for (size_t index = 0; index < GetStageNames().size(); ++index) {
    histograms_by_name[GetStageNames()[index]] =
        index < histograms_.size() ? histograms_[index] : StageHistogram();
  }
  return histograms_by_name;
}

}  // namespace deed
