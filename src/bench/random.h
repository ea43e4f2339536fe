#pragma once

#include <cstdint>
#include <limits>

namespace deed::bench {

// The wyrand generator: one multiplication per 8 bytes, and no dependency between outputs. Not
// cryptographic.
class Random {
 public:
  using result_type = uint64_t;

  explicit Random(uint64_t seed) : state_(seed) {}

  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  uint64_t operator()() {
    state_ += 0xa0761d6478bd642f;
    const auto product = static_cast<unsigned __int128>(state_) * (state_ ^ 0xe7037ed1a0b428db);
    return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
  }

  uint64_t DrawBelow(uint64_t bound) { return (*this)() % bound; }

  // Returns a number in [0, 1).
  double DrawFraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }

  bool DrawBool(double probability) { return DrawFraction() < probability; }

  // Draws nothing for a probability of 0, so that a feature that is off changes no seed's run.
  bool DrawBoolIfEnabled(double probability) { return probability > 0 && DrawBool(probability); }

 private:
  uint64_t state_;
};

// Returns a well-mixed function of both values.
inline uint64_t CombineSeeds(uint64_t a, uint64_t b) { return Random(Random(a)() ^ b)(); }

}  // namespace deed::bench
