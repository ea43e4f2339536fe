#include "cli/migration/backup_metrics.h"

#include <absl/time/clock.h>
#include <absl/time/time.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <functional>
#include <limits>
#include <tuple>
#include <vector>

namespace deed {

Result<std::unique_ptr<HttpServer>> BackupMetrics::StartServer(const std::string& listen_address) {
  return HttpServer::Start({.listen_address = listen_address},
                           std::bind_front(&BackupMetrics::HandleRequest, this));
}

void BackupMetrics::SetReport(const Json& report) {
  if (absl::Time time;
      absl::ParseTime(absl::RFC3339_full, GetString(report, "earliest_instant"), &time, nullptr)) {
    instant_ms_ = absl::ToUnixMillis(time);
  }
}

void BackupMetrics::RecordRun(const Result<Json>& report) {
  if (report.ok()) {
    SetReport(*report);
  }
  ++(report.ok() ? completed_run_count_ : failed_run_count_);
}

double BackupMetrics::GetLagSeconds() const {
  const int64_t instant_ms = instant_ms_;
  return instant_ms == 0 ? std::numeric_limits<double>::infinity()
                         : absl::ToDoubleSeconds(absl::Now() - absl::FromUnixMillis(instant_ms));
}

Task<> BackupMetrics::HandleRequest(HttpExchange& exchange) const {
  using prometheus::MetricType;
  const std::vector<prometheus::MetricFamily> families = {
      {"deed_backup_lag_seconds",
       "Age of the instant up to which the backup has every acknowledged transaction",
       MetricType::Gauge,
       {{.gauge = {GetLagSeconds()}}}},
      {"deed_backup_runs_total",
       "Runs that this worker has seen complete, and its own failures",
       MetricType::Counter,
       {{.label = {{"outcome", "completed"}},
         .counter = {static_cast<double>(completed_run_count_)}},
        {.label = {{"outcome", "failed"}}, .counter = {static_cast<double>(failed_run_count_)}}}}};
  HttpResponse response{.status = 404};
  if (exchange.GetRequest().target == "/metrics") {
    response = {.headers = {{"Content-Type", "text/plain; version=0.0.4"}},
                .body = Cord(prometheus::TextSerializer().Serialize(families))};
  }
  std::ignore = co_await exchange.Respond(std::move(response));
}

}  // namespace deed
