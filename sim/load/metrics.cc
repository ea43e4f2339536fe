#include "sim/load/metrics.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "base/errors.h"
#include "bench/prices.h"

namespace deed::sim::load {
namespace {

constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
constexpr double kRecoveredP99Ms = 300;
constexpr double kRecoveryTimeS = 10;
constexpr int kStepsPerSecond = 4;

std::span<const Sample> GetSamples(const Measurements& measurements, Period period) {
  return {std::ranges::lower_bound(measurements.samples, period.start_s, {}, &Sample::start_s),
          std::ranges::lower_bound(measurements.samples, period.end_s, {}, &Sample::start_s)};
}

double SelectPercentile(std::vector<double>& values, double fraction) {
  if (values.empty()) {
    return kNan;
  }
  const auto position =
      values.begin() + (std::lround(std::ceil(fraction * static_cast<double>(values.size()))) - 1);
  std::ranges::nth_element(values, position);
  return *position;
}

class MetricBuilder {
 public:
  MetricBuilder(const Parameters& parameters, const Measurements& measurements)
      : parameters_(parameters), measurements_(measurements) {}

  Metrics BuildMetrics() && {
    AddLatencies();
    AddProbes("first_commit", measurements_.commit_probes);
    AddProbes("first_resolve", measurements_.resolve_probes);
    AddRecovery();
    AddDrainRate();
    AddGoodput();
    AddRequests();
    AddCosts();
    AddReclamation();
    return std::move(metrics_);
  }

 private:
  double GetRate(const std::string& name, Period period) const {
    return GetTotalRate(measurements_, name, period);
  }
  double GetIncrease(const std::string& name) const {
    return std::round(GetRate(name, whole_) * whole_.end_s);
  }
  double GetGoodput(Period period) const {
    return GetEventRate(measurements_.commit_times_s, period);
  }
  double GetPerPart(const std::string& name, Period period) const {
    return GetRate(name, period) / GetGoodput(period);
  }
  double GetPublishP99(Period period, Callers callers = Callers::kHealthy) const {
    return GetPercentiles(measurements_, CallKind::kPublish, callers, period).p99_ms;
  }

  // Per million parts, without the GETs of file bytes for clients. A 5xx reply is free.
  double GetDollars(Period period) const {
    const auto get = [&](const std::string& name) { return GetPerPart(name, period); };
    const auto get_billed = [&](const std::string& method) {
      return get(method) - get("server_errors." + method);
    };
    const bench::ZonalUsage zonal{get("zonal_puts"), get("zonal_gets"), get("zonal_sent_bytes"),
                                  get("zonal_received_bytes")};
    const double client_reads =
        std::max(0.0, get("data.client_read_requests") - get("zonal.byte_reads"));
    return (bench::kDollarsPerMillionPuts * (get_billed("PUT") + get_billed("LIST"))) +
           (bench::kDollarsPerMillionGets * (get_billed("GET") - client_reads)) +
           zonal.GetDollarsPerMillion();
  }

  double GetWorstPublishP99(int window_s) const {
    double p99_ms = 0;
    for (int start_s = 0; start_s < parameters_.duration_s; start_s += window_s) {
      p99_ms = std::fmax(p99_ms, GetPublishP99({1.0 * start_s, 1.0 * start_s + window_s}));
    }
    return p99_ms;
  }

  void AddPercentiles(const std::string& prefix, CallKind kind, Callers callers) {
    const Percentiles percentiles = GetPercentiles(measurements_, kind, callers, whole_);
    metrics_[prefix + "_p50_ms"] = percentiles.p50_ms;
    metrics_[prefix + "_p99_ms"] = percentiles.p99_ms;
    metrics_[prefix + "_p999_ms"] = percentiles.p999_ms;
    metrics_[prefix + "_max_ms"] = percentiles.max_ms;
  }

