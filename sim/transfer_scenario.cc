#include "sim/transfer_scenario.h"

#include <algorithm>
#include <array>
#include <utility>

#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/idle_check.h"
#include "sim/pool_check.h"
#include "sim/random_source.h"
#include "sim/transfer_oracle.h"

namespace deed::sim {
namespace {

constexpr std::array kTransferNamespaces = {"w.t0", "w.t1", "w.t2", "w.t3"};
constexpr size_t kTransferNodeCount = 3;
constexpr int kTransferRoundCount = 5;
constexpr std::chrono::milliseconds kTransferViewLease = 40s;

using VersionsByName = std::map<std::string, std::string>;

VersionsByName GetVersionsByName(const std::vector<PartInfo>& parts) {
  VersionsByName versions;
  for (const PartInfo& part : parts) {
    versions[part.name] = part.version;
  }
  return versions;
}

// The files of a part follow from its name and its attributes.
FileMap CreateRowFiles(const std::string& name, const Attributes& attributes) {
  return {{"data",
           fmt::format("{:.<200}{}", name, attributes.empty() ? "" : attributes.begin()->second)}};
}

class TransferScenario {
 public:
  TransferScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(~seed, 2)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    NodeConfig& config = cluster_.default_config();
    config.options.collector = {.interval = 500ms,
                                .retention = random_.DrawMilliseconds(500ms, 4s),
                                .erasure_period = random_.DrawMilliseconds(2s, 60s),
                                .undo_period = random_.DrawOneOf({0ms, 3000ms})};
    config.options.pool_settings.member_shard_count = 1;
    config.options.max_shard_count = random_.DrawOneOf({1, 1, 2, 3});
    config.options.split_load = random_.DrawOneOf({1, 3});
    config.options.join_delay = random_.DrawMilliseconds(200ms, 20s);
    config.tuning.sharding.max_shards_per_server = 8;
    config.tuning.sharding.min_split_interval = config.tuning.sharding.load_interval;
    config.tuning.leader.max_parts_per_change = random_.DrawOneOf({2, 5, 1000});
    CatalogTuning& catalog = config.tuning.leader.catalog;
    catalog.flush_bytes = random_.DrawBool(0.9) ? random_.DrawSize(1, 4096) : catalog.flush_bytes;
    catalog.runs.run_bytes = random_.DrawSize(512, 65'536);
    catalog.compaction = {.merge_width = random_.DrawSize(2, 8),
                          .min_class_bytes = random_.DrawSize(64, 4096),
                          .min_excised_count = 1 + catalog.flush_bytes % 3};
  }

  SeedResult Run() {
    for (size_t index = 0; index < kTransferNodeCount; ++index) {
      nodes_.push_back(&cluster_.StartNode(fmt::format("n{}", index)));
    }
    workload_ = CreateTransferWorkload({cluster_, reporter_, random_,
                                        [this] { return random_.DrawElement(nodes_); },
                                        cluster_.StartNode("reader", NodeMode::kReadOnly)});
    workload_->CreateTables();
    TaskScope transfers(cluster_.runtime());
    const Future<bool> has_stopped = SpawnFuture(transfers, workload_->RunSerialCalls());
    SimNode& checker = cluster_.StartNode("checker", NodeMode::kTransient);
    const Future<bool> has_checked = SpawnFuture(
        checker.tasks(), CheckPoolRepeatedly(checker, reporter_, random_, is_stopping_));
    for (int round = 0; round < kTransferRoundCount; ++round) {
      RunCalls(random_.DrawDuration(1s, 4s));
      InjectFault();
    }
    is_stopping_ = true;
    workload_->Stop();
    for (int count = 0;
         count < 6 && (count == 0 || !has_stopped.IsReady() || !has_checked.IsReady()); ++count) {
      cluster_.scheduler().RunFor(20s);
    }
    if (reporter_.Check(has_stopped.IsReady(), "S152: a transfer does not end")) {
      CheckIdlePoolSettles(cluster_, reporter_);
      CheckIdlePoolIsErased(cluster_, reporter_);
      workload_->CheckFinalState();
      CheckQuietPool(checker, reporter_, {.verify_data = true});
      CheckInterruptedExchange(checker);
    }
    return {.violations = reporter_.violations(), .counters = cluster_.GetCounters()};
  }

