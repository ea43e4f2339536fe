#include "repair/namespace_repair.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "attempt/replacement.h"
#include "base/names.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "fsck/fsck_catalog.h"
#include "fsck/fsck_trace.h"
#include "gc/retirement.h"
#include "pool/binding.h"
#include "repair/catalog_repair.h"
#include "repair/control_repair.h"
#include "repair/leader_rewrite.h"
#include "repair/loss_lists.h"
#include "repair/move_repair.h"
#include "repair/namespace_move.h"
#include "repair/removed_parts.h"
#include "repair/share_repair.h"
#include "repair/shared_transactions.h"
#include "repair/term_directory.h"
#include "repair/transaction_undo.h"
#include "repair/unloaded_evidence.h"
#include "replica/replica_loader.h"

namespace deed {
namespace {

constexpr int kMaxTryCount = 8;

// What one try leaves for the next.
struct RepairProgress {
  std::set<std::string> shards_with_lost_runs;
  std::set<LogId> silent_logs;  // Their writers have not answered a request for a checkpoint.
  std::vector<RepairLoss> discarded_losses;
  bool is_refused = false;  // The last try needed `divides_transactions`, so no other follows.
};

// One try. It fails with kPreconditionFailed if a node or another repair has changed a binding
// that it has planned with.
class NamespaceRepair {
 public:
  NamespaceRepair(RepairContext& context, RepairProgress& progress)
      : context_(context), progress_(progress), directory_(context.fsck) {}

  Task<Result<bool>> Run() {
    DEED_CO_RETURN_IF_ERROR(co_await TracePool());
    if (!trace_.IsComplete()) {
      DEED_CO_RETURN_IF_ERROR(co_await AskLeaders());
    }
    if (trace_.IsComplete()) {
      co_return true;
    }
    DEED_CO_RETURN_IF_ERROR(co_await directory_.ScanLogs());
    // S73: only a plan that follows the seals is executed, since a writer may append until then.
    for (bool is_final = false; !is_final;) {
      DEED_CO_RETURN_IF_ERROR(co_await PlanNamespaces());
      DEED_CO_ASSIGN_OR_RETURN(is_final, co_await SealLogs());
      if (is_final) {
        DEED_CO_ASSIGN_OR_RETURN(is_final, co_await EndUndecidedMoves());
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await AddSharedTransactions());
    DEED_CO_RETURN_IF_ERROR(CheckDivisionIsPermitted());
    DEED_CO_RETURN_IF_ERROR(co_await ExecutePlans());
    for (const LogId id : trace_.unreadable_logs) {
      if (PartialLog* log = directory_.FindLog(id)) {
        DEED_CO_RETURN_IF_ERROR(co_await ReportSealedGap(*log));
      }
    }
    for (const LogId id : is_complete_ ? trace_.unreadable_logs : std::set<LogId>()) {
      if (PartialLog* log = directory_.FindLog(id)) {
        DEED_CO_RETURN_IF_ERROR(co_await context_.RunAction(
            GetHeadKey(id), "retire the unreadable log", RetireLog(*log)));
      }
    }
    for (auto& [name, plan] : plans_) {
      if (context_.options.is_dry_run || plan.action == Action::kSkip) {
        std::ranges::move(plan.salvage.losses, std::back_inserter(context_.report.losses));
        std::ranges::move(plan.lost_parts, std::back_inserter(context_.report.losses));
      }
    }
    co_return is_complete_;
  }

 private:
  enum class Action { kRebind, kMove, kSkip };

  struct Plan {
    NamespaceDiagnosis diagnosis;
    Salvage salvage;
    Action action = Action::kMove;
    std::vector<RepairLoss> lost_parts = {};  // Only in a dry run.
  };

  Task<Status> TracePool() {
    DEED_CO_ASSIGN_OR_RETURN(const Cut cut, co_await ReadCurrentCut(context_.fsck, {}));
    TracedCounts counts;
    DEED_CO_ASSIGN_OR_RETURN(trace_, co_await TraceReferences(context_.fsck, cut, counts));
    for (const LogId id : std::views::keys(context_.fsck.min_end_positions)) {
      if (trace_.logs_of_unreadable_namespaces.contains(id)) {  // A new seal may hide its gap.
        trace_.unreadable_logs.insert(id);
      }
    }
    trace_.unreadable_namespaces.insert(progress_.shards_with_lost_runs.begin(),
                                        progress_.shards_with_lost_runs.end());
    co_return Status();
  }

  // Without its binding, any open log may lead a namespace and have no record of it yet. So each
  // writer must checkpoint, or its log is sealed, before the newest stored term counts as the last.
  Task<Status> AskLeaders() {
    std::set<LogId> logs = trace_.unreadable_logs;
    logs.insert(trace_.logs_of_unreadable_namespaces.begin(),
                trace_.logs_of_unreadable_namespaces.end());
    const std::set<LogId> damaged_logs = logs;
    if (!trace_.namespaces_with_lost_binding.empty()) {
      // The survey must include each log that was bound before the binding was lost.
      DEED_CO_RETURN_IF_ERROR(co_await RepeatSurvey());
      const auto all_logs = std::views::keys(context_.fsck.survey.logs);
      logs.insert(all_logs.begin(), all_logs.end());
    }
    std::erase_if(logs, [this](LogId id) { return progress_.silent_logs.contains(id); });
    DEED_CO_ASSIGN_OR_RETURN(const std::set<LogId> silent_logs,
                             co_await RequestRewrites(context_, logs));
    for (const LogId id : silent_logs) {
      progress_.silent_logs.insert(id);
      if (!damaged_logs.contains(id)) {
        PartialLog log(context_.fsck, id, context_.fsck.survey.logs.at(id));
        DEED_CO_RETURN_IF_ERROR(co_await context_.RunAction(
            GetHeadKey(id), "seal the log, whose writer did not respond", log.Seal()));
      }
    }
    if (context_.options.is_dry_run) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await RepeatSurvey());
    co_return co_await TracePool();
  }

