#include "sim/damage/scenario.h"

#include <algorithm>
#include <tuple>

#include "format/keys.h"
#include "fsck/fsck.h"
#include "gc/control.h"
#include "pool/pool_setup.h"
#include "repair/repair.h"
#include "sim/damage/injector.h"
#include "sim/damage/workload.h"
#include "sim/world/store_client.h"

namespace deed::sim {
namespace {

using enum StoredKind;

constexpr Duration kOperatorTimeout = 8s;
// Sufficient to seal a dead log, and to sweep, condemn and delete an object.
constexpr Duration kCollectionDuration = 12s;

class DamageScenario {
 public:
  DamageScenario(uint64_t seed, bool is_tracing)
      : random_(SeededRandom(seed, 30)),
        cluster_({.latency = kS3Latency, .seed = seed}),
        reporter_(cluster_.scheduler(), is_tracing) {
    cluster_.server().SetObserver([this](const AppliedChange& change) { Observe(change); });
  }

  SeedResult Run() {
    BuildPool();
    damage_ = injector_.InjectDamage();
    reporter_.Trace("DAMAGE: {}", damage_.Describe());
    const std::optional<ObjectId> id = ObjectId::ParseKey(damage_.key);
    is_held_by_leader_ =
        damage_.object_kind == kCheckpoint && id && workload_.IsLogOpen(id->GetLog());
    // fsck may stop the collector, which must also be safe without it.
    if (random_.DrawBool(0.5)) {
      CheckDiagnosis();
    }
    workload_.StartNodes();
    if (random_.DrawBool(0.7)) {
      workload_.RunOperations(random_.DrawSize(1, 15), /*may_crash_nodes=*/!is_held_by_leader_);
      cluster_.scheduler().RunFor(kCollectionDuration);
      workload_.ReadAllParts();
    }
    if (damage_.object_kind == kBlob && random_.DrawBool(0.7)) {
      CheckHealing();
    } else if (id && damage_.object_kind != kSeal && random_.DrawBool(0.2)) {
      DEED_CHECK(cluster_.server().objects().Overwrite(damage_.key, damage_.original_body).ok());
      Check(workload_.ReadAllParts().empty(), "S30: a part is unreadable after the restore");
    }
    CheckRepair();
    CheckService();
    return {.violations = reporter_.violations(),
            .digest = reporter_.digest(),
            .virtual_seconds =
                std::chrono::duration<double>(cluster_.scheduler().GetElapsedTime()).count(),
            .counters = GetCounters()};
  }

 private:
  bool Check(bool condition, const std::string& message) {
    return reporter_.Check(condition, "{} (after the {})", message, damage_.Describe());
  }

  bool IsExpectedReceiptLoss(const FsckProblem& problem) const {
    return problem.kind == FsckProblemKind::kLostReceipts && problem.object_key == damage_.key;
  }

  void Observe(const AppliedChange& change) {
    reporter_.Trace("{} store {} {}", change.client, change.is_delete ? "deleted" : "wrote",
                    change.key);
    reporter_.AddToDigest(change.body);
    injector_.Observe(change);
    if (change.client == "operator" && !change.is_delete && change.key.starts_with("probe/")) {
      operator_probe_keys_.insert(change.key);  // S28
    }
    const bool is_own_probe = operator_probe_keys_.contains(change.key);
    reporter_.Check(change.client != "dry-run" || change.key == kCollectorStateKey,
                    "S31: a dry run changed {}", change.key);
    reporter_.Check(change.client != "operator" || !change.is_delete || is_own_probe,
                    "S31: a repair deleted {}", change.key);
  }

  // Runs the Task that `function(PoolAccess&)` returns in a new process.
  template <typename Function>
  auto RunCommand(Function function, std::string name = "operator") {
    StoreClient client(cluster_.scheduler(), cluster_.server(), std::move(name));
    auto result = client.runtime.Run(function(client.pool));
    for (const auto& [counter, value] : client.runtime.counters().GetAll()) {
      command_counters_[counter] += value;
    }
    return result;
  }

  std::map<std::string, uint64_t> GetCounters() {
    std::map<std::string, uint64_t> counters = cluster_.GetCounters();
    for (const auto& [name, value] : command_counters_) {
      counters[name] += value;
    }
    return counters;
  }

  TimePoint GetDeadline() { return cluster_.scheduler().GetTime() + kOperatorTimeout; }

