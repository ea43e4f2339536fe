#include "sim/engine_scenario.h"

#include <algorithm>
#include <utility>

#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/engine_oracle.h"
#include "sim/idle_check.h"
#include "sim/random_source.h"

namespace deed::sim {
namespace {

constexpr const char* kEngineTable = "w.engine.t";
constexpr size_t kEngineNodeCount = 3;
constexpr int kEngineRoundCount = 6;

class EngineScenario {
 public:
  EngineScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(~seed, 1)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    NodeConfig& config = cluster_.default_config();
    config.options.collector = {
        .is_enabled = has_collector_, .interval = 2s, .retention = 20s, .undo_period = 30s};
    if (random_.DrawBool(0.5)) {
      config.tuning.leader.catalog.flush_bytes = random_.DrawSize(1, 4096);
    }
    config.options.pool_settings.member_shard_count = 1;
    config.options.max_shard_count = random_.DrawOneOf({1, 2, 3, 5, 5});
    config.options.split_load = random_.DrawOneOf({1, 4});
    config.options.join_delay = random_.DrawMilliseconds(200ms, 20s);
    config.tuning.sharding.max_shards_per_server = 4;
    config.tuning.sharding.min_split_interval = config.tuning.sharding.load_interval;
  }

  SeedResult Run() {
    for (size_t index = 0; index < kEngineNodeCount; ++index) {
      nodes_.push_back(&cluster_.StartNode(fmt::format("n{}", index)));
    }
    workload_ = CreateEngineWorkload({cluster_, reporter_, random_,
                                      [this] { return random_.DrawElement(nodes_); },
                                      cluster_.StartNode("reader", NodeMode::kReadOnly)});
    workload_->CreateTables();
    TaskScope changes(cluster_.runtime());
    std::ignore = SpawnFuture(changes, workload_->RunSerialCalls());
    for (int round = 0; round < kEngineRoundCount; ++round) {
      RunCalls(random_.DrawDuration(1s, 4s));
      InjectFault();
      if (random_.DrawBool(0.3)) {
        InjectClockFault();
      }
    }
    workload_->Stop();
    cluster_.scheduler().RunFor(20s);
    if (has_collector_) {
      CheckIdlePoolSettles(cluster_, reporter_);
      CheckIdlePoolIsErased(cluster_, reporter_);
    }
    workload_->CheckFinalState();
    return {.violations = reporter_.violations(), .counters = cluster_.GetCounters()};
  }

 private:
  void RunCalls(Duration duration) {
    const TimePoint end_time = cluster_.scheduler().GetTime() + duration;
    while (cluster_.scheduler().GetTime() < end_time) {
      workload_->StartCall(*random_.DrawElement(nodes_));
      cluster_.scheduler().RunFor(random_.DrawDuration(2ms, 100ms));
    }
  }

  void InjectFault() {
    if (random_.DrawBool(0.5)) {
      cluster_.network().SetOptions({.reset_probability = 0.02,
                                     .delay_probability = 0.05,
                                     .max_delay = random_.DrawDuration(100ms, 3s)});
      RunCalls(random_.DrawDuration(1s, 3s));
      cluster_.network().SetOptions({});
      return;
    }
    SimNode*& node = random_.DrawElement(nodes_);
    const std::string server_id = node->address();
    cluster_.server().SetFaults(
        {{.methods = {StoreMethod::kPut}, .client = server_id, .error_before_apply = 1}});
    RunCalls(random_.DrawDuration(30ms, 2s));
    const bool crashes = random_.DrawBool(0.7);
    if (crashes) {
      reporter_.Trace("{} crashes", server_id);
      cluster_.CrashNode(*std::exchange(node, nullptr));
    }
    cluster_.server().SetFaults({});
    if (crashes) {
      node = &cluster_.StartNode(server_id);
    }
  }

  // One clock is wrong for a while: the store's, or that of a node, which may have been paused.
  void InjectClockFault() {
    SimRuntime& runtime = random_.DrawElement(nodes_)->runtime();
    const bool is_paused = !is_store_clock_wrong_ && random_.DrawBool(0.4);
    const Duration error = is_paused
                               ? -random_.DrawDuration(4s, 10s)
                               : random_.DrawDuration(500ms, 20s) * random_.DrawOneOf({-1, 1});
    const auto shift_clock = [&](Duration shift, Duration total_error) {
      reporter_.Trace("a clock is off by {} ms", total_error / 1ms);
      runtime.ShiftWallClock(is_store_clock_wrong_ ? 0s : shift);
      for (SimNode& node : cluster_.nodes()) {
        node.store().SetClockError(is_store_clock_wrong_ ? total_error : 0s);
      }
    };
    if (is_paused) {
      runtime.PauseMachine();
      RunCalls(-error);
      runtime.Resume();
    }
    shift_clock(error, error);
    RunCalls(random_.DrawDuration(1s, 4s));
    shift_clock(-error, 0s);
  }