  // In a dry run, only the first survey has the rebuilt heads.
  Task<Status> RepeatSurvey() {
    co_return context_.options.is_dry_run ? Status() : co_await SurveyPool(context_.fsck);
  }

  // Reads each binding before the logs that it lists, as a load does (S11).
  Task<Status> PlanNamespaces() {
    moves_.reset();
    plans_.clear();
    DEED_CO_ASSIGN_OR_RETURN(std::vector<NamespaceDiagnosis> diagnoses,
                             co_await DiagnoseNamespaces());
    DEED_CO_RETURN_IF_ERROR(co_await directory_.RefreshLogs(diagnoses));
    for (NamespaceDiagnosis& diagnosis : diagnoses) {
      DEED_CO_RETURN_IF_ERROR(co_await PlanNamespace(std::move(diagnosis)));
    }
    is_complete_ = context_.options.discards_lost || !SkipMovesWithLosses();
    co_return Status();
  }

  // A namespace can be readable although a log that its binding lists must be retired.
  Task<Result<std::vector<NamespaceDiagnosis>>> DiagnoseNamespaces() {
    std::map<std::string, NamespaceDiagnosis> diagnoses;
    for (std::set<std::string> names = trace_.unreadable_namespaces; true; names.clear()) {
      for (const LogId id : trace_.unreadable_logs) {
        if (const PartialLog* log = directory_.FindLog(id)) {
          std::ranges::copy(std::views::keys(log->terms()), std::inserter(names, names.end()));
        }
      }
      std::erase_if(names, [&](const std::string& name) { return diagnoses.contains(name); });
      if (names.empty()) {
        break;
      }
      for (const std::string& name : names) {
        DEED_CO_ASSIGN_OR_RETURN(diagnoses[name],
                                 co_await directory_.DiagnoseNamespace(
                                     name, trace_.namespaces_with_lost_binding.contains(name)));
        std::ranges::copy(std::views::keys(diagnoses[name].duplicate_terms),
                          std::inserter(trace_.unreadable_logs, trace_.unreadable_logs.end()));
      }
    }
    std::vector<NamespaceDiagnosis> damaged;
    for (auto& [name, diagnosis] : diagnoses) {
      if (trace_.unreadable_namespaces.contains(name)) {
        DEED_CO_RETURN_IF_ERROR(co_await AddUnloadedEvidence(context_.fsck, diagnosis));
      }
      DEED_CO_ASSIGN_OR_RETURN(const bool needs_repair, co_await NeedsRepair(diagnosis));
      if (needs_repair) {
        damaged.push_back(std::move(diagnosis));
      }
    }
    co_return damaged;
  }

