#include "repair/namespace_move.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "attempt/replacement.h"
#include "base/names.h"
#include "catalog/restore_history.h"
#include "catalog/shard_control.h"
#include "catalog/view_parts.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "pool/binding.h"
#include "repair/loss_lists.h"
#include "repair/lost_data.h"
#include "repair/repair_node.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxRequestsInFlight = 64;

Status MakeChangedBindingError(const std::string& namespace_name) {
  return MakeError(StatusCode::kPreconditionFailed, "{} has changed",
                   GetBindingKey(namespace_name));
}

void AddTerm(uint64_t term, uint64_t log_id, pb::Binding& binding) {
  pb::Binding::Term& entry = *binding.add_terms();
  entry.set_term(term);
  entry.set_log_id(log_id);
}

bool IsSameBinding(const pb::Binding& a, const pb::Binding& b) {
  return a.SerializeAsString() == b.SerializeAsString();
}

// Succeeds if the binding lists the last term of `replacement` afterwards.
Task<Status> ReplaceBinding(RepairContext& context, const NamespaceDiagnosis& diagnosis,
                            const pb::Binding& replacement) {
  const std::string& name = diagnosis.locations.namespace_name;
  const ShardId shard(name);
  const auto replace = [&](pb::Binding& binding) {
    // RepairRegister writes a missing or corrupt binding whatever the result.
    return IsSameBinding(std::exchange(binding, replacement), diagnosis.binding);
  };
  if (diagnosis.is_binding_lost) {
    DEED_CO_RETURN_IF_ERROR(co_await CheckBindingUnchanged(context, diagnosis));
    DEED_CO_RETURN_IF_ERROR(co_await RepairRegister<pb::Binding>(context.pool, GetBindingKey(name),
                                                                 replace, context.GetDeadline()));
  } else {
    DEED_CO_RETURN_IF_ERROR(
        (co_await UpdateBinding(context.pool, shard, replace, context.GetDeadline())).status());
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision stored,
                           co_await ReadBinding(context.pool, shard, context.GetDeadline()));
  const pb::Binding::Term& added = GetCurrentTerm(replacement);
  const auto is_added = [&](const pb::Binding::Term& term) {
    return term.term() == added.term() && term.log_id() == added.log_id();
  };
  co_return std::ranges::any_of(stored.value.terms(), is_added) ? Status()
                                                                : MakeChangedBindingError(name);
}

// The binding has no address, so a takeover does not seal `log` while it cannot load the state.
pb::Binding CreateNextBinding(const NamespaceDiagnosis& diagnosis, LogId log) {
  const TermLocations& locations = diagnosis.locations;
  pb::Binding binding;
  if (diagnosis.is_binding_lost) {
    // S11: their logs must keep these terms until the checkpoint.
    const auto is_stored = [&](uint64_t term) {
      const auto entry = locations.logs.find(term);
      return entry != locations.logs.end() && entry->second->head().state() != pb::Head::RETIRED;
    };
    uint64_t term = locations.last_term + 1;
    while (is_stored(term - 1)) {
      --term;
    }
    for (; term <= locations.last_term; ++term) {
      AddTerm(term, locations.logs.at(term)->id().value, binding);
    }
  } else {
    *binding.mutable_terms() = diagnosis.binding.terms();
  }
  AddTerm(locations.last_term + 1, log.value, binding);
  return binding;
}

// Ends whatever relies on a complete history. The state gets a position of its own in `log`.
Status InvalidateHistory(PoolAccess& pool, LogId log, ShardReplica& replica) {
  const NamespaceState& state = replica.state();
  pb::SnapshotPiece piece;
  // S14: any earlier operation may have lost its receipt, and must not be refused.
  pb::Horizon& horizon = *piece.mutable_horizon() = state.horizon();
  horizon.set_horizon_ms(std::max(horizon.horizon_ms(), pool.clocks.GetMinTimeMs()));

  // S15, S60: every earlier revision has expired.
  const ShardControl control(replica.id().namespace_name(), state);
  const uint64_t index =
      AdvanceIndex(control.number(), std::max(state.last_index(), control.reserved_index()));
  piece.set_last_index(index);
  piece.mutable_lineage()->set_min_index(index);
  pb::ShardPosition& start = *piece.mutable_lineage()->add_log_starts();
  start.set_index(index);
  start.set_log_id(log.value);
  piece.mutable_change_index()->set_min_index(index);
  piece.mutable_timeline()->add_indexes(index);
  piece.mutable_timeline()->add_times_ms(pool.runtime.GetWallTimeMs());

  // S175: the lost records may have restored any state.
  RecordRestore(index, kRepairStateDigest, *piece.mutable_timeline()->mutable_restores());

  // S65: a view serves its revision without the history.
  VisitViews(state.part_table(), [&](const PartPointer& part, const pb::View& view) {
    if (!view.has_drop()) {
      piece.add_removed_names(std::string(part->name()));
      *piece.add_parts() = ReplaceViewRevision(view, log)->Decode();
    }
  });
  return replica.ApplyPiece(DecodedPiece(std::move(piece)));
}

