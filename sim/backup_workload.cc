#include "sim/backup_workload.h"

#include <ranges>
#include <utility>

#include "backup/backup.h"
#include "sim/backup/command_process.h"
#include "sim/backup/pool_content.h"

namespace deed::sim {
namespace {

class PoolBackupWorkload final : public Workload {
 public:
  using Workload::Workload;

 private:
  Task<bool> RunSerialCalls() override {
    SimRuntime& runtime = cluster_.runtime();
    while (!is_stopping_) {
      co_await Sleep(runtime, random_.DrawDuration(500ms, 8s));
      const CommandProcess process(cluster_.scheduler(), CreateServerId(),
                                   {&source_, &destination_}, UpdateBackup);
      const TimePoint kill_time = runtime.GetTime() + random_.DrawDuration(2s, 60s);
      while (!process.has_exited() && runtime.GetTime() < kill_time) {
        co_await Sleep(runtime, 100ms);
      }
      reporter_.Trace("{} ends: {}", process.server_id(),
                      process.has_exited() ? process.exit_status().message() : "killed");
      runtime.Count<"sim.backups_beside_workloads">(
          process.has_exited() && process.exit_status().ok() ? 1 : 0);
    }
    co_return true;
  }

  void CheckFinalState() override {
    const CommandProcess process(cluster_.scheduler(), CreateServerId(), {&source_, &destination_},
                                 [this](const auto& clients) { return UpdateAndCompare(clients); });
    if (reporter_.Check(cluster_.scheduler().RunUntil([&] { return process.has_exited(); }),
                        "liveness: the last backup hangs")) {
      reporter_.Check(process.exit_status().ok(), "the last backup fails without faults: {}",
                      process.exit_status().message());
    }
  }

  std::string CreateServerId() { return fmt::format("{}{}", kBackupOwnerPrefix, ++process_count_); }

  static Task<Status> UpdateBackup(const std::vector<NodeClient>& clients) {
    const BackupOptions options{.source_location = {"s3://deed/pool", "http://source"},
                                .lease = 60s};
    co_return (co_await WriteBackup(clients[0], clients[1], options)).status();
  }

  Task<Status> UpdateAndCompare(const std::vector<NodeClient>& clients) {
    DEED_CO_RETURN_IF_ERROR(co_await UpdateBackup(clients));
    DEED_CO_ASSIGN_OR_RETURN(PoolContent pool, co_await ReadPoolContent(clients[0]));
    DEED_CO_ASSIGN_OR_RETURN(PoolContent backup, co_await ReadPoolContent(clients[1]));
    for (const PoolContent& content : {pool, backup}) {
      for (const std::string& name : std::views::keys(content)) {
        reporter_.Check(name.starts_with(".deed") || pool[name] == backup[name],
                        "S103: {} has {} parts in the pool, and {} other ones in its backup", name,
                        pool[name].size(), backup[name].size());
      }
    }
    co_return Status();
  }

  const StoreModelOptions store_options_{.latency = kExpressLatency,
                                         .seed = random_.DrawInteger(0, UINT32_MAX)};
  ModelServer destination_server_{cluster_.runtime(), store_options_};
  ZonalBuckets destination_buckets_{cluster_.runtime(), store_options_};
  Network destination_network_{cluster_.scheduler()};
  const NodeConfig destination_config_{
      .options = {.pool_settings = cluster_.default_config().options.pool_settings}};
  const PoolEnvironment source_{cluster_.server(), cluster_.zonal_buckets(), cluster_.network(),
                                cluster_.default_config()};
  const PoolEnvironment destination_{destination_server_, destination_buckets_,
                                     destination_network_, destination_config_};
  uint64_t process_count_ = 0;
};

}  // namespace

std::unique_ptr<Workload> CreatePoolBackupWorkload(WorkloadEnvironment environment) {
  return std::make_unique<PoolBackupWorkload>(std::move(environment));
}

}  // namespace deed::sim