 private:
  void RunCalls(Duration duration) {
    const TimePoint end_time = cluster_.scheduler().GetTime() + duration;
    while (cluster_.scheduler().GetTime() < end_time) {
      workload_->StartCall(*random_.DrawElement(nodes_));
      cluster_.scheduler().RunFor(random_.DrawDuration(2ms, 120ms));
    }
  }

  void InjectFault() {
    SimNode*& node = random_.DrawElement(nodes_);
    const std::string server_id = node->address();
    if (random_.DrawBool(0.2)) {  // Both of its clocks are ahead, so it corrects neither.
      const Duration error = random_.DrawDuration(100ms, 4s);
      node->runtime().ShiftWallClock(
          error - 1ms * static_cast<int64_t>(node->runtime().GetWallTimeMs() -
                                             cluster_.runtime().GetWallTimeMs()));
      node->store().SetClockError(error);
    }
    if (random_.DrawBool(0.4)) {
      cluster_.network().SetOptions({.reset_probability = 0.02,
                                     .delay_probability = 0.05,
                                     .max_delay = random_.DrawDuration(100ms, 3s)});
    } else {
      cluster_.server().SetFaults(
          {{.methods = {StoreMethod::kPut}, .client = server_id, .error_before_apply = 1}});
    }
    RunCalls(random_.DrawDuration(30ms, 2s));
    const bool crashes = random_.DrawBool(0.5);
    if (crashes) {
      reporter_.Trace("{} crashes", server_id);
      cluster_.CrashNode(*std::exchange(node, nullptr));
    }
    cluster_.network().SetOptions({});
    cluster_.server().SetFaults({});
    if (crashes) {
      node = &cluster_.StartNode(server_id);
    }
  }

  // No node resolves the intents, and nothing changes, so the check has no reason to fail.
  void CheckInterruptedExchange(SimNode& checker) {
    SimNode& node = *nodes_.front();
    const std::vector<std::string> names =
        node.Run(node.core().ListNamespaces({}, kNoDeadline))->namespace_names;
    std::ignore = SpawnFuture(
        node.tasks(), node.core().Commit({{ExchangeNamespaces{names.front(), names.back()}}}));
    // A leader that has logged its intent logs no resolution, so only the other shards apply
    // theirs.
    cluster_.scheduler().RunFor(std::chrono::milliseconds(random_.DrawInteger(50, 300)));
    cluster_.server().SetFaults({{.methods = {StoreMethod::kPut},
                                  .client = random_.DrawElement(nodes_)->address(),
                                  .error_before_apply = 1}});
    cluster_.scheduler().RunFor(500ms);
    for (SimNode* each : std::exchange(nodes_, {})) {
      cluster_.CrashNode(*each);
    }
    cluster_.scheduler().RunFor(10s);
    const Status status = checker.Run(CheckPoolOnce(checker, reporter_, {}));
    reporter_.Check(status.ok(), "S155: the check of a stopped pool has failed: {}",
                    status.message());
  }

  RandomSource random_;
  bool is_stopping_ = false;
  std::unique_ptr<Workload> workload_;  // It outlives its calls on the nodes.
  Cluster cluster_;
  Reporter reporter_;
  std::vector<SimNode*> nodes_;  // An entry is null while its node restarts.
};

class TransferWorkload final : public Workload {
 public:
  using Workload::Workload;

 private:
  // One node creates them, so their first parts have equal names and equal versions.
  void CreateTables() override {
    SimNode& node = *DrawNode();
    TransferOracle::Layout layout;
    for (const std::string name : kTransferNamespaces) {
      const Attributes attributes{{kTableAttribute, "of " + name}};
      Transaction transaction{
          {SetProperties{name, {attributes, 0, "/"}},
           Put{.namespace_name = name,
               .name = kIdentityPartName,
               .upload = *node.Run(node.StageFiles(CreateRowFiles(kIdentityPartName, attributes))),
               .attributes = attributes}}};
      if (name == kTransferNamespaces.back()) {
        transaction.mutations = {SetProperties{name, {{}, 0, "/"}}, DeleteNamespace{name}};
      } else {
        layout[name] = attributes.at(kTableAttribute);
      }
      const Result<Outcome> outcome = node.Run(node.core().Commit(std::move(transaction)));
      DEED_CHECK(outcome.ok() && outcome->kind == OutcomeKind::kCommitted);
    }
    oracle_.StartTransfer(std::move(layout));
  }