  // A leader or another repair may have rebuilt the namespace since the trace.
  Task<Result<bool>> NeedsRepair(const NamespaceDiagnosis& diagnosis) {
    if (diagnosis.is_binding_lost || !diagnosis.duplicate_terms.empty() ||
        std::ranges::any_of(diagnosis.binding.terms(), [this](const pb::Binding::Term& term) {
          return trace_.unreadable_logs.contains({term.log_id()});
        })) {
      co_return true;
    }
    const std::string& name = diagnosis.locations.namespace_name;
    if (!trace_.unreadable_namespaces.contains(name)) {
      co_return false;
    }
    if (trace_.shards_with_outdated_map.contains(name)) {
      co_return true;
    }
    ReplicaLoader loader(context_.pool, context_.fsck.tails, ShardId(name));
    Status status = co_await loader.Refresh(context_.GetDeadline());
    if (status.ok()) {
      status = co_await ScanShardParts(
          context_.fsck, loader, /*includes_dropped=*/true,
          [](std::vector<PartPointer> /*parts*/) -> Task<Status> { co_return Status(); });
    }
    DEED_CO_RETURN_IF_ERROR(context_.fsck.IsDamage(status) ? Status() : status);
    if (status.ok() && progress_.shards_with_lost_runs.contains(name)) {
      co_return co_await HasLostRun(context_.fsck, ListReferencedRuns(loader.state()));
    }
    co_return !status.ok();
  }

  Task<Status> PlanNamespace(NamespaceDiagnosis diagnosis) {
    TermLocations& locations = diagnosis.locations;
    const std::string name = locations.namespace_name;
    locations.has_outdated_map = trace_.shards_with_outdated_map.contains(name);
    if (trace_.unreadable_logs.empty()) {
      locations.min_provably_empty_term = 0;
    } else if (!diagnosis.is_binding_lost) {
      locations.min_provably_empty_term = GetMinMarkerTerm(diagnosis.binding);
    }
    DEED_CO_ASSIGN_OR_RETURN(Salvage salvage, co_await SalvageNamespace(context_.fsck, locations));
    for (const auto& [log, term] : diagnosis.duplicate_terms) {
      salvage.losses.push_back(
          {.namespace_name = name,
           .object_key = GetBindingKey(name),
           .message = fmt::format("the changes of log {} in term {}, which was bound twice",
                                  log.ToString(), term)});
    }
    if (!salvage.losses.empty()) {  // S11: a log may forget a term that its binding has dropped.
      DEED_CO_RETURN_IF_ERROR(co_await CheckBindingUnchanged(context_, diagnosis));
    }
    const bool needs_only_binding =
        diagnosis.is_binding_lost && salvage.losses.empty() && salvage.is_from_named_checkpoint &&
        !trace_.unreadable_logs.contains(locations.logs.at(locations.last_term)->id());
    if (!locations.logs.empty()) {
      salvage.last_log = locations.logs.rbegin()->second->id();
    }
    Plan plan{std::move(diagnosis), std::move(salvage),
              needs_only_binding ? Action::kRebind : Action::kMove};
    if (context_.options.is_dry_run) {  // Otherwise the final check can load the namespace.
      DEED_CO_ASSIGN_OR_RETURN(plan.lost_parts,
                               co_await FindLostParts(context_.fsck, plan.salvage.replica));
    }
    plans_.emplace(name, std::move(plan));
    co_return Status();
  }

