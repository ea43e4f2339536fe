#include "library/metrics.h"

#include <absl/strings/ascii.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <functional>
#include <limits>
#include <map>
#include <numeric>
#include <utility>
#include <vector>

#include "peer/request_statistics.h"
#include "service/node_service.h"

namespace deed {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

// A scrape must succeed during an outage of the store too.
constexpr std::chrono::milliseconds kScrapeStoreTimeout = 2s;

std::vector<double> GetLatencyBoundsSeconds() {
  return {0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 5, 10, 30};
}

MetricFamily MakeGauge(const char* name, const char* help, uint64_t value) {
  return {name, help, MetricType::Gauge, {{.gauge = {static_cast<double>(value)}}}};
}

MetricFamily MakeCounter(const std::string& event, uint64_t value) {
  std::string name = "deed_" + event + "_total";
  std::ranges::replace_if(name, [](char byte) { return !absl::ascii_isalnum(byte); }, '_');
  return {
      name, "Count of " + event, MetricType::Counter, {{.counter = {static_cast<double>(value)}}}};
}

MetricFamily MakeSecondsGauge(const char* name, const char* help, uint64_t value_ms) {
  return {name, help, MetricType::Gauge, {{.gauge = {static_cast<double>(value_ms) / 1000}}}};
}

MetricFamily MakeStoreLimitGauge(const std::vector<StoreLimit>& limits) {
  MetricFamily family{"deed_store_request_limit",
                      "Requests per second that the node allows itself while the store throttles",
                      MetricType::Gauge,
                      {}};
  for (const StoreLimit& limit : limits) {
    family.metric.push_back({.label = {{"kind", limit.kind}, {"reason", limit.reason}},
                             .gauge = {limit.requests_per_second}});
  }
  return family;
}

MetricFamily MakeAdmissionGauge(const AdmissionStatus& status) {
  MetricFamily family =
      MakeGauge("deed_admission_limit", "Requests per second to which the node is limited, or 0",
                status.requests_per_second);
  family.metric[0].label = {{"reason", status.reason.empty() ? "none" : status.reason}};
  return family;
}

// Event counters that are one metric with a label.
struct CounterGroup {
  const char* name;
  const char* help;
  const char* label_name;
  std::vector<std::pair<const char*, const char*>> events_by_label;
};

std::vector<CounterGroup> GetCounterGroups() {
  return {{"deed_operations_total",
           "Outcomes returned to this node's callers",
           "outcome",
           {{"committed", "node.operations_committed"},
            {"refused", "node.operations_refused"},
            {"unresolved", "node.operations_unresolved"},
            {"rejected", "node.operations_rejected"}}},
          {"deed_write_attempts_total",
           "Conditional writes, by the proof of their outcome",
           "proof",
           {{"success_reply", "attempt.committed_by_reply"},
            {"read_back", "attempt.committed_by_read_back"},
            {"register_history", "attempt.committed_by_history"},
            {"foreign_attempt", "attempt.conflicts"},
            {"none", "attempt.unresolved_at_deadline"}}},
          {"deed_store_requests_total",
           "Requests sent to the store",
           "method",
           {{"put", "store.put_requests"},
            {"get", "store.get_requests"},
            {"list", "store.list_requests"},
            {"delete", "store.delete_requests"}}}};
}

void AppendCounters(std::map<std::string, uint64_t> counters, std::vector<MetricFamily>& families) {
  for (const CounterGroup& group : GetCounterGroups()) {
    MetricFamily family{group.name, group.help, MetricType::Counter, {}};
    for (const auto& [label, event] : group.events_by_label) {
      family.metric.push_back({.label = {{group.label_name, label}},
                               .counter = {static_cast<double>(counters[event])}});
      counters.erase(event);
    }
    families.push_back(std::move(family));
  }
  for (const auto& [event, value] : counters) {
    families.push_back(MakeCounter(event, value));
  }
}

// The limit protects the monitoring system from a pool with very many small namespaces.
void AppendNamespaceGauges(const std::map<std::string, NamespaceUsage>& usage_by_namespace,
                           std::vector<MetricFamily>& families) {
  constexpr size_t kMaxNamespaceCount = 1000;
  std::vector<std::pair<std::string_view, NamespaceUsage>> largest(usage_by_namespace.begin(),
                                                                   usage_by_namespace.end());
  std::ranges::sort(largest, std::greater(),
                    [](const auto& entry) { return entry.second.size_bytes; });
  largest.resize(std::min(largest.size(), kMaxNamespaceCount));
  const auto append = [&](const char* name, const char* help, uint64_t NamespaceUsage::* field) {
    MetricFamily family{name, help, MetricType::Gauge, {}};
    for (const auto& [namespace_name, usage] : largest) {
      family.metric.push_back({.label = {{"deed_namespace", std::string(namespace_name)}},
                               .gauge = {static_cast<double>(usage.*field)}});
    }
    families.push_back(std::move(family));
  };
  append("deed_namespace_parts", "Parts in the shards that the node leads",
         &NamespaceUsage::part_count);
  append("deed_namespace_dropped_parts", "Dropped or removed parts that those shards still retain",
         &NamespaceUsage::dropped_part_count);
  append("deed_namespace_bytes", "File bytes of both kinds of parts", &NamespaceUsage::size_bytes);
}

void AppendCollectorGauges(const CollectorStatus& status, std::vector<MetricFamily>& families) {
  families.insert(
      families.end(),
      {MakeGauge("deed_collector_committed_round", "Newest committed round",
                 status.committed_round),
       MakeSecondsGauge("deed_collector_round_duration_seconds", "Duration of that round",
                        status.round_duration_ms),
       MakeGauge("deed_collector_paused", "1 if an operator paused the collector",
                 status.is_paused ? 1 : 0),
       MakeGauge("deed_collector_stopped", "1 if the index must be rebuilt",
                 status.is_stopped ? 1 : 0),
       MakeGauge("deed_collector_backlog_objects", "Unreferenced objects that are not deleted yet",
                 status.backlog_object_count),
       MakeGauge("deed_collector_backlog_bytes", "Size of those objects", status.reclaimable_bytes),
       MakeGauge("deed_collector_unerased_bytes", "Unreferenced bytes in objects that are in use",
                 status.unerased_bytes),
       MakeGauge("deed_collector_unretired_logs", "Sealed logs that are kept",
                 status.unretired_log_count),
       MakeGauge("deed_pool_objects", "Referenced objects", status.live_object_count),
       MakeGauge("deed_pool_logical_bytes", "Referenced bytes, once per reference",
                 status.logical_bytes),
       MakeGauge("deed_pool_physical_bytes", "Stored payload bytes", status.physical_bytes)});
}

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

// Has only the bounds that are powers of two, which limits the number of series.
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

// `dimension` is "namespace" or "principal".
void AppendRequestCounters(std::string_view dimension, const RequestTable& table,
                           std::vector<MetricFamily>& families) {
  constexpr auto kKindNames = std::to_array({"read", "write", "wait"});  // By CallKind.
  const std::string label_name = fmt::format("deed_{}", dimension);
  const auto append = [&](const char* suffix, const char* help,
                          double (pb::RequestCounts::*get_value)() const) {
    MetricFamily family{
        fmt::format("{}_{}_total", label_name, suffix), help, MetricType::Counter, {}};
    for (const auto& [name, group] : table.groups()) {
      for (int kind_index = 0; kind_index < group.kinds_size(); ++kind_index) {
        if (const pb::RequestCounts& counts = group.kinds(kind_index); counts.request_count() > 0) {
          family.metric.push_back(
              {.label = {{label_name, name}, {"kind", kKindNames.at(kind_index)}},
               .counter = {(counts.*get_value)()}});
        }
      }
    }
    families.push_back(std::move(family));
  };
  append("requests", "Requests of this node's callers", &pb::RequestCounts::request_count);
  append("failed_requests", "Those that got no answer or a server error",
         &pb::RequestCounts::failure_count);
  append("request_bytes", "Their transferred bytes", &pb::RequestCounts::byte_count);
  append("request_seconds", "The sum of their latencies", &pb::RequestCounts::latency_sum_s);
}

void AppendServerGauges(const ServerGauges& gauges, std::vector<MetricFamily>& families) {
  families.insert(
      families.end(),
      {MakeGauge("deed_http_active_requests", "Running requests", gauges.active_request_count),
       MakeGauge("deed_http_staged_uploads", "Uncommitted uploads", gauges.staged_upload_count),
       MakeGauge("deed_http_body_bytes", "Memory reserved for transfers with clients",
                 gauges.body_bytes)});
  if (gauges.certificate_expiry_time_ms) {
    families.push_back(MakeSecondsGauge("deed_certificate_expiry_timestamp_seconds",
                                        "End of the validity of the node's TLS certificate",
                                        *gauges.certificate_expiry_time_ms));
  }
}

}  // namespace

