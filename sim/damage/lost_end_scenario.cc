#include "sim/damage/lost_end_scenario.h"

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include "format/keys.h"
#include "node/node_components.h"
#include "sim/cluster/cluster.h"
#include "sim/damage/repair_process.h"
#include "sim/random_source.h"
#include "sim/reporter.h"

namespace deed::sim {
namespace {

class LostEndScenario {
 public:
  LostEndScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(seed, 97)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    TraceChanges(cluster_.server(), "store");
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      TraceChanges(cluster_.zonal_buckets().server(index), fmt::format("zonal bucket {}", index));
    }
  }

  SeedResult Run() {
    StartServers();
    PublishParts(random_.DrawSize(1, 20));
    const uint64_t intact_count = part_count_;
    const uint64_t first_lost_slot = GetWriter().effective_position();
    PublishParts(random_.DrawSize(1, 10));
    CrashAndLoseSlots(first_lost_slot);
    CheckLossIsReported();
    if (random_.DrawBool(0.3)) {
      RestartServers();
      CheckLossIsReported();
    }
    CheckRepair();
    CheckService(intact_count);
    return {.violations = reporter_.violations(),
            .digest = reporter_.digest(),
            .counters = cluster_.GetCounters()};
  }

 private:
  enum class Evidence { kReply, kGossip, kEmptySegment };

  static constexpr auto kTimeout = 10s;
  static constexpr Duration kGossipDuration = 30s;
  static constexpr Duration kIdleDuration = 3s;

  void TraceChanges(ModelServer& server, std::string name) {
    server.SetObserver([this, name = std::move(name)](const AppliedChange& change) {
      reporter_.Trace("{} {} {} {} ({} bytes)", change.client, name,
                      change.is_delete ? "deleted" : "wrote", change.key, change.body.size());
    });
  }

  // A checkpoint would show the loss too, so the servers write none.
  void StartServers() {
    NodeConfig& config = cluster_.default_config();
    config.options.collector.is_enabled = false;
    config.tuning.leader.adoption_checkpoint_delay = 60min;
    if (random_.DrawBool(0.3)) {
      cluster_.EnableZonalLogs();
    }
    leader_ = &cluster_.StartNode("leader");
    servers_.resize(random_.DrawInteger(1, 6));
    RestartServers();
    cluster_.scheduler().RunFor(random_.DrawDuration(100ms, 5s));
  }

  void RestartServers() {
    for (SimNode* server : servers_) {
      if (server != nullptr) {
        cluster_.CrashNode(*server);
      }
    }
    for (size_t index = 0; index < servers_.size(); ++index) {
      servers_[index] = &cluster_.StartNode(fmt::format("server-{}", index));
    }
  }

  LogWriter& GetWriter() { return leader_->core().components().own_log.GetSession()->writer(); }

  static bool PublishPart(SimNode& node, uint64_t number) {
    const Result<Outcome> outcome =
        node.Run(node.Publish({"table", std::to_string(number), {}}, {{"data", "x"}}, kTimeout));
    return outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
  }

  static StatusCode FetchPart(SimNode& node, uint64_t number) {
    return node.Run(node.Fetch({"table", std::to_string(number)})).code();
  }

  void PublishParts(uint64_t count) {
    for (const uint64_t end = part_count_ + count; part_count_ < end; ++part_count_) {
      const bool is_forwarded = evidence_ == Evidence::kReply && part_count_ > 0;
      reporter_.Check(PublishPart(is_forwarded ? *servers_.front() : *leader_, part_count_),
                      "liveness: part {} was not committed", part_count_);
    }
  }

  void CrashAndLoseSlots(uint64_t first_slot) {
    const LogId log = GetWriter().log();
    if (evidence_ == Evidence::kGossip) {
      cluster_.scheduler().RunFor(kGossipDuration);
    }
    const uint64_t end_slot = GetWriter().effective_position();
    if (evidence_ == Evidence::kEmptySegment) {
      cluster_.scheduler().RunFor(kIdleDuration);
    }
    cluster_.CrashNode(*leader_);
    if (evidence_ == Evidence::kEmptySegment) {
      RestartServers();
    }
    cluster_.scheduler().RunFor(1s);  // A hedge that is still in flight would undo the loss.
    for (uint64_t slot = first_slot; slot < end_slot; ++slot) {
      DeleteCopies(ObjectId::ForSegment(log, slot).ToKey());
    }
  }

  void DeleteCopies(const std::string& key) {
    reporter_.Trace("DAMAGE: deletion of {}", key);
    std::ignore = cluster_.server().objects().Delete(key);
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      ObjectTable& objects = cluster_.zonal_buckets().server(index).objects();
      for (const std::string& stored_key : objects.ListKeys()) {
        DEED_CHECK(!stored_key.ends_with(key) || objects.Delete(stored_key).ok());
      }
    }
  }

  // Returns a command, or the restarted leader.
  SimNode& StartNodeWithoutEvidence() {
    return random_.DrawBool(0.5) ? cluster_.StartNode("command", NodeMode::kTransient)
                                 : cluster_.StartNode("leader");
  }

  void CheckLossIsReported() {
    const bool is_new_node = random_.DrawBool(0.5);
    SimNode& server = is_new_node ? StartNodeWithoutEvidence() : *servers_.front();
    const std::string_view rule =
        is_new_node && evidence_ != Evidence::kEmptySegment ? "S134" : GetRule();
    const uint64_t number = part_count_ - 1;
    if (random_.DrawBool(0.5)) {
      const StatusCode code = FetchPart(server, number);
      reporter_.Check(code == StatusCode::kCorrupt, "{}: a read of the lost part {} got {}", rule,
                      number, GetCodeName(code));
    } else {
      reporter_.Check(!PublishPart(server, number), "{}: the lost part {} got a second owner", rule,
                      number);
    }
    if (is_new_node) {
      cluster_.CrashNode(server);
    }
  }

  void CheckRepair() {
    RepairProcess process(cluster_, "operator", {.verify_data = true, .discards_lost = true},
                          kTimeout);
    const Result<RepairReport>& report = process.Finish();
    if (reporter_.Check(report.ok(), "S31: the repair failed: {}", report.status().message())) {
      for (const RepairAction& action : report->actions) {
        reporter_.Trace("repair: {}: {}", action.object_key, action.description);
      }
      reporter_.Check(std::ranges::count(report->losses, "table", &RepairLoss::namespace_name) > 0,
                      "{}: the repair lists no loss", GetRule());
      for (const FsckProblem& problem : report->remaining_problems) {
        reporter_.Check(false, "S31: a problem remains after the discard: {}", problem.message);
      }
    }
  }

  void CheckService(uint64_t intact_count) {
    for (SimNode* server : servers_) {
      reporter_.Check(PublishPart(*server, ++part_count_) &&
                          FetchPart(*server, intact_count - 1) == StatusCode::kOk,
                      "{}: {} does not serve the repaired table", GetRule(), server->address());
    }
  }

  std::string_view GetRule() const { return evidence_ == Evidence::kEmptySegment ? "S98" : "S97"; }

  RandomSource random_;
  Cluster cluster_;
  Reporter reporter_;
  const Evidence evidence_ =
      random_.DrawOneOf({Evidence::kReply, Evidence::kGossip, Evidence::kEmptySegment});
  SimNode* leader_ = nullptr;
  std::vector<SimNode*> servers_;  // The others. The first one is the caller.
  uint64_t part_count_ = 0;        // The name of each part is its number.
};

}  // namespace

SeedResult RunLostEndScenario(uint64_t seed, bool is_tracing) {
  return LostEndScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
