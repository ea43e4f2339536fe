#pragma once

#include <prometheus/histogram.h>

#include <cstdint>
#include <optional>
#include <string>

#include "deed/node.h"
#include "runtime/runtime.h"

namespace deed {

struct ServerGauges {
  uint64_t active_request_count = 0;
  uint64_t staged_upload_count = 0;
  uint64_t body_bytes = 0;
  std::optional<uint64_t> certificate_expiry_time_ms = {};
};

// The Prometheus metrics of one node. Thread-safe.
class Metrics {
 public:
  Metrics();

  void RecordPublish(Duration latency);
  void RecordResolve(Duration latency);

  // Returns the text exposition format.
  std::string Format(const NodeStatus& status, const ServerGauges& gauges,
                     const Result<CollectorStatus>& collector, const StageHistograms& stages) const;

 private:
  prometheus::Histogram publish_seconds_;
  prometheus::Histogram resolve_seconds_;
};

}  // namespace deed