  // A paused leader may still hold what is lost, so its log is not sealed for other namespaces.
  // Returns false if no move has losses.
  bool SkipMovesWithLosses() {
    std::set<const PartialLog*> kept_logs;
    bool has_losses = false;
    for (const auto& [name, plan] : plans_) {
      has_losses = has_losses || !plan.salvage.losses.empty();
      for (const auto& [term, log] : plan.diagnosis.locations.logs) {
        if (!plan.salvage.losses.empty() && log->head().state() == pb::Head::OPEN) {
          kept_logs.insert(log);
        }
      }
    }
    const auto is_kept = [&](const auto& term) { return kept_logs.contains(term.second); };
    for (auto& [name, plan] : plans_) {
      if (plan.action == Action::kMove &&
          (!plan.salvage.losses.empty() ||
           std::ranges::any_of(plan.diagnosis.locations.logs, is_kept))) {
        plan.action = Action::kSkip;
      }
    }
    return has_losses;
  }

  // Ends the last term of each moved namespace (S10), and the logs that are to be retired. Returns
  // true if all of them had ended before the plans were made.
  Task<Result<bool>> SealLogs() {
    std::set<LogId> logs = is_complete_ ? trace_.unreadable_logs : std::set<LogId>();
    for (const auto& [name, plan] : plans_) {
      const TermLocations& locations = plan.diagnosis.locations;
      // The release of a term that has a snapshot in the marker is in effect.
      const uint64_t released_term =
          locations.marker.snapshot().empty() ? 0 : locations.marker.term();
      if (plan.action == Action::kMove && !plan.salvage.replica.is_released() &&
          !locations.logs.empty() && locations.logs.rbegin()->first > released_term) {
        logs.insert(locations.logs.rbegin()->second->id());
      }
    }
    bool is_final = true;
    for (const LogId id : context_.options.is_dry_run ? std::set<LogId>() : logs) {
      if (PartialLog* log = directory_.FindLog(id)) {
        is_final = is_final && log->is_sealed();
        DEED_CO_RETURN_IF_ERROR(co_await log->Seal());
      }
    }
    co_return is_final;
  }

  // S41: only the leader that has started a try decides it, so a seal of its log makes the absence
  // of a decision final. Returns true if the evidence was read after those seals.
  Task<Result<bool>> EndUndecidedMoves() {
    std::map<std::string, Salvage*> salvages;
    for (auto& [name, plan] : plans_) {
      salvages[name] = &plan.salvage;
    }
    MoveRepair& moves = moves_.emplace(context_, directory_, trace_, std::move(salvages));
    DEED_CO_RETURN_IF_ERROR(co_await moves.ReadEvidence());
    bool is_final = true;
    for (const auto& [try_id, id] : moves.ListUndecidedTries()) {
      PartialLog* log = directory_.FindLog(id);
      if (is_complete_ && !context_.options.is_dry_run && log != nullptr &&
          ended_try_ids_.insert(try_id).second) {
        is_final = false;
        DEED_CO_RETURN_IF_ERROR(co_await log->Seal());
      }
    }
    co_return is_final;
  }

  // S108. The shards of one namespace have no links, and their transactions have no intents if one
  // leader logs them. So no remaining object needs to show a divided one.
  bool HasLossInSplitNamespace() const {
    return std::ranges::any_of(plans_, [](const auto& entry) {
      return !entry.second.salvage.losses.empty() && GetShardNumber(entry.first) != 0;
    });
  }

