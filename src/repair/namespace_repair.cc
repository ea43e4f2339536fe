#include "repair/namespace_repair.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "attempt/replacement.h"
#include "base/names.h"
#include "catalog/receipt_run.h"
#include "format/keys.h"
#include "fsck/fsck_receipts.h"
#include "fsck/fsck_trace.h"
#include "gc/retirement.h"
#include "node/node_components.h"
#include "node/node_core.h"
#include "pool/binding.h"
#include "repair/leader_rewrite.h"
#include "repair/shard_map_repair.h"
#include "repair/term_directory.h"

namespace deed {
namespace {

class NamespaceRepair {
 public:
  NamespaceRepair(RepairContext& context, const LostRunMap& lost_runs)
      : context_(context), lost_runs_(lost_runs), directory_(context.fsck) {}

  Task<Result<bool>> Run() {
    DEED_CO_RETURN_IF_ERROR(co_await TracePool());
    if (!trace_.IsComplete()) {
      DEED_CO_RETURN_IF_ERROR(co_await AskLeaders());
    }
    if (trace_.IsComplete() && lost_runs_.empty()) {
      co_return true;
    }
    DEED_CO_RETURN_IF_ERROR(co_await directory_.ScanLogs());
    for (const std::string& name : trace_.unreadable_namespaces) {
      DEED_CO_RETURN_IF_ERROR(co_await PlanNamespace(name));
    }
    DEED_CO_RETURN_IF_ERROR(co_await PlanOtherNamespacesOfUnreadableLogs());
    for (const auto& [name, keys] : lost_runs_) {
      if (!moves_.contains(name)) {
        DEED_CO_RETURN_IF_ERROR(co_await PlanNamespace(name));
      }
    }
    const bool is_complete = context_.options.discards_lost || !SkipMovesWithLosses();
    DEED_CO_RETURN_IF_ERROR(co_await MoveNamespaces());
    for (const LogId id : is_complete ? trace_.unreadable_logs : std::set<LogId>()) {
      if (PartialLog* log = directory_.FindLog(id)) {
        DEED_CO_RETURN_IF_ERROR(co_await context_.RunAction(
            GetHeadKey(id), "retire the unreadable log", SealAndRetire(*log)));
      }
    }
    co_return is_complete;
  }

 private:
  struct Move {
    TermLocations locations;
    bool has_losses = false;
  };

  Task<Status> TracePool() {
    DEED_CO_ASSIGN_OR_RETURN(const Cut cut, co_await ReadCurrentCut(context_.fsck, {}));
    TracedCounts counts;
    DEED_CO_ASSIGN_OR_RETURN(trace_, co_await TraceReferences(context_.fsck, cut, counts));
    co_return Status();
  }

  // Without its binding, any open log may lead a namespace and have no record of it yet. So each
  // writer must checkpoint, or its log is sealed, before the newest stored term counts as the last.
  Task<Status> AskLeaders() {
    std::set<LogId> logs = trace_.unreadable_logs;
    logs.insert(trace_.logs_of_unreadable_namespaces.begin(),
                trace_.logs_of_unreadable_namespaces.end());
    const std::set<LogId> damaged_logs = logs;
    if (trace_.has_lost_binding) {
      const auto all_logs = std::views::keys(context_.fsck.survey.logs);
      logs.insert(all_logs.begin(), all_logs.end());
    }
    DEED_CO_ASSIGN_OR_RETURN(const std::set<LogId> silent_logs,
                             co_await RequestRewrites(context_, logs));
    for (const LogId id : silent_logs) {
      if (!damaged_logs.contains(id)) {
        PartialLog log(context_.fsck, id, context_.fsck.survey.logs.at(id));
        DEED_CO_RETURN_IF_ERROR(co_await context_.RunAction(
            GetHeadKey(id), "seal the log, whose writer did not respond", log.Seal()));
      }
    }
    if (context_.options.is_dry_run) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context_.fsck));
    co_return co_await TracePool();
  }