  std::string DrawNamespace() {
    return kTransferNamespaces.at(random_.DrawInteger(0, kTransferNamespaces.size() - 1));
  }

  void StartCall(SimNode& node) override {
    SimNode& reader = random_.DrawBool(0.2) ? *store_reader_ : node;
    if (const uint64_t percent = random_.DrawInteger(0, 99); percent < 55) {
      node.tasks().Spawn(InsertRow(node, DrawNamespace()));
    } else if (percent < 75) {
      node.tasks().Spawn(RemoveRow(node, DrawNamespace()));
    } else if (percent < 77) {
      node.tasks().Spawn(DropScratchParts(node, DrawNamespace()));
    } else if (percent >= 92 && has_all_faults_) {
      node.tasks().Spawn(PutExpiringPart(node, DrawNamespace()));
    } else if (percent < 82) {
      node.tasks().Spawn(ReadView(node, DrawNamespace()));
    } else if (percent < 87) {
      reader.tasks().Spawn(FollowFeed(reader, DrawNamespace()));
    } else {
      reader.tasks().Spawn(ReadNamespace(reader, DrawNamespace()));
    }
    if (random_.DrawBool(0.1)) {
      node.tasks().Spawn(CheckCommitTime(node, DrawNamespace()));
    }
  }

  // S260: a put follows each version that its namespace has had under that name, from any table.
  Task<> CheckCommitTime(SimNode& node, std::string namespace_name) {
    const std::string name = fmt::format("{}clock", kScratchPrefix);
    uint64_t& max_time_ms = max_commit_times_ms_[namespace_name];
    if (const Result<Part> part = co_await node.core().Resolve({namespace_name, name, {}, 5s});
        part.ok()) {
      max_time_ms = std::max(max_time_ms, part->info.commit_time_ms);
    }
    const uint64_t min_time_ms = max_time_ms;
    const Put put{
        .namespace_name = namespace_name, .name = name, .overwrite = true, .is_empty = true};
    const Result<Outcome> outcome = co_await node.core().Commit({{put}, {}, 10s});
    if (!outcome.ok() || outcome->parts.empty()) {
      co_return;
    }
    if (const Result<Part> part =
            co_await node.core().Resolve({namespace_name, name, outcome->parts[0].version, 5s});
        part.ok()) {
      reporter_.Check(part->info.commit_time_ms >= min_time_ms,
                      "S260: the commit time of {}/{} falls from {} to {}", namespace_name, name,
                      min_time_ms, part->info.commit_time_ms);
      max_time_ms = std::max(max_time_ms, part->info.commit_time_ms);
    }
  }

  // A second execution of a repeated operation would undo an exchange.
  Task<bool> RunSerialCalls() override {
    while (!is_stopping_) {
      co_await Sleep(cluster_.runtime(), random_.DrawDuration(10ms, 3s));
      TransferOracle::Layout layout = oracle_.layout();
      std::vector<Mutation> mutations;
      bool is_valid = true;
      for (size_t count = random_.DrawOneOf({1, 1, 1, 2, 3}); mutations.size() < count;) {
        const std::string source = DrawNamespace();
        const std::string target = DrawNamespace();
        if (source == target || !layout.contains(source)) {
          continue;
        }
        const bool is_exchange = layout.contains(target) && random_.DrawBool(0.95);
        is_valid = is_valid && is_exchange == layout.contains(target);
        mutations.push_back(is_exchange ? Mutation(ExchangeNamespaces{source, target})
                                        : RenameNamespace{source, target});
        reporter_.Trace("{} {} {}", is_exchange ? "exchange" : "rename", source, target);
        std::swap(layout[source], layout[target]);
        std::erase_if(layout, [](const auto& entry) { return entry.second.empty(); });
      }
      oracle_.StartTransfer(is_valid ? layout : oracle_.layout());
      const Outcome outcome = co_await CommitUntilResolved(std::move(mutations));
      reporter_.Trace("transfer {}", GetOutcomeName(outcome.kind));
      reporter_.Check(is_valid ? outcome.kind == OutcomeKind::kCommitted
                               : outcome.reason == Reason::kAlreadyExists,
                      "S152: a transfer is {}: {}", GetOutcomeName(outcome.kind), outcome.message);
      oracle_.ConfirmTransfer();
    }
    co_return true;
  }

