#include "bench/bench.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <ctime>
#include <deque>
#include <future>
#include <random>
#include <thread>
#include <utility>

#include "base/errors.h"
#include "bench/put_probe.h"
#include "bench/worker.h"

namespace deed::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr double kPartsPerSecondPerThread = 2500;
constexpr double kMaxRateFactor = 100;
constexpr Duration kMaxLoadTime = std::chrono::hours(24);
constexpr Duration kPollInterval = 100ms;
// Lets all threads start before the first arrival.
constexpr Duration kStartDelay = 200ms;

double GetCpuSeconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

// Returns nullopt if `pids` is empty or one of the processes has ended.
std::optional<double> SumCpuSeconds(const std::vector<pid_t>& pids) {
  std::optional<double> sum;
  for (const pid_t pid : pids) {
    clockid_t clock{};
    timespec time{};
    if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0) {
      return std::nullopt;
    }
    sum = sum.value_or(0) + ToSeconds((time.tv_sec * 1s) + Duration(time.tv_nsec));
  }
  return sum;
}

uint64_t DrawSeed() {
  std::random_device device;
  return std::bit_cast<uint64_t>(std::array{device(), device()});
}

Status ValidateOptions(const BenchOptions& options) {
  if (options.node_urls.empty() || options.duration <= 0ms || options.request_timeout <= 0ms) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the node count, the duration and the request timeout must be positive");
  }
  if (options.warmup + options.duration > kMaxLoadTime) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the warm-up and the duration exceed {} s together", ToSeconds(kMaxLoadTime));
  }
  if (GetPeakFactor(options.rate_changes) > kMaxRateFactor) {
    return MakeError(StatusCode::kInvalidArgument, "the factor of a rate change exceeds {}",
                     kMaxRateFactor);
  }
  for (const size_t node : options.affected_nodes) {
    if (node >= options.node_urls.size()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the affected node {} must be below the node count, {}", node,
                       options.node_urls.size());
    }
  }
  return {};
}

Result<Schedule> CreateSchedule(const BenchOptions& options) {
  Duration delay = kStartDelay;
  if (options.start_time_ms > 0) {
    delay = std::chrono::milliseconds(options.start_time_ms) -
            std::chrono::system_clock::now().time_since_epoch();
    if (delay < 0ms || delay > kMaxLoadTime) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the start time is in {} s; it must be in 0 to {} s", ToSeconds(delay),
                       ToSeconds(kMaxLoadTime));
    }
  }
  const TimePoint load_start = Clock::now() + delay;
  const TimePoint load_end = load_start + options.warmup + options.duration;
  return Schedule{load_start, load_start + options.warmup, load_end,
                  load_end + options.settle_timeout / 2, load_end + options.settle_timeout};
}

Result<Shard> CreateShard(const BenchOptions& options) {
  const size_t node_count = options.node_urls.size();
  const size_t first = options.first_loaded_node;
  if (first >= node_count || options.loaded_node_count > node_count - first) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} loaded nodes from index {} exceed the cluster's {} nodes",
                     options.loaded_node_count, first, node_count);
  }
  Shard shard{first,
              options.loaded_node_count > 0 ? options.loaded_node_count : node_count - first};
  if (shard.node_count == node_count) {
    return shard;
  }
  if (options.workload.snapshots_per_second > 0 || options.workload.drops_per_second > 0) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "snapshots and drops affect all names, so they need a run that loads all nodes");
  }
  shard.name_prefix = fmt::format("{}.", first);
  return shard;
}

