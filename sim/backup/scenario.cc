#include "sim/backup/scenario.h"

#include <absl/time/time.h>

#include <algorithm>
#include <list>
#include <ranges>
#include <utility>

#include "backup/backup.h"
#include "backup/backup_worker.h"
#include "backup/destination.h"
#include "backup/pending_switches.h"
#include "migration/export.h"
#include "migration/import.h"
#include "migration/import_record.h"
#include "runtime/combinators.h"
#include "sim/backup/command_process.h"
#include "sim/backup/oracle.h"
#include "sim/catalog_tuning.h"
#include "sim/cluster/cluster.h"

namespace deed::sim {
namespace {

using Clients = std::vector<NodeClient>;

// A kSerial run is a sole one that switches one namespace at a time.
enum class BackupMode : uint8_t { kSole, kSerial, kShared, kFollowing };

constexpr size_t kMaxProcessCount = 4;
constexpr const char* kExportedTable = "a.0";
// The store applies its delayed writes within this time.
constexpr Duration kRecoveryDelay = 5s;

// No run may have claimed the destination yet.
Task<Status> CommitPendingTransactions(const Clients& clients) {
  DEED_CO_ASSIGN_OR_RETURN(const bool is_backup, co_await CanHavePendingSwitches(clients.front()));
  co_return is_backup ? (co_await RecoverBackup(clients.front(), /*keeps_backup=*/true)).status()
                      : Status();
}

Task<Status> RecoverDestination(const Clients& clients) {
  co_return (co_await RecoverBackup(clients.front(), /*keeps_backup=*/false)).status();
}

// Leaves the state of a table that was imported under another name, and has then taken the place of
// one with a table marker. Changes no marker if a snapshot exceeds the memory of its leader.
Task<Status> ReplaceImportedTable(const NodeClient& pool, std::string table, bool uses_snapshot) {
  const std::string other = "reloaded";
  std::vector<Mutation> mutations;
  if (uses_snapshot) {
    DEED_CO_ASSIGN_OR_RETURN(const Outcome copy, co_await pool.Commit({Snapshot{table, other}}));
    if (copy.kind != OutcomeKind::kCommitted) {
      co_return Status();
    }
    mutations = {Drop{table}, Snapshot{other, table}};
  } else {
    DEED_CO_RETURN_IF_ERROR(
        RequireCommitted(co_await pool.Commit({RenameNamespace{table, other}})));
    DEED_CO_RETURN_IF_ERROR(
        RequireCommitted(co_await pool.Commit({RenameNamespace{other, table}})));
  }
  for (const char digit : std::string_view("0123456789abcdef")) {
    mutations.emplace_back(
        Drop{std::string(kMarkerNamespaces.front()), GetImportMarkerPrefix(table) + digit});
  }
  co_return (co_await pool.Commit(std::move(mutations))).status();
}

class BackupScenario {
 public:
  BackupScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(seed, 103)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        destination_store_options_{.latency = kS3Latency, .seed = ~seed},
        reporter_(cluster_.scheduler(), is_tracing) {
    for (const PoolEnvironment* pool : {&source_, &destination_}) {
      pool->server.SetObserver([this](const AppliedChange& change) {
        reporter_.AddToDigest(change.body);
        has_stored_transaction_ =
            has_stored_transaction_ ||
            (!change.is_delete && std::string(change.body).contains(R"("mutations")"));
      });
    }
    DrawNodeSettings(cluster_.default_config());
    RandomSource catalog_random(SeededRandom(seed, 114));
    for (NodeConfig* config : {&cluster_.default_config(), &destination_config_}) {
      if (catalog_random.DrawBool(0.5)) {
        DrawCatalogTuning(catalog_random, *config);
        // As with any setting of a node. A transfer waits for the flush of more than that.
        CatalogTuning& catalog = config->tuning.leader.catalog;
        catalog.flush_bytes = std::min(catalog.flush_bytes, catalog.max_flush_bytes);
      }
    }
  }

