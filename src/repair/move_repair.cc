#include "repair/move_repair.h"

#include <algorithm>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "catalog/version.h"
#include "catalog/view_parts.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "fsck/fsck_survey.h"
#include "pool/generation_marker.h"
#include "repair/salvage_edit.h"
#include "replica/replica_loader.h"

namespace deed {
namespace {

// Returns the resident parts too, and neither dropped nor retained ones.
Task<Result<SalvagedTable>> SalvageVisibleParts(FsckContext& context, PartTable table) {
  DEED_CO_ASSIGN_OR_RETURN(SalvagedTable salvaged, co_await SalvageStoredParts(context, table));
  for (const PartPointer& part : std::views::values(table.map())) {
    salvaged.stored_parts.push_back(part);
  }
  std::erase_if(salvaged.stored_parts, [&](const PartPointer& part) {
    return IsInternalName(part->name()) || table.FindDrop(*part) != nullptr;
  });
  co_return salvaged;
}

std::string GetOwnerShard(const std::string& namespace_name, const pb::ShardMap& map,
                          std::string_view part_name) {
  return GetShardName(namespace_name, GetShardOfName(map, GetCurrentGeneration(map), part_name));
}

// Returns the greatest version index that `shard` can have had before the move of `intent`.
uint64_t GetMaxIndexBeforeMove(const pb::Intent& intent, const std::string& shard) {
  return GetShardNumber(shard) == 0 ? intent.min_root_index() : intent.min_index();
}

// `map` is that of the shard's namespace after the move.
bool TakesPartInMove(const pb::Intent& intent, const pb::ShardMap& map, uint32_t number) {
  const auto is_in_generation = [&](uint32_t generation) {
    return std::ranges::count(GetShardNumbers(map, generation), number) > 0;
  };
  const uint32_t generation = GetCurrentGeneration(map);
  return is_in_generation(generation) ||
         (intent.has_map() && (number == 0 || is_in_generation(generation - 1)));
}

// S40: a move locks all names, so an intent with a version up to `move_position` has lost its
// resolution. A second resolution would remove or replace parts that the move has delivered.
Status RemoveIntentsBeforeMove(Salvage& salvage, uint64_t move_position,
                               SharedTransactions& transactions) {
  for (const PartPointer& part : ListSalvagedParts(salvage, kIntentPrefix)) {
    pb::Intent intent;
    ParseControlPart(*part, intent);
    if (!intent.has_map() && !intent.has_transfer() && intent.has_first_version() &&
        intent.first_version().index() <= move_position) {
      DEED_RETURN_IF_ERROR(RemoveIntent(salvage, intent.try_id()));
      transactions.RemovePendingIntent(intent.try_id(), salvage.replica.id().namespace_name());
    }
  }
  return {};
}

}  // namespace

MoveRepair::MoveRepair(RepairContext& context, TermDirectory& directory, const TraceSummary& trace,
                       std::map<std::string, Salvage*> salvages)
    : context_(context), directory_(directory), trace_(trace) {
  for (const auto& [shard, salvage] : salvages) {
    if (salvage->losses.empty()) {
      intact_shards_[shard] = {salvage->replica.state(), salvage->last_log};
    } else {
      damaged_shards_[shard] = salvage;
      salvaged_generations_[shard] =
          GetCurrentGeneration(ShardControl(shard, salvage->replica.state()).map());
    }
  }
}

Task<Status> MoveRepair::VisitSegments() {
  return directory_.VisitRecentSegments(
      [this](const pb::Segment& segment) { evidence_.AddSegment(segment); });
}

const NamespaceState* MoveRepair::FindState(const std::string& shard) const {
  if (damaged_shards_.contains(shard)) {
    return &damaged_shards_.at(shard)->replica.state();
  }
  return intact_shards_.contains(shard) ? &intact_shards_.at(shard).state : nullptr;
}

Task<Status> MoveRepair::LoadIntactShards(
    const std::set<std::string, std::less<>>& namespace_names) {
  for (const std::string& shard : trace_.namespace_names) {
    if (!namespace_names.contains(GetNamespaceOfShard(shard)) || FindState(shard) != nullptr) {
      continue;
    }
    ReplicaLoader loader(context_.pool, context_.fsck.tails, ShardId(shard));
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context_.GetDeadline()));
    intact_shards_[shard] = {loader.state(), {GetCurrentTerm(loader.binding().value).log_id()}};
  }
  co_return Status();
}

