#include "sim/unsafe_takeover_scenario.h"

#include <string>
#include <tuple>

#include "format/keys.h"
#include "node/node_components.h"
#include "sim/cluster/cluster.h"
#include "sim/random_source.h"
#include "sim/reporter.h"
#include "sim/stored_message.h"

namespace deed::sim {
namespace {

class UnsafeTakeoverScenario {
 public:
  UnsafeTakeoverScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(seed, 99)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {}

  SeedResult Run() {
    (this->*random_.DrawOneOf({&UnsafeTakeoverScenario::RaceForBinding,
                               &UnsafeTakeoverScenario::TakeOverLog,
                               &UnsafeTakeoverScenario::SealAfterCheck,
                               &UnsafeTakeoverScenario::CollectGarbage}))();
    reporter_.Check(second_.pool().guard->status().code() == StatusCode::kMisconfigured,
                    "S99: a node keeps using a store that ignores conditions");
    cluster_.server().SetObserver(nullptr);
    return {.violations = reporter_.violations(),
            .digest = reporter_.digest(),
            .counters = cluster_.GetCounters()};
  }

 private:
  SimNode& StartNode(const std::string& server_id, NodeMode mode) {
    cluster_.default_config().options.collector.is_enabled = false;
    cluster_.default_config().tuning.store_monitor.interval = 600min;
    return cluster_.StartNode(server_id, mode);
  }

  static Task<bool> PublishPart(SimNode& node) {
    const Result<Outcome> outcome = co_await node.Publish({"table", "part", {}}, {{"data", "x"}});
    co_return outcome.ok() && outcome->kind == OutcomeKind::kCommitted;
  }

  static uint64_t DecodeCommittedRound(const Cord& body) {
    return ParseOrAbort<pb::CollectorState>(DecodeOrAbort<pb::Register>(body).value())
        .committed_round();
  }

  void IgnoreConditions() {
    reporter_.Trace("the store ignores conditions");
    cluster_.server().SetDefects({.ignores_conditions = true});
  }

  // The second node's binding is in flight while the first node binds the term and commits.
  void RaceForBinding() {
    const Future<bool> is_sent;
    second_.store().SetInterceptor([is_sent](const StoreEvent& event) -> Duration {
      if (event.method != StoreMethod::kPut || event.key != GetBindingKey("table")) {
        return is_sent.IsReady() && event.key == GetBindingKey("table") ? 4s : 0s;
      }
      is_sent.Set(true);
      return event.is_reply ? 0s : 2s;
    });
    const Future<bool> is_second_owner = SpawnFuture(second_.tasks(), PublishPart(second_));
    second_.Run(is_sent.Wait());
    const bool is_first_owner = first_.Run(PublishPart(first_));
    IgnoreConditions();
    reporter_.Check(!second_.Run(is_second_owner.Take()) || !is_first_owner,
                    "S99: two nodes have committed one name");
  }

  // The leader may only be paused, so any seal could replace a segment that it acknowledges.
  void TakeOverLog() {
    reporter_.Check(first_.Run(PublishPart(first_)), "liveness: the part was not committed");
    if (random_.DrawBool(0.5)) {
      second_.core().components().conditions.PrepareKey();
      cluster_.scheduler().RunFor(1s);
      cluster_.server().SetFaults({{.key_prefix = "probe/",
                                    .methods = {StoreMethod::kPut},
                                    .throttle = 1,
                                    .max_fault_count = 20}});
    }
    cluster_.CrashNode(first_);
    IgnoreConditions();
    cluster_.server().SetObserver([this](const AppliedChange& change) {
      reporter_.Check(change.is_delete || change.key.starts_with(kFenceDirectory) ||
                          DecodeTrailer(change.body)->kind != ObjectKind::kSeal,
                      "S99: {} was sealed although the store ignores conditions", change.key);
    });
    if (random_.DrawBool(0.5)) {
      second_.Run(PublishPart(second_));
    } else {
      RunCollector(0s);
    }
  }

  // The defect begins after the check of a sealer whose last walk lacks the newest segment.
  void SealAfterCheck() {
    const LogId log = first_.core().components().own_log.GetSession()->log();
    LogTail tail(second_.pool(), log);
    const TimePoint deadline = cluster_.scheduler().GetTime() + 1min;
    reporter_.Check(second_.Run(tail.Refresh(deadline)).ok(), "liveness: the log is unreadable");
    reporter_.Check(first_.Run(PublishPart(first_)), "liveness: the part was not committed");
    const uint64_t position = first_.pool().guard->GetAcknowledgedPosition(log);
    cluster_.CrashNode(first_);
    IgnoreConditions();
    const auto view =
        second_.Run(tail.Seal(deadline, [](TimePoint) -> Task<Status> { co_return Status(); }));
    reporter_.Check(view.ok() && (*view)->end_position >= position,
                    "S131: a seal has replaced a segment of a crashed leader");
    second_.Run(PublishPart(second_));
  }

  // Committed markers wait for their retention period when the store turns unsafe.
  void CollectGarbage() {
    reporter_.Check(first_.Run(PublishPart(first_)), "liveness: the part was not committed");
    std::ignore = first_.Run(first_.core().Commit({{Remove{"table", "part"}}}));
    for (int count = 0; count < 4; ++count) {
      RunCollector(60min);
    }
    const uint64_t round =
        DecodeCommittedRound(cluster_.server().objects().Get(kCollectorStateKey)->body);
    const bool starts_at_commit = random_.DrawBool(0.5);
    if (!starts_at_commit) {
      IgnoreConditions();
    }
    cluster_.server().SetObserver([this, starts_at_commit, round](const AppliedChange& change) {
      reporter_.Check(!change.is_delete || !ObjectId::ParseKey(change.key),
                      "S99: {} was deleted although the store ignores conditions", change.key);
      if (change.key == kCollectorStateKey && DecodeCommittedRound(change.body) > round) {
        reporter_.Check(starts_at_commit,
                        "S99: a round commits although the store ignores conditions");
        IgnoreConditions();
      }
    });
    RunCollector(0s);
  }

  void RunCollector(Duration retention) {
    std::ignore = second_.Run(second_.core().components().CreateCollector()->RunOnce(
        {.retention_override = retention}, cluster_.scheduler().GetTime() + 10min));
    cluster_.scheduler().RunFor(1s);  // Its hedges end.
  }

  RandomSource random_;
  Cluster cluster_;
  Reporter reporter_;
  SimNode& first_ = StartNode("first", NodeMode::kServer);
  SimNode& second_ =
      StartNode("second", random_.DrawOneOf({NodeMode::kServer, NodeMode::kTransient}));
};

}  // namespace

SeedResult RunUnsafeTakeoverScenario(uint64_t seed, bool is_tracing) {
  return UnsafeTakeoverScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
