#include "server/stage_encoding.h"

#include <limits>
#include <numeric>

namespace deed {
namespace {

prometheus::ClientMetric::Histogram ConvertHistogram(const StageHistogram& histogram) {
  const std::vector<uint64_t>& counts = histogram.bucket_counts;
  prometheus::ClientMetric::Histogram result{
      .sample_count = std::reduce(counts.begin(), counts.end()),
      .sample_sum = histogram.sum.count()};
  uint64_t cumulative_count = 0;
  size_t index = 0;
  for (uint64_t bound_us = StageHistogram::kMinBoundUs; bound_us <= StageHistogram::kMaxBoundUs;
       bound_us *= 2) {
    for (; index < counts.size() && StageHistogram::GetUpperBoundUs(index) <= bound_us; ++index) {
      cumulative_count += counts[index];
    }
    result.bucket.push_back({cumulative_count, static_cast<double>(bound_us) / 1e6});
  }
  result.bucket.push_back({result.sample_count, std::numeric_limits<double>::infinity()});
  return result;
}

}  // namespace

Json EncodeStages(const StageHistograms& stages) {
  Json result = Json::object();
  for (const auto& [name, histogram] : stages.GetAll()) {
    Json& buckets = result[name] = Json::array();
    for (size_t index = 0; index < histogram.bucket_counts.size(); ++index) {
      if (const uint64_t count = histogram.bucket_counts[index]; count > 0) {
        buckets.push_back(Json::array({StageHistogram::GetUpperBoundUs(index), count}));
      }
    }
  }
  return result;
}

prometheus::MetricFamily MakeStageFamily(const StageHistograms& stages) {
  prometheus::MetricFamily family{"deed_stage_duration_seconds",
                                  "Time in one stage of a publish or a resolve",
                                  prometheus::MetricType::Histogram,
                                  {}};
  for (const auto& [name, histogram] : stages.GetAll()) {
    family.metric.push_back({.label = {{"stage", name}}, .histogram = ConvertHistogram(histogram)});
  }
  return family;
}

}  // namespace deed
