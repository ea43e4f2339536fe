#include "sim/load/generator.h"

#include <fmt/core.h>

#include <cmath>
#include <random>
#include <utility>

#include "base/bytes.h"
#include "catalog/shard_map.h"
#include "runtime/combinators.h"

namespace deed::sim::load {
namespace {

constexpr double kStandardNormalP99 = 2.3263;
// Further arrivals are shed, which bounds the memory and the run time of a collapse.
constexpr size_t kMaxPendingCallsPerNode = 10'000;
constexpr size_t kPartsPerFillTransaction = 500;
constexpr double kSmallPartBytes = 80;

template <typename T>
Task<> DiscardResult(Task<T> task) {
  std::ignore = co_await task;
}

}  // namespace

Generator::Generator(const Parameters& parameters, Fleet& fleet, Client& client,
                     Measurements& measurements)
    : parameters_(parameters),
      runtime_(fleet.runtime()),
      client_(client),
      measurements_(measurements),
      payloads_(workload_.files_per_part, fleet.cluster().scheduler().CreateRandom()) {}

Task<> Generator::FillTable(std::string table, size_t part_count, size_t max_call_count) {
  Operation operation;
  for (size_t index = 1; index <= part_count; ++index) {
    // Shared payloads would make the table's snapshot compress far better than a real one.
    operation.mutations.emplace_back(
        Put{table, fmt::format("part_{}", index), payloads_.CreatePayload(kSmallPartBytes).upload});
    if (index == part_count || index % kPartsPerFillTransaction == 0) {
      co_await calls_.Join(max_call_count);
      calls_.Spawn(DiscardResult(client_.Commit(std::exchange(operation, {}))));
    }
  }
}

Task<> Generator::FillTables() {
  const size_t part_count = parameters_.parts_per_extra_table;
  const size_t max_call_count = part_count < kPartsPerFillTransaction ? 200 : 10;
  co_await FillTable(kSharedTableName, parameters_.initial_shared_part_count, 10);
  for (size_t table_index = 0; table_index < parameters_.extra_table_count; ++table_index) {
    co_await FillTable(kExtraTablePrefix + std::to_string(table_index), part_count, max_call_count);
  }
  co_await calls_.Join();
  for (size_t table_index = 0; table_index < parameters_.dropped_table_count; ++table_index) {
    co_await calls_.Join(max_call_count);
    calls_.Spawn(DiscardResult(
        client_.Commit({.mutations = {Drop{kExtraTablePrefix + std::to_string(table_index), "",
                                           /*is_permanent=*/true}}})));
  }
  if (workload_.guarded_insert_fraction > 0 || workload_.uses_properties != 0) {
    for (const bench::TableIndex table : topology_.GetWrittenTables(workload_)) {
      calls_.Spawn(WriteSchema({table, topology_.GetFirstWriter(table)}));
    }
  }
  co_await calls_.Join();
}

Task<> Generator::RunLoad(TimePoint end_time) {
  end_time_ = end_time;
  for (size_t index = 0; index < parameters_.caller_count; ++index) {
    calls_.Spawn(RunClosedLoop());
  }
  if (workload_.schema_changes_per_second > 0) {
    calls_.Spawn(ChangeSchemas());
  }
  if (parameters_.caller_count == 0) {
    co_await RunArrivals();
  }
  co_await calls_.Join();
  co_await expirations_.Join();
}

void Generator::ProbeCommit(const std::string& table, size_t caller) {
  measurements_.commit_probes[table] = {.start_s = measurements_.ToSeconds(runtime_.GetTime())};
  const Put put{table, fmt::format("probe_{}", ++name_count_),
                payloads_.GetSharedPayload(kSmallPartBytes).upload};
  calls_.Spawn(DiscardResult(client_.Commit({.caller = caller, .mutations = {put}})));
}

void Generator::ProbeResolve(const std::string& table, size_t caller) {
  measurements_.resolve_probes[table] = {.start_s = measurements_.ToSeconds(runtime_.GetTime())};
  calls_.Spawn(DiscardResult(client_.Resolve(caller, table, "absent")));
}

void Generator::ListWrittenTables(size_t caller) {
  bench::Topology topology = topology_;
  topology.RestrictTargets({.first_node = caller, .node_count = 1});
  for (const bench::TableIndex table : topology.GetWrittenTables(workload_)) {
    calls_.Spawn(ListTable({table, bench::NodeIndex{caller}}));
  }
}

Task<> Generator::ListTable(bench::Target target) {
  const TimePoint start_time = runtime_.GetTime();
  const Status status =
      co_await client_.List(std::to_underlying(target.node), topology_.GetNamespace(target.table));
  RecordSample(CallKind::kListing, target, start_time, status.ok());
}

Task<> Generator::RunArrivals() {
  const TimePoint start_time = runtime_.GetTime();
  const Duration ramp_duration = parameters_.ramp_s * 1s;
  while (true) {
    const double gap_s =
        std::exponential_distribution(parameters_.GetRate() * rate_factor_)(arrival_random_);
    co_await SleepUntil(
        std::min(end_time_, runtime_.GetTime() + duration_cast<Duration>(1s * gap_s)));
    if (runtime_.GetTime() >= end_time_) {
      co_return;
    }
    if (const Duration elapsed = runtime_.GetTime() - start_time;
        elapsed < ramp_duration &&
        !arrival_random_.DrawBool(std::pow(1.0 * elapsed / ramp_duration, 2))) {
      continue;
    }
    const bench::Target target = topology_.GetTarget(arrival_random_.DrawFraction());
    if (shared_rate_factor_ > 1 && target.table != bench::kSharedTable &&
        !arrival_random_.DrawBool(1 / shared_rate_factor_)) {
      continue;
    }
    if (std::ranges::count(lost_callers_, std::to_underlying(target.node)) > 0) {
      continue;
    }
    measurements_.arrival_times_s.push_back(measurements_.ToSeconds(runtime_.GetTime()));
    if (calls_.size() < kMaxPendingCallsPerNode * parameters_.node_count) {
      calls_.Spawn(PublishNewPart(target));
    } else {
      RecordSample(CallKind::kPublish, target, runtime_.GetTime(), /*is_success=*/false);
    }
  }
}

Task<> Generator::RunClosedLoop() {
  const bench::Target target = topology_.GetTarget(arrival_random_.DrawFraction());
  while (runtime_.GetTime() < end_time_) {
    measurements_.arrival_times_s.push_back(measurements_.ToSeconds(runtime_.GetTime()));
    co_await PublishNewPart(target);
  }
}

Generator::GeneratedPart Generator::CreatePart(bench::Target target, const std::string& partition,
                                               std::string_view name_prefix, double size) {
  return {target,
          {topology_.GetNamespace(target.table),
           fmt::format("{}{}{}", partition, name_prefix, ++name_count_), ""},
          &payloads_.GetSharedPayload(size),
          partition,
          ""};
}

Operation Generator::CreatePut(const GeneratedPart& part) {
  Operation operation{.caller = std::to_underlying(part.target.node),
                      .payload_bytes = part.payload->size};
  operation.mutations.emplace_back(Put{part.id.namespace_name, part.id.name, part.payload->upload});
  return operation;
}

Task<> Generator::PublishNewPart(bench::Target target) {
  const double log_median = std::log(workload_.part_median_bytes);
  std::lognormal_distribution sizes(
      log_median, (std::log(workload_.part_p99_bytes) - log_median) / kStandardNormalP99);
  const std::string partition = bench::DrawPartitionPrefix(workload_, arrival_random_);
  GeneratedPart part = CreatePart(target, partition, "all_", sizes(arrival_random_));
  std::string rival_name = part.id.name;
  if (arrival_random_.DrawBoolIfEnabled(workload_.guarded_insert_fraction)) {
    part.marker_name = fmt::format("{}marker_{}", partition, name_count_);
    rival_name += "_duplicate";  // Only the marker can refuse one of the two.
  }
  std::optional<Future<std::string>> rival_version;
  if (arrival_random_.DrawBool(workload_.race_fraction)) {
    GeneratedPart rival = part;
    rival.id.name = rival_name;
    rival.target.node = topology_.DrawOtherWriter(target, arrival_random_);
    rival_version = SpawnFuture(calls_, PublishPart(std::move(rival), /*is_race=*/true));
  }
  part.id.version = co_await PublishPart(part, rival_version.has_value());
  if (rival_version) {
    if (std::string version = co_await rival_version->Take(); !version.empty()) {
      part.id = {part.id.namespace_name, std::move(rival_name), std::move(version)};
    }
  }
  if (part.id.version.empty()) {
    co_return;
  }
  SampleReadBack(part);
  if (parameters_.rename_fraction > 0 && random_.DrawBool(parameters_.rename_fraction)) {
    calls_.Spawn(MovePart(std::move(part)));
  } else if (workload_.merge_source_count > 0 && runtime_.GetTime() < end_time_) {
    std::vector<GeneratedPart>& queue = merge_queues_[{target.table, partition}];
    queue.push_back(std::move(part));
    if (queue.size() == workload_.merge_source_count) {
      calls_.Spawn(MergeParts(std::exchange(queue, {})));
    }
  }
}

Task<std::string> Generator::PublishPart(GeneratedPart part, bool is_race) {
  const TimePoint start_time = runtime_.GetTime();
  Operation operation = CreatePut(part);
  operation.is_race = is_race;
  Outcome outcome = co_await (part.marker_name.empty() ? client_.Commit(std::move(operation))
                                                       : InsertGuarded(std::move(operation), part));
  RecordSample(CallKind::kPublish, part.target, start_time,
               outcome.kind != OutcomeKind::kUnresolved);
  const pb::ShardMap& map = measurements_.shared_map;
  measurements_.samples.back().is_affected_shard =
      part.target.table == bench::kSharedTable &&
      measurements_.affected_shards.contains(
          GetShardOfName(map, GetCurrentGeneration(map), part.id.name));
  if (outcome.kind != OutcomeKind::kCommitted) {
    co_return "";
  }
  measurements_.commit_times_s.push_back(measurements_.ToSeconds(runtime_.GetTime()));
  co_return std::move(outcome.parts.at(0).version);
}

Task<> Generator::MergeParts(std::vector<GeneratedPart> sources) {
  const TimePoint start_time = runtime_.GetTime();
  double size = 0;
  for (const GeneratedPart& source : sources) {
    size += static_cast<double>(source.payload->size);
  }
  GeneratedPart output =
      CreatePart(sources.back().target, sources.back().partition, "merged_", size);
  Operation operation = CreatePut(output);
  std::get<Put>(operation.mutations.front()).is_background = workload_.marks_merges != 0;
  if (random_.DrawBool(workload_.merge_rename_fraction)) {
    std::get<Put>(operation.mutations.front()).name.insert(output.partition.size(), "tmp_");
    const Outcome outcome = co_await client_.Commit(operation);
    if (outcome.kind != OutcomeKind::kCommitted) {
      RecordSample(CallKind::kMerge, output.target, start_time, /*is_success=*/false);
      co_return;
    }
    const BoundName& temporary = outcome.parts.at(0);
    operation.mutations = {
        Rename{temporary.namespace_name, temporary.name, output.id.name, "", temporary.version}};
    operation.payload_bytes = 0;
  }
  for (const GeneratedPart& source : sources) {
    operation.mutations.emplace_back(
        Remove{source.id.namespace_name, source.id.name, source.id.version});
  }
  const TimePoint transaction_start_time = runtime_.GetTime();
  const Outcome outcome = co_await client_.Commit(std::move(operation));
  RecordSample(CallKind::kMergeTransaction, output.target, transaction_start_time,
               outcome.kind == OutcomeKind::kCommitted);
  RecordSample(CallKind::kMerge, output.target, start_time,
               outcome.kind == OutcomeKind::kCommitted);
  if (outcome.kind == OutcomeKind::kCommitted) {
    std::vector<double>& times_s = measurements_.merge_times_s;
    times_s.resize(times_s.size() + sources.size(), measurements_.ToSeconds(runtime_.GetTime()));
    output.id = outcome.parts.at(0);
    SampleReadBack(output);
    if (workload_.lifetime_s > 0) {
      expirations_.Spawn(ExpirePart(std::move(output)));
    }
  }
}

Task<> Generator::MovePart(GeneratedPart part) {
  const TimePoint start_time = runtime_.GetTime();
  const Rename rename{part.id.namespace_name, part.id.name, "moved_" + part.id.name,
                      topology_.GetNamespace(topology_.DrawPrivateTarget(random_).table),
                      part.id.version};
  const Outcome outcome = co_await client_.Commit(
      {.caller = std::to_underlying(part.target.node), .mutations = {rename}});
  RecordSample(CallKind::kRename, part.target, start_time, outcome.kind == OutcomeKind::kCommitted);
}

Task<> Generator::ExpirePart(GeneratedPart part) {
  const TimePoint time = runtime_.GetTime() + duration_cast<Duration>(1s * workload_.lifetime_s);
  if (time < end_time_) {
    co_await SleepUntil(time);
    std::ignore = co_await client_.Commit(
        {.caller = std::to_underlying(part.target.node),
         .mutations = {Remove{part.id.namespace_name, part.id.name, part.id.version}}});
  }
}

void Generator::SampleReadBack(const GeneratedPart& part) {
  if (random_.DrawBool(workload_.read_back_fraction) && runtime_.GetTime() < end_time_) {
    calls_.Spawn(ReadBack(part));
  }
}

Task<> Generator::ReadBack(GeneratedPart part) {
  part.target.node = topology_.DrawOtherNode(part.target.node, random_);
  const size_t caller = std::to_underlying(part.target.node);
  TimePoint start_time = runtime_.GetTime();
  Result<Part> resolved = co_await client_.Resolve(caller, part.id.namespace_name, part.id.name);
  RecordSample(CallKind::kResolve, part.target, start_time, !IsTransient(resolved.code()));
  if (resolved.code() == StatusCode::kNotFound) {
    client_.ledger().CheckResolve(part.id, std::nullopt);
  } else if (resolved.ok()) {
    client_.ledger().CheckResolve(part.id, resolved->info.version);
    start_time = runtime_.GetTime();
    const Status status = co_await client_.Read(caller, *std::move(resolved));
    RecordSample(CallKind::kRead, part.target, start_time, !IsTransient(status.code()));
  }
}

void Generator::RecordSample(CallKind kind, bench::Target target, TimePoint start_time,
                             bool is_success) {
  const double start_s = measurements_.ToSeconds(start_time);
  measurements_.samples.push_back(
      {.start_s = start_s,
       .latency_s = is_success ? measurements_.ToSeconds(runtime_.GetTime()) - start_s : kInfinity,
       .caller = static_cast<uint32_t>(target.node),
       .kind = kind,
       .is_shared_table = target.table == bench::kSharedTable});
}

}  // namespace deed::sim::load