  Task<Status> AddSharedTransactions() {
    SharedTransactions transactions;
    std::map<std::string, Salvage*> damaged_shards;
    for (auto& [name, plan] : plans_) {
      if (plan.salvage.losses.empty()) {
        transactions.AddSalvage(plan.salvage);
      } else {
        damaged_shards[name] = &plan.salvage;
      }
    }
    if (damaged_shards.empty()) {
      co_return Status();
    }
    for (const auto& [name, part] : trace_.transaction_parts) {
      if (!damaged_shards.contains(name)) {
        transactions.AddPendingPart(name, *part);
      }
    }
    DEED_CHECK(moves_.has_value());
    DEED_CO_RETURN_IF_ERROR(co_await directory_.VisitRecentSegments(
        [&](const pb::Segment& segment) { transactions.AddSegment(segment); }));
    for (const auto& [name, partners] : trace_.partner_tables) {
      transactions.AddPartners(name, partners);
    }
    DEED_CO_ASSIGN_OR_RETURN(removed_parts_, CompleteShares(damaged_shards, transactions));
    DEED_CO_ASSIGN_OR_RETURN(std::vector<UnboundPart> unaccounted_parts,
                             co_await moves_->CompleteMoves(transactions));
    std::ranges::move(unaccounted_parts, std::back_inserter(removed_parts_));
    if (removed_parts_.empty()) {  // Otherwise a completed share or a move has lost parts too.
      undoable_try_ids_ = transactions.ListUndoableTries();
    }
    has_divided_transaction_ = !removed_parts_.empty() ||
                               !transactions.ListDividedTries().empty() ||
                               HasLossInSplitNamespace();
    for (auto& [name, loss] : transactions.ListLosses()) {
      has_divided_transaction_ = true;
      Salvage& salvage = plans_.at(name).salvage;
      DEED_CO_RETURN_IF_ERROR(salvage.replica.ApplyPiece(
          DecodedPiece(transactions.CreateLinkReplacement(name, loss.namespace_name))));
      salvage.losses.push_back(std::move(loss));
    }
    const auto find_state = [this](const std::string& shard) {
      return plans_.contains(shard) ? &plans_.at(shard).salvage.replica.state() : nullptr;
    };
    if (has_divided_transaction_ &&
        (context_.options.discards_lost || context_.options.is_dry_run)) {
      DEED_CO_ASSIGN_OR_RETURN(
          std::vector<UnboundPart> parts,
          co_await FindRemovedParts(context_.fsck, directory_, transactions, find_state));
      std::ranges::move(parts, std::back_inserter(removed_parts_));
    } else {
      removed_parts_.clear();
    }
    co_return Status();
  }

  Status CheckDivisionIsPermitted() {
    const RepairOptions& options = context_.options;
    progress_.is_refused = has_divided_transaction_ && options.discards_lost &&
                           !options.is_dry_run && !options.divides_transactions;
    if (!progress_.is_refused) {
      return {};
    }
    return MakeError(StatusCode::kPreconditionFailed,
                     "the discard may leave a transaction applied in only some of its shards or "
                     "namespaces, which --dry-run lists; restore the lost objects, or add "
                     "--divide-transactions, which copies the parts that it has removed into {}",
                     kLostNamespace);
  }

  Task<Status> ExecuteMoves(std::vector<NamespaceMove> moves) {
    if (moves.empty()) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await KeepCollectorStopped(context_));
    co_return co_await MoveNamespaces(context_, std::move(moves), progress_.discarded_losses);
  }

  Task<Status> ExecutePlans() {
    std::vector<NamespaceMove> lost_namespace_moves;
    std::vector<NamespaceMove> moves;
    for (auto& [name, plan] : plans_) {
      const TermLocations& locations = plan.diagnosis.locations;
      if (plan.action == Action::kRebind) {
        const PartialLog& log = *locations.logs.at(locations.last_term);
        DEED_CO_RETURN_IF_ERROR(co_await context_.RunAction(
            GetBindingKey(name),
            fmt::format("bind namespace {} to term {} in log {}", QuoteText(name),
                        locations.last_term, log.id().ToString()),
            RestoreBinding(context_, plan.diagnosis, log.member())));
      } else if (plan.action == Action::kMove && context_.options.is_dry_run) {
        context_.report.actions.push_back(DescribeMove(plan.diagnosis));
      } else if (plan.action == Action::kMove) {
        (GetNamespaceOfShard(name) == kLostNamespace ? lost_namespace_moves : moves)
            .push_back({plan.diagnosis, std::move(plan.salvage)});
      }
    }
    if (moves_ && is_complete_ && !context_.options.is_dry_run) {
      DEED_CO_RETURN_IF_ERROR(co_await moves_->MarkSkippedGenerations());
    }
    // S108: the copies precede the discard, after which no repair finds the transactions again.
    DEED_CO_RETURN_IF_ERROR(co_await ExecuteMoves(std::move(lost_namespace_moves)));
    DEED_CO_RETURN_IF_ERROR(
        co_await CopyRemovedParts(context_, removed_parts_, progress_.discarded_losses));
    DEED_CO_RETURN_IF_ERROR(co_await ExecuteMoves(std::move(moves)));
    // Until the discard, the lost objects can return, and an undo would then duplicate the parts.
    co_return co_await UndoTries(context_, directory_, undoable_try_ids_, removed_parts_);
  }

