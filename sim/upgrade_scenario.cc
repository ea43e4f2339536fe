#include "sim/upgrade_scenario.h"

#include <algorithm>
#include <array>
#include <set>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "format/keys.h"
#include "runtime/combinators.h"
#include "sim/cluster/cluster.h"
#include "sim/random_source.h"
#include "sim/reporter.h"
#include "sim/stored_message.h"
#include "zonal/zonal_config.h"

namespace deed::sim {
namespace {

constexpr std::array kTables = {"a", "b"};

using NameSet = std::set<std::string>;

class UpgradeScenario {
 public:
  UpgradeScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(~seed, 0)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    NodeConfig& config = cluster_.default_config();
    config.options.collector = {.interval = 300ms, .retention = 1s};
    config.options.pool_settings.member_shard_count = 2;
    config.tuning.leader.log.checkpoint_segment_count = random_.DrawInteger(1, 20);
    cluster_.server().SetObserver([this](const AppliedChange& change) { CheckChange(change); });
  }

  SeedResult Run() {
    StartOldProcesses();
    InterruptOldProcesses();
    SimNode& server = RunUpgrade();
    if (reporter_.violations().empty()) {
      CheckOldProcessesAreFenced(server);
    }
    cluster_.server().SetObserver(nullptr);
    return {.violations = reporter_.violations(),
            .digest = reporter_.digest(),
            .virtual_seconds =
                std::chrono::duration<double>(cluster_.scheduler().GetElapsedTime()).count(),
            .counters = cluster_.GetCounters()};
  }

 private:
  void CheckChange(const AppliedChange& change) {
    reporter_.Trace("{} {} {}", change.client, change.is_delete ? "deleted" : "wrote", change.key);
    reporter_.AddToDigest(change.body);
    const bool is_old = change.client.starts_with("old");
    const bool is_fenced = change.key == kCollectorStateKey || change.key.starts_with("members/");
    reporter_.Check(!is_upgraded_ || !is_old || !is_fenced, "S105: {} writes {} after the upgrade",
                    change.client, change.key);
    if (!is_upgraded_) {
      RecordLogs(change);
      is_upgraded_ = change.key == kPoolKey && !is_old;
      reporter_.Check(!is_upgraded_ || std::ranges::includes(fenced_logs_, registered_logs_),
                      "S106: the upgrade has not fenced a registered log");
    }
  }

  void RecordLogs(const AppliedChange& change) {
    const auto get_value = [&] { return DecodeOrAbort<pb::Register>(change.body).value(); };
    if (change.key.starts_with("members/")) {
      const auto shard = ParseOrAbort<pb::MemberShard>(get_value());
      for (const pb::Member& member : shard.members()) {
        registered_logs_.insert({member.log_id()});
      }
    } else if (const std::optional<LogId> log = ParseHeadKey(change.key);
               log && ParseOrAbort<pb::Head>(get_value()).state() != pb::Head::OPEN) {
      fenced_logs_.insert(*log);
    }
  }

  SimNode& AddNode(std::string name, NodeMode mode) {
    NodeConfig config = cluster_.default_config();
    config.format_version = name.starts_with("old") ? kFormatVersion - 1 : kFormatVersion;
    config.options.server_id = std::move(name);
    config.options.mode = mode;
    // A new collector would seal the logs and rewrite `gc/state` even if the upgrade did not.
    config.options.collector.is_enabled =
        IsEarlierFormat(config.format_version, kFormatVersion) || random_.DrawBool(0.5);
    return cluster_.AddNode(std::move(config));
  }

  SimNode& StartNode(std::string name, NodeMode mode) {
    SimNode& node = AddNode(std::move(name), mode);
    DEED_CHECK(node.Run(node.Start()).ok());
    return node;
  }

  void StartOldProcesses() {
    for (const NodeMode mode : {NodeMode::kTransient, NodeMode::kServer, NodeMode::kServer}) {
      SimNode& node = StartNode(fmt::format("old{}", old_nodes_.size()), mode);
      if (old_nodes_.empty() && random_.DrawBool(0.3)) {
        DEED_CHECK(
            node.Run(EnableZonalLogs(node.pool(), ZonalBuckets::GetNames(), kNoDeadline)).ok());
      }
      old_nodes_.push_back(&node);
    }
    for (SimNode* node : old_nodes_) {
      node->tasks().Spawn(RunWriter(*node));
    }
    cluster_.scheduler().RunFor(random_.DrawDuration(100ms, 5s));
    old_reader_ = &StartNode("old-reader", NodeMode::kReadOnly);
    std::ignore = ListNames(*old_reader_);
  }

  Task<> RunWriter(SimNode& node) {
    for (int index = 0;; ++index) {
      const std::string name = fmt::format("{}-{}", node.address(), index);
      const bool is_late = is_upgraded_;
      const Result<Outcome> outcome = co_await node.Publish(
          {kTables.at(random_.DrawInteger(0, kTables.size() - 1)), name, {}}, {{"data", name}}, 5s);
      if (outcome.ok() && outcome->kind == OutcomeKind::kCommitted) {
        reporter_.Check(!is_late, "S106: the earlier version commits {} after the upgrade", name);
        acknowledged_.insert(name);
      }
      co_await Sleep(node.runtime(), random_.DrawDuration(10ms, 300ms));
    }
  }