  Task<Status> PlanNamespace(const std::string& name) {
    DEED_CO_ASSIGN_OR_RETURN(NamespaceDiagnosis diagnosis,
                             co_await directory_.DiagnoseNamespace(name));
    TermLocations& locations = diagnosis.locations;
    locations.are_unknown_terms_empty =
        !diagnosis.is_binding_lost || trace_.unreadable_logs.empty();
    DEED_CO_ASSIGN_OR_RETURN(Salvage salvage, co_await SalvageNamespace(context_.fsck, locations));
    for (const auto& [log, term] : diagnosis.duplicate_terms) {
      trace_.unreadable_logs.insert(log);
      salvage.losses.push_back(
          {.namespace_name = name,
           .object_key = GetBindingKey(name),
           .message = fmt::format("the changes of log {} in term {}, which was bound twice",
                                  log.ToString(), term)});
    }
    if (context_.options.is_dry_run) {  // Otherwise the final check can load the namespace.
      DEED_CO_ASSIGN_OR_RETURN(std::vector<RepairLoss> lost_parts,
                               co_await FindLostParts(context_.fsck, salvage.replica));
      std::ranges::move(lost_parts, std::back_inserter(context_.report.losses));
    }
    const auto last_log = locations.logs.find(locations.last_term);
    if (diagnosis.is_binding_lost && salvage.losses.empty() && salvage.is_from_named_checkpoint &&
        !trace_.unreadable_logs.contains(last_log->second->id())) {
      co_return co_await context_.RunAction(
          GetBindingKey(name),
          fmt::format("bind namespace {} to term {} in log {}", QuoteText(name),
                      locations.last_term, last_log->second->id().ToString()),
          Rebind(name, locations.last_term, last_log->second->member()));
    }
    shard_maps_.AddMap(salvage.replica);
    moves_[name] = {std::move(locations), !salvage.losses.empty()};
    for (const ReceiptRunPointer& run : FindLostRuns(salvage.replica)) {
      FsckProblem problem = DescribeLostReceipts(name, *run, "their pack is damaged");
      salvage.losses.push_back({.namespace_name = name,
                                .object_key = std::move(problem.object_key),
                                .message = std::move(problem.message)});
    }
    std::ranges::move(salvage.losses, std::back_inserter(context_.report.losses));
    co_return Status();
  }

  // A namespace can be readable although a log that its binding lists must be retired.
  Task<Status> PlanOtherNamespacesOfUnreadableLogs() {
    for (const LogId id : std::set(trace_.unreadable_logs)) {
      const PartialLog* log = directory_.FindLog(id);
      for (const auto& [name, term] : log == nullptr ? std::set<TermKey>() : log->terms()) {
        if (trace_.unreadable_namespaces.contains(name) || moves_.contains(name)) {
          continue;
        }
        DEED_CO_ASSIGN_OR_RETURN(
            const BindingRevision binding,
            co_await ReadBinding(context_.pool, ShardId(name), context_.GetDeadline()));
        if (GetOldestTermNumber(binding.value) <= term) {
          DEED_CO_RETURN_IF_ERROR(co_await PlanNamespace(name));
        }
      }
    }
    co_return Status();
  }

  // A paused leader may still hold what is lost, so its log is not sealed for other namespaces.
  // Returns false if no move has losses.
  bool SkipMovesWithLosses() {
    std::set<const PartialLog*> kept_logs;
    for (const auto& [name, move] : moves_) {
      for (const auto& [term, log] : move.locations.logs) {
        if (move.has_losses && log->head().state() == pb::Head::OPEN) {
          kept_logs.insert(log);
        }
      }
    }
    return std::erase_if(moves_, [&](const auto& entry) {
             return entry.second.has_losses ||
                    std::ranges::any_of(entry.second.locations.logs, [&](const auto& term) {
                      return kept_logs.contains(term.second);
                    });
           }) > 0;
  }

  // Stores the salvaged states as new terms in the checkpoint of a new log, and then binds them. If
  // the repair is interrupted between these steps, the next one finds their bindings outdated.
  Task<Status> MoveNamespaces() {
    for (const auto& [name, move] : moves_) {
      context_.report.actions.push_back(
          {GetBindingKey(name),
           fmt::format("rebuild namespace {} from intact objects, as term {} in a new log",
                       QuoteText(name), move.locations.last_term + 1)});
    }
    if (moves_.empty() || context_.options.is_dry_run) {
      co_return Status();
    }
    NodeOptions options;
    options.server_id = "repair";
    options.mode = NodeMode::kTransient;
    NodeCore node(context_.pool, /*transport=*/nullptr, context_.settings, options);
    OwnLog& own_log = node.components().own_log;
    DEED_CO_ASSIGN_OR_RETURN(const SessionPointer session,
                             co_await own_log.WaitForSession(context_.GetDeadline()));
    for (const auto& [name, move] : moves_) {
      DEED_CO_ASSIGN_OR_RETURN(ShardReplica replica, co_await EndLastTerm(move));
      session->Adopt(std::move(replica), move.locations.last_term + 1);
    }
    co_await own_log.Close(context_.GetDeadline());
    pb::Member member;
    member.set_log_id(session->log().value);
    LogTail tail(context_.pool, session->log());
    DEED_CO_ASSIGN_OR_RETURN(const auto view, co_await tail.Seal(context_.GetDeadline()));
    for (const auto& [name, move] : moves_) {
      const uint64_t term = move.locations.last_term + 1;
      if (FindTerm(*view->checkpoint, {name, term}) == nullptr) {
        co_return MakeError(StatusCode::kUnavailable,
                            "timeout while writing the checkpoint of namespace {}",
                            QuoteText(name));
      }
      DEED_CO_RETURN_IF_ERROR(co_await Rebind(name, term, member));
    }
    co_return Status();
  }

