#pragma once

#include <cstdint>
#include <limits>

namespace deed {

// A SplitMix64 generator. Each request gets its own stream, so threads share no generator state.
class SeededRandom {
 public:
  using result_type = uint64_t;

  SeededRandom(uint64_t seed, uint64_t stream_index) : state_(Mix(Mix(seed) + stream_index)) {}

  static constexpr result_type min() { return 0; }
  static constexpr result_type max() { return std::numeric_limits<result_type>::max(); }
  result_type operator()() { return Mix(state_ += 0x9e3779b97f4a7c15); }

  // Returns a value in [0, 1).
  double GenerateFraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  // Returns an integer in [0, bound). `bound` must be positive.
  uint64_t GenerateBelow(uint64_t bound) { return (*this)() % bound; }

 private:
  static uint64_t Mix(uint64_t value) {
    value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
    value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
    return value ^ (value >> 31);
  }

  uint64_t state_;
};

}  // namespace deed
