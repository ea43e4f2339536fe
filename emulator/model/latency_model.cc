#include "emulator/model/latency_model.h"

#include <cmath>
#include <random>

namespace deed {
namespace {

constexpr double kStandardNormalP99 = 2.3263478740408408;

}  // namespace

Duration LatencyDistribution::Sample(SeededRandom& random) const {
  if (p99 <= p50 || p50 <= Duration::zero()) {
    return p50;
  }
  const double sigma = std::log(1.0 * p99 / p50) / kStandardNormalP99;
  return std::chrono::duration_cast<Duration>(p50 *
                                              std::lognormal_distribution(0.0, sigma)(random));
}

Duration LatencyModel::GetTransferTime(uint64_t byte_count) const {
  if (bytes_per_second == 0) {
    return Duration::zero();
  }
  const double seconds = static_cast<double>(byte_count) / static_cast<double>(bytes_per_second);
  return std::chrono::duration_cast<Duration>(1s * seconds);
}

}  // namespace deed
