#include "sim/damage/scenario.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <list>
#include <tuple>

#include "format/keys.h"
#include "format/shard_name.h"
#include "fsck/fsck.h"
#include "gc/control.h"
#include "pool/binding.h"
#include "pool/pool_setup.h"
#include "sim/damage/injector.h"
#include "sim/damage/repair_process.h"
#include "sim/damage/workload.h"
#include "sim/stored_message.h"
#include "sim/world/store_client.h"

namespace deed::sim {
namespace {

using enum StoredKind;

constexpr Duration kOperatorTimeout = 8s;
// Sufficient to seal a dead log, and to sweep, condemn and delete an object.
constexpr Duration kCollectionDuration = 12s;

// An interrupted repair leaves its suspension of the collector for a minute. Its log then holds up
// a round for the delay of a node with the default collector interval.
constexpr Duration kInterruptionDelay = 150s;
constexpr int kMaxDisturbedRepairCount = 3;
constexpr std::string_view kTransactionLossPrefix = "a part of a transaction ";

// A probe (S28), a list of losses (S107), or the checkpoint of a long check with its sorted runs
// (S70).
bool IsTemporaryObject(const AppliedChange& change) {
  if (change.key.starts_with("probe/")) {
    return true;
  }
  const ObjectKind kind = DecodeTrailer(change.body)->kind;
  return kind == ObjectKind::kFsckCheckpoint || kind == ObjectKind::kRun ||
         kind == ObjectKind::kLossList;
}

bool KeepsCurrentTerm(const pb::Binding& previous, const pb::Binding& next) {
  const pb::Binding::Term& current = GetCurrentTerm(previous);
  // The node of a discard leads like any other, and may unload a namespace (S36).
  const bool is_unloading = IsUnloaded(next) && GetCurrentTerm(next).term() == current.term() + 1 &&
                            current.log_id() != 0;
  return previous.terms().empty() || is_unloading ||
         std::ranges::any_of(next.terms(), [&](const pb::Binding::Term& term) {
           return term.term() == current.term() && term.log_id() == current.log_id();
         });
}

// Returns the names in the message of the loss of a transaction.
std::vector<PartName> FindListedNames(const RepairLoss& loss) {
  std::vector<PartName> names;
  for (const absl::string_view word : absl::StrSplit(loss.message, '"')) {
    if (absl::StartsWith(word, "part-")) {
      names.emplace_back(loss.namespace_name, word);
    }
  }
  return names;
}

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
    bindings_.erase(damage_.key);
    first_binders_.clear();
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

  void Observe(const AppliedChange& change) {
    reporter_.Trace("{} store {} {}", change.client, change.is_delete ? "deleted" : "wrote",
                    change.key);
    reporter_.AddToDigest(change.body);
    injector_.Observe(change);
    if (change.key.starts_with("losses/")) {
      listed_loss_bytes_ += std::string(change.body);
    }
    const bool is_operator = change.client.starts_with("operator");
    const bool is_dry_run = change.client == "dry-run";
    if ((is_operator || is_dry_run) && !change.is_delete && IsTemporaryObject(change)) {
      temporary_keys_.insert(change.key);
    }
    if (change.is_delete) {
      if (dry_run_keys_.erase(change.key) > 0) {
        deleted_dry_run_keys_.insert(change.key);
      }
    } else if (is_dry_run && change.key != kCollectorStateKey &&
               !deleted_dry_run_keys_.contains(change.key)) {
      dry_run_keys_.insert(change.key);
    }
    const bool is_temporary = temporary_keys_.contains(change.key);
    reporter_.Check(!is_dry_run || change.key == kCollectorStateKey || is_temporary,
                    "S31: a dry run changed {}", change.key);
    reporter_.Check(!is_operator || !change.is_delete || is_temporary, "S31: a repair deleted {}",
                    change.key);
    if (damage_.object_kind == kBlob && change.key == damage_.key && !is_operator &&
        !change.is_delete) {
      ++blob_restore_count_;
    }
    if (ParseBindingKey(change.key) && !change.is_delete) {
      const auto binding =
          ParseOrAbort<pb::Binding>(DecodeOrAbort<pb::Register>(change.body).value());
      const pb::Binding previous = std::exchange(bindings_[change.key], binding);
      reporter_.Check(!is_operator || KeepsCurrentTerm(previous, binding),
                      "S73: a repair replaced term {} in {}", GetCurrentTerm(previous).term(),
                      change.key);
      first_binders_.try_emplace(change.key, change.client);
      if (!is_operator && damage_.kind == DamageKind::kRollback && change.key == damage_.key) {
        bindings_[change.key] = SelectIntactBinding(binding);
      }
    }
  }