  void AddLatencies() {
    double& max_latency_s = metrics_["max_latency_s"];
    for (size_t kind = 0; kind < kCallKindNames.size(); ++kind) {
      const std::string name(kCallKindNames[kind]);
      AddPercentiles(name, static_cast<CallKind>(kind), Callers::kHealthy);
      AddPercentiles("affected_" + name, static_cast<CallKind>(kind), Callers::kAffected);
      metrics_[name + "_p99_ratio"] =
          metrics_[name + "_p99_ms"] / GetPercentiles(measurements_, static_cast<CallKind>(kind),
                                                      Callers::kHealthy, {baseline_.start_s, -1})
                                           .p99_ms;
      max_latency_s = std::fmax(max_latency_s, metrics_[name + "_max_ms"] / 1000);
    }
    AddPercentiles("shared_publish", CallKind::kPublish, Callers::kHealthyInSharedTable);
    AddPercentiles("other_publish", CallKind::kPublish, Callers::kHealthyInOtherTables);
    metrics_["worst_window_p99_ms"] = GetWorstPublishP99(kWindowS);
    metrics_["worst_10_s_p99_ms"] = GetWorstPublishP99(10);
    metrics_["baseline_p99_ms"] = GetPublishP99({baseline_.start_s, -1});
    metrics_["failed_calls"] = static_cast<double>(
        std::ranges::count(GetSamples(measurements_, whole_), kInfinity, &Sample::latency_s));
    metrics_["other_shard_p99_ratio"] =
        GetPublishP99({0, kWindowS}, Callers::kHealthyInOtherShards) /
        GetPublishP99({baseline_.start_s, -1});
    metrics_["settled_publish_p99_ms"] = GetPublishP99(settled_);
    metrics_["final_p99_ms"] = GetPublishP99(final_);
    metrics_["final_affected_p99_ms"] = GetPublishP99(final_, Callers::kAffected);
  }

  void AddProbes(const std::string& prefix, const ProbeMap& probes) {
    std::vector<double> durations_s;
    for (const auto& [table, probe] : probes) {
      durations_s.push_back(probe.end_s - probe.start_s);
    }
    metrics_[prefix + "_tables"] = static_cast<double>(durations_s.size());
    metrics_[prefix + "_p50_s"] = SelectPercentile(durations_s, 0.5);
    metrics_[prefix + "_max_s"] = SelectPercentile(durations_s, 1);
  }

  // Unlike `recovery_s`, it has enough calls for a comparison with a run without the fault.
  void AddRecoveredP99(double start_s) {
    metrics_["recovered_p99_ms"] = GetPublishP99({start_s, start_s + 4 * kWindowS});
    metrics_["final_20_s_p99_ms"] = GetPublishP99({whole_.end_s - 4 * kWindowS, whole_.end_s});
  }

  void AddRecovery() {
    // The fault also delays the calls of the last second before it.
    const double max_p99_ms =
        std::fmax(kRecoveredP99Ms, 1.25 * GetPublishP99({baseline_.start_s, -1}));
    double& recovery_s = metrics_["recovery_s"] = kInfinity;
    for (int step = (parameters_.duration_s - kWindowS) * kStepsPerSecond; step >= 0; --step) {
      const double start_s = 1.0 * step / kStepsPerSecond;
      if (GetPublishP99({start_s, start_s + kWindowS}) > max_p99_ms) {
        break;
      }
      recovery_s = start_s;
    }
    AddRecoveredP99(fault_.end_s + kRecoveryTimeS);
    double& drain_s = metrics_["drain_s"];
    for (const Sample& sample : GetSamples(measurements_, fault_)) {
      drain_s = std::max(drain_s, sample.start_s + sample.latency_s - fault_.end_s);
    }
  }

  // Compares the rate at which the backlog of new parts ends with the rate that the links have left
  // beside the usual load, at the bytes per part of the warm-up.
  void AddDrainRate() {
    double backlog = 0;
    double drain_s = 0;
    for (const Sample& sample : GetSamples(measurements_, fault_)) {
      if (const double excess_s = sample.start_s + sample.latency_s - fault_.end_s;
          sample.kind == CallKind::kPublish && excess_s > 0) {
        ++backlog;
        drain_s = std::max(drain_s, excess_s);
      }
    }
    const double bytes_per_part =
        GetPerPart("uploaded_bytes", baseline_) + GetPerPart("peer.sent_bytes", baseline_);
    const double spare_rate = metrics_["link_bytes_per_s"] / bytes_per_part - parameters_.GetRate();
    metrics_["drain_rate_fraction"] = backlog / drain_s / spare_rate;
  }

