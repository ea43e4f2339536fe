#include "bench/generator.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <random>
#include <utility>

#include "runtime/combinators.h"

namespace deed::bench {
namespace {

using history::MutationType;

constexpr double kNormalQuantile99 = 2.3263;
// The lognormal tail is cut at this multiple of the p99, which 1 in 100,000 reference parts
// reaches.
constexpr double kMaxSizeOverP99 = 16;
constexpr size_t kRecentLargeSpecCount = 16;

}  // namespace

double GetPeakFactor(const std::vector<RateChange>& rate_changes) {
  double factor = 1;
  for (const RateChange& change : rate_changes) {
    factor = std::max(factor, change.factor);
  }
  return factor;
}

Generator::Generator(Client& client, const Topology& topology, const GeneratorOptions& options,
                     size_t thread_index)
    : client_(client),
      loop_(client.GetLoop()),
      statistics_(client.GetStatistics()),
      topology_(topology),
      options_(options),
      workload_(options.workload),
      thread_index_(thread_index),
      random_(CombineSeeds(options.seed, thread_index)),
      data_random_(CombineSeeds(options.data_seed, thread_index)),
      operations_(loop_) {}

Task<> Generator::Run() {
  TaskScope sources(loop_);
  sources.Spawn(RunArrivals(options_.parts_per_second, &Generator::PublishNewPart));
  sources.Spawn(RunArrivals(workload_.listings_per_second, &Generator::ListTable));
  sources.Spawn(RunArrivals(workload_.snapshots_per_second, &Generator::SnapshotTable));
  sources.Spawn(RunArrivals(workload_.drops_per_second, &Generator::DropTable));
  if (workload_.schema_changes_per_second > 0) {  // Each source advances `random_`.
    sources.Spawn(RunArrivals(workload_.schema_changes_per_second, &Generator::ChangeSchema));
  }
  sources.Spawn(RemoveExpiredParts());
  co_await sources.Join();
  co_await SleepUntil(client_.GetSchedule().load_end);
  co_await operations_.Join();
}

Task<> Generator::RunArrivals(double total_per_second,
                              Task<> (Generator::*run_arrival)(TimePoint)) {
  const Schedule& schedule = client_.GetSchedule();
  // A changing rate is a random subset of the arrivals at the peak rate.
  const bool is_thinned =
      run_arrival == &Generator::PublishNewPart && !options_.rate_changes.empty();
  const double peak_factor = is_thinned ? GetPeakFactor(options_.rate_changes) : 1;
  const double mean_gap_s =
      static_cast<double>(options_.thread_count) / (total_per_second * peak_factor);
  Random random(random_());
  for (double elapsed_s = 0;;) {
    elapsed_s += mean_gap_s * std::exponential_distribution()(random);
    if (!(elapsed_s < ToSeconds(schedule.load_end - schedule.load_start))) {
      co_return;
    }
    const TimePoint scheduled_start = schedule.load_start + FromSeconds(elapsed_s);
    if (is_thinned && !random.DrawBool(GetRateFactor(scheduled_start) / peak_factor)) {
      continue;
    }
    if (scheduled_start > loop_.GetTime()) {
      co_await SleepUntil(scheduled_start);
    }
    if (run_arrival == &Generator::PublishNewPart) {
      statistics_.Count(Counter::kOfferedPart);
    }
    if (operations_.size() * options_.thread_count < options_.max_pending_count &&
        pending_bytes_ * options_.thread_count < options_.max_pending_bytes) {
      operations_.Spawn((this->*run_arrival)(scheduled_start));
    } else {
      statistics_.Count(Counter::kShed);
    }
  }
}

double Generator::GetRateFactor(TimePoint time) const {
  const double time_s = ToSeconds(time - client_.GetSchedule().measure_start);
  for (const RateChange& change : options_.rate_changes) {
    if (change.start_s <= time_s && time_s < change.start_s + change.duration_s) {
      return change.factor;
    }
  }
  return 1;
}

Task<> Generator::PublishNewPart(TimePoint scheduled_start) {
  const double position = (static_cast<double>(thread_index_) + random_.DrawFraction()) /
                          static_cast<double>(options_.thread_count);
  const bool is_large = random_.DrawBool(workload_.large_part_fraction);
  const std::string partition = DrawPartitionPrefix(workload_, random_);
  if (workload_.uses_properties != 0) {  // The delimiter must be set before the table is split.
    co_await GetSchemaVersion(topology_.GetTarget(position), "");
  }
  std::optional<Part> part = co_await PublishAndMeasure(
      {.target = topology_.GetTarget(position),
       .name = CreateName("all", partition),
       .spec = is_large ? DrawLargeSpec() : DrawSmallSpec(),
       .partition = partition,
       .marker_name = random_.DrawBoolIfEnabled(workload_.guarded_insert_fraction)
                          ? CreateName("marker", partition)
                          : ""},
      scheduled_start);
  if (!part) {
    co_return;
  }
  statistics_.Count(Counter::kCommittedPart);
  statistics_.Count(Counter::kCommittedByte, part->spec.size);
  SampleReadBack(*part);
  co_await ApplyOptionalOperations(*part);
  if (is_large || workload_.merge_source_count == 0) {
    QueueForExpiry(*std::move(part));
  } else {
    QueueForMerge(*std::move(part));
  }
}

// Returns the part as its winner committed it. Racers send identical bytes, the harder case.
// Guarded inserts race with different names, so that only their marker can refuse one.
Task<std::optional<Generator::Part>> Generator::PublishAndMeasure(Part part,
                                                                  TimePoint scheduled_start) {
  Operation operation = co_await CreatePut(part);
  if (part.spec.size <= kMaxSmallPartBytes) {
    statistics_.RecordLatency(Latency::kGeneratorLag, scheduled_start);
  }
  if (!random_.DrawBool(workload_.race_fraction)) {
    co_return co_await PublishOnNode(std::move(part), std::move(operation), scheduled_start);
  }
  Part second_part = part;
  second_part.target.node = topology_.DrawOtherWriter(part.target, random_);
  Operation second_operation = operation;
  if (!part.marker_name.empty()) {
    second_operation.mutations[0].name = second_part.name = CreateName("all", part.partition);
  }
  TaskScope scope(loop_);
  const auto second_publish = SpawnFuture(
      scope, PublishOnNode(std::move(second_part), std::move(second_operation), scheduled_start));
  std::optional<Part> result =
      co_await PublishOnNode(std::move(part), std::move(operation), scheduled_start);
  std::optional<Part> second_result = co_await second_publish.Take();
  co_return result ? result : second_result;
}

Task<std::optional<Generator::Part>> Generator::PublishOnNode(Part part, Operation operation,
                                                              TimePoint scheduled_start) {
  operation.node = part.target.node;
  const bool is_committed =
      co_await (part.marker_name.empty() ? Commit(std::move(operation), part, std::nullopt)
                                         : InsertGuarded(std::move(operation), part));
  statistics_.RecordLatency(Latency::kPublish, scheduled_start);
  statistics_.RecordLatency(
      part.spec.size <= kMaxSmallPartBytes ? Latency::kSmallPublish : Latency::kLargePublish,
      scheduled_start);
  if (!options_.affected_nodes.empty()) {
    const bool is_affected =
        std::ranges::count(options_.affected_nodes, std::to_underlying(part.target.node)) > 0;
    statistics_.RecordLatency(is_affected ? Latency::kAffectedPublish : Latency::kHealthyPublish,
                              scheduled_start);
  }
  if (options_.records_calls) {
    statistics_.RecordCall(Latency::kPublish, part.target, scheduled_start, is_committed);
  }
  if (part.target.table == kSharedTable) {
    statistics_.RecordLatency(Latency::kSharedPublish, scheduled_start);
  }
  co_return is_committed ? std::optional(std::move(part)) : std::nullopt;
}

// The put is conditional on `part.version` if that is set.
Task<Operation> Generator::CreatePut(const Part& part) {
  const auto create = [spec = part.spec] { return CreateArchive(spec); };
  pending_bytes_ += part.spec.size;
  PartArchive archive =
      part.spec.size <= kMaxSmallPartBytes ? create() : co_await RunOnWorker(loop_, create);
  pending_bytes_ -= part.spec.size;
  Operation operation{.node = part.target.node, .archives = {std::move(archive.tar)}};
  operation.mutations.push_back(CreateMutation(MutationType::kPut, part));
  operation.mutations[0].content = archive.digest;
  co_return operation;
}

Task<OperationResult> Generator::Execute(Operation operation) {
  const uint64_t byte_count = operation.archives.empty() ? 0 : operation.archives[0].size();
  pending_bytes_ += byte_count;
  OperationResult result = co_await client_.Execute(std::move(operation));
  pending_bytes_ -= byte_count;
  co_return result;
}

// If the operation commits, sets the version of `bound_part` to the first one that it bound.
Task<bool> Generator::Commit(Operation operation, Part& bound_part,
                             std::optional<Latency> latency) {
  const TimePoint start = loop_.GetTime();
  OperationResult result = co_await Execute(std::move(operation));
  if (latency) {
    statistics_.RecordLatency(*latency, start);
  }
  if (result.IsCommitted()) {
    bound_part.version = result.versions.empty() ? "" : std::move(result.versions[0]);
  }
  co_return result.IsCommitted();
}

void Generator::SampleReadBack(const Part& part) {
  if (random_.DrawBool(workload_.read_back_fraction)) {
    operations_.Spawn(ReadBack(part));
  }
}

// Runs concurrently with the part's later operations, so any legal answer may come back.
Task<> Generator::ReadBack(Part part) {
  const NodeIndex node = topology_.DrawOtherNode(part.target.node, random_);
  TimePoint start = loop_.GetTime();
  const std::optional<history::Resolve> resolve = co_await client_.Resolve(
      node, topology_.GetNamespace(part.target.table), part.name, kLoadReadTryCount);
  statistics_.RecordLatency(Latency::kResolve, start);
  if (options_.records_calls) {
    statistics_.RecordCall(Latency::kResolve, {part.target.table, node}, start,
                           resolve.has_value());
  }
  if (resolve && resolve->part) {
    start = loop_.GetTime();
    co_await client_.Read(node,
                          {.namespace_name = resolve->namespace_name,
                           .name = part.name,
                           .version = resolve->part->version},
                          kLoadReadTryCount);
    statistics_.RecordLatency(Latency::kRead, start);
  }
}

PartSpec Generator::DrawSmallSpec() {
  const auto median = static_cast<double>(workload_.part_median_bytes);
  const auto p99 = static_cast<double>(workload_.part_p99_bytes);
  const double size =
      median * std::pow(p99 / median, std::normal_distribution()(random_) / kNormalQuantile99);
  const double max_size = std::min<double>(p99 * kMaxSizeOverP99, kMaxGeneratedPartBytes);
  return {data_random_(), static_cast<uint64_t>(std::min(size, max_size)),
          workload_.files_per_part};
}

PartSpec Generator::DrawLargeSpec() {
  if (!recent_large_specs_.empty() && random_.DrawBool(workload_.large_duplicate_fraction)) {
    return recent_large_specs_[random_.DrawBelow(recent_large_specs_.size())];
  }
  if (recent_large_specs_.size() == kRecentLargeSpecCount) {
    recent_large_specs_.pop_front();
  }
  const uint64_t size = std::uniform_int_distribution(workload_.large_part_min_bytes,
                                                      workload_.large_part_max_bytes)(random_);
  return recent_large_specs_.emplace_back(data_random_(), size, workload_.files_per_large_part);
}

std::string Generator::CreateName(std::string_view prefix, std::string_view partition) {
  return fmt::format("{}{}{}_{}_{}", client_.GetNamePrefix(), partition, prefix, thread_index_,
                     ++name_count_);
}

history::Mutation Generator::CreateMutation(MutationType type, const Part& part) const {
  return {.type = type,
          .namespace_name = topology_.GetNamespace(part.target.table),
          .name = part.name,
          .if_version = part.version.empty() ? std::nullopt : std::optional(part.version)};
}

history::Mutation Generator::CreateTransfer(MutationType type, const Part& source,
                                            const Part& destination) const {
  history::Mutation mutation = CreateMutation(type, source);
  mutation.to_namespace = topology_.GetNamespace(destination.target.table);
  mutation.to_name = destination.name;
  return mutation;
}

}  // namespace deed::bench