Metrics::Metrics(RequestStatistics& statistics)
    : statistics_(statistics),
      publish_seconds_(GetLatencyBoundsSeconds()),
      resolve_seconds_(GetLatencyBoundsSeconds()) {}

void Metrics::RecordPublish(Duration latency) {
  publish_seconds_.Observe(std::chrono::duration<double>(latency).count());
}

void Metrics::RecordResolve(Duration latency) {
  resolve_seconds_.Observe(std::chrono::duration<double>(latency).count());
}

Task<std::string> Metrics::Scrape(NodeService& service, std::optional<ServerGauges> gauges,
                                  std::chrono::milliseconds timeout) {
  const Result<CollectorStatus> collector = co_await service.GetCollectorStatus(
      service.GetDeadline(std::min(timeout, kScrapeStoreTimeout)));
  co_return Format(service.GetStatus(), gauges, collector, service.runtime().stages());
}

std::string Metrics::Format(const NodeStatus& status, const std::optional<ServerGauges>& gauges,
                            const Result<CollectorStatus>& collector,
                            const StageHistograms& stages) const {
  std::vector<MetricFamily> families = {
      MakeGauge("deed_node_info", "Identity of the node", 1),
      MakeGauge("deed_epoch", "Newest collector round that the node saw", status.epoch),
      MakeGauge("deed_led_namespaces", "Namespaces that the node leads",
                status.led_namespaces.size()),
      MakeGauge("deed_pending_operations", "Operations without an outcome",
                status.pending_operation_count),
      MakeSecondsGauge("deed_pending_operation_age_seconds", "Age of the oldest of them",
                       status.oldest_pending_operation_age_ms),
      MakeGauge("deed_unresolved_segments", "Segments whose authorship is not proven yet",
                status.unresolved_segment_count),
      MakeSecondsGauge("deed_unresolved_segment_age_seconds", "Age of the oldest of them",
                       status.oldest_unresolved_segment_age_ms),
      MakeStoreLimitGauge(status.store_limits),
      MakeGauge("deed_store_failing", "1 while a store request keeps failing",
                status.store_error.empty() ? 0 : 1),
      MakeGauge("deed_store_access_denied", "1 while the store rejects the node's credentials",
                status.is_store_access_denied ? 1 : 0),
      MakeSecondsGauge("deed_queue_delay_seconds", "Time for which requests wait for the thread",
                       status.admission.queue_delay_ms),
      MakeGauge("deed_queued_requests", "Requests that wait for the thread or for credits",
                status.admission.queued_request_count),
      MakeAdmissionGauge(status.admission),
      MakeGauge("deed_degraded", "1 if the node is far slower than its peers",
                status.degraded_reason.empty() ? 0 : 1),
      MakeGauge("deed_log_open", "1 if the node has an open log", status.log_id.empty() ? 0 : 1),
      MakeGauge("deed_collector_state_readable", "1 if this scrape read the collector's state",
                collector.ok() ? 1 : 0),
      MakeGauge("deed_memory_limit_bytes", "Bound on all memory of the node",
                status.memory_limit_bytes),
      MakeGauge("deed_buffered_bytes", "Memory reserved by all requests", status.buffered_bytes),
      MakeGauge("deed_cached_bytes", "Memory of the block cache", status.cached_bytes),
      {"deed_publish_duration_seconds",
       "Time from the head of a publish or of a transaction with a put to its outcome",
       MetricType::Histogram,
       {publish_seconds_.Collect()}},
      {"deed_resolve_duration_seconds",
       "Time to resolve a name or a batch of names, also before a read",
       MetricType::Histogram,
       {resolve_seconds_.Collect()}},
  };
  families[0].metric[0].label = {{"server_id", status.server_id}, {"pool_id", status.pool_id}};
  if (gauges) {
    AppendServerGauges(*gauges, families);
  }
  const RequestStatistics::Totals totals = statistics_.GetTotals();
  AppendRequestCounters("namespace", totals.namespaces, families);
  AppendRequestCounters("principal", totals.principals, families);
  AppendNamespaceGauges(status.usage_by_namespace, families);
  families.push_back(MakeStageFamily(stages));
  AppendCounters(status.counters, families);
  if (collector.ok()) {
    AppendCollectorGauges(*collector, families);
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace deed