  SeedResult Run() {
    for (uint64_t count = random_.DrawInteger(1, 2); count > 0; --count) {
      servers_.push_back(&cluster_.StartNode(fmt::format("server-{}", count)));
    }
    CommandProcess writer(scheduler_, "writer", {&source_}, [this](const Clients& clients) {
      return workload_.RunTransactions(clients.front());
    });
    for (uint64_t count = random_.DrawSize(15, 50); count > 0; --count) {
      RunRandomStep();
      scheduler_.RunFor(random_.DrawDuration(100ms, 4s));
      RemoveExitedProcesses();
    }
    source_.server.SetFaults({});
    destination_.server.SetFaults({});
    scheduler_.RunFor(kRecoveryDelay);
    FinishProcesses();
    if (random_.DrawBool(0.3)) {
      RecoverAfterKilledRun();
    }
    RecoverBesideRun();
    workload_.Stop();
    ExpectSuccess(writer);
    CheckRecoveredPool();
    return {.violations = reporter_.violations(),
            .digest = reporter_.digest(),
            .virtual_seconds = std::chrono::duration<double>(scheduler_.GetElapsedTime()).count(),
            .counters = counters_};
  }

 private:
  // Without a retention period, only views keep the parts that a run has yet to copy.
  void DrawNodeSettings(NodeConfig& config) {
    config.options.collector.interval = 2s;
    config.options.collector.retention = 0s;
    config.options.pool_settings = {
        .pack_threshold_bytes = 2048, .chunk_bytes = 4096, .member_shard_count = 1};
    config.encoder.max_inline_bytes = 512;
    config.options.max_shard_count = random_.DrawOneOf({1, 1, 2});
    config.options.split_load = 1;
    config.tuning.sharding = {.load_interval = 900ms, .max_shards_per_server = 2};
    config.tuning.collector.unreachable_seal_delay = 1s;
    destination_config_ = config;
    if (random_.DrawBool(0.3)) {
      destination_config_.tuning.leader.max_snapshot_memory_bytes = random_.DrawSize(1, 50'000);
    }
  }

  void RunRandomStep() {
    constexpr std::array<uint64_t, 5> kWeights = {8, 6, 3, 2, 1};
    switch (random_.DrawIndex(kWeights)) {
      case 0:
        StartRandomCommand();
        break;
      case 1:
        DisturbRandomProcess();
        break;
      case 2:
        WaitForExit(StartBackupCheck());
        break;
      case 3:
        DrawStoreFaults(random_.DrawBool(0.5) ? source_ : destination_);
        break;
      default:
        RestartServer(random_.DrawElement(servers_));
    }
  }

  void StartRandomCommand() {
    const auto is_export = [](const CommandProcess& process) {
      return process.server_id().starts_with("export");
    };
    if (processes_.size() >= kMaxProcessCount) {
      DisturbRandomProcess();
    } else if (random_.DrawBool(0.55)) {
      const std::string prefix = random_.DrawBool(0.3) ? random_.DrawElement(kDatabases) : "";
      const BackupMode mode = random_.DrawOneOf(
          {BackupMode::kSole, BackupMode::kSole, BackupMode::kShared, BackupMode::kFollowing});
      for (uint64_t count = mode == BackupMode::kSole ? 1 : random_.DrawInteger(1, 3); count > 0;
           --count) {
        StartBackup(prefix, mode);
      }
    } else if (random_.DrawBool(0.1)) {
      StartProcess(kBackupOwnerPrefix, {&destination_}, CommitPendingTransactions);
    } else if (random_.DrawBool(0.7) || std::ranges::any_of(processes_, is_export)) {
      StartImport(source_, random_.DrawElement(kDatabases),
                  random_.DrawBool(0.3) ? Share{random_.DrawInteger(1, 2), 2} : Share());
    } else {
      StartExport();
    }
  }

  void DisturbRandomProcess() {
    if (processes_.empty()) {
      return;
    }
    CommandProcess& process = random_.DrawElement(processes_);
    if (process.is_paused()) {
      reporter_.Trace("{} resumes", process.server_id());
      process.Resume();
    } else if (random_.DrawBool(0.6)) {
      reporter_.Trace("{} pauses", process.server_id());
      process.Pause(/*pauses_nodes=*/random_.DrawBool(0.5));
    } else {
      reporter_.Trace("{} is killed", process.server_id());
      RemoveProcess(process);
    }
  }

  void DrawStoreFaults(const PoolEnvironment& pool) {
    FaultSettings faults;
    for (double* probability :
         {&faults.drop_reply, &faults.error_after_apply, &faults.error_before_apply,
          &faults.late_apply, &faults.duplicate_apply, &faults.spurious_412, &faults.read_error,
          &faults.corrupt_read, &faults.truncated_read, &faults.short_list}) {
      *probability = random_.DrawBool(0.4) ? random_.DrawLogUniform(0.002, 0.05) : 0;
    }
    // A slow read of a catalog block may outlast a split or a flush.
    const FaultSettings slow_reads{.methods = {StoreMethod::kGet},
                                   .latency_multiplier = random_.DrawOneOf({1.0, 1.0, 1.0, 8.0})};
    pool.server.SetFaults({faults, slow_reads});
  }

  void RestartServer(SimNode*& server) {
    reporter_.Trace("{} crashes", server->address());
    NodeConfig config = server->config();
    cluster_.CrashNode(*server);
    server = &cluster_.AddNode(std::move(config));
    reporter_.Trace("{} starts: {}", server->address(), server->Run(server->Start()).message());
  }

  CommandProcess& StartProcess(std::string_view name_prefix,
                               const std::vector<const PoolEnvironment*>& pools,
                               CommandProcess::Command command) {
    std::string server_id = fmt::format("{}{}", name_prefix, ++process_count_);
    reporter_.Trace("{} starts", server_id);
    return processes_.emplace_back(scheduler_, std::move(server_id), pools, std::move(command));
  }

  PipelineOptions DrawPipelineOptions() { return {.concurrency = random_.DrawSize(1, 64)}; }

  CommandProcess& StartBackup(const std::string& prefix, BackupMode mode = BackupMode::kSole) {
    BackupOptions options{
        .source_location = {"s3://deed/pool", "http://source"},
        .prefix = prefix,
        .lease = 60s,
        .pipeline = {.concurrency = random_.DrawSize(4, 256)},
        .sharing = {.worker_timeout = 10s, .window_bytes = random_.DrawSize(4096, 1 << 20)},
        .min_indexed_part_bytes = random_.DrawSize(16, 4096)};
    if (random_.DrawBool(0.8)) {
      options.switch_limits = {random_.DrawSize(3, 40), random_.DrawSize(1, 8)};
    }
    if (mode == BackupMode::kSerial) {
      options.pipeline.concurrency = options.switch_limits.max_namespace_count = 1;
    }
    const auto write_backup = [this, options, mode](const Clients& clients) -> Task<Status> {
      if (mode == BackupMode::kShared || mode == BackupMode::kFollowing) {
        co_return co_await RunWorker(clients, options, mode == BackupMode::kFollowing);
      }
      const TablePositions start_positions = workload_.history().acknowledged_positions();
      DEED_CO_RETURN_IF_ERROR((co_await WriteBackup(clients[0], clients[1], options)).status());
      oracle_.RecordCompletedBackup(options.prefix, start_positions);
      co_return Status();
    };
    return StartProcess(kBackupOwnerPrefix, {&source_, &destination_}, write_backup);
  }

  Task<Status> RunWorker(const Clients& clients, BackupOptions options, bool follows) {
    const auto record_run = [&](const Result<Json>& report) {
      if (report.ok()) {
        oracle_.RecordCompletedBackup(options.prefix, GetPositionsBefore(*report));
      }
    };
    BackupWorker worker(clients[0], clients[1], options);
    if (follows) {
      Runtime& runtime = clients[0].runtime();
      const TimePoint end_time = runtime.GetTime() + random_.DrawDuration(5s, 30s);
      co_return (co_await RunWithDeadline(runtime, worker.FollowSource(2s, record_run), end_time))
          .value_or(Status());
    }
    const Result<Json> report = co_await worker.CompleteRun();
    record_run(report);
    co_return report.status();
  }

  // The lag of a backup is measured from this instant, so it must have all that precedes it.
  TablePositions GetPositionsBefore(const Json& report) const {
    absl::Time time;
    DEED_CHECK(
        absl::ParseTime(absl::RFC3339_full, GetString(report, "earliest_instant"), &time, nullptr));
    return workload_.GetPositionsBefore(static_cast<uint64_t>(absl::ToUnixMillis(time)));
  }

  // The other workers complete a run, whichever of them is killed or paused.
  void RunDisturbedWorkers() {
    std::vector<CommandProcess*> workers;
    for (uint64_t count = random_.DrawInteger(2, 4); count > 0; --count) {
      workers.push_back(&StartBackup("", BackupMode::kShared));
    }
    scheduler_.RunFor(random_.DrawDuration(1s, 6s));
    std::swap(random_.DrawElement(workers), workers.back());
    CommandProcess& victim = *workers.back();
    workers.pop_back();
    reporter_.Trace("{} is disturbed", victim.server_id());
    if (random_.DrawBool(0.5)) {
      victim.Pause(/*pauses_nodes=*/random_.DrawBool(0.5));
    } else {
      RemoveProcess(victim);
    }
    for (const CommandProcess* worker : workers) {
      ExpectSuccess(*worker);
    }
    ExpectSuccess(StartBackupCheck());
  }

  CommandProcess& StartImport(const PoolEnvironment& pool, const std::string& database,
                              Share share = {}) {
    const ImportOptions options{.namespace_name = database + kImportSuffix,
                                .selection = {.share = share},
                                .verifies = random_.DrawBool(0.2),
                                .removed_part_policy = random_.DrawOneOf(
                                    {RemovedPartPolicy::kFail, RemovedPartPolicy::kSkip}),
                                .pipeline = DrawPipelineOptions()};
    const auto import_parts = [this, database, options](const Clients& clients) -> Task<Status> {
      co_return (
          co_await ImportParts(clients.front(), workload_.GetImportSource(database), options))
          .status();
    };
    return StartProcess("import-", {&pool}, import_parts);
  }

  // All runs write one export.
  CommandProcess& StartExport() {
    const ExportOptions options{.namespace_name = kExportedTable,
                                .selection = {.allows_empty = true},
                                .pipeline = DrawPipelineOptions()};
    const std::string& table = options.namespace_name;
    export_start_positions_.try_emplace(table,
                                        workload_.history().acknowledged_positions().at(table));
    return StartProcess(
        "export-", {&source_}, [this, options](const Clients& clients) -> Task<Status> {
          co_return (co_await ExportParts(clients.front(), export_, options)).status();
        });
  }

  CommandProcess& StartBackupCheck() {
    return StartProcess("check-", {&destination_}, [this](const Clients& clients) {
      return oracle_.CheckBackup(clients.front());
    });
  }

  void WaitForExit(const CommandProcess& process) {
    const bool has_exited = scheduler_.RunUntil([&] { return process.has_exited(); });
    reporter_.Check(has_exited, "{} hangs", process.server_id());
  }

  void ExpectSuccess(const CommandProcess& process) {
    WaitForExit(process);
    const Status& status = process.exit_status();
    reporter_.Check(status.ok(), "{} fails without faults: {}", process.server_id(),
                    status.message());
  }

  void RemoveProcess(const CommandProcess& process) {
    for (const auto& [name, value] : process.GetCounters()) {
      counters_[name] += value;
    }
    processes_.remove_if([&](const CommandProcess& other) { return &other == &process; });
  }

  void RemoveExitedProcesses() {
    for (auto next = processes_.begin(); next != processes_.end();) {
      if (const CommandProcess& process = *next++; process.has_exited()) {
        reporter_.Trace("{} has exited: {}", process.server_id(), process.exit_status().message());
        RemoveProcess(process);
      }
    }
  }

  void WaitForRunningProcesses() {
    for (const CommandProcess& process : processes_) {
      if (!process.is_paused()) {
        WaitForExit(process);
      }
    }
    RemoveExitedProcesses();
  }

  // New runs overtake the paused ones, which then must change nothing.
  void FinishProcesses() {
    WaitForRunningProcesses();
    if (random_.DrawBool(0.5)) {
      ExpectSuccess(StartProcess(kBackupOwnerPrefix, {&destination_}, CommitPendingTransactions));
    }
    ExpectSuccess(StartBackupCheck());
    RepeatImports(source_);
    if (random_.DrawBool(0.5)) {
      RunDisturbedWorkers();
    }
    ExpectSuccess(StartBackup(random_.DrawBool(0.4) ? random_.DrawElement(kDatabases) : ""));
    ExpectSuccess(StartBackupCheck());
    std::ranges::for_each(processes_, &CommandProcess::Resume);
    WaitForRunningProcesses();
    if (!export_->is_finished()) {
      ExpectSuccess(StartExport());
    }
    const Result<TablePositions> positions = workload_.history().FindPositions(
        {{kExportedTable, export_->GetContent()}}, export_start_positions_, /*is_atomic=*/false);
    reporter_.Check(positions.ok(), "S65: in the export, {}", positions.status().message());
  }

  // Returns the content of the pool afterwards.
  PoolContent RepeatImports(const PoolEnvironment& pool) {
    for (const char* database : kDatabases) {
      ExpectSuccess(StartImport(pool, database));
    }
    PoolContent content;
    ExpectSuccess(StartProcess("check-", {&pool}, [&](const Clients& clients) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(content, co_await ReadPoolContent(clients.front()));
      co_return Status();
    }));
    // The sources of the imports stop growing before the recovery.
    oracle_.CheckImportedFiles(content, /*is_complete=*/&pool == &destination_);
    return content;
  }