  Result<FsckReport> RunFsck(FsckOptions options) {
    return RunCommand([&](PoolAccess& pool) -> Task<Result<FsckReport>> {
      NodeOptions node_options;
      node_options.mode = NodeMode::kReadOnly;
      DEED_CO_ASSIGN_OR_RETURN(const OpenedPool opened,
                               co_await OpenPool(pool, node_options, GetDeadline()));
      co_return co_await CheckPool(pool, opened.settings.member_shard_count(), options,
                                   kOperatorTimeout);
    });
  }

  RepairReport RunRepair(const RepairOptions& options) {
    const Result<RepairReport> report = RunCommand(
        [&](PoolAccess& pool) { return RepairStoredObjects(pool, options, kOperatorTimeout); },
        options.is_dry_run ? "dry-run" : "operator");
    if (!Check(report.ok(), "S31: the repair failed: " + report.status().message())) {
      return {};
    }
    for (const RepairAction& action : report->actions) {
      reporter_.Trace("repair: {}: {}", action.object_key, action.description);
    }
    for (const RepairLoss& loss : report->losses) {
      reporter_.Trace("lost: {}/{} in {}: {}", loss.namespace_name, loss.part_name, loss.object_key,
                      loss.message);
    }
    return *report;
  }

  // A paused collector leaves logs that no cut includes.
  void BuildPool() {
    DEED_CHECK(workload_.StartNodes());
    workload_.RunOperations(random_.DrawSize(8, 40), /*may_crash_nodes=*/true);
    const bool is_paused = random_.DrawBool(0.3);
    if (is_paused) {
      std::ignore = RunCommand([&](auto& pool) { return PauseCollector(pool, GetDeadline()); });
      workload_.RunOperations(random_.DrawSize(8, 20), /*may_crash_nodes=*/true);
    }
    if (random_.DrawBool(0.6)) {
      workload_.StopNodes(/*is_graceful=*/random_.DrawBool(0.5));
    }
    if (is_paused) {
      std::ignore = RunCommand([&](auto& pool) { return ResumeCollector(pool, GetDeadline()); });
    }
  }

  void CheckDiagnosis() {
    if (random_.DrawBool(0.3)) {
      std::ignore = RunFsck({.rebuild_index = true});  // It must refuse, or be harmless.
      return;
    }
    const Result<FsckReport> report = RunFsck({.verify_data = true});
    if (!report.ok()) {
      Check(damage_.object_kind == kPool && report.code() == StatusCode::kCorrupt,
            "S30: fsck did not finish: " + report.status().message());
      return;
    }
    if (report->problems.empty()) {
      const std::set always_needed_kinds = {kPool,    kSecret, kMemberShard,
                                            kBinding, kHead,   kCollectorState};
      Check(damage_.kind == DamageKind::kRollback || !injector_.IsStillDamaged(damage_) ||
                !always_needed_kinds.contains(damage_.object_kind),
            "S30: fsck found no problem");
      Check(workload_.ReadAllParts().empty(), "S30: fsck found no problem, but a read fails");
      return;
    }
    const auto names_object = [&](const FsckProblem& problem) {
      return problem.object_key == damage_.key || problem.message.contains(damage_.key);
    };
    Check(std::ranges::any_of(report->problems, names_object),
          "S30: fsck did not name the object: " + report->problems.front().message);
  }

  void CheckHealing() {
    const bool is_found_by_server = random_.DrawBool(0.5);
    const std::set<PartName> unreadable_parts = workload_.ReadAllParts(is_found_by_server);
    if (!is_found_by_server) {
      std::ignore = RunFsck({.verify_data = true});
    }
    cluster_.scheduler().RunFor(2s);  // Every node polls `gc/state`.
    if (!unreadable_parts.empty()) {
      Check(workload_.PublishAgain(*unreadable_parts.begin()) && workload_.ReadAllParts().empty(),
            "S31: publishing the bytes again did not restore their parts");
    }
  }