  Task<> StartAndRunWriter(SimNode& node) {
    co_await Sleep(node.runtime(), random_.DrawOneOf({0s, 0s, 2s, 4s}));
    if ((co_await node.Start()).ok()) {
      co_await RunWriter(node);
    }
  }

  // The process is paused before it sends a request, or as it receives a reply.
  void PauseAtStoreEvent(SimNode& node, uint64_t max_event_count) {
    node.store().SetInterceptor(
        [&node, count = random_.DrawInteger(1, max_event_count)](const StoreEvent&) mutable {
          if (--count == 0) {
            node.runtime().Pause();
          }
          return Duration(node.runtime().is_paused() ? 1 : 0);
        });
  }

  static void ResumeNode(SimNode& node) {
    node.store().SetInterceptor(nullptr);
    node.runtime().Resume();
  }

  // None of them answers the new processes, so the upgrade starts while they use the store.
  void InterruptOldProcesses() {
    SimNode& starting_node = AddNode("old-starting", NodeMode::kServer);
    starting_node.tasks().Spawn(StartAndRunWriter(starting_node));
    old_nodes_.push_back(&starting_node);
    for (SimNode* node : old_nodes_) {
      cluster_.network().SetAllLinks(node->address(), LinkState::kDropping);
      if (random_.DrawBool(0.6)) {
        PauseAtStoreEvent(*node, 80);
      }
    }
    cluster_.scheduler().RunFor(random_.DrawDuration(1ms, 2s));
  }

  // Returns a running server. Another one may be paused at any step of its own upgrade.
  SimNode& RunUpgrade() {
    lagging_node_ = &AddNode("new-lagging", NodeMode::kServer);
    PauseAtStoreEvent(*lagging_node_, random_.DrawOneOf({120, 600}));
    std::ignore = SpawnFuture(lagging_node_->tasks(), lagging_node_->Start());
    cluster_.scheduler().RunFor(random_.DrawDuration(1ms, 2s));
    SimNode& server = AddNode("new", NodeMode::kServer);
    const Status status = server.Run(server.Start());
    reporter_.Check(status.ok() && is_upgraded_, "liveness: the upgrade fails: {}",
                    status.message());
    return server;
  }

  static Result<NameSet> ListNames(SimNode& node) {
    NameSet names;
    for (const char* table : kTables) {
      DEED_ASSIGN_OR_RETURN(const PartPage page,
                            node.Run(node.core().ListParts(table, {.limit = 10'000},
                                                           node.runtime().GetTime() + 30s)));
      for (const PartInfo& part : page.parts) {
        names.insert(part.name);
      }
    }
    return names;
  }

  void CheckOldProcessesAreFenced(SimNode& server) {
    // A reader seals no log, so it leaves the earlier processes as the upgrade has left them.
    Result<NameSet> expected = ListNames(StartNode("new-reader", NodeMode::kReadOnly));
    if (!reporter_.Check(expected.ok(), "the upgraded pool is unreadable: {}",
                         expected.status().message())) {
      return;
    }
    const std::string log_id = server.core().GetStatus().log_id;
    ResumeNode(*lagging_node_);
    for (SimNode* node : old_nodes_) {
      cluster_.network().SetAllLinks(node->address(), LinkState::kConnected);
      ResumeNode(*node);
    }
    cluster_.scheduler().RunFor(random_.DrawDuration(100ms, 10s));
    for (const char* table : kTables) {
      const Result<Outcome> outcome =
          server.Run(server.Publish({table, table, {}}, {{"data", table}}));
      reporter_.Check(outcome.ok() && outcome->kind == OutcomeKind::kCommitted,
                      "liveness: the upgraded pool accepts no write to {}", table);
      expected->insert(table);
    }
    const Result<NameSet> old_names = ListNames(*old_reader_);
    reporter_.Check(!old_names.ok() || *old_names == *expected,
                    "S105: an earlier reader gets an outdated listing");

    cluster_.scheduler().RunFor(10s);
    const Result<NameSet> names = ListNames(server);
    reporter_.Check(names.ok() && *names == *expected,
                    "S106: the earlier version has changed a table after the upgrade: {}",
                    names.status().message());
    reporter_.Check(std::ranges::includes(*expected, acknowledged_),
                    "S106: the upgrade has lost an acknowledged part");
    reporter_.Check(server.core().GetStatus().log_id == log_id,
                    "S72: the log of a new process was sealed");
    for (SimNode* node : {old_nodes_.at(1), old_nodes_.at(2)}) {
      reporter_.Check(node->pool().guard->status().code() == StatusCode::kUnsupportedFormat,
                      "S105: the server {} has not stopped", node->address());
    }
  }

  RandomSource random_;
  Cluster cluster_;
  Reporter reporter_;
  std::vector<SimNode*> old_nodes_;  // Those that write.
  SimNode* old_reader_ = nullptr;
  SimNode* lagging_node_ = nullptr;
  NameSet acknowledged_;
  std::set<LogId> registered_logs_;
  std::set<LogId> fenced_logs_;
  bool is_upgraded_ = false;
};

}  // namespace

SeedResult RunUpgradeScenario(uint64_t seed, bool is_tracing) {
  return UpgradeScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
