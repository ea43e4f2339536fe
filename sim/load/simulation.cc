#include "sim/load/simulation.h"

#include <algorithm>
#include <utility>

#include "sim/load/faults.h"
#include "sim/load/metrics.h"
#include "sim/load/table_readers.h"

namespace deed::sim::load {
namespace {

// Keeps a node's core busy, with a latency far below the request timeout.
constexpr double kSaturatingCallersPerCore = 1200;

class Simulation {
 public:
  explicit Simulation(RunResult& result) : result_(result) {}

  void Run() { fleet_.runtime().Run(RunPhases(), std::chrono::days(7)); }

 private:
  Task<> RunPhases() {
    TaskScope scope(fleet_.runtime());
    co_await fleet_.StartNode(0);  // Creates the pool.
    for (size_t index = 1; index < fleet_.size(); ++index) {
      scope.Spawn(fleet_.StartNode(index));
    }
    co_await scope.Join();
    co_await generator_.FillTables();

    measurements_.origin = fleet_.runtime().GetTime() + parameters_.warmup_s * 1s;
    const TimePoint end_time = measurements_.origin + parameters_.duration_s * 1s;
    client_.SetRetryDeadline(end_time + parameters_.settle_timeout_s * 1s);
    scope.Spawn(generator_.RunLoad(end_time));
    readers_.Start(end_time);
    co_await RecordTotals(-parameters_.warmup_s, 0);
    RecordInitialState();
    scope.Spawn(InjectFault(parameters_, fleet_, generator_, measurements_));
    co_await RecordTotals(1, parameters_.duration_s);
    RecordFinalState();
    co_await scope.Join();

    co_await readers_.Finish();
    co_await client_.VerifyTables();
    result_.violations = client_.ledger().violations();
  }

  Task<> RecordTotals(int first_time_s, int last_time_s) {
    for (int time_s = first_time_s; time_s <= last_time_s; ++time_s) {
      co_await SleepUntil(measurements_.origin + time_s * 1s);
      measurements_.totals[time_s] = fleet_.GetTotals();
    }
  }

  double CountSharedShards() const {
    return std::max<double>(1, fleet_.FindSharedShardLeaders().size());
  }

  void RecordInitialState() {
    fleet_.meter().ResetPeaks();
    measurements_.values["initial_shared_shards"] = CountSharedShards();
    double& led_count = measurements_.values["led_extra_tables"];
    for (size_t index = 0; index < fleet_.size(); ++index) {
      for (const std::string& table : fleet_.ListLedTables(index)) {
        led_count += table.starts_with(kExtraTablePrefix) ? 1 : 0;
      }
    }
  }

  void RecordFinalState() {
    const StoreMeter& meter = fleet_.meter();
    Metrics& values = measurements_.values;
    result_.hottest_key = meter.peaks().hottest_key;
    values["hottest_key_requests_per_s"] = meter.peaks().hottest_key_request_count;
    values["binding_reads_per_s"] = meter.peaks().binding_read_count;
    values["active_logs"] = static_cast<double>(
        meter.CountLogsWrittenSince(fleet_.runtime().GetTime() - kWindowS * 1s));
    values["shared_shards"] = CountSharedShards();
    const size_t link_count =
        parameters_.has_shared_links ? fleet_.GetMachine(fleet_.size() - 1) + 1 : fleet_.size();
    values["link_bytes_per_s"] =
        static_cast<double>(link_count) * parameters_.link_mib_per_second * kBytesPerMib;
    values["max_pending_mib"] = static_cast<double>(fleet_.max_pending_bytes()) / kBytesPerMib;
  }

  RunResult& result_;
  const Parameters& parameters_ = result_.parameters;
  Measurements& measurements_ = result_.measurements;
  Fleet fleet_{parameters_};
  Client client_{parameters_, fleet_, measurements_};
  Generator generator_{parameters_, fleet_, client_, measurements_};
  TableReaders readers_{parameters_, fleet_, client_, measurements_};
};

// Returns the parts per second that the healthy fleet commits in a closed loop.
double MeasureCapacity(Parameters parameters) {
  parameters.capacity_fraction = 0;
  parameters.caller_count =
      static_cast<size_t>(kSaturatingCallersPerCore * static_cast<double>(parameters.node_count) /
                          parameters.cpu_slowdown) +
      1;
  parameters.fault = "none";
  parameters.warmup_s = kWindowS;
  parameters.duration_s = 2 * kWindowS;
  return RunSimulation(std::move(parameters)).metrics.at("goodput_per_s");
}

}  // namespace

RunResult RunSimulation(Parameters parameters) {
  if (parameters.capacity_fraction > 0) {
    parameters.parts_per_second = parameters.capacity_fraction * MeasureCapacity(parameters);
  }
  RunResult result{.parameters = std::move(parameters)};
  Simulation(result).Run();
  std::ranges::sort(result.measurements.samples, {}, &Sample::start_s);
  result.metrics = ComputeMetrics(result.parameters, result.measurements);
  return result;
}

}  // namespace deed::sim::load
