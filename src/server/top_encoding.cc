#include "server/top_encoding.h"

#include <cmath>
#include <numeric>
#include <utility>

#include "peer/request_statistics.h"

namespace deed {
namespace {

double RoundRate(double value) { return std::round(value * 1000) / 1000; }

// Returns 0 without a request.
double GetLatencyQuantileMs(const pb::RequestCounts& counts, double quantile) {
  const auto& buckets = counts.latency_buckets();
  double remaining_count = quantile * std::accumulate(buckets.begin(), buckets.end(), 0.0);
  for (int index = 0; index < buckets.size(); ++index) {
    remaining_count -= buckets[index];
    if (buckets[index] > 0 && remaining_count <= 0) {
      return RoundRate(GetLatencyBoundMs(index));
    }
  }
  return 0;
}

Json EncodeRequestGroups(const google::protobuf::RepeatedPtrField<pb::RequestGroup>& groups,
                         const pb::RequestReport& report) {
  double total_weight = 0;
  double total_write_weight = 0;
  for (const pb::RequestGroup& group : groups) {
    total_weight += GetRequestWeight(group);
    total_write_weight += GetRequestWeight(GetCountsOfKind(group, CallKind::kWrite));
  }
  const auto get_share = [](double total, double weight, double weight_sum) {
    return weight_sum > 0 ? RoundRate(total * weight / weight_sum) : 0;
  };
  Json rows = Json::array();
  for (const pb::RequestGroup& group : groups) {
    const pb::RequestCounts& writes = GetCountsOfKind(group, CallKind::kWrite);
    const pb::RequestCounts& reads = GetCountsOfKind(group, CallKind::kRead);
    const pb::RequestCounts& waits = GetCountsOfKind(group, CallKind::kWait);
    rows.push_back(
        {{"name", group.name()},
         {"writes_per_second", RoundRate(writes.request_count())},
         {"reads_per_second", RoundRate(reads.request_count() + waits.request_count())},
         {"failures_per_second",
          RoundRate(writes.failure_count() + reads.failure_count() + waits.failure_count())},
         {"written_bytes_per_second", RoundRate(writes.byte_count())},
         {"read_bytes_per_second", RoundRate(reads.byte_count() + waits.byte_count())},
         {"write_p50_ms", GetLatencyQuantileMs(writes, 0.5)},
         {"write_p99_ms", GetLatencyQuantileMs(writes, 0.99)},
         {"read_p50_ms", GetLatencyQuantileMs(reads, 0.5)},
         {"read_p99_ms", GetLatencyQuantileMs(reads, 0.99)},
         {"store_writes_per_second",
          get_share(report.store_write_count(), GetRequestWeight(writes), total_write_weight)},
         // A write reads the store too, for the proof that its log is open.
         {"store_reads_per_second",
          get_share(report.store_read_count(), GetRequestWeight(group), total_weight)}});
  }
  return rows;
}

}  // namespace

Json EncodeResult(const pb::RequestReport& report) {
  const auto& unreachable_ids = report.unreachable_server_ids();
  return {{"node_count", report.node_count()},
          {"unreachable_server_ids", Json::array_t(unreachable_ids.begin(), unreachable_ids.end())},
          {"store_writes_per_second", RoundRate(report.store_write_count())},
          {"store_reads_per_second", RoundRate(report.store_read_count())},
          {"namespaces", EncodeRequestGroups(report.namespaces(), report)},
          {"principals", EncodeRequestGroups(report.principals(), report)}};
}

}  // namespace deed