GeneratorOptions CreateGeneratorOptions(const BenchOptions& options, const Shard& shard,
                                        const Topology& topology) {
  const double share = topology.GetLoadShare();
  Workload workload = options.workload;
  workload.listings_per_second *= share;
  workload.schema_changes_per_second *= share;
  const double total_rate = options.parts_per_second > 0
                                ? options.parts_per_second
                                : options.workload.parts_per_second_per_node *
                                      static_cast<double>(options.node_urls.size());
  const double rate = total_rate * share;
  const size_t default_thread_count =
      std::min<size_t>(std::llround(std::ceil(rate * GetPeakFactor(options.rate_changes) /
                                              kPartsPerSecondPerThread)),
                       std::max(std::thread::hardware_concurrency(), 1U));
  return {.workload = workload,
          .parts_per_second = rate,
          .max_pending_count = options.max_pending_count,
          .max_pending_bytes = options.max_pending_bytes,
          .thread_count = options.thread_count > 0 ? options.thread_count : default_thread_count,
          .seed = options.seed + (shard.first_node << 32),
          .records_calls = options.records_calls,
          .data_seed = DrawSeed(),
          .rate_changes = options.rate_changes,
          .affected_nodes = options.affected_nodes};
}

Result<std::vector<std::string>> GetServerIds(const BenchOptions& options, Monitor& monitor) {
  std::vector<std::string> server_ids;
  for (const Result<NodeSample>& sample : monitor.SampleNodes(0, options.node_urls.size())) {
    if (!sample.ok()) {
      return AddContext(sample.status(),
                        "cannot get the status of " + options.node_urls[server_ids.size()]);
    }
    server_ids.push_back(sample->server_id);
  }
  return server_ids;
}

// Runs the phases of one benchmark on the calling thread.
class Run {
 public:
  Run(const RunPlan& plan, const std::vector<pid_t>& node_pids, Monitor& monitor,
      const std::function<bool()>& is_interrupted)
      : plan_(plan), node_pids_(node_pids), monitor_(monitor), is_interrupted_(is_interrupted) {
    for (size_t index = 0; index < plan.generator.thread_count; ++index) {
      workers_.emplace_back(plan, index);
    }
  }

  Status Execute(BenchResult& result) {
    std::vector<std::future<void>> loads = StartWorkers(&Worker::StartLoad);
    DEED_RETURN_IF_ERROR(ObserveLoad(result));
    DEED_RETURN_IF_ERROR(WaitForWorkers(loads));
    DEED_RETURN_IF_ERROR(WaitForWorkers(StartWorkers(&Worker::StartVerification)));
    for (Worker& worker : workers_) {
      result.statistics.Merge(worker.GetStatistics());
    }
    return {};
  }

 private:
  std::vector<std::future<void>> StartWorkers(std::future<void> (Worker::*start)()) {
    std::vector<std::future<void>> futures;
    for (Worker& worker : workers_) {
      futures.push_back((worker.*start)());
    }
    return futures;
  }

  Status CheckInterruption() const {
    return is_interrupted_() ? Status(StatusCode::kUnavailable, "interrupted by a signal")
                             : Status();
  }

  Status WaitForWorkers(const std::vector<std::future<void>>& futures) const {
    for (const std::future<void>& future : futures) {
      while (future.wait_for(kPollInterval) != std::future_status::ready) {
        DEED_RETURN_IF_ERROR(CheckInterruption());
      }
    }
    return {};
  }

  std::vector<Result<NodeSample>> SampleLoadedNodes() {
    return monitor_.SampleNodes(plan_.client.shard.first_node, plan_.client.shard.node_count);
  }

  Status ObserveLoad(BenchResult& result) {
    const Schedule& schedule = plan_.client.schedule;
    const size_t warmup_count = result.statistics.GetWarmupSecondCount();
    const TimePoint origin = schedule.measure_start - std::chrono::seconds(warmup_count);
    std::future<std::vector<Result<NodeSample>>> first_samples;
    std::optional<double> first_node_cpu_s;
    for (size_t second = 0; second <= result.statistics.GetSeconds().size(); ++second) {
      std::this_thread::sleep_until(
          std::min(origin + std::chrono::seconds(second), schedule.load_end));
      DEED_RETURN_IF_ERROR(CheckInterruption());
      result.store_samples.push_back(monitor_.SampleStore());
      if (second == warmup_count) {
        result.generator_cpu_s = -GetCpuSeconds();
        first_node_cpu_s = SumCpuSeconds(node_pids_);
        // A paused node must not delay the next sample of the store.
        first_samples = std::async(std::launch::async, [this] { return SampleLoadedNodes(); });
      }
    }
    result.generator_cpu_s += GetCpuSeconds();
    if (const std::optional<double> cpu_s = SumCpuSeconds(node_pids_); cpu_s && first_node_cpu_s) {
      result.node_cpu_s = *cpu_s - *first_node_cpu_s;
    }
    DEED_RETURN_IF_ERROR(monitor_.ClearFaults());
    const std::vector<Result<NodeSample>> after = SampleLoadedNodes();
    const std::vector<Result<NodeSample>> before = first_samples.get();
    for (size_t node = 0; node < after.size(); ++node) {
      if (after[node].ok()) {
        AddIncrease(before[node].ok() ? before[node]->counters : Counts(), after[node]->counters,
                    result.node_counters);
      }
    }
    return {};
  }