  void AddGoodput() {
    metrics_["offered_per_s"] = GetEventRate(measurements_.arrival_times_s, whole_);
    metrics_["goodput_per_s"] = GetGoodput(whole_);
    metrics_["goodput_fraction"] = metrics_["goodput_per_s"] / metrics_["offered_per_s"];
    double& full_rate_s = metrics_["full_rate_s"] = kInfinity;
    for (int step = (parameters_.duration_s - 1) * kStepsPerSecond; step >= 0; --step) {
      const double start_s = 1.0 * step / kStepsPerSecond;
      full_rate_s =
          GetGoodput({start_s, start_s + 1}) >= parameters_.GetRate() ? start_s : full_rate_s;
    }
    if (parameters_.capacity_fraction == 0) {
      return;
    }
    const double capacity = metrics_["capacity_per_s"] =
        parameters_.GetRate() / parameters_.capacity_fraction;
    double& min_fraction = metrics_["worst_window_capacity_fraction"] = kInfinity;
    for (int start_s = 0; start_s < parameters_.GetFaultEndS(); start_s += kWindowS) {
      const Period window{1.0 * start_s, 1.0 * start_s + kWindowS};
      // The capacity includes the merges, so a new part counts only if one is merged too.
      const double merge_rate = parameters_.workload.merge_source_count == 0
                                    ? kInfinity
                                    : GetEventRate(measurements_.merge_times_s, window);
      min_fraction = std::min(min_fraction, std::min(GetGoodput(window), merge_rate) / capacity);
    }
    const double backlog =
        fault_.end_s *
        std::max(0.0, GetEventRate(measurements_.arrival_times_s, fault_) - capacity);
    AddRecoveredP99(fault_.end_s + backlog / (capacity - parameters_.GetRate()) + kWindowS);
  }

  void AddRequests() {
    for (const auto& [name, total] : measurements_.totals.at(0)) {
      metrics_[name + "/s"] = GetRate(name, whole_);
    }
    metrics_["seals"] = GetIncrease("sealed_logs");
    metrics_["seal_objects"] = GetIncrease("log.seals_created");
    metrics_["leader_moves"] = GetIncrease("node.terms_bound");
    metrics_["reshard_steps"] = GetIncrease("shard.splits") + GetIncrease("shard.joins");
    metrics_["failed_reshards"] = GetIncrease("shard.failed_reshards");
    metrics_["write_limit_ratio"] =
        GetRate("writes", fault_) / parameters_.ScaleLimit(parameters_.bucket_writes_per_second);
    metrics_["read_limit_ratio"] =
        GetRate("reads", fault_) / parameters_.ScaleLimit(parameters_.bucket_reads_per_second);
    metrics_["settled_write_limit_ratio"] =
        GetRate("writes", settled_) / parameters_.ScaleLimit(parameters_.bucket_writes_per_second);
    metrics_["settled_read_limit_ratio"] =
        GetRate("reads", settled_) / parameters_.ScaleLimit(parameters_.bucket_reads_per_second);
    double& request_ratio = metrics_["worst_window_request_ratio"];
    for (int end_s = kWindowS; end_s <= parameters_.duration_s; ++end_s) {
      request_ratio =
          std::max(request_ratio, GetRate("requests", {1.0 * end_s - kWindowS, 1.0 * end_s}) /
                                      GetRate("requests", baseline_));
    }
    // The work for each offered part during the fault, relative to the warm-up.
    const double load_ratio = GetEventRate(measurements_.arrival_times_s, fault_) /
                              GetEventRate(measurements_.arrival_times_s, baseline_);
    for (const std::string name : {"requests", "peer_calls", "cpu_us", "uploaded_bytes"}) {
      metrics_["fault_" + name + "_ratio"] =
          GetRate(name, fault_) / GetRate(name, baseline_) / load_ratio;
    }
    metrics_["degradations"] = GetIncrease("node.degradations");
    metrics_["extra_requests_per_node"] =
        (GetRate("requests", whole_) - GetRate("requests", baseline_)) * whole_.end_s /
        static_cast<double>(parameters_.node_count);
  }

