#include "emulator/model/latency_model.h"

#include <cmath>
#include <random>

#include "runtime/hash.h"

namespace deed {
namespace {

constexpr double kStandardNormalP99 = 2.3263478740408408;
constexpr Duration kCorrelationPeriod = 250ms;

}  // namespace

Duration LatencyDistribution::GetLatency(double z_score) const {
  if (p99 <= p50 || p50 <= Duration::zero()) {
    return p50;
  }
  const double sigma = std::log(1.0 * p99 / p50) / kStandardNormalP99;
  return std::chrono::duration_cast<Duration>(p50 * std::exp(sigma * z_score));
}

double LatencyModel::DrawZScore(SeededRandom& random, uint64_t seed, std::string_view client,
                                TimePoint time) const {
  const double own_score = std::normal_distribution()(random);
  if (correlation == 0) {
    return own_score;
  }
  // The periods of different clients start at different times.
  SeededRandom client_random(~seed, ComputeCrc32c(client));
  const Duration phase(client_random.GenerateBelow(kCorrelationPeriod.count()));
  SeededRandom period_random(client_random(),
                             (time.time_since_epoch() + phase) / kCorrelationPeriod);
  return (std::sqrt(1 - correlation) * own_score) +
         (std::sqrt(correlation) * std::normal_distribution()(period_random));
}

Duration LatencyModel::GetTransferTime(uint64_t byte_count) const {
  if (bytes_per_second == 0) {
    return Duration::zero();
  }
  const double seconds = static_cast<double>(byte_count) / static_cast<double>(bytes_per_second);
  return std::chrono::duration_cast<Duration>(1s * seconds);
}

std::map<std::string, LatencyModel> GetLatencyModels() {
  return {{"s3", kS3Latency},
          {"short-tail", kShortTailLatency},
          {"express", kExpressLatency},
          {"none", kNoLatency}};
}

}  // namespace deed