  const RunPlan& plan_;
  const std::vector<pid_t>& node_pids_;
  Monitor& monitor_;
  const std::function<bool()>& is_interrupted_;
  std::deque<Worker> workers_;
};

}  // namespace

Result<BenchResult> RunBench(const BenchOptions& options,
                             const std::function<bool()>& is_interrupted) {
  DEED_RETURN_IF_ERROR(ValidateOptions(options));
  DEED_ASSIGN_OR_RETURN(const Shard shard, CreateShard(options));
  const NodeAccess nodes{options.node_urls, options.token, options.node_ca_file};
  DEED_ASSIGN_OR_RETURN(const auto monitor, Monitor::Create(nodes, options.emulator));
  DEED_ASSIGN_OR_RETURN(std::vector<std::string> server_ids, GetServerIds(options, *monitor));
  DEED_RETURN_IF_ERROR(options.faults.empty() ? Status() : monitor->SetFaults(options.faults));
  // The checker requires namespaces that start empty.
  const std::string namespace_prefix = options.run_name.empty()
                                           ? fmt::format("bench_{:010x}.", DrawSeed() >> 24)
                                           : options.run_name + ".";
  Topology topology(options.workload, server_ids.size(), namespace_prefix, options.seed);
  topology.RestrictTargets(shard);
  const GeneratorOptions generator = CreateGeneratorOptions(options, shard, topology);
  std::unique_ptr<PutProbe> probe;
  if (options.probed_store) {
    DEED_ASSIGN_OR_RETURN(
        probe, PutProbe::Create(*options.probed_store, options.workload.part_median_bytes));
  }
  DEED_ASSIGN_OR_RETURN(const Schedule schedule, CreateSchedule(options));
  Recorder recorder(options.history_file);
  const RunPlan plan{
      .nodes = nodes,
      .client = {std::move(server_ids), schedule, options.request_timeout, recorder, shard,
                 options.workload.aligned_id_fraction, GetPartitionDelimiter(options.workload),
                 options.workload.manages_uploads != 0},
      .topology = std::move(topology),
      .generator = generator,
      .max_verified_part_count = options.max_verified_part_count,
      .verify_timeout = options.verify_timeout};
  BenchResult result{.namespace_prefix = namespace_prefix,
                     .node_count = options.node_urls.size(),
                     .thread_count = generator.thread_count,
                     .duration_s = ToSeconds(options.duration),
                     .statistics = Statistics(plan.client.schedule)};
  if (probe) {
    probe->Start(schedule, options.probe_puts_per_second);
  }
  DEED_RETURN_IF_ERROR(Run(plan, options.node_pids, *monitor, is_interrupted).Execute(result));
  if (probe) {
    result.statistics.Merge(probe->Finish());
  }
  const TimePoint check_start = Clock::now();
  result.check = recorder.Finish();
  result.check_s = ToSeconds(Clock::now() - check_start);
  return result;
}

bool IsSuccessful(const BenchResult& result) {
  return result.check.violation_count == 0 &&
         result.statistics.GetTotalCount(Counter::kUnresolved) == 0 &&
         result.statistics.GetTotalCount(Counter::kError) == 0;
}

}  // namespace deed::bench