Task<Status> MoveRepair::ReadEvidence() {
  if (damaged_shards_.empty()) {
    co_return Status();
  }
  for (const auto& [shard, part] : trace_.transaction_parts) {
    evidence_.AddTransactionPart(shard, *part);
  }
  const auto add_states = [this] {
    for (const auto& [shard, salvage] : damaged_shards_) {
      evidence_.AddState(shard, salvage->replica.state());
    }
    for (const auto& [shard, intact] : intact_shards_) {
      evidence_.AddState(shard, intact.state);
    }
  };
  add_states();
  DEED_CO_RETURN_IF_ERROR(co_await VisitSegments());
  std::set<std::string, std::less<>> namespace_names;
  for (const std::string& shard : std::views::keys(damaged_shards_)) {
    namespace_names.emplace(GetNamespaceOfShard(shard));
  }
  evidence_.SelectNamespaces(namespace_names);
  for (const MoveTry& move : std::views::values(evidence_.tries())) {
    for (const auto& [shard, share] : move.shares) {
      namespace_names.emplace(GetNamespaceOfShard(shard));
      namespace_names.emplace(GetNamespaceOfShard(share.intent.home_shard()));
      namespace_names.insert(share.intent.transfer().target_namespace());
    }
  }
  for (const auto& [partner, table] : trace_.partner_tables) {
    for (const auto& [shard, salvage] : damaged_shards_) {
      const PartnerTable::Entry* other = table.Find(ComputePartnerId(shard));
      const PartnerTable::Entry* own = FindState(shard)->partners().Find(ComputePartnerId(partner));
      if (other != nullptr && (own == nullptr || HasEarlierTransaction(own->link, other->link))) {
        namespace_names.emplace(GetNamespaceOfShard(partner));
      }
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await LoadIntactShards(namespace_names));
  add_states();
  // A leader may have resolved an intent since the scan, and the loaded state then lacks its parts.
  if (!evidence_.tries().empty() && !context_.options.is_dry_run) {
    DEED_CO_RETURN_IF_ERROR(co_await SurveyPool(context_.fsck));
    DEED_CO_RETURN_IF_ERROR(co_await directory_.ScanLogs());
  }
  co_return co_await VisitSegments();
}

std::map<uint64_t, LogId> MoveRepair::ListUndecidedTries() const {
  std::map<uint64_t, LogId> logs;
  for (const auto& [try_id, move] : evidence_.tries()) {
    const auto home = intact_shards_.find(move.GetFirstIntent().home_shard());
    if (home != intact_shards_.end() && !move.is_aborted && !evidence_.IsCommitted(try_id) &&
        std::ranges::any_of(std::views::values(move.shares), &MoveTry::Share::is_pending)) {
      logs[try_id] = home->second.log;
    }
  }
  return logs;
}

// The moves of one namespace have rising times (S260).
std::vector<const MoveTry*> MoveRepair::ListCommittedMoves() const {
  std::vector<const MoveTry*> moves;
  for (const auto& [try_id, move] : evidence_.tries()) {
    if (evidence_.IsCommitted(try_id)) {
      moves.push_back(&move);
    }
  }
  std::ranges::sort(moves, {}, [](const MoveTry* move) {
    const pb::Intent& intent = move->GetFirstIntent();
    return std::pair(intent.time_ms(), GetCurrentGeneration(intent.map()));
  });
  return moves;
}

pb::ShardMap MoveRepair::GetMapAfter(const MoveTry& move, const std::string& namespace_name) const {
  if (move.GetFirstIntent().has_map()) {
    return move.GetFirstIntent().map();
  }
  pb::ShardMap map =
      maps_.contains(namespace_name) ? maps_.at(namespace_name).map() : pb::ShardMap();
  for (const MoveTry& other : std::views::values(evidence_.tries())) {
    const pb::Intent* later = other.FindIntent(namespace_name);
    if (later != nullptr && later->has_map() &&
        later->time_ms() > move.GetFirstIntent().time_ms() &&
        GetCurrentGeneration(later->map()) <= GetCurrentGeneration(map)) {
      map = later->map();
      map.mutable_generations()->RemoveLast();
    }
  }
  return map;
}

// A transfer of which no shard of a namespace shows an intent stays divided.
void MoveRepair::FindReceivers(Replay& replay) const {
  for (const auto& [shard, share] : replay.move.shares) {
    for (const std::string& name :
         {std::string(GetNamespaceOfShard(shard)), share.intent.transfer().target_namespace()}) {
      if (!replay.maps.contains(name)) {
        replay.maps[name] = GetMapAfter(replay.move, name);
      }
    }
  }
  for (const auto& [shard, salvage] : damaged_shards_) {
    const std::string namespace_name(GetNamespaceOfShard(shard));
    const pb::Intent* intent = replay.move.FindIntent(namespace_name);
    const uint32_t number = GetShardNumber(shard);
    if (intent == nullptr || !TakesPartInMove(*intent, replay.maps.at(namespace_name), number)) {
      continue;
    }
    const uint64_t max_index = GetMaxIndexBeforeMove(*intent, shard);
    const bool is_pending = replay.move.IsPendingIn(shard);
    const bool has_resolution =
        (replay.move.shares.contains(shard) && replay.move.shares.at(shard).is_resolved) ||
        (intent->has_map() &&
         salvaged_generations_.at(shard) >= GetCurrentGeneration(intent->map()));
    if (is_pending || salvage->exact_index <= max_index) {
      replay.receivers.emplace(
          shard, Receiver{*intent, AdvanceIndex(number, max_index), has_resolution && !is_pending});
    }
  }
}

// It is idempotent, since a receiver may have any part of the resolution, and later records.
Task<Status> MoveRepair::ApplyMove(const MoveTry& move, SharedTransactions& transactions) {
  Replay replay{move};
  FindReceivers(replay);
  std::map<std::string, std::vector<PartPointer>> departed_parts;
  for (const auto& [shard, receiver] : replay.receivers) {
    DEED_CO_RETURN_IF_ERROR(
        RemoveIntentsBeforeMove(*damaged_shards_.at(shard), receiver.position, transactions));
    DEED_CO_ASSIGN_OR_RETURN(departed_parts[shard], RemoveDepartingParts(replay, shard));
  }
  if (!replay.receivers.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await DeliverRecordedParts(replay));
  }
  for (auto& [shard, parts] : departed_parts) {
    for (PartPointer& part : parts) {
      DEED_CO_RETURN_IF_ERROR(ForwardPart(replay, shard, std::move(part)));
    }
  }
  for (const std::string& shard : std::views::keys(replay.receivers)) {
    DEED_CO_RETURN_IF_ERROR(FinishResolution(replay, shard));
    transactions.AddResolution(move.GetFirstIntent().try_id(), shard, FindState(shard)->partners());
  }
  co_return RestoreDecision(move, transactions);
}