  void DropInDestination(const Drop& drop) {
    ExpectSuccess(
        StartProcess("drop-", {&destination_}, [&](const Clients& clients) -> Task<Status> {
          co_return (co_await clients.front().Commit({drop})).status();
        }));
  }

  // S103: the run may have stored only some transactions of its update.
  void RecoverAfterKilledRun() {
    scheduler_.RunFor(random_.DrawDuration(1s, 5s));
    const CommandProcess& backup = StartBackup("", BackupMode::kSerial);
    has_stored_transaction_ = false;
    scheduler_.RunUntil([&] { return backup.has_exited() || has_stored_transaction_; });
    scheduler_.RunFor(random_.DrawDuration(50ms, 500ms));
    RemoveProcess(backup);
    ExpectSuccess(StartProcess(kBackupOwnerPrefix, {&destination_}, CommitPendingTransactions));
    ExpectSuccess(StartBackupCheck());
  }

  // S161: the recovery may overtake a run at any step.
  void RecoverBesideRun() {
    scheduler_.RunFor(random_.DrawDuration(1s, 20s));
    CommandProcess& backup =
        StartBackup("", random_.DrawOneOf({BackupMode::kSole, BackupMode::kSerial}));
    if (random_.DrawBool(0.7)) {
      scheduler_.RunUntil([&] {
        return backup.has_exited() || backup.GetCounters()["backup.committed_switches"] > 0;
      });
    } else {
      scheduler_.RunFor(random_.DrawDuration(1ms, 5s));
    }
    backup.Pause(/*pauses_nodes=*/false);
    const CommandProcess& recovery =
        StartProcess(kBackupOwnerPrefix, {&destination_}, RecoverDestination);
    scheduler_.RunFor(random_.DrawDuration(1ms, 2s));
    backup.Resume();
    WaitForExit(backup);
    ExpectSuccess(recovery);
  }