  // The rollback lets a conditional write succeed that had lost against the served term. Such a
  // binding is still damaged (S78), and a repair must restore the served term.
  pb::Binding SelectIntactBinding(const pb::Binding& binding) const {
    const auto original =
        ParseOrAbort<pb::Binding>(DecodeOrAbort<pb::Register>(damage_.original_body).value());
    const pb::Binding::Term& served = GetCurrentTerm(original);
    const auto has_other_log = [&](const pb::Binding::Term& term) {
      return term.term() == served.term() && term.log_id() != served.log_id();
    };
    return std::ranges::any_of(binding.terms(), has_other_log) ? original : binding;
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
    RepairProcess process(cluster_, options.is_dry_run ? "dry-run" : "operator", options,
                          kOperatorTimeout);
    process.PauseAt([this](const StoreEvent& event) {
      if (event.method == StoreMethod::kPut && !event.is_reply) {
        deleted_dry_run_keys_.erase(event.key);
      }
      return false;
    });
    DEED_CHECK(process.RunUntilPaused());
    const Result<RepairReport>& report = process.Finish();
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

  // Pauses repairs at random requests. Meanwhile clients write, servers restart, and the repairs
  // crash or overlap. They may fail, but must not change what they have not listed as lost.
  void RunDisturbedRepairs(const RepairOptions& options) {
    const double write_probability = random_.DrawOneOf({0.03, 0.15});
    const double read_probability = random_.DrawOneOf({0.0005, 0.004});
    // A pause rarely outlasts the longer timeout.
    const Duration timeout = random_.DrawOneOf({kOperatorTimeout, 5 * kOperatorTimeout});
    std::list<RepairProcess> processes;
    int started_count = 0;
    const auto start_process = [&] {
      RepairProcess& process = processes.emplace_back(
          cluster_, fmt::format("operator-{}", ++started_count), options, timeout);
      process.PauseAt([&](const StoreEvent& event) {
        const bool is_write = event.method == StoreMethod::kPut && !event.key.contains("probe/");
        return random_.DrawBool(is_write ? write_probability : read_probability);
      });
    };
    start_process();
    while (!processes.empty()) {
      const auto process = std::next(
          processes.begin(), static_cast<int>(random_.DrawInteger(0, processes.size() - 1)));
      const bool has_ended = process->RunUntilPaused();
      if (has_ended || random_.DrawBool(0.04)) {
        reporter_.Trace("a repair {}", has_ended ? "ends" : "crashes");
        has_interrupted_repair_ = has_interrupted_repair_ || !has_ended || !process->Finish().ok();
        processes.erase(process);
      } else if (started_count < kMaxDisturbedRepairCount && random_.DrawBool(0.25)) {
        start_process();
        if (random_.DrawBool(0.6)) {  // It overtakes the others.
          std::ignore = processes.back().Finish();
          workload_.RunOperations(random_.DrawSize(2, 8), /*may_crash_nodes=*/!is_held_by_leader_);
        }
      } else {
        ++command_counters_["damage.paused_repairs"];
        workload_.RunOperations(random_.DrawSize(1, 4), /*may_crash_nodes=*/!is_held_by_leader_);
      }
    }
  }

  void CheckRepair() {
    const bool is_disturbed = random_.DrawBool(0.6);
    if (is_disturbed && random_.DrawBool(0.7)) {
      RunDisturbedRepairs({.verify_data = true});
    }
    const RepairReport plan = RunRepair({.is_dry_run = true, .verify_data = true});
    for (const std::string& key : dry_run_keys_) {
      Check(false, "S31: a dry run left " + key);
    }
    RepairReport report = RunRepair({.verify_data = true});
    Check(report.losses.empty() || !plan.losses.empty(), "S31: the dry run listed no loss");
    const std::set<PartName> unreadable_parts = workload_.ReadAllParts();
    if (report.losses.empty() && report.remaining_problems.empty()) {
      return;
    }
    for (const FsckProblem& problem : report.remaining_problems) {
      Check(!report.losses.empty() || (problem.kind == FsckProblemKind::kLostReceipts &&
                                       problem.object_key == damage_.key),
            "S31: a problem remains after the repair: " + problem.message);
    }
    std::vector<RepairLoss> announced;
    const int old_restore_count = blob_restore_count_;
    const auto record_discard = [&](const RepairLoss& loss) {
      Check(listed_loss_bytes_.contains(loss.message), "S107: no stored list has " + loss.message);
      announced.push_back(loss);
    };
    const RepairOptions discard{.verify_data = true,
                                .discards_lost = true,
                                .on_discard = record_discard,
                                .divides_transactions = true};
    if (is_disturbed) {
      workload_.ForgetParts(CheckLosses(report.losses, unreadable_parts), damage_);
      cluster_.scheduler().RunFor(2s);  // Every node reads the list of damaged blobs.
      RunDisturbedRepairs(discard);
    }
    const RepairReport discarded = RunRepair(discard);
    for (const FsckProblem& problem : discarded.remaining_problems) {
      Check(false, "S31: a problem remains after the discard: " + problem.message);
    }
    // A later upload of the same bytes leaves nothing to discard.
    const bool is_restored = is_disturbed && blob_restore_count_ > old_restore_count;
    const bool is_taken_over = announced.empty() && AreNamespacesTakenOver(report.losses);
    if (is_taken_over) {
      workload_.RecallForgottenParts();
      Check(workload_.ReadAllParts().empty(), "S30: a takeover has lost a part");
    }
    Check(report.losses.empty() || is_restored || is_taken_over ||
              !(is_disturbed ? announced : discarded.losses).empty(),
          "S31: a loss was discarded without the option");
    CheckLosses(announced, unreadable_parts);
    const std::vector<PartName> lost_names = CheckLosses(discarded.losses, unreadable_parts);
    if (!is_disturbed) {  // Otherwise the writes since the first report must survive.
      workload_.ForgetParts(lost_names, damage_);
    }
  }

  // A server that read a log before the damage can still take its namespaces over whole. Returns
  // true if `losses` has only records, and no repair has bound their shards before a server.
  bool AreNamespacesTakenOver(const std::vector<RepairLoss>& losses) const {
    return !losses.empty() && std::ranges::all_of(losses, [this](const RepairLoss& loss) {
      std::set<bool> is_bound_by_server;
      for (const auto& [key, client] : first_binders_) {
        if (GetNamespaceOfShard(ParseBindingKey(key).value_or("")) == loss.namespace_name) {
          is_bound_by_server.insert(client.starts_with("server"));
        }
      }
      return loss.part_name.empty() && is_bound_by_server == std::set{true};
    });
  }

  // Requires that another of `losses` is the cause, and that each name had such a transaction.
  void CheckTransactionLoss(const RepairLoss& loss, const std::vector<RepairLoss>& losses) {
    const std::vector<std::string> words = absl::StrSplit(loss.message, '"');
    const std::string& damaged_namespace = words.at(1);
    const auto is_cause = [&](const RepairLoss& other) {
      return other.namespace_name == damaged_namespace && other.object_key == loss.object_key &&
             other.part_name.empty() && !other.message.starts_with(kTransactionLossPrefix);
    };
    Check(std::ranges::any_of(losses, is_cause), "S74: no lost record explains " + loss.message);
    for (const PartName& name : FindListedNames(loss)) {
      Check(workload_.HasSharedTransaction(name, damaged_namespace),
            fmt::format("S74: {}/{} is not in {}", name.first, name.second, loss.message));
    }
  }

  // Returns the names that the losses may have changed.
  std::vector<PartName> CheckLosses(const std::vector<RepairLoss>& losses,
                                    const std::set<PartName>& unreadable_parts) {
    const bool has_leader_stopped =
        damage_.kind == DamageKind::kDeletion && workload_.HasServerStoppedFor(damage_.key);
    const bool is_in_memory = is_held_by_leader_ && !has_leader_stopped;
    std::vector<PartName> lost_names;
    for (const RepairLoss& loss : losses) {
      const PartName name(loss.namespace_name, loss.part_name);
      if (loss.message.starts_with("the receipts of ")) {
        Check(loss.object_key == damage_.key, "promise 4: the damage spread to " + loss.object_key);
      } else if (loss.message.starts_with(kTransactionLossPrefix)) {
        CheckTransactionLoss(loss, losses);  // Its names must keep their acknowledged state (S47).
      } else if (loss.part_name.empty()) {
        incomplete_namespaces_.insert(loss.namespace_name);
        Check(damage_.MayLoseRecords(loss.namespace_name) && !is_in_memory,
              fmt::format("S31: namespace {} lost {}", loss.namespace_name, loss.message));
        lost_names.push_back(name);
      } else if (!incomplete_namespaces_.contains(loss.namespace_name)) {
        Check(loss.object_key == damage_.key, "promise 4: the damage spread to " + loss.object_key);
        Check(!workload_.HasPart(name) || unreadable_parts.contains(name),
              "S31: the repair lists the readable part " + loss.part_name);
        lost_names.push_back(name);
      }
    }
    return lost_names;
  }

  // A process that has seen a rollback stays stopped (S27), so all are restarted.
  void CheckService() {
    workload_.StopNodes(/*is_graceful=*/random_.DrawBool(0.5));
    Check(workload_.StartNodes() && workload_.PublishToAllNamespaces(),
          "S31: the repaired pool accepts no writes");
    workload_.CheckListingsAndOutcomes();
    if (has_interrupted_repair_) {
      cluster_.scheduler().RunFor(kInterruptionDelay);
    }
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
        Check(false, fmt::format("S31: fsck reports {}: {}", problem.object_key, problem.message));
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
  bool has_interrupted_repair_ = false;
  int blob_restore_count_ = 0;
  std::string listed_loss_bytes_;  // Of all lists of losses.
  std::map<std::string, uint64_t> command_counters_;
  std::set<std::string> temporary_keys_;         // Those that a command has written for itself.
  std::set<std::string> dry_run_keys_;           // Written by a dry run, and not deleted.
  std::map<std::string, pb::Binding> bindings_;  // The intact ones, by key.
  // The first client that has written each binding since the damage, by key.
  std::map<std::string, std::string> first_binders_;
  std::set<std::string> incomplete_namespaces_;  // Those that have lost records.
  // Deleted after the last PUT was sent. A delayed PUT may recreate them, which the sweep undoes.
  std::set<std::string> deleted_dry_run_keys_;
};

}  // namespace

SeedResult RunDamageScenario(uint64_t seed, bool is_tracing) {
  return DamageScenario(seed, is_tracing).Run();
}

}  // namespace deed::sim