  void CheckRepair() {
    const RepairReport plan = RunRepair({.is_dry_run = true, .verify_data = true});
    RepairReport report = RunRepair({.verify_data = true});
    Check(report.losses.empty() || !plan.losses.empty(), "S31: the dry run listed no loss");
    const std::set<PartName> unreadable_parts = workload_.ReadAllParts();
    if (!report.losses.empty()) {
      const RepairReport repeated = RunRepair({.verify_data = true, .discards_lost = true});
      Check(!repeated.losses.empty(), "S31: a loss was discarded without the option");
      report = repeated;
    }
    for (const FsckProblem& problem : report.remaining_problems) {
      Check(IsExpectedReceiptLoss(problem),
            "S31: a problem remains after the repair: " + problem.message);
    }
    CheckLosses(report.losses, unreadable_parts);
    if (!report.losses.empty() && reporter_.violations().empty()) {
      SimNode& node = cluster_.StartNode("remover", NodeMode::kTransient);
      const Status status = node.Run(RemoveLostParts(node.core(), report.losses));
      Check(status.ok(), "S31: " + status.message());
      cluster_.CloseNode(node);
    }
  }

  void CheckLosses(std::vector<RepairLoss> losses, const std::set<PartName>& unreadable_parts) {
    const bool has_leader_stopped =
        damage_.kind == DamageKind::kDeletion && workload_.HasServerStoppedFor(damage_.key);
    const bool is_in_memory = is_held_by_leader_ && !has_leader_stopped;
    std::set<std::string> incomplete_namespaces;
    // Only a retired head proves that a term in its collected log was empty. Without it, a repair
    // lists the collected slots of that log, but every part must remain.
    std::erase_if(losses, [&](const RepairLoss& loss) {
      return loss.message.starts_with("any changes in slots ") &&
             damage_.IsRetiredHeadOf(loss.message.substr(loss.message.rfind(' ') + 1));
    });
    for (const RepairLoss& loss : losses) {
      const PartName name(loss.namespace_name, loss.part_name);
      if (loss.part_name.empty()) {
        incomplete_namespaces.insert(loss.namespace_name);
        Check(damage_.MayLoseRecords(loss.namespace_name) && !is_in_memory,
              fmt::format("S31: namespace {} lost {}", loss.namespace_name, loss.message));
      } else if (!incomplete_namespaces.contains(loss.namespace_name)) {
        Check(loss.object_key == damage_.key, "promise 4: the damage spread to " + loss.object_key);
        Check(!workload_.HasPart(name) || unreadable_parts.contains(name),
              "S31: the repair lists the readable part " + loss.part_name);
      }
    }
    for (const RepairLoss& loss : losses) {
      workload_.ForgetParts({loss.namespace_name, loss.part_name});
    }
  }

  // A process that has seen a rollback stays stopped (S27), so all are restarted.
  void CheckService() {
    workload_.StopNodes(/*is_graceful=*/random_.DrawBool(0.5));
    Check(workload_.StartNodes() && workload_.PublishToAllNamespaces(),
          "S31: the repaired pool accepts no writes");
    workload_.CheckListingsAndOutcomes();
    if (damage_.object_kind == kCollectorState && damage_.kind == DamageKind::kRollback) {
      // The older revision may have been paused.
      std::ignore = RunCommand([&](auto& pool) { return ResumeCollector(pool, GetDeadline()); });
    }
    const auto read_round = [&] {
      const Result<CollectorStatus> status =
          RunCommand([&](PoolAccess& pool) { return ReadCollectorStatus(pool, GetDeadline()); });
      return status.ok() ? status->committed_round : 0;
    };
    const uint64_t round = read_round();
    cluster_.scheduler().RunFor(kCollectionDuration);
    Check(read_round() > round + 2, "S31: the collector does not run after the repair");
    Check(workload_.ReadAllParts().empty(), "S31: an unreadable part is not listed as lost");
    const Result<FsckReport> report = RunFsck({.verify_data = true});
    if (Check(report.ok(), "S31: fsck failed after the repair: " + report.status().message())) {
      for (const FsckProblem& problem : report->problems) {
        Check(IsExpectedReceiptLoss(problem),
              fmt::format("S31: fsck reports {}: {}", problem.object_key, problem.message));
      }
    }
  }

  RandomSource random_;
  Cluster cluster_;
  Reporter reporter_;
  DamageWorkload workload_{cluster_, random_, reporter_};
  DamageInjector injector_{cluster_.server().objects(), random_};
  Damage damage_;
  // The damaged object is a checkpoint whose writer runs, and exits only gracefully.
  bool is_held_by_leader_ = false;
  std::map<std::string, uint64_t> command_counters_;
  std::set<std::string> operator_probe_keys_;
};

}  // namespace

SeedResult RunDamageScenario(uint64_t seed, bool is_tracing) {
  return DamageScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