  // Returns the final state of the last term, after a release or a seal (S10).
  Task<Result<ShardReplica>> EndLastTerm(const Move& move) {
    const TermLocations& locations = move.locations;
    // The release of a term that has a snapshot in the marker is in effect.
    const uint64_t released_term =
        locations.marker.snapshot().empty() ? 0 : locations.marker.term();
    if (!locations.logs.empty() && locations.logs.rbegin()->first > released_term) {
      DEED_CO_RETURN_IF_ERROR(co_await locations.logs.rbegin()->second->Seal());
    }
    DEED_CO_ASSIGN_OR_RETURN(Salvage salvage, co_await SalvageNamespace(context_.fsck, locations));
    if (!salvage.losses.empty() && !move.has_losses) {
      co_return MakeError(StatusCode::kCorrupt, "{} was damaged during the repair",
                          salvage.losses.front().object_key);
    }
    if (!salvage.losses.empty()) {
      // S14: any earlier operation may have lost its receipt, and must not be refused.
      pb::SnapshotPiece piece;
      pb::Horizon& horizon = *piece.mutable_horizon() = salvage.replica.state().horizon();
      horizon.set_horizon_ms(std::max(horizon.horizon_ms(), context_.pool.clocks.GetMinTimeMs()));
      DEED_CO_RETURN_IF_ERROR(salvage.replica.ApplyPiece(DecodedPiece(std::move(piece))));
      DEED_CO_RETURN_IF_ERROR(
          co_await shard_maps_.RestoreMap(context_.fsck, trace_.namespace_names, salvage.replica));
    }
    DEED_CO_RETURN_IF_ERROR(DiscardLostRuns(salvage.replica));
    co_return std::move(salvage.replica);
  }

  std::vector<ReceiptRunPointer> FindLostRuns(const ShardReplica& replica) const {
    const auto keys = lost_runs_.find(replica.id().namespace_name());
    std::vector<ReceiptRunPointer> runs = replica.state().receipts().runs().entries();
    std::erase_if(runs, [&](const ReceiptRunPointer& run) {
      return keys == lost_runs_.end() || !keys->second.contains(GetRunKey(*run));
    });
    return runs;
  }

  // S14: an operation whose receipt such a run may have held stays unresolved.
  Status DiscardLostRuns(ShardReplica& replica) const {
    pb::SnapshotPiece piece;
    pb::Horizon& horizon = *piece.mutable_horizon() = replica.state().horizon();
    for (const ReceiptRunPointer& run : FindLostRuns(replica)) {
      *piece.mutable_receipt_edit()->add_removed_runs() = *run;
      horizon.set_horizon_ms(std::max(horizon.horizon_ms(), run->max_time_ms() + 1));
    }
    return replica.ApplyPiece(DecodedPiece(std::move(piece)));
  }

  Task<Status> Rebind(std::string name, uint64_t term, pb::Member leader) {
    const auto replace = [&](pb::Binding& binding) {
      const bool is_outdated = GetCurrentTerm(binding).term() < term;
      binding.Clear();
      pb::Binding::Term& entry = *binding.add_terms();
      entry.set_term(term);
      entry.set_log_id(leader.log_id());
      binding.set_peer_address(leader.peer_address());
      return is_outdated;
    };
    DEED_CO_RETURN_IF_ERROR(co_await RepairRegister<pb::Binding>(context_.pool, GetBindingKey(name),
                                                                 replace, context_.GetDeadline()));
    co_return co_await RestoreBindingMarker(context_.pool, ShardId(name), context_.GetDeadline());
  }

  Task<Status> SealAndRetire(PartialLog& log) {
    DEED_CO_RETURN_IF_ERROR(co_await log.Seal());
    co_return (
        co_await RetireHead(context_.pool, log.id(), log.DescribeEnd(), context_.GetDeadline()))
        .status();
  }

  RepairContext& context_;
  const LostRunMap& lost_runs_;
  TermDirectory directory_;
  TraceSummary trace_;
  std::map<std::string, Move> moves_;
  ShardMapRepair shard_maps_;
};

}  // namespace

Task<Result<bool>> RepairNamespaces(RepairContext& context, const LostRunMap& lost_runs) {
  NamespaceRepair repair(context, lost_runs);
  co_return co_await repair.Run();
}

}  // namespace deed