  void AddCosts() {
    metrics_["dollars"] = GetDollars(whole_);
    metrics_["uploaded_kb_per_part"] = GetPerPart("uploaded_bytes", whole_) / 1000;
    metrics_["cross_zone_kb_per_part"] = GetPerPart("cross_zone_bytes", whole_) / 1000;
    metrics_["dollars_with_transfer"] =
        metrics_["dollars"] + bench::kDollarsPerCrossZoneGb * metrics_["cross_zone_kb_per_part"];
    metrics_["cpu_us_per_part"] = GetPerPart("cpu_us", whole_);
    metrics_["final_dollars_ratio"] = GetDollars(final_) / GetDollars(baseline_);
    metrics_["final_peer_calls_ratio"] =
        GetPerPart("peer_calls", final_) / GetPerPart("peer_calls", baseline_);
    metrics_["baseline_checkpoint_bytes_per_s"] = GetRate("checkpoint_bytes", baseline_);
  }

  void AddReclamation() {
    metrics_["collector_rounds"] = GetIncrease("gc.rounds");
    metrics_["deleted_objects"] = GetIncrease("gc.deleted_objects");
    metrics_["stored_bytes_ratio"] =
        measurements_.totals.at(parameters_.duration_s).at("stored_bytes") /
        measurements_.totals.at(0).at("stored_bytes");
    metrics_["stored_objects_ratio"] =
        measurements_.totals.at(parameters_.duration_s).at("stored_objects") /
        measurements_.totals.at(0).at("stored_objects");
    int max_gap_s = 0;
    for (int end_s = 1, gap_s = 0; end_s <= parameters_.duration_s; ++end_s) {
      gap_s = GetRate("gc.deleted_objects", {end_s - 1.0, 1.0 * end_s}) > 0 ? 0 : gap_s + 1;
      max_gap_s = std::max(max_gap_s, gap_s);
    }
    metrics_["deletion_gap_intervals"] = 1.0 * max_gap_s * 1s / parameters_.collector.interval;
  }

  const Parameters& parameters_;
  const Measurements& measurements_;
  const Period baseline_{std::ceil(-parameters_.warmup_s / 2.0), 0};
  const Period whole_{0, 1.0 * parameters_.duration_s};
  const Period fault_{0, 1.0 * parameters_.GetFaultEndS()};
  const Period settled_{std::floor(whole_.end_s / 4), whole_.end_s};
  const Period final_{whole_.end_s - kWindowS, whole_.end_s};
  Metrics metrics_ = measurements_.values;
};

}  // namespace

Percentiles GetPercentiles(const Measurements& measurements, CallKind kind, Callers callers,
                           Period period) {
  std::vector<double> latencies_ms;
  for (const Sample& sample : GetSamples(measurements, period)) {
    if (sample.kind == kind &&
        (sample.is_shared_table || callers != Callers::kHealthyInSharedTable) &&
        (!sample.is_shared_table || callers != Callers::kHealthyInOtherTables) &&
        (!sample.is_affected_shard || callers != Callers::kHealthyInOtherShards) &&
        measurements.affected_nodes.contains(sample.caller) == (callers == Callers::kAffected)) {
      latencies_ms.push_back(sample.latency_s * 1000);
    }
  }
  return {SelectPercentile(latencies_ms, 0.5), SelectPercentile(latencies_ms, 0.99),
          SelectPercentile(latencies_ms, 0.999), SelectPercentile(latencies_ms, 1)};
}

double GetEventRate(const std::vector<double>& times_s, Period period) {
  const auto count = std::ranges::lower_bound(times_s, period.end_s) -
                     std::ranges::lower_bound(times_s, period.start_s);
  return static_cast<double>(count) / (period.end_s - period.start_s);
}

double GetTotalRate(const Measurements& measurements, const std::string& name, Period period) {
  const auto get_total = [&](double time_s) {
    const Metrics& totals = measurements.totals.at(static_cast<int>(time_s));
    if (!totals.contains(name)) {
      AbortOnFailedCheck(fmt::format("no counter is named {}", name).c_str(), __FILE__, __LINE__);
    }
    return totals.at(name);
  };
  return (get_total(period.end_s) - get_total(period.start_s)) / (period.end_s - period.start_s);
}

Metrics ComputeMetrics(const Parameters& parameters, const Measurements& measurements) {
  return MetricBuilder(parameters, measurements).BuildMetrics();
}

}  // namespace deed::sim::load
