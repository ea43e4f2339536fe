#include "sim/load/report.h"

#include <fmt/args.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "sim/load/metrics.h"
#include "sim/load/store_meter.h"

namespace deed::sim::load {
namespace {

// The fields are metrics.
constexpr const char* kSummaryFormat =
    "shared table: publish "
    "{shared_publish_p50_ms}/{shared_publish_p99_ms}/{shared_publish_p999_ms} ms\n"
    "goodput: {goodput_fraction} of the offered parts; {retries} retries, {unresolved} unresolved, "
    "{read_timeouts} read timeouts\n"
    "recovery: p99 after {recovery_s} s; first commit of {first_commit_tables} tables after "
    "{first_commit_p50_s} s, at worst {first_commit_max_s} s\n"
    "leaders: {seals} seals, {leader_moves} moves, {active_logs} active logs\n"
    "shards: {shared_shards} in the shared table; {reshard_steps} steps, {failed_reshards} failed\n"
    "cost: ${dollars} per million parts, ${dollars_with_transfer} with transfer between zones\n"
    "per part: {uploaded_kb_per_part} KB uploaded, {cross_zone_kb_per_part} KB between zones, "
    "{cpu_us_per_part} us of CPU\n"
    "collector: {collector_rounds} rounds, {deleted_objects} objects deleted, stored bytes "
    "x{stored_bytes_ratio}\n";

std::string FormatLatencies(const Measurements& measurements, Callers callers, Period period) {
  std::string text;
  for (const CallKind kind : {CallKind::kPublish, CallKind::kMerge, CallKind::kResolve}) {
    const Percentiles percentiles = GetPercentiles(measurements, kind, callers, period);
    text += fmt::format(" {:>18}", std::isnan(percentiles.p50_ms)
                                       ? "-"
                                       : fmt::format("{:.0f}/{:.0f}/{:.0f}", percentiles.p50_ms,
                                                     percentiles.p99_ms, percentiles.p999_ms));
  }
  return text;
}

void PrintPeriod(const Measurements& measurements, int start_s, int end_s) {
  const Period period{1.0 * start_s, 1.0 * end_s};
  fmt::print("{:>9} {:8.0f} {:8.0f} {:8.0f}{}\n", fmt::format("{}..{}", start_s, end_s),
             GetEventRate(measurements.arrival_times_s, period),
             GetEventRate(measurements.commit_times_s, period),
             GetTotalRate(measurements, "requests", period),
             FormatLatencies(measurements, Callers::kHealthy, period));
  if (start_s >= 0 && !measurements.affected_nodes.empty()) {
    fmt::print("{:>36}{}\n", "affected callers",
               FormatLatencies(measurements, Callers::kAffected, period));
  }
}

void PrintCounterRates(const Measurements& measurements, std::string_view prefix, Period period) {
  std::vector<std::string> rates;
  for (const auto& [name, total] : measurements.totals.at(0)) {
    if (const double rate = GetTotalRate(measurements, name, period);
        name.starts_with(prefix) && rate > 0) {
      rates.push_back(fmt::format("{} {}", name.substr(prefix.size()), FormatValue(rate)));
    }
  }
  fmt::print("{:10}{}\n", "", fmt::join(rates, ", "));
}

void PrintStoreRequests(const RunResult& result) {
  const Metrics& metrics = result.metrics;
  for (const std::string_view method : kStoreMethodNames) {
    std::vector<std::string> rates;
    for (const std::string_view key_class : kKeyClassNames) {
      if (const double rate = metrics.at(fmt::format("{}.{}/s", method, key_class)); rate > 0) {
        rates.push_back(fmt::format("{} {}", key_class, FormatValue(rate)));
      }
    }
    if (!rates.empty()) {
      fmt::print("{}/s: {} ({})\n", method, FormatValue(metrics.at(fmt::format("{}/s", method))),
                 fmt::join(rates, ", "));
    }
  }
  fmt::print("throttled/s: {}; hottest key: {} requests in one second to {}\n",
             FormatValue(metrics.at("throttled/s")), metrics.at("hottest_key_requests_per_s"),
             result.hottest_key);
}

}  // namespace

std::string FormatValue(double value) {
  if (std::isnan(value)) {
    return "-";
  }
  return std::abs(value) >= 100 ? fmt::format("{:.0f}", value) : fmt::format("{:.3g}", value);
}

void PrintReport(const RunResult& result, const TimelineOptions& timeline) {
  const int duration_s = result.parameters.duration_s;
  fmt::print("{:>9} {:>8} {:>8} {:>8} {:>18} {:>18} {:>18}\n", "seconds", "parts/s", "commit/s",
             "store/s", "publish ms", "merge ms", "resolve ms");
  for (int start_s = -kWindowS; start_s < duration_s; start_s += timeline.row_duration_s) {
    const int end_s = std::min(start_s + timeline.row_duration_s, duration_s);
    PrintPeriod(result.measurements, start_s, end_s);
    if (!timeline.counter_prefix.empty()) {
      PrintCounterRates(result.measurements, timeline.counter_prefix, {1.0 * start_s, 1.0 * end_s});
    }
  }
  PrintPeriod(result.measurements, 0, duration_s);
  fmt::dynamic_format_arg_store<fmt::format_context> arguments;
  for (const auto& [name, value] : result.metrics) {
    arguments.push_back(fmt::arg(name.c_str(), FormatValue(value)));
  }
  fmt::vprint(kSummaryFormat, arguments);
  PrintStoreRequests(result);
}

}  // namespace deed::sim::load
