#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <string>

#include "net/http_server.h"
#include "server/json.h"

namespace deed {

// The Prometheus metrics of `deed backup --follow`. Thread-safe.
class BackupMetrics {
 public:
  // Answers GET /metrics until the result is destroyed, which must precede this object.
  Result<std::unique_ptr<HttpServer>> StartServer(const std::string& listen_address);

  // `report` is that of the backup's latest complete run.
  void SetReport(const Json& report);
  void RecordRun(const Result<Json>& report);

  // Returns the age of the earliest instant of the latest report. Without one, it is infinite.
  double GetLagSeconds() const;

 private:
  Task<> HandleRequest(HttpExchange& exchange) const;

  std::atomic<int64_t> instant_ms_ = 0;
  std::atomic<uint64_t> completed_run_count_ = 0;
  std::atomic<uint64_t> failed_run_count_ = 0;
};

}  // namespace deed
