// Named histograms of the time that requests spend in each stage. Every name in the program is
// registered before main starts.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "runtime/counters.h"

namespace deed {

// Each power of two from kMinBoundUs to kMaxBoundUs ends a bucket, and eight buckets of equal width
// lie between two of them. A last bucket has the longer durations.
struct StageHistogram {
  static constexpr uint64_t kMinBoundUs = uint64_t{1} << 7;
  static constexpr uint64_t kMaxBoundUs = uint64_t{1} << 26;

  static uint64_t GetUpperBoundUs(size_t bucket_index);

  void Add(std::chrono::nanoseconds duration);

  std::vector<uint64_t> bucket_counts;  // Ends with the last bucket that is not empty.
  std::chrono::duration<double> sum{};
};

size_t RegisterStage(const char* name);

template <CounterName Name>
inline const size_t kStageIndex = RegisterStage(Name.text.data());

class StageHistograms {
 public:
  void Add(size_t index, std::chrono::nanoseconds duration);

  // Includes the histograms that are still empty.
  std::map<std::string, StageHistogram> GetAll() const;

 private:
  std::vector<StageHistogram> histograms_;
};

}  // namespace deed