Result<std::vector<PartPointer>> MoveRepair::RemoveDepartingParts(const Replay& replay,
                                                                  const std::string& shard) {
  const Receiver& receiver = replay.receivers.at(shard);
  const std::string namespace_name(GetNamespaceOfShard(shard));
  std::vector<PartPointer> parts = ListSalvagedParts(*damaged_shards_.at(shard), "");
  std::erase_if(parts, [&](const PartPointer& part) {
    return part->GetFields().GetBoundIndex() >= receiver.position ||
           (receiver.intent.has_map() &&
            GetOwnerShard(namespace_name, receiver.intent.map(), part->name()) == shard);
  });
  uint64_t view_index = 0;  // Of the last view before the move.
  VisitViews(FindState(shard)->part_table(), [&](const PartPointer&, const pb::View& view) {
    if (!view.has_drop() && view.position().index() < receiver.position) {
      view_index = std::max(view_index, view.position().index());
    }
  });
  std::vector<PartPointer> retained_parts;  // S65
  for (const PartPointer& part : parts) {
    ledger_.RecordDeparture(namespace_name, part);
    if (!receiver.has_resolution && part->GetFields().GetBoundIndex() <= view_index) {
      retained_parts.push_back(CreateRetainedPart(*part, receiver.position));
    }
  }
  DEED_RETURN_IF_ERROR(EditSalvage(*damaged_shards_.at(shard), parts, std::move(retained_parts)));
  return parts;
}