  // A node of 0.3.0 may have sealed a gap. Its namespaces are then readable, without the later
  // changes.
  Task<Status> ReportSealedGap(PartialLog& log) {
    uint64_t slot = log.head().floor();
    DEED_CO_ASSIGN_OR_RETURN(const auto segments, co_await log.ReadSegments(slot));
    while (segments.contains(slot)) {
      ++slot;
    }
    const auto object = co_await ReadSlot(context_.pool, log.id(), slot, context_.GetDeadline());
    if (slot < log.end_position() && object.ok() && object->segment == nullptr) {
      progress_.discarded_losses.push_back(
          {.object_key = ObjectId::ForSegment(log.id(), slot).ToKey(),
           .message =
               fmt::format("any changes in slots {} to {}, of all namespaces that this log held",
                           slot, log.end_position() - 1)});
      is_complete_ = is_complete_ && context_.options.discards_lost;
      if (is_complete_ && !context_.options.is_dry_run) {
        DEED_CO_RETURN_IF_ERROR(
            co_await AnnounceDiscards(context_, {progress_.discarded_losses.back()}));
      }
    }
    co_return IsDamage(object.code()) ? Status() : object.status();
  }

  // S11: a loader takes a term in a retired log for empty.
  Task<Status> RetireLog(PartialLog& log) {
    DEED_CHECK(log.is_sealed());
    for (const auto& [name, term] : log.terms()) {
      DEED_CO_ASSIGN_OR_RETURN(
          const BindingRevision binding,
          co_await ReadBinding(context_.pool, ShardId(name), context_.GetDeadline()));
      if (GetOldestTermNumber(binding.value) <= term) {
        co_return MakeError(StatusCode::kPreconditionFailed, "{} still lists term {} of log {}",
                            GetBindingKey(name), term, log.id().ToString());
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await KeepCollectorStopped(context_));
    co_return (
        co_await RetireHead(context_.pool, log.id(), log.DescribeEnd(), context_.GetDeadline()))
        .status();
  }

  RepairContext& context_;
  RepairProgress& progress_;
  TermDirectory directory_;
  TraceSummary trace_;
  std::map<std::string, Plan> plans_;
  bool is_complete_ = false;  // No plan is skipped.
  std::vector<UnboundPart> removed_parts_;
  bool has_divided_transaction_ = false;  // Also one that only the links show.
  std::optional<MoveRepair> moves_;       // Of `plans_`.
  std::set<uint64_t> ended_try_ids_;
  std::set<uint64_t> undoable_try_ids_;
};

}  // namespace

Task<Result<bool>> RepairNamespaces(RepairContext& context,
                                    std::set<std::string> shards_with_lost_runs) {
  RepairProgress progress{.shards_with_lost_runs = std::move(shards_with_lost_runs)};
  Backoff backoff(context.pool.runtime, 1s, 8s);
  for (int try_count = 1;; ++try_count) {
    NamespaceRepair repair(context, progress);
    const Result<bool> is_complete = co_await repair.Run();
    if (is_complete.code() != StatusCode::kPreconditionFailed || progress.is_refused) {
      std::ranges::move(progress.discarded_losses, std::back_inserter(context.report.losses));
      co_return is_complete;
    }
    if (try_count == kMaxTryCount) {
      co_return MakeError(StatusCode::kUnavailable,
                          "a node or another repair interfered with each of {} tries: {}",
                          kMaxTryCount, is_complete.status().message());
    }
    context.pool.runtime.Count<"repair.repeated_tries">();
    co_await backoff.Wait();
    if (!context.options.is_dry_run) {
      DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context.fsck));
    }
  }
}

}  // namespace deed
