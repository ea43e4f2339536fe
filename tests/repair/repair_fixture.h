#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "format/keys.h"
#include "fsck/fsck.h"
#include "node/node_components.h"
#include "sim/damage/repair_process.h"
#include "sim/world/store_client.h"
#include "tests/node/cluster_fixture.h"

namespace deed {

inline constexpr Duration kRepairTimeout = 20s;
inline const RepairOptions kDiscard{.discards_lost = true, .divides_transactions = true};

// A cluster whose collector runs only if a test enables it.
class RepairCluster {
 public:
  RepairCluster() {
    GetConfig().options.collector.is_enabled = false;
    GetConfig().options.pool_settings.pack_threshold_bytes = 1024;
  }

  sim::NodeConfig& GetConfig() { return cluster.default_config(); }
  ObjectTable& GetObjects() { return cluster.server().objects(); }
  void RunFor(Duration duration) { cluster.scheduler().RunFor(duration); }

  static LogId GetLog(sim::SimNode& node) {
    return node.core().components().own_log.GetSession()->log();
  }

  std::vector<std::string> ListSegments(LogId log) {
    return GetObjects().ListKeys("logs/" + log.ToString() + "/0");
  }

  // Returns the keys of the segments that `node` writes for `function`.
  std::vector<std::string> RecordSegments(sim::SimNode& node,
                                          const std::function<Outcome()>& function) {
    const auto first_count = std::ssize(ListSegments(GetLog(node)));
    EXPECT_THAT(function(), IsCommitted());
    RunFor(1s);
    std::vector<std::string> keys = ListSegments(GetLog(node));
    keys.erase(keys.begin(), keys.begin() + first_count);
    return keys;
  }

  void DeleteObjects(const std::vector<std::string>& keys) {
    EXPECT_FALSE(keys.empty());
    for (const std::string& key : keys) {
      EXPECT_TRUE(GetObjects().Delete(key).ok());
    }
  }

  std::unique_ptr<sim::RepairProcess> StartRepair(const RepairOptions& options = {}) {
    return std::make_unique<sim::RepairProcess>(cluster, fmt::format("repair-{}", ++repair_count_),
                                                options, kRepairTimeout);
  }

  static RepairReport FinishRepair(sim::RepairProcess& process) {
    const Result<RepairReport>& report = process.Finish();
    EXPECT_TRUE(report.ok()) << report.status().message();
    return report.ok() ? *report : RepairReport();
  }

  RepairReport Repair(const RepairOptions& options = {}) {
    return FinishRepair(*StartRepair(options));
  }

  std::vector<std::string> FindProblems() {
    sim::StoreClient client(cluster.scheduler(), cluster.server(), "fsck");
    const Result<FsckReport> report = client.runtime.Run(
        CheckPool(client.pool, PoolSettings().member_shard_count, {.verify_data = true}, 30s));
    if (!report.ok()) {
      return {report.status().message()};
    }
    std::vector<std::string> messages;
    for (const FsckProblem& problem : report->problems) {
      messages.push_back(problem.message);
    }
    return messages;
  }

  // Returns the names that a reader of the store lists.
  std::vector<std::string> ListStoredNames(const std::string& namespace_name) {
    sim::SimNode& reader = cluster.StartNode("reader", NodeMode::kReadOnly);
    std::vector<std::string> names = ListNames(reader, namespace_name);
    cluster.CrashNode(reader);
    return names;
  }

  sim::Cluster cluster;

 private:
  int repair_count_ = 0;
};

// Returns "NAMESPACE/PART" for each loss.
inline std::set<std::string> GetLostNames(const RepairReport& report) {
  std::set<std::string> names;
  for (const RepairLoss& loss : report.losses) {
    names.insert(loss.namespace_name + "/" + loss.part_name);
  }
  return names;
}

// Makes `process` pause before its write with `index`, apart from probes. Returns false if it ends
// earlier.
inline bool RunUntilWrite(sim::RepairProcess& process, int index) {
  process.PauseAt([index](const sim::StoreEvent& event) mutable {
    return event.method == StoreMethod::kPut && !event.is_reply && !event.key.contains("probe/") &&
           index-- == 0;
  });
  return !process.RunUntilPaused();
}

}  // namespace deed