  void CheckRecoveredPool() {
    ExpectSuccess(StartBackupCheck());
    PoolContent content = RepeatImports(destination_);
    // A backup of version 0.4 has no markers. The first import must not make the second trust them.
    const std::string table = std::string(random_.DrawElement(kDatabases)) + kImportSuffix;
    if (!content[table].empty() && random_.DrawBool(0.3)) {
      DropInDestination({std::string(kMarkerNamespaces.front()), GetImportMarkerPrefix(table)});
      RepeatImports(destination_);
      RepeatImports(destination_);
    } else if (!content[table].empty() && random_.DrawBool(0.5)) {
      ExpectSuccess(StartProcess("reload-", {&destination_}, [&](const Clients& clients) {
        return ReplaceImportedTable(clients.front(), table, random_.DrawBool(0.5));
      }));
      RepeatImports(destination_);
    }
    RemoveExitedProcesses();
  }

  bool has_stored_transaction_ = false;  // An object with the JSON of a pending switch.
  RandomSource random_;
  Cluster cluster_;
  Scheduler& scheduler_ = cluster_.scheduler();
  const StoreModelOptions destination_store_options_;
  ModelServer destination_server_{cluster_.runtime(), destination_store_options_};
  ZonalBuckets destination_buckets_{cluster_.runtime(), destination_store_options_};
  Network destination_network_{scheduler_};
  NodeConfig destination_config_;
  const PoolEnvironment source_{cluster_.server(), cluster_.zonal_buckets(), cluster_.network(),
                                cluster_.default_config()};
  const PoolEnvironment destination_{destination_server_, destination_buckets_,
                                     destination_network_, destination_config_};
  Reporter reporter_;
  BackupWorkload workload_{scheduler_, random_, reporter_};
  BackupOracle oracle_{workload_, reporter_};
  const std::shared_ptr<MemoryExport> export_ = std::make_shared<MemoryExport>();
  TablePositions export_start_positions_;
  std::vector<SimNode*> servers_;
  std::map<std::string, uint64_t> counters_;  // Of the protocols of the removed processes.
  uint64_t process_count_ = 0;
  std::list<CommandProcess> processes_;
};

}  // namespace

SeedResult RunBackupScenario(uint64_t seed, bool is_tracing) {
  return BackupScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
