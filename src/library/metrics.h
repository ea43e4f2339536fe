#pragma once

#include <prometheus/histogram.h>

#include <cstdint>
#include <optional>
#include <string>

#include "deed/node.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

class NodeService;
class RequestStatistics;

struct ServerGauges {
  uint64_t active_request_count = 0;
  uint64_t staged_upload_count = 0;
  uint64_t body_bytes = 0;
  std::optional<uint64_t> certificate_expiry_time_ms = {};
};

// The Prometheus metrics of one node. Use it on the node's thread.
class Metrics {
 public:
  // `statistics` must outlive the metrics.
  explicit Metrics(RequestStatistics& statistics);

  void RecordPublish(Duration latency);
  void RecordResolve(Duration latency);

  // Returns the text exposition format. `gauges` is unset for a node without the HTTP API. The
  // metrics of the collector are omitted after `timeout`, or after 2 s if that is less.
  Task<std::string> Scrape(NodeService& service, std::optional<ServerGauges> gauges,
                           std::chrono::milliseconds timeout = kDefaultTimeout);

 private:
  std::string Format(const NodeStatus& status, const std::optional<ServerGauges>& gauges,
                     const Result<CollectorStatus>& collector, const StageHistograms& stages) const;

  RequestStatistics& statistics_;
  prometheus::Histogram publish_seconds_;
  prometheus::Histogram resolve_seconds_;
};

}  // namespace deed