  RandomSource random_;
  const bool has_collector_ = random_.DrawBool(0.5);
  const bool is_store_clock_wrong_ = random_.DrawBool(0.4);  // Otherwise the nodes' are.
  std::unique_ptr<Workload> workload_;                       // It outlives its calls on the nodes.
  Cluster cluster_;
  Reporter reporter_;
  std::vector<SimNode*> nodes_;  // An entry is null while its node restarts.
};

class EngineWorkload final : public Workload {
 public:
  using Workload::Workload;

 private:
  void CreateTables() override { cluster_.runtime().Run(ChangeProperties(/*is_deletion=*/false)); }

  void StartCall(SimNode& node) override {
    if (random_.DrawBool(0.75)) {
      node.tasks().Spawn(WriteParts(node));
    } else {
      SimNode& reader = random_.DrawBool(0.2) ? *store_reader_ : node;
      reader.tasks().Spawn(ReadTable(reader));
    }
  }

  Task<bool> RunSerialCalls() override {
    while (!is_stopping_) {
      const bool is_deleted = !oracle_.states().back().properties;
      co_await Sleep(cluster_.runtime(), random_.DrawDuration(300ms, is_deleted ? 1s : 6s));
      co_await ChangeProperties(!is_deleted && !is_stopping_ && random_.DrawBool(0.15));
    }
    co_return true;
  }

  Task<> ChangeProperties(bool is_deletion) {
    const auto& states = oracle_.states();
    const std::optional<std::string> version = states.empty() || !states.back().properties
                                                   ? std::nullopt
                                                   : std::optional(states.back().version);
    const NamespaceProperties properties{
        {{"schema", std::to_string(states.size())}}, random_.DrawOneOf({0U, 0U, 0U, 1U, 2U}), "/"};
    oracle_.StartChange(is_deletion ? std::nullopt : std::optional(properties));
    const Outcome outcome = co_await CommitUntilResolved(
        {is_deletion ? Mutation(DeleteNamespace{kEngineTable, version})
                     : SetProperties{kEngineTable, properties, version}});
    reporter_.Trace("change {}: {}", states.size() - 1, is_deletion ? "deleted" : "set");
    reporter_.Check(outcome.kind == OutcomeKind::kCommitted,
                    "S141: a change of the current properties was refused: {}", outcome.message);
    oracle_.ConfirmChange(outcome.parts.empty() ? "" : outcome.parts.front().version);
  }

  Put CreatePut() {
    return {.namespace_name = kEngineTable,
            .name = fmt::format("k{}/{}", random_.DrawInteger(1, key_count_), ++part_count_),
            .is_empty = true,
            .ttl = random_.DrawBool(0.2) ? random_.DrawMilliseconds(100ms, 10s) : 0ms};
  }

  std::vector<Mutation> CreateWrite() {
    std::vector<Mutation> mutations{CreatePut()};
    if (random_.DrawBool(0.25)) {
      mutations.emplace_back(CreatePut());
    }
    if (random_.DrawBool(0.15)) {
      mutations.emplace_back(Put{.namespace_name = random_.DrawOneOf({"w.engine.a", "w.engine.z"}),
                                 .name = std::to_string(++part_count_),
                                 .is_empty = true});
    }
    for (int count = random_.DrawOneOf({0, 0, 1, 3}); count > 0 && !sources_.empty(); --count) {
      const BoundName& source = sources_.back();
      mutations.emplace_back(Remove{kEngineTable, source.name, source.version});
      if (count > 1 || random_.DrawBool(0.7)) {  // Otherwise another merge competes for it.
        sources_.pop_back();
      }
    }
    return mutations;
  }

  Task<> WriteParts(SimNode& node) {
    const EngineOracle::Start start = oracle_.StartCall();
    std::vector<Mutation> mutations = CreateWrite();
    std::optional<size_t> required_index;
    const size_t index =
        start.state_index - (start.state_index > 0 && random_.DrawBool(0.2) ? 1 : 0);
    if (const std::string& version = oracle_.states()[index].version;
        !version.empty() && random_.DrawBool(0.7)) {
      required_index = index;
      mutations.insert(random_.DrawBool(0.5) ? mutations.begin() : mutations.end(),
                       RequireProperties{kEngineTable, version});
    }
    oracle_.StartWrite(mutations);
    const Result<Outcome> outcome = co_await node.core().Commit({mutations, {}, 10s});
    if (!CheckStatus("a write", outcome.status())) {
      co_return;
    }
    oracle_.CheckWrite(start, mutations, required_index, *outcome);
    for (const BoundName& part : outcome->parts) {
      reporter_.Trace("{} bound {} {}", node.address(), part.name, part.sequence);
      if (part.namespace_name == kEngineTable) {
        sources_.push_back(part);
      }
    }
  }