// The intent of a receiver and the records of its sources show the same parts. Either may be lost.
Task<Status> MoveRepair::DeliverRecordedParts(Replay& replay) {
  const MoveTry& move = replay.move;
  for (const auto& [shard, part] : move.staged_parts) {
    DEED_CO_RETURN_IF_ERROR(DeliverPart(replay, std::string(GetNamespaceOfShard(shard)), part));
  }
  for (const auto& [shard, part] : move.removed_parts) {
    DEED_CO_RETURN_IF_ERROR(ForwardPart(replay, shard, part));
  }
  for (const auto& [shard, share] : move.shares) {
    if (replay.receivers.contains(shard)) {
      replay.run_sources[shard].insert(share.intent.source_shards().begin(),
                                       share.intent.source_shards().end());
      DEED_CO_RETURN_IF_ERROR(co_await DeliverTable(
          replay, shard, LoadRunSet(share.intent.inherited()), /*is_inherited=*/true));
    } else if (share.is_pending && intact_shards_.contains(shard)) {
      DEED_CO_RETURN_IF_ERROR(co_await DeliverTable(replay, shard, FindState(shard)->part_table(),
                                                    /*is_inherited=*/false));
    }
  }
  for (const auto& [shard, runs] : move.former_runs) {
    DEED_CO_RETURN_IF_ERROR(
        co_await DeliverTable(replay, shard, LoadRunSet(runs), /*is_inherited=*/false));
  }
  co_return Status();
}

