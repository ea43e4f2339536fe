#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>

#include "emulator/model/seeded_random.h"
#include "runtime/runtime.h"

namespace deed {

// A lognormal distribution, or the constant `p50` if `p99` does not exceed it.
struct LatencyDistribution {
  // Returns the latency at `z_score` standard deviations of the logarithm from the median.
  Duration GetLatency(double z_score) const;

  Duration p50{};
  Duration p99{};
};

struct LatencyModel {
  Duration GetTransferTime(uint64_t byte_count) const;

  // Returns a standard normal value for a request of `client` at `time`. The part that its
  // neighbours in time share derives from `seed`, and the rest from `random`.
  double DrawZScore(SeededRandom& random, uint64_t seed, std::string_view client,
                    TimePoint time) const;

  LatencyDistribution write;      // PUT and DELETE.
  LatencyDistribution read;       // GET, HEAD and LIST.
  uint64_t bytes_per_second = 0;  // Per connection; 0 is unlimited.
  // The fraction of the variance that a client's requests share within a period of 250 ms. It
  // leaves the distributions unchanged.
  double correlation = 0;
};

inline constexpr LatencyModel kS3Latency{{60ms, 200ms}, {25ms, 100ms}, 90 << 20};
// The figures that turbopuffer publishes. Repeats and hedges gain less than with kS3Latency.
inline constexpr LatencyModel kShortTailLatency{{100ms, 195ms}, {63ms, 78ms}, 90 << 20};
inline constexpr LatencyModel kExpressLatency{{7ms, 20ms}, {3ms, 10ms}, 90 << 20};
inline constexpr LatencyModel kNoLatency{};

// Returns the models by their names on command lines.
std::map<std::string, LatencyModel> GetLatencyModels();

}  // namespace deed
