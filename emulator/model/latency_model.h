#pragma once

#include <cstdint>

#include "emulator/model/seeded_random.h"
#include "runtime/runtime.h"

namespace deed {

// A lognormal distribution, or the constant `p50` if `p99` does not exceed it.
struct LatencyDistribution {
  Duration Sample(SeededRandom& random) const;

  Duration p50{};
  Duration p99{};
};

struct LatencyModel {
  Duration GetTransferTime(uint64_t byte_count) const;

  LatencyDistribution write;      // PUT and DELETE.
  LatencyDistribution read;       // GET, HEAD and LIST.
  uint64_t bytes_per_second = 0;  // Per connection; 0 is unlimited.
};

inline constexpr LatencyModel kS3Latency{{60ms, 200ms}, {25ms, 100ms}, 90 << 20};
inline constexpr LatencyModel kExpressLatency{{7ms, 20ms}, {3ms, 10ms}, 90 << 20};
inline constexpr LatencyModel kNoLatency{};

}  // namespace deed