  Task<> InsertRow(SimNode& node, std::string namespace_name) {
    const TransferOracle::Start start = oracle_.StartCall();
    const Put put{
        namespace_name, fmt::format("k{}/{}", random_.DrawInteger(1, 5), ++row_count_), {}};
    const Result<Outcome> outcome = co_await node.Publish(put, CreateRowFiles(put.name, {}), 10s);
    if (CheckStatus("an insert", outcome.status())) {
      reporter_.Trace("insert {}/{} {}", namespace_name, put.name, GetOutcomeName(outcome->kind));
      oracle_.CheckInsert(start, put, *outcome);
    }
  }

  Task<> RemoveRow(SimNode& node, std::string namespace_name) {
    const Result<PartPage> page = co_await ListCurrentParts(node, namespace_name, 5s);
    if (!page.ok() || page->parts.empty()) {
      co_return;
    }
    const PartInfo part = random_.DrawElement(page->parts);
    if (!part.name.starts_with('k')) {
      co_return;
    }
    oracle_.StartRemoval(part.name);
    const Result<Outcome> outcome =
        co_await node.core().Commit({{Remove{namespace_name, part.name, part.version}}, {}, 10s});
    if (outcome.ok() && outcome->kind == OutcomeKind::kCommitted) {
      oracle_.ConfirmRemoval(part.name);
    }
  }

  // The idle phase checks that it expires, in whichever namespace its table is by then.
  Task<> PutExpiringPart(SimNode& node, std::string namespace_name) {
    const Put put{.namespace_name = std::move(namespace_name),
                  .name = fmt::format("{}ttl{}", kScratchPrefix, ++row_count_),
                  .is_empty = true,
                  .ttl = random_.DrawMilliseconds(100ms, 20s)};
    std::ignore = co_await node.core().Commit({{put}, {}, 10s});
  }

  // The drop may be deferred, and a transfer then waits for its purge.
  Task<> DropScratchParts(SimNode& node, std::string namespace_name) {
    std::vector<Mutation> puts;
    for (int index = 0; index < 8; ++index) {
      puts.emplace_back(Put{.namespace_name = namespace_name,
                            .name = fmt::format("{}{}", kScratchPrefix, index),
                            .overwrite = true,
                            .is_empty = true});
    }
    std::ignore = co_await node.core().Commit({std::move(puts), {}, 10s});
    std::ignore = co_await node.core().Commit({{Drop{namespace_name, kScratchPrefix}}, {}, 10s});
  }