// `table` arrives in `shard` if `is_inherited` is set, and otherwise leaves it.
Task<Status> MoveRepair::DeliverTable(Replay& replay, const std::string& shard, PartTable table,
                                      bool is_inherited) {
  const std::string namespace_name(GetNamespaceOfShard(shard));
  const pb::Intent& intent = *replay.move.FindIntent(namespace_name);
  const std::string& target = intent.has_transfer() && !is_inherited
                                  ? intent.transfer().target_namespace()
                                  : namespace_name;
  std::vector<std::string> receivers;
  for (const std::string& receiver : std::views::keys(replay.receivers)) {
    if (is_inherited ? receiver == shard : GetNamespaceOfShard(receiver) == target) {
      receivers.push_back(receiver);
    }
    if (!is_inherited && GetNamespaceOfShard(receiver) == target && !table.runs().empty()) {
      replay.run_sources[receiver].insert(shard);
    }
  }
  if (receivers.empty()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(SalvagedTable salvaged,
                           co_await SalvageVisibleParts(context_.fsck, table));
  if (!is_inherited) {  // S116: the entries outside the range of the source reach no target.
    const pb::ShardMap& map = replay.maps.at(namespace_name);
    const uint32_t generation = GetCurrentGeneration(map) - (intent.has_map() ? 1 : 0);
    const auto is_misplaced = [&](std::string_view name) {
      return GetShardOfName(map, generation, name) != GetShardNumber(shard);
    };
    std::erase_if(salvaged.stored_parts,
                  [&](const PartPointer& part) { return is_misplaced(part->name()); });
    std::erase_if(salvaged.removed_indexes,
                  [&](const auto& entry) { return is_misplaced(entry.first); });
  }
  for (const std::string& receiver : receivers) {
    DEED_CO_RETURN_IF_ERROR(RemoveShadowedParts(replay, receiver, salvaged));
  }
  for (const PartPointer& part : salvaged.stored_parts) {
    DEED_CO_RETURN_IF_ERROR(is_inherited ? DeliverPart(replay, namespace_name, part)
                                         : ForwardPart(replay, shard, part));
  }
  // After a resolution, the collector may have deleted the runs that a compaction has replaced.
  for (const std::string& receiver : receivers) {
    for (RepairLoss loss : salvaged.losses) {
      if (loss.namespace_name = receiver; !replay.receivers.at(receiver).has_resolution) {
        damaged_shards_.at(receiver)->losses.push_back(std::move(loss));
      }
    }
  }
  co_return Status();
}

// An intact compaction of inherited runs may have parts whose shadows only the lost resolution
// has passed on.
Status MoveRepair::RemoveShadowedParts(const Replay& replay, const std::string& shard,
                                       const SalvagedTable& source) {
  uint64_t index_offset = 0;
  for (const MoveTry::Share& share : std::views::values(replay.move.shares)) {
    if (share.intent.transfer().target_namespace() == GetNamespaceOfShard(shard)) {
      index_offset = share.intent.transfer().index_offset();
    }
  }
  std::vector<PartPointer> removed;
  for (const auto& [name, bound_index] : source.removed_indexes) {
    const PartPointer part = FindState(shard)->part_table().FindResident(name);
    if (part != nullptr && !IsInternalName(name) &&
        part->GetFields().GetBoundIndex() == replay.receivers.at(shard).position &&
        part->version().index() <= bound_index + index_offset) {
      ledger_.AccountForPart(*removed.emplace_back(part));
    }
  }
  return EditSalvage(*damaged_shards_.at(shard), removed, {});
}

Status MoveRepair::ForwardPart(Replay& replay, const std::string& shard, PartPointer part) {
  const std::string namespace_name(GetNamespaceOfShard(shard));
  const pb::Intent* intent = replay.move.FindIntent(namespace_name);
  if (intent == nullptr) {  // The end of the resolution is lost too, and with it the target.
    ledger_.AddShownPart(namespace_name, std::move(part));
    return {};
  }
  if (!intent->has_transfer()) {
    return DeliverPart(replay, namespace_name, part);
  }
  pb::Part shifted = part->Decode();
  ShiftVersionIndex(intent->transfer().index_offset(), shifted);
  return DeliverPart(replay, intent->transfer().target_namespace(), SerializePart(shifted));
}

Status MoveRepair::DeliverPart(Replay& replay, const std::string& namespace_name,
                               const PartPointer& part) {
  const std::string owner =
      GetOwnerShard(namespace_name, replay.maps[namespace_name], part->name());
  if (const auto receiver = replay.receivers.find(owner); receiver != replay.receivers.end()) {
    ledger_.AddShownPart(namespace_name, part);
    return BindPart(owner, part, receiver->second.position);
  }
  if (!damaged_shards_.contains(owner) || replay.move.FindIntent(namespace_name) != nullptr) {
    ledger_.AccountForPart(*part);  // The records of that shard are intact up to its resolution.
  }
  return {};
}

Status MoveRepair::BindPart(const std::string& shard, const PartPointer& part,
                            uint64_t bound_index) {
  Salvage& salvage = *damaged_shards_.at(shard);
  PartFields fields = part->GetFields();
  fields.bound_index = bound_index;
  const PartPointer bound = SerializePart(fields);
  BlockSet no_blocks;  // A salvage with losses has no runs.
  const PartPointer current =
      salvage.replica.state().part_table().FindBoundOrDropped(fields.name, no_blocks);
  if (salvage.replica.HasRemoved(*bound) ||
      evidence_.IsRemoved(GetNamespaceOfShard(shard), *bound) ||
      (current != nullptr && current->version().index() > fields.index)) {
    ledger_.AccountForPart(*part);
    return {};
  }
  if (current != nullptr && current->version().index() == fields.index) {
    return {};
  }
  if (current != nullptr) {
    ledger_.AccountForPart(*current);
  }
  return EditSalvage(salvage, {}, {bound});
}

Status MoveRepair::FinishResolution(const Replay& replay, const std::string& shard) {
  const Receiver& receiver = replay.receivers.at(shard);
  ShardReplica& replica = damaged_shards_.at(shard)->replica;
  const auto share = replay.move.shares.find(shard);
  const pb::Intent& intent =
      share == replay.move.shares.end() ? receiver.intent : share->second.intent;
  pb::SnapshotPiece piece;
  piece.set_last_index(receiver.position);
  if (!receiver.has_resolution && share != replay.move.shares.end()) {
    DEED_RETURN_IF_ERROR(AddPartnerLinks(*damaged_shards_.at(shard), intent));
  }
  if (const auto sources = replay.run_sources.find(shard);
      !receiver.has_resolution && sources != replay.run_sources.end() && !sources->second.empty()) {
    pb::Intent heir = intent;  // S117: the views of the sources need the parts of their runs.
    heir.mutable_source_shards()->Assign(sources->second.begin(), sources->second.end());
    heir.mutable_inherited()->add_runs();
    Change resolution;
    PlanInheritance(PartTable(), heir, receiver.position, resolution);
    *piece.add_parts() = resolution.added.back()->Decode();
  }
  DEED_RETURN_IF_ERROR(RemoveIntent(*damaged_shards_.at(shard), intent.try_id()));
  return replica.ApplyPiece(DecodedPiece(std::move(piece)));
}

// S41: an intent without a decision would be aborted.
Status MoveRepair::RestoreDecision(const MoveTry& move, SharedTransactions& transactions) {
  const pb::Intent& intent = move.GetFirstIntent();
  const std::string name = GetTryPartName(kDecisionPrefix, intent.try_id());
  const auto home = damaged_shards_.find(intent.home_shard());
  if (home == damaged_shards_.end() || home->second->replica.state().FindPart(name) != nullptr) {
    return {};
  }
  pb::Decision decision;
  for (const auto& [shard, salvage] : damaged_shards_) {
    if (salvage->replica.state().FindPart(GetTryPartName(kIntentPrefix, intent.try_id()))) {
      decision.add_shards(shard);  // The transaction also changes a namespace that does not move.
    }
  }
  std::set<std::string> intact_shards;
  for (const auto& [shard, part] : trace_.transaction_parts) {
    if (part->name() == GetTryPartName(kIntentPrefix, intent.try_id()) &&
        !damaged_shards_.contains(shard)) {
      intact_shards.insert(shard);
    }
  }
  for (const auto& [shard, intact] : intact_shards_) {
    if (intact.state.FindPart(GetTryPartName(kIntentPrefix, intent.try_id())) != nullptr) {
      intact_shards.insert(shard);
    }
  }
  decision.mutable_shards()->Add(intact_shards.begin(), intact_shards.end());
  if (decision.shards().empty()) {
    return {};
  }
  const PartPointer part = CreateControlPart(name, decision);
  transactions.AddPendingPart(home->first, *part);
  return EditSalvage(*home->second, {}, {part});
}

Task<Status> MoveRepair::AddShownRuns(const std::string& shard, const pb::RunSet& runs) {
  DEED_CO_ASSIGN_OR_RETURN(const SalvagedTable salvaged,
                           co_await SalvageVisibleParts(context_.fsck, LoadRunSet(runs)));
  for (const PartPointer& part : salvaged.stored_parts) {
    ledger_.AddShownPart(GetNamespaceOfShard(shard), part);
  }
  co_return Status();
}

// Without the record of an abort, the try may have committed. Its sources must then have its parts.
Task<Status> MoveRepair::AbortMove(const MoveTry& move) {
  for (const auto& [shard, part] : move.staged_parts) {
    if (!move.is_aborted && damaged_shards_.contains(shard)) {
      ledger_.AddShownPart(GetNamespaceOfShard(shard), part);
    }
  }
  for (const auto& [shard, share] : move.shares) {
    if (!move.is_aborted && damaged_shards_.contains(shard)) {
      DEED_CO_RETURN_IF_ERROR(co_await AddShownRuns(shard, share.intent.inherited()));
    }
  }
  for (Salvage* salvage : std::views::values(damaged_shards_)) {
    DEED_CO_RETURN_IF_ERROR(RemoveIntent(*salvage, move.GetFirstIntent().try_id()));
  }
  co_return Status();
}

// Such parts remain if no object shows a move. Otherwise a name could have two owners.
Status MoveRepair::RemoveMisplacedParts(const std::string& shard) {
  const std::string namespace_name(GetNamespaceOfShard(shard));
  const pb::ShardMap& map = maps_.at(namespace_name).map();
  std::vector<PartPointer> removed;
  for (const PartPointer& part : ListSalvagedParts(*damaged_shards_.at(shard), "")) {
    const std::string owner = GetOwnerShard(namespace_name, map, part->name());
    const uint64_t bound_index = part->GetFields().GetBoundIndex();
    const bool is_removed = evidence_.IsRemoved(namespace_name, *part);
    if (!is_removed && owner == shard) {
      continue;
    }
    const bool is_owner_damaged = damaged_shards_.contains(owner);
    if (is_removed ||
        (is_owner_damaged && salvaged_generations_.at(owner) > salvaged_generations_.at(shard) &&
         damaged_shards_.at(owner)->exact_index >= bound_index)) {
      ledger_.AccountForPart(*part);
    } else if (is_owner_damaged) {  // ListUnaccountedParts searches an intact one.
      DEED_RETURN_IF_ERROR(BindPart(owner, part, bound_index));
    }
    removed.push_back(part);
  }
  return EditSalvage(*damaged_shards_.at(shard), removed, {});
}

// The former runs of an intact source may be all that remains of a move. They do not show whether
// their parts are current, so those that a damaged shard lacks are only copied.
Task<Status> MoveRepair::AddShownFormerRuns(const std::string& source) {
  for (const PartPointer& part : std::views::values(FindState(source)->parts())) {
    if (!IsControlName(part->name())) {
      break;
    }
    pb::FormerRuns former;
    if (part->name().starts_with(kFormerRunsPrefix)) {
      ParseControlPart(*part, former);
    }
    const pb::Transfer& transfer = former.transfer();
    const std::string target = former.has_transfer() ? transfer.target_namespace()
                                                     : std::string(GetNamespaceOfShard(source));
    const auto lacks_move = [&](const std::string& shard) {
      if (GetNamespaceOfShard(shard) != target || !damaged_shards_.contains(shard)) {
        return false;
      }
      const uint64_t index = damaged_shards_.at(shard)->exact_index;
      return former.has_transfer()
                 ? index <= transfer.max_index() + transfer.index_offset()
                 : index < former.position() && salvaged_generations_.at(shard) <
                                                    GetCurrentGeneration(maps_.at(target).map());
    };
    if (std::ranges::none_of(std::views::keys(damaged_shards_), lacks_move)) {
      continue;
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const SalvagedTable salvaged,
        co_await SalvageVisibleParts(context_.fsck, LoadRunSet(former.run_set())));
    for (const PartPointer& stored : salvaged.stored_parts) {
      if (lacks_move(GetOwnerShard(target, maps_.at(target).map(), stored->name()))) {
        ledger_.AddShownPart(GetNamespaceOfShard(source), stored);
      }
    }
  }
  co_return Status();
}

Task<Result<std::vector<UnboundPart>>> MoveRepair::ListUnaccountedParts() {
  for (const Salvage* salvage : std::views::values(damaged_shards_)) {
    const NamespaceState& state = salvage->replica.state();
    for (const auto* parts : {&state.parts(), &state.dropped_parts()}) {
      for (const PartPointer& part : std::views::values(*parts)) {
        ledger_.AccountForPart(*part);
      }
    }
  }
  std::vector<UnboundPart> parts = ledger_.ListUnaccountedParts();
  if (parts.empty()) {
    co_return parts;
  }
  for (const UnboundPart& unbound : parts) {
    if (evidence_.IsRemoved(unbound.namespace_name, *unbound.part)) {
      ledger_.AccountForPart(*unbound.part);
    }
  }
  for (const auto& [shard, intact] : intact_shards_) {
    const auto will_move = [&](const auto& entry) {
      return entry.second.IsPendingIn(shard) && evidence_.IsCommitted(entry.first);
    };
    if (std::ranges::none_of(evidence_.tries(), will_move)) {
      DEED_CO_ASSIGN_OR_RETURN(
          const SalvagedTable salvaged,
          co_await SalvageVisibleParts(context_.fsck, intact.state.part_table()));
      for (const PartPointer& part : salvaged.stored_parts) {
        ledger_.AccountForPart(*part);
      }
    }
  }
  co_return ledger_.ListUnaccountedParts();
}

Status MoveRepair::CheckShard(const std::string& shard) const {
  const ShardControl control(shard, *FindState(shard));
  const std::string namespace_name(GetNamespaceOfShard(shard));
  const auto is_misplaced = [&](const PartPointer& part) {
    return GetOwnerShard(namespace_name, control.map(), part->name()) != shard;
  };
  if (!control.AreRunsLocked() &&
      std::ranges::none_of(ListSalvagedParts(*damaged_shards_.at(shard), ""), is_misplaced)) {
    return {};
  }
  return MakeError(StatusCode::kCorrupt,
                   "the plan leaves {} with a pending move or with a name of another shard; no "
                   "namespace was changed",
                   QuoteText(FormatShardName(shard)));
}

Task<Result<std::vector<UnboundPart>>> MoveRepair::CompleteMoves(SharedTransactions& transactions) {
  for (const auto& [shard, salvage] : damaged_shards_) {
    const std::string namespace_name(GetNamespaceOfShard(shard));
    DEED_CO_RETURN_IF_ERROR(PurgeDroppedParts(*salvage));  // An arrival may have such a name.
    maps_[namespace_name].AddShard(ShardId(shard), salvage->replica.state(), /*is_damaged=*/true);
    for (PartPointer& part : ListSalvagedParts(*salvage, "")) {
      ledger_.AddShownPart(namespace_name, std::move(part));
    }
  }
  for (const auto& [shard, intact] : intact_shards_) {
    maps_[std::string(GetNamespaceOfShard(shard))].AddShard(ShardId(shard), intact.state,
                                                            /*is_damaged=*/false);
  }
  const std::vector<const MoveTry*> moves = ListCommittedMoves();
  for (const MoveTry* move : moves) {
    AddCommittedMove(*move);
  }
  for (const auto& [try_id, move] : evidence_.tries()) {
    if (!evidence_.IsCommitted(try_id)) {
      DEED_CO_RETURN_IF_ERROR(co_await AbortMove(move));
    }
  }
  for (const MoveTry* move : moves) {
    DEED_CO_RETURN_IF_ERROR(co_await ApplyMove(*move, transactions));
  }
  for (const std::string& shard : std::views::keys(damaged_shards_)) {
    DEED_CO_RETURN_IF_ERROR(RemoveMisplacedParts(shard));
  }
  for (const std::string& shard : std::views::keys(intact_shards_)) {
    DEED_CO_RETURN_IF_ERROR(co_await AddShownFormerRuns(shard));
  }
  for (auto& [namespace_name, map] : maps_) {
    if (map.MayHaveLostGenerations()) {
      DEED_CO_ASSIGN_OR_RETURN(const uint32_t generation,
                               co_await FindNewestMarkedGeneration(context_.pool, namespace_name,
                                                                   context_.fsck.timeout));
      map.SkipLostGenerations(generation);
    }
  }
  for (const auto& [shard, salvage] : damaged_shards_) {
    DEED_CO_RETURN_IF_ERROR(
        maps_.find(GetNamespaceOfShard(shard))->second.RestoreMap(salvage->replica));
    DEED_CO_RETURN_IF_ERROR(CheckShard(shard));
  }
  DEED_CO_ASSIGN_OR_RETURN(std::vector<UnboundPart> parts, co_await ListUnaccountedParts());
  for (Salvage* salvage : std::views::values(damaged_shards_)) {
    DEED_CO_RETURN_IF_ERROR(PurgeDroppedParts(*salvage));
  }
  co_return parts;
}

Task<Status> MoveRepair::MarkSkippedGenerations() {
  for (const auto& [namespace_name, map] : maps_) {
    if (map.MayHaveLostGenerations()) {
      DEED_CO_RETURN_IF_ERROR(co_await CreateGenerationMarker(
          context_.pool, namespace_name, GetCurrentGeneration(map.map()), context_.GetDeadline()));
    }
  }
  co_return Status();
}

void MoveRepair::AddCommittedMove(const MoveTry& move) {
  for (const auto& [shard, share] : move.shares) {
    ShardMapRepair& map = maps_[std::string(GetNamespaceOfShard(shard))];
    pb::Properties properties = share.intent.properties();
    if (share.intent.has_transfer()) {
      properties.set_min_index(share.intent.min_index() + 1);
      properties.set_time_ms(share.intent.time_ms());
    }
    map.AddMap(share.intent.map());
    map.AddProperties(properties);
    for (size_t index = 0; index < move.replaced_properties.size() && share.intent.has_map();
         ++index) {
      map.AddProperties(move.replaced_properties[index]);
    }
  }
}

}  // namespace deed
