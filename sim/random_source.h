#pragma once

#include <cmath>
#include <cstdint>
#include <initializer_list>
#include <iterator>
#include <numeric>
#include <span>

#include "emulator/model/seeded_random.h"
#include "runtime/runtime.h"

namespace deed::sim {

// The distributions from which a seed draws its settings, workload and faults.
class RandomSource {
 public:
  explicit RandomSource(SeededRandom random) : random_(random) {}

  bool DrawBool(double probability) { return random_.GenerateFraction() < probability; }

  // Both bounds are inclusive.
  uint64_t DrawInteger(uint64_t min, uint64_t max) {
    return min + random_.GenerateBelow(max - min + 1);
  }

  // The logarithm is uniform, so that each order of magnitude is equally likely.
  double DrawLogUniform(double min, double max) {
    return min * std::pow(max / min, random_.GenerateFraction());
  }
  uint64_t DrawSize(uint64_t min, uint64_t max) {
    return static_cast<uint64_t>(DrawLogUniform(min, max + 1));
  }
  Duration DrawDuration(Duration min, Duration max) {
    return Duration(DrawSize(min.count(), max.count()));
  }
  std::chrono::milliseconds DrawMilliseconds(Duration min, Duration max) {
    return std::chrono::ceil<std::chrono::milliseconds>(DrawDuration(min, max));
  }

  // `range` must not be empty.
  template <typename Range>
  auto& DrawElement(Range& range) {
    return *std::next(std::begin(range), random_.GenerateBelow(std::size(range)));
  }
  template <typename T>
  T DrawOneOf(std::initializer_list<T> values) {
    return DrawElement(values);
  }

  // Returns an index with a probability proportional to its weight. Some weight must be positive.
  size_t DrawIndex(std::span<const uint64_t> weights) {
    uint64_t value = random_.GenerateBelow(std::reduce(weights.begin(), weights.end()));
    size_t index = 0;
    while (value >= weights[index]) {
      value -= weights[index++];
    }
    return index;
  }

 private:
  SeededRandom random_;
};

}  // namespace deed::sim