  static Task<Result<PartPage>> ListRevision(SimNode& node, std::string namespace_name,
                                             std::string revision, Duration timeout) {
    ListOptions options{.limit = 10'000};
    options.revision = std::move(revision);
    options.include_attributes = true;
    return node.core().ListParts(std::move(namespace_name), std::move(options),
                                 node.runtime().GetTime() + timeout);
  }

  Task<Result<PartPage>> ListCurrentParts(SimNode& node, std::string namespace_name,
                                          Duration timeout) {
    const TransferOracle::Start start = oracle_.StartCall();
    Result<PartPage> page = co_await ListRevision(node, namespace_name, "", timeout);
    if (page.ok()) {
      oracle_.CheckListing(start, namespace_name, page->parts);
    }
    co_return page;
  }

  Task<> ReadNamespace(SimNode& node, std::string namespace_name) {
    std::ignore = co_await ListCurrentParts(node, namespace_name, 5s);
    const TransferOracle::Start start = oracle_.StartCall();
    const TimePoint deadline = node.runtime().GetTime() + 5s;
    if (const auto read = co_await node.core().GetProperties(namespace_name, deadline);
        read.ok() || read.code() == StatusCode::kNotFound) {
      oracle_.CheckTable(start, namespace_name,
                         read.ok() ? read->properties.attributes.at(kTableAttribute) : "");
    }
    if (const auto page = co_await node.core().ListNamespaces({.prefix = namespace_name}, deadline);
        page.ok() && !(may_omit_namespaces_ && page->namespace_names.empty())) {
      oracle_.CheckIsListed(start, namespace_name, !page->namespace_names.empty());
    }
  }

  // A read may fail if the files were moved and collected after its resolve, but not each time.
  Task<Status> CheckFiles(SimNode& node, std::string namespace_name, PartInfo part) {
    Status status;
    for (int count = 0; count < 3 && (count == 0 || !status.ok()); ++count) {
      const Result<FileMap> files =
          co_await node.Fetch({namespace_name, part.name, part.version, 3s});
      status = files.status();
      reporter_.Check(!files.ok() || part.name.starts_with(kScratchPrefix) ||
                          *files == CreateRowFiles(part.name, part.attributes.value()),
                      "S154: version {} of {}/{} has other files", part.version, namespace_name,
                      part.name);
    }
    co_return status;
  }

  // The view outlasts the retention period, and usually a transfer.
  Task<> ReadView(SimNode& node, std::string namespace_name) {
    const TransferOracle::Start start = oracle_.StartCall();
    const TimePoint end_time = node.runtime().GetTime() + kTransferViewLease;
    const Result<View> view =
        co_await node.core().OpenView({namespace_name, kTransferViewLease, 5s});
    if (!view.ok()) {
      co_return;
    }
    co_await Sleep(node.runtime(), random_.DrawDuration(100ms, 15s));
    const Result<PartPage> page = co_await ListRevision(node, namespace_name, view->revision, 5s);
    Status status = page.status();
    if (page.ok()) {
      oracle_.CheckListing(start, namespace_name, page->parts);
      for (int count = 0; count < 4 && status.ok() && !page->parts.empty(); ++count) {
        status = co_await CheckFiles(node, namespace_name, random_.DrawElement(page->parts));
      }
    }
    reporter_.Check(
        status.ok() || IsTransient(status.code()) || node.runtime().GetTime() >= end_time,
        "S154: a read of a view of {} has failed: {}", namespace_name, status.message());
    std::ignore = co_await node.core().ReleaseView({namespace_name, view->id, 5s});
  }

  Task<> FollowFeed(SimNode& node, std::string namespace_name) {
    const Result<PartPage> page = co_await ListCurrentParts(node, namespace_name, 5s);
    if (!page.ok()) {
      co_return;
    }
    co_await Sleep(node.runtime(), random_.DrawDuration(1ms, 2s));
    const Result<ChangePage> changes =
        co_await node.core().ReadChanges({namespace_name, page->revision, 2s});
    if (!changes.ok()) {
      co_return;
    }
    VersionsByName versions = GetVersionsByName(page->parts);
    for (const ChangeEntry& entry : changes->changes) {
      for (const RemovedPart& part : entry.removed) {
        versions.erase(part.name);
      }
      versions.merge(GetVersionsByName(entry.added));
    }
    const Result<PartPage> later =
        co_await ListRevision(node, namespace_name, changes->revision, 5s);
    reporter_.Check(!later.ok() || GetVersionsByName(later->parts) == versions,
                    "S152: the feed of {} does not lead to the parts of its revision",
                    namespace_name);
  }

  void CheckFinalState() override {
    SimNode& node = *DrawNode();
    for (const char* namespace_name : kTransferNamespaces) {
      const Result<PartPage> page = node.Run(ListCurrentParts(node, namespace_name, 60s));
      if (!reporter_.Check(page.ok(), "the final listing has failed: {}",
                           page.status().message())) {
        return;
      }
      for (size_t index = 0; index < page->parts.size(); index += 4) {
        const Status status = node.Run(CheckFiles(node, namespace_name, page->parts[index]));
        reporter_.Check(status.ok(), "promise 4: a final read has failed: {}", status.message());
      }
    }
    oracle_.CheckAllRowsWereListed();
  }

  size_t row_count_ = 0;
  std::map<std::string, uint64_t> max_commit_times_ms_;  // By namespace.
  TransferOracle oracle_{reporter_};
};

}  // namespace

std::unique_ptr<Workload> CreateTransferWorkload(WorkloadEnvironment environment) {
  return std::make_unique<TransferWorkload>(std::move(environment));
}

SeedResult RunTransferScenario(uint64_t seed, bool is_tracing) {
  return TransferScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