Task<Status> CheckMoveFinished(RepairContext& context, const TermLocations& locations) {
  DEED_CO_ASSIGN_OR_RETURN(
      const BindingRevision binding,
      co_await ReadBinding(context.pool, ShardId(locations.namespace_name), context.GetDeadline()));
  co_return GetOldestTermNumber(binding.value) > locations.last_term
      ? Status()
      : MakeError(StatusCode::kPreconditionFailed,
                  "the checkpoint of namespace {} timed out, or its log was sealed",
                  QuoteText(locations.namespace_name));
}

}  // namespace

Task<Status> CheckBindingUnchanged(RepairContext& context, const NamespaceDiagnosis& diagnosis) {
  const std::string& name = diagnosis.locations.namespace_name;
  DEED_CO_ASSIGN_OR_RETURN(const pb::Binding binding,
                           co_await FindStoredBinding(context.fsck, name));
  co_return IsSameBinding(binding, diagnosis.binding) ? Status() : MakeChangedBindingError(name);
}

Task<Status> RestoreBinding(RepairContext& context, const NamespaceDiagnosis& diagnosis,
                            pb::Member leader) {
  pb::Binding binding;
  AddTerm(diagnosis.locations.last_term, leader.log_id(), binding);
  binding.set_peer_address(leader.peer_address());
  DEED_CO_RETURN_IF_ERROR(co_await ReplaceBinding(context, diagnosis, binding));
  co_return co_await RestoreBindingMarker(context.pool, ShardId(diagnosis.locations.namespace_name),
                                          context.GetDeadline());
}

RepairAction DescribeMove(const NamespaceDiagnosis& diagnosis) {
  const TermLocations& locations = diagnosis.locations;
  return {GetBindingKey(locations.namespace_name),
          fmt::format("rebuild namespace {} from intact objects, as term {} in a new log",
                      QuoteText(locations.namespace_name), locations.last_term + 1)};
}

Task<Status> MoveNamespaces(RepairContext& context, std::vector<NamespaceMove> moves,
                            std::vector<RepairLoss>& discarded_losses) {
  std::vector<RepairLoss> losses;
  for (const NamespaceMove& move : moves) {
    std::ranges::copy(move.salvage.losses, std::back_inserter(losses));
  }
  DEED_CO_RETURN_IF_ERROR(co_await AnnounceDiscards(context, std::move(losses)));
  RepairNode node(context);
  DEED_CO_ASSIGN_OR_RETURN(const SessionPointer session, co_await node.OpenLog());
  std::vector<Status> results(moves.size());  // A conflict does not delay the exact states.
  const auto bind_term = [&](size_t index) -> Task<Status> {
    const NamespaceDiagnosis& diagnosis = moves[index].diagnosis;
    results[index] =
        co_await ReplaceBinding(context, diagnosis, CreateNextBinding(diagnosis, session->log()));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(context.pool.runtime, moves.size(), kMaxRequestsInFlight, bind_term));
  Status first_error;
  bool are_all_lossy_moves_bound = true;
  for (size_t index = 0; index < moves.size(); ++index) {
    first_error = first_error.ok() ? results[index] : first_error;
    are_all_lossy_moves_bound &= results[index].ok() || moves[index].salvage.losses.empty();
  }
  // S108: the states with losses may have passed parts to each other, so one checkpoint has all.
  for (size_t index = 0; index < moves.size(); ++index) {
    auto& [diagnosis, salvage] = moves[index];
    if (!results[index].ok() || !(salvage.losses.empty() || are_all_lossy_moves_bound)) {
      continue;
    }
    if (!salvage.losses.empty()) {
      DEED_CO_RETURN_IF_ERROR(InvalidateHistory(context.pool, session->log(), salvage.replica));
    }
    context.report.actions.push_back(DescribeMove(diagnosis));
    std::ranges::move(salvage.losses, std::back_inserter(discarded_losses));
    session->Adopt(std::move(salvage.replica), diagnosis.locations.last_term + 1);
  }
  DEED_CO_RETURN_IF_ERROR(co_await node.CloseLogs());
  DEED_CO_RETURN_IF_ERROR(first_error);
  co_return co_await RunInParallel(
      context.pool.runtime, moves.size(), kMaxRequestsInFlight,
      [&](size_t index) { return CheckMoveFinished(context, moves[index].diagnosis.locations); });
}

}  // namespace deed