  Task<> ReadTable(SimNode& node) {
    const EngineOracle::Start start = oracle_.StartCall();
    const TimePoint deadline = node.runtime().GetTime() + 5s;
    NodeCore& core = node.core();
    if (random_.DrawBool(0.6)) {
      const Result<VersionedProperties> read = co_await core.GetProperties(kEngineTable, deadline);
      if (read.ok() || read.code() == StatusCode::kNotFound) {
        oracle_.CheckProperties(start, read.ok() ? std::optional(*read) : std::nullopt);
      }
    } else if (random_.DrawBool(0.6)) {
      const Result<PartPage> page =
          co_await core.ListParts(kEngineTable, {.limit = 10'000}, deadline);
      if (page.ok()) {
        oracle_.CheckParts(start, page->parts);
      }
    } else if (random_.DrawBool(0.7)) {
      const Result<NamespacePage> page =
          co_await core.ListNamespaces({.prefix = kEngineTable}, deadline);
      if (page.ok() && !(may_omit_namespaces_ && page->namespace_names.empty())) {
        oracle_.CheckNamespaceListing(start, !page->namespace_names.empty());
      }
    } else if (const Result<View> view = co_await core.OpenView({kEngineTable, 1s, 5s});
               view.ok()) {
      oracle_.CheckProperties(start, view->properties);
    }
  }

  // The first listing gives each shard a leader, which then removes its expired parts.
  void CheckFinalState() override {
    SimNode& node = *DrawNode();
    for (const bool is_last : {false, true}) {
      const EngineOracle::Start start = oracle_.StartCall();
      const Result<PartPage> page = node.Run(
          node.core().ListParts(kEngineTable, {.limit = 10'000}, node.runtime().GetTime() + 60s));
      if (!reporter_.Check(page.ok(), "the final listing failed: {}", page.status().message())) {
        return;
      }
      oracle_.CheckParts(start, page->parts);
      if (is_last) {
        CheckSnapshot(node, page->parts);
      }
      for (const PartInfo& part : page->parts) {
        reporter_.Check(!is_last || part.ttl_ms == 0, "S143: {} has not expired", part.name);
      }
      cluster_.scheduler().RunFor(is_last ? 0s : 15s);
    }
  }

  // The first copy has the shards of the table as its source, and the second one that copy.
  void CheckSnapshot(SimNode& node, const std::vector<PartInfo>& parts) {
    const bool is_deleted = !oracle_.states().back().properties;
    for (const Snapshot& snapshot :
         {Snapshot{kEngineTable, "w.engine.copy"}, Snapshot{"w.engine.copy", "w.engine.copy2"}}) {
      const Put put{
          .namespace_name = snapshot.to_namespace, .name = snapshot.to_namespace, .is_empty = true};
      const Result<Outcome> outcome = node.Run(node.core().Commit({{snapshot, put}, {}, 60s}));
      if (!reporter_.Check(
              outcome.ok() &&
                  outcome->kind == (is_deleted ? OutcomeKind::kRefused : OutcomeKind::kCommitted),
              "S144: the snapshot of {} has the wrong outcome", snapshot.namespace_name) ||
          is_deleted) {
        return;
      }
      const Result<PartPage> copy = node.Run(node.core().ListParts(
          snapshot.to_namespace, {.prefix = "k", .limit = 10'000}, kNoDeadline));
      reporter_.Check(copy.ok() && std::ranges::equal(parts, copy->parts, {}, &PartInfo::sequence,
                                                      &PartInfo::sequence),
                      "S151: {} has other sequences than its source", snapshot.to_namespace);
      for (const PartInfo& part : parts) {
        reporter_.Check(part.sequence < outcome->parts.at(0).sequence,
                        "S151: a later part of {} precedes {}", snapshot.to_namespace, part.name);
      }
    }
  }

  const size_t key_count_ = random_.DrawOneOf({2, 5, 20});
  size_t part_count_ = 0;
  std::vector<BoundName> sources_;  // The parts that a merge may remove.
  EngineOracle oracle_{reporter_, cluster_.scheduler()};
};

}  // namespace

std::unique_ptr<Workload> CreateEngineWorkload(WorkloadEnvironment environment) {
  return std::make_unique<EngineWorkload>(std::move(environment));
}

SeedResult RunEngineScenario(uint64_t seed, bool is_tracing) {
  return EngineScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
