#include "server/metrics.h"

#include <absl/strings/ascii.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <vector>

namespace deed {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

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

}  // namespace

Metrics::Metrics()
    : publish_seconds_(GetLatencyBoundsSeconds()), resolve_seconds_(GetLatencyBoundsSeconds()) {}

void Metrics::RecordPublish(Duration latency) {
  publish_seconds_.Observe(std::chrono::duration<double>(latency).count());
}

void Metrics::RecordResolve(Duration latency) {
  resolve_seconds_.Observe(std::chrono::duration<double>(latency).count());
}

std::string Metrics::Format(const NodeStatus& status, const ServerGauges& gauges) const {
  std::vector<MetricFamily> families = {
      MakeGauge("deed_node_info", "Identity of the node", 1),
      MakeGauge("deed_epoch", "Newest collector round that the node saw", status.epoch),
      MakeGauge("deed_led_namespaces", "Namespaces that the node leads",
                status.led_namespaces.size()),
      MakeGauge("deed_pending_operations", "Operations without an outcome",
                status.pending_operation_count),
      MakeGauge("deed_buffered_bytes", "File bytes of uploads and pending operations",
                status.buffered_bytes),
      MakeGauge("deed_http_active_requests", "Running requests", gauges.active_request_count),
      MakeGauge("deed_http_staged_uploads", "Uncommitted uploads", gauges.staged_upload_count),
      MakeGauge("deed_http_body_bytes", "Memory reserved for bodies", gauges.body_bytes),
      {"deed_publish_duration_seconds",
       "Time from the head of a part's PUT to its outcome",
       MetricType::Histogram,
       {publish_seconds_.Collect()}},
      {"deed_resolve_duration_seconds",
       "Time to resolve a name, also before a read",
       MetricType::Histogram,
       {resolve_seconds_.Collect()}},
  };
  families[0].metric[0].label = {{"server_id", status.server_id}, {"pool_id", status.pool_id}};
  for (const auto& [event, value] : status.counters) {
    families.push_back(MakeCounter(event, value));
  }
  return prometheus::TextSerializer().Serialize(families);
}

}  // namespace deed
