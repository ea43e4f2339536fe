#include "bench/report.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <initializer_list>
#include <map>
#include <utility>

#include "bench/prices.h"

namespace deed::bench {
namespace {

constexpr double kDollarsPerCrossZoneByte = kDollarsPerCrossZoneGb / 1e9;
constexpr size_t kWindowSecondCount = 5;
// Above this p99, the generator is a visible part of the publish latency.
constexpr double kMaxHealthyLagMs = 10;
// Above this p99, the generator was saturated, so the figures do not describe the cluster.
constexpr double kMaxValidLagMs = 50;
constexpr double kHistogramBase = 1.01;
constexpr double kMinHistogramMs = 0.1;

constexpr auto kQuantiles = std::to_array<std::pair<std::string_view, double>>(
    {{"p50", 0.5}, {"p99", 0.99}, {"p999", 0.999}, {"max", 1}});

// A ratio with a zero denominator becomes null.
Json EncodeNumber(std::optional<double> value) {
  return value && std::isfinite(*value) ? Json(std::round(*value * 1e4) / 1e4) : Json();
}

// Returns the pairs [n, count] for the non-empty buckets. Bucket n ends at 1.01^n ms.
Json EncodeHistogram(const std::vector<float>& latencies_ms) {
  std::map<int64_t, uint64_t> counts;
  for (const double latency_ms : latencies_ms) {
    ++counts[std::llround(
        std::ceil(std::log(std::max(latency_ms, kMinHistogramMs)) / std::log(kHistogramBase)))];
  }
  return counts;
}

void AddLatency(Samples& samples, Latency latency, bool has_histogram, Json& json) {
  const std::string_view name = kLatencyNames[std::to_underlying(latency)];
  json[fmt::format("{}_count", name)] = samples.latencies_ms[std::to_underlying(latency)].size();
  for (const auto& [quantile_name, quantile] : kQuantiles) {
    json[fmt::format("{}_{}_ms", name, quantile_name)] =
        EncodeNumber(samples.GetQuantileMs(latency, quantile));
  }
  if (has_histogram) {
    json[fmt::format("{}_histogram", name)] =
        EncodeHistogram(samples.latencies_ms[std::to_underlying(latency)]);
  }
}

// Returns the store's activity between two samples, and its size at the second.
std::optional<StoreSample> GetStoreIncrease(const BenchResult& result, size_t first, size_t last) {
  const std::optional<StoreSample>& before = result.store_samples[first];
  const std::optional<StoreSample>& after = result.store_samples[last];
  if (!before || !after) {
    return std::nullopt;
  }
  StoreSample increase{.object_count = after->object_count,
                       .stored_bytes = after->stored_bytes,
                       .uploaded_bytes = after->uploaded_bytes -
                                         std::min(before->uploaded_bytes, after->uploaded_bytes)};
  AddIncrease(before->requests, after->requests, increase.requests);
  AddIncrease(before->server_errors, after->server_errors, increase.server_errors);
  AddIncrease(before->faults, after->faults, increase.faults);
  return increase;
}

double SumCounts(const Counts& counts, std::initializer_list<const char*> names) {
  uint64_t sum = 0;
  for (const char* name : names) {
    sum += counts.contains(name) ? counts.at(name) : 0;
  }
  return static_cast<double>(sum);
}

// Returns the price of a million times `requests`.
double GetDollarsPerMillion(const Counts& requests) {
  return (SumCounts(requests, {"PUT", "LIST"}) * kDollarsPerMillionPuts) +
         (SumCounts(requests, {"GET", "HEAD"}) * kDollarsPerMillionGets);
}

void AddStoreFields(const std::optional<StoreSample>& store, Json& json) {
  json["store_requests"] = store ? Json(store->requests) : Json();
  json["store_server_errors"] = store ? Json(store->server_errors) : Json();
  json["store_faults"] = store ? Json(store->faults) : Json();
  json["store_object_count"] = store ? Json(store->object_count) : Json();
  json["stored_bytes"] = store ? Json(store->stored_bytes) : Json();
}

void AddCostFields(const BenchResult& result, const Samples& samples, Json& json) {
  const std::optional<StoreSample> store = GetStoreIncrease(
      result, result.statistics.GetWarmupSecondCount(), result.store_samples.size() - 1);
  const Counts requests = store ? store->requests : Counts();
  const double part_count =
      store ? static_cast<double>(samples.GetCount(Counter::kCommittedPart)) : 0;
  const auto get_count = [&](const char* name) { return SumCounts(result.node_counters, {name}); };
  const ZonalUsage zonal{get_count("store.zonal_puts"), get_count("store.zonal_gets"),
                         get_count("store.zonal_bytes_sent"),
                         get_count("store.zonal_bytes_received")};
  // S3 does not bill a request that it answers with a 5xx status.
  const double dollars = zonal.GetDollarsPerMillion() + GetDollarsPerMillion(requests) -
                         GetDollarsPerMillion(store ? store->server_errors : Counts());
  const double read_dollars =
      std::max(0.0, get_count("data.client_read_requests") - get_count("zonal.byte_reads")) *
      kDollarsPerMillionGets;
  json["store_requests_per_part"] =
      EncodeNumber(SumCounts(requests, {"PUT", "LIST", "GET", "HEAD", "DELETE"}) / part_count);
  json["store_puts_per_part"] = EncodeNumber(SumCounts(requests, {"PUT"}) / part_count);
  json["dollars_per_million_parts"] = EncodeNumber(dollars / part_count);
  json["dollars_per_million_parts_without_reads"] =
      EncodeNumber((dollars - read_dollars) / part_count);
  json["uploaded_bytes_per_part"] =
      EncodeNumber(static_cast<double>(store ? store->uploaded_bytes : 0) / part_count);
  AddStoreFields(store, json);
}

void AddNodeUsageFields(const BenchResult& result, const Samples& samples, Json& json) {
  const auto part_count = static_cast<double>(samples.GetCount(Counter::kCommittedPart));
  const auto get_per_part = [&](const char* name) {
    return result.node_counters.contains(name)
               ? SumCounts(result.node_counters, {name}) / part_count
               : NAN;
  };
  const double cross_zone_bytes = get_per_part("peer.cross_zone_bytes");
  json["node_cpu_us_per_part"] = EncodeNumber(result.node_cpu_s.value_or(NAN) * 1e6 / part_count);
  json["peer_bytes_per_part"] = EncodeNumber(get_per_part("peer.sent_bytes"));
  json["cross_zone_bytes_per_part"] = EncodeNumber(cross_zone_bytes);
  json["cross_zone_dollars_per_million_parts"] =
      EncodeNumber(cross_zone_bytes * 1e6 * kDollarsPerCrossZoneByte);
}

// A window starts at each second. A shorter measurement is one window.
void AddWindowFields(Statistics& statistics, Json& json) {
  const auto seconds = statistics.GetSeconds().subspan(statistics.GetWarmupSecondCount());
  const size_t width = std::min(kWindowSecondCount, seconds.size());
  std::optional<double> worst_p99_ms;
  for (size_t start = 0; start + width <= seconds.size(); ++start) {
    Samples window;
    for (const Samples& second : seconds.subspan(start, width)) {
      window.Append(second);
    }
    const std::optional<double> p99_ms = window.GetQuantileMs(Latency::kPublish, 0.99);
    json["publish_window_p99_ms"].push_back(EncodeNumber(p99_ms));
    worst_p99_ms = std::max(worst_p99_ms, p99_ms);
  }
  json["publish_worst_window_p99_ms"] = EncodeNumber(worst_p99_ms);
}

void AddRatioFields(Samples& samples, Json& json) {
  for (const auto& [name, quantile] : std::span(kQuantiles).first<2>()) {
    json[fmt::format("publish_{}_over_bare_put", name)] =
        EncodeNumber(samples.GetQuantileMs(Latency::kPublish, quantile).value_or(NAN) /
                     samples.GetQuantileMs(Latency::kBarePut, quantile).value_or(NAN));
  }
}

std::string FormatNumber(const Json& value, int precision) {
  return value.is_null() ? "-" : fmt::format("{:.{}f}", value.get<double>(), precision);
}

std::string FormatLatencyTable(const Json& report) {
  std::string text = fmt::format("{:<16}{:>10}{:>10}{:>10}{:>10}{:>10}\n", "latency (ms)", "count",
                                 "p50", "p99", "p99.9", "max");
  for (const std::string_view name : kLatencyNames) {
    const uint64_t count = report[fmt::format("{}_count", name)];
    if (count > 0) {
      text += fmt::format("{:<16}{:>10}", name, count);
      for (const auto& [quantile_name, quantile] : kQuantiles) {
        text += fmt::format("{:>10}",
                            FormatNumber(report[fmt::format("{}_{}_ms", name, quantile_name)], 1));
      }
      text += '\n';
    }
  }
  return text;
}

}  // namespace

Json EncodeReport(BenchResult& result, bool has_histograms) {
  Samples samples = result.statistics.GetMeasuredSamples();
  const auto get_rate = [&](Counter counter) {
    return EncodeNumber(static_cast<double>(samples.GetCount(counter)) / result.duration_s);
  };
  Json json = {{"namespace_prefix", result.namespace_prefix},
               {"is_valid", samples.GetQuantileMs(Latency::kGeneratorLag, 0.99) <= kMaxValidLagMs},
               {"node_count", result.node_count},
               {"duration_s", result.duration_s},
               {"offered_parts_per_second", get_rate(Counter::kOfferedPart)},
               {"parts_per_second", get_rate(Counter::kCommittedPart)},
               {"bytes_per_second", get_rate(Counter::kCommittedByte)}};
  for (size_t index = 0; index < kLatencyNames.size(); ++index) {
    AddLatency(samples, static_cast<Latency>(index), has_histograms, json);
  }
  AddWindowFields(result.statistics, json);
  AddRatioFields(samples, json);
  AddCostFields(result, samples, json);
  AddNodeUsageFields(result, samples, json);
  json["generator_thread_count"] = result.thread_count;
  json["generator_cpu_cores"] = EncodeNumber(result.generator_cpu_s / result.duration_s);
  json["check_s"] = EncodeNumber(result.check_s);
  json.update(EncodeCheckReport(result.check));
  // The generator's count of unresolved operations also has those that it could never submit.
  for (size_t index = 0; index < kCounterNames.size(); ++index) {
    json[kCounterNames[index]] = result.statistics.GetTotalCount(static_cast<Counter>(index));
  }
  json["counters"] = result.node_counters;
  return json;
}

std::string EncodeTimeline(BenchResult& result, bool has_histograms) {
  std::string lines;
  size_t index = 0;
  for (Samples& samples : result.statistics.GetSeconds()) {
    Json json = {
        {"second", static_cast<int64_t>(index - result.statistics.GetWarmupSecondCount())}};
    for (const Counter counter : {Counter::kOfferedPart, Counter::kCommittedPart, Counter::kShed,
                                  Counter::kRetry, Counter::kRefused, Counter::kFailedRead}) {
      json[kCounterNames[std::to_underlying(counter)]] = samples.GetCount(counter);
    }
    for (const Latency latency : {Latency::kPublish, Latency::kSharedPublish, Latency::kMerge,
                                  Latency::kResolve, Latency::kBarePut, Latency::kGeneratorLag}) {
      AddLatency(samples, latency, has_histograms, json);
    }
    AddStoreFields(GetStoreIncrease(result, index, index + 1), json);
    lines += FormatJson(json);
    ++index;
  }
  return lines;
}

std::string EncodeCalls(const BenchResult& result, Latency kind) {
  std::string lines = "start_ms,latency_ms,table,node,latency_us,is_successful\n";
  for (const CallRecord& call : result.statistics.GetCalls()) {
    if (call.kind == kind) {
      lines +=
          fmt::format("{},{},{},{},{},{:d}\n", call.scheduled_start / 1ms, call.latency / 1ms,
                      std::to_underlying(call.target.table), std::to_underlying(call.target.node),
                      call.latency / 1us, call.is_successful);
    }
  }
  return lines;
}

std::string FormatReport(const Json& report) {
  const auto format = [&](const char* key, int precision = 0) {
    return FormatNumber(report[key], precision);
  };
  std::string text = fmt::format("{} nodes, {} s: {} parts/s committed of {} offered\n\n{}\n",
                                 format("node_count"), report["duration_s"].get<double>(),
                                 format("parts_per_second"), format("offered_parts_per_second"),
                                 FormatLatencyTable(report));
  text +=
      fmt::format("publish: p99 {} ms in the worst 5 s; p50 {} and p99 {} times a bare PUT's\n",
                  format("publish_worst_window_p99_ms", 1), format("publish_p50_over_bare_put", 2),
                  format("publish_p99_over_bare_put", 2));
  text += fmt::format(
      "per part: {} us of node CPU, {} bytes uploaded, {} bytes between zones (${} per million)\n",
      format("node_cpu_us_per_part"), format("uploaded_bytes_per_part"),
      format("cross_zone_bytes_per_part"), format("cross_zone_dollars_per_million_parts", 2));
  if (!report["store_requests"].is_null()) {
    text += fmt::format(
        "store: {} requests and {} PUTs per part; ${} per million parts, ${} without reads\n",
        format("store_requests_per_part", 3), format("store_puts_per_part", 3),
        format("dollars_per_million_parts", 2),
        format("dollars_per_million_parts_without_reads", 2));
  }
  text += fmt::format(
      "calls: {} retried, {} refused, {} aborted, {} shed, {} failed reads, {} errors\n",
      format("retry_count"), format("refused_count"), format("aborted_count"), format("shed_count"),
      format("failed_read_count"), format("error_count"));
  text += fmt::format("generator: {} threads, {} cores, {} calls waited for a connection{}\n",
                      format("generator_thread_count"), format("generator_cpu_cores", 2),
                      format("connection_wait_count"),
                      report["generator_lag_p99_ms"] > kMaxHealthyLagMs
                          ? "; its lag adds to the latencies, so give it more threads or cores"
                          : "");
  if (report["is_valid"] == false) {
    text += fmt::format("INVALID RUN: the generator was saturated; its lag has a p99 above {} ms\n",
                        kMaxValidLagMs);
  }
  text += fmt::format("verified: {} of {} surviving parts\n", format("verified_part_count"),
                      format("surviving_part_count"));
  return text + FormatCheckReport(report);
}

Json EncodeCheckReport(const history::CheckReport& check) {
  Json violations = Json::array();
  for (const history::Violation& violation : check.violations) {
    violations.push_back({{"promise", history::GetPromiseNumber(violation.kind)},
                          {"kind", history::GetViolationName(violation.kind)},
                          {"message", violation.message}});
  }
  return {{"event_count", check.event_count},
          {"operation_count", check.operation_count},
          {"unresolved_count", check.unresolved_count},
          {"inconclusive_name_count", check.inconclusive_name_count},
          {"violation_count", check.violation_count},
          {"violations", std::move(violations)}};
}

std::string FormatCheckReport(const Json& report) {
  std::string text;
  for (const Json& violation : report["violations"]) {
    text += fmt::format("promise {}, {}: {}\n", violation["promise"].dump(),
                        GetString(violation, "kind"), GetString(violation, "message"));
  }
  return text + fmt::format(
                    "history: {} operations, {} unresolved, {} inconclusive names, {} violations\n",
                    report["operation_count"].dump(), report["unresolved_count"].dump(),
                    report["inconclusive_name_count"].dump(), report["violation_count"].dump());
}

}  // namespace deed::bench
