#include "replica/shard_replica.h"

#include <algorithm>
#include <optional>

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/internal_parts.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "log/segment.h"

namespace deed {

namespace {

// After a lost change, a run may have a part with any of the removed names.
void AddUnknownShadows(pb::SnapshotPiece& piece) {
  while (piece.removed_parts_size() < piece.removed_names_size()) {
    piece.add_removed_parts()->set_bound_index(UINT64_MAX);
  }
}

// Omits the removals of `names` that find no resident part. Segments have applied them already.
void OmitAppliedRemovals(const absl::flat_hash_set<std::string>& names, const PartTable& table,
                         pb::SnapshotPiece& piece) {
  for (int index = std::min(piece.removed_names_size(), piece.removed_parts_size()); index-- > 0;) {
    const std::string& name = piece.removed_names(index);
    if (names.contains(name) && !table.map().contains(name) &&
        !table.dropped_map().contains(name)) {
      piece.mutable_removed_names(index)->clear();  // No part has an empty name.
    }
  }
}

// Once the runs differ from the leader's, the tiers up to this one hold the outputs of compactions.
constexpr uint64_t kMaxOutputTier = uint64_t{1} << 32;

// Returns false if a lost change has edited the runs that `edit` relies on.
bool FollowsFromRuns(const PartTable& table, const pb::CatalogEdit& edit) {
  const auto is_in_old_tier = [&](const pb::CatalogRun& run) {
    return run.tier() < table.GetNextTierNumber();
  };
  CatalogRunList runs = table.runs();
  return runs.ApplyEdit(edit.removed_runs(), edit.added_runs()).ok() &&
         (!edit.removed_runs().empty() || std::ranges::none_of(edit.added_runs(), is_in_old_tier));
}

pb::Change CreateTierShift(const PartTable& table) {
  pb::Change change;
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {
    *change.mutable_catalog_edit()->add_removed_runs() = *run;
    pb::CatalogRun& shifted = *change.mutable_catalog_edit()->add_added_runs() = *run;
    shifted.set_tier(run->tier() + kMaxOutputTier);
  }
  return change;
}

// After a lost change, the resident entries may differ from the leader's, so a flush keeps them.
void KeepResidentEntries(const PartTable& table, pb::CatalogEdit& edit) {
  edit.clear_evicts_parts();
  edit.clear_last_name();
  auto& shadows = *edit.mutable_shadows();
  shadows.erase(std::remove_if(shadows.begin(), shadows.end(),
                               [&](const pb::Shadow& shadow) {
                                 return table.shadows().contains(shadow.name());
                               }),
                shadows.end());
}

// Returns the intent of the split, join or transfer of which `change` is the last change.
std::optional<pb::Intent> FindAppliedMove(const pb::Change& change) {
  for (const pb::Part& part : change.removed()) {
    if (pb::Intent intent;
        part.name().starts_with(kIntentPrefix) && !change.added().empty() &&  // An abort adds none.
        part.attributes_size() == 1 && intent.ParseFromString(part.attributes(0).value()) &&
        (intent.has_map() || intent.has_transfer())) {
      return intent;
    }
  }
  return std::nullopt;
}

// The record of a move lists only the leader's resident parts and runs. After a lost change, the
// state may have others, which have left the shard too.
Status RemoveDepartedEntries(const pb::Intent& intent, uint32_t shard_number,
                             NamespaceState& state) {
  pb::SnapshotPiece piece;
  for (auto entry = state.parts().lower_bound(GetFirstVisibleName(""));
       entry != state.parts().end(); ++entry) {
    const PartFields fields = entry->second->GetFields();
    if (intent.has_map() ? GetShardOfName(intent.map(), GetCurrentGeneration(intent.map()),
                                          fields.name) != shard_number
                         : fields.GetBoundIndex() <= intent.min_index()) {
      piece.add_removed_names(std::string(fields.name));
    }
  }
  DEED_RETURN_IF_ERROR(state.LoadPiece(DecodedPiece(std::move(piece))));
  pb::Change change;
  pb::CatalogEdit& edit = *change.mutable_catalog_edit();
  for (const CatalogRunPointer& run : state.part_table().runs().GetRuns()) {
    if (!HasRetainedNames(*run)) {
      *edit.add_removed_runs() = *run;
    }
  }
  edit.set_first_name(std::string(GetFirstVisibleName("")));
  edit.set_last_name(std::string(1, kMaxNameByte));
  return state.Apply(change, pb::Slot());
}

}  // namespace

void ShardReplica::Reset(uint64_t term, uint64_t position) {
  DEED_CHECK(role_ == Role::kFollower);
  tolerates_lost_changes_ = std::exchange(*this, ShardReplica(id_)).tolerates_lost_changes_;
  term_ = term;
  position_ = position;
}

void ShardReplica::StartNextTerm() {
  DEED_CHECK(role_ == Role::kFollower);
  ++term_;
  position_ = 0;
  is_released_ = false;
  tail_names_.clear();
}

Status ShardReplica::ApplyPiece(DecodedPiece piece) {
  DEED_CHECK(role_ == Role::kFollower);
  if (tolerates_lost_changes_) {
    RecordDrops();
    // Only the first piece of a snapshot or a delta has `last_index`, and it may be the lost one.
    uint64_t last_index = piece.other_fields.last_index();
    for (const std::string& name : piece.other_fields.removed_names()) {
      RecordRemoval(name, std::max(last_index, state_.last_index()));
    }
    for (const PartPointer& part : piece.parts) {
      piece.other_fields.add_removed_names(std::string(part->name()));
      last_index =
          std::max({last_index, part->version().index(), part->GetFields().GetBoundIndex()});
    }
    for (const pb::ReplacedVersions& versions : piece.other_fields.replaced_versions()) {
      last_index = std::max(last_index, versions.max_position());
    }
    piece.other_fields.set_last_index(last_index);
    AddUnknownShadows(piece.other_fields);
    // The runs precede their shadows in a snapshot, and may have been in the lost piece.
    if (state_.part_table().runs().empty() && piece.other_fields.catalog_runs().empty()) {
      piece.other_fields.clear_shadows();
    }
  }

  OmitAppliedRemovals(overlapping_names_, state_.part_table(), piece.other_fields);
  return state_.LoadPiece(std::move(piece));
}

Status ShardReplica::ApplyChange(const pb::Change& change, const pb::Slot& slot) {
  if (!tolerates_lost_changes_) {
    return state_.Apply(change, slot);
  }
  RecordDrops();
  if (change.is_former_purge()) {  // A part of the shard may have the same name.
    return state_.Apply(change, slot);
  }
  const std::optional<pb::Intent> intent = FindAppliedMove(change);
  if (intent) {
    DEED_RETURN_IF_ERROR(
        RemoveDepartedEntries(*intent, GetShardNumber(id_.namespace_name()), state_));
  }
  for (int index = 0; index < change.removed_size() && !change.is_relocation(); ++index) {
    const pb::Part& part = change.removed(index);
    RecordRemoval(part.name(), Shadow::Describe(part).bound_index);
  }
  pb::SnapshotPiece removals;
  for (const auto* parts : {&change.removed(), &change.added()}) {
    for (const pb::Part& part : *parts) {
      removals.add_removed_names(part.name());
      removals.add_removed_names(part.name());  // A resident part may be stored too.
    }
  }
  AddUnknownShadows(removals);
  DEED_RETURN_IF_ERROR(state_.LoadPiece(DecodedPiece(std::move(removals))));
  pb::Change additions = change;
  additions.clear_removed();
  if (change.has_catalog_edit()) {
    pb::CatalogEdit& edit = *additions.mutable_catalog_edit();
    if (intent) {
      edit.clear_removed_runs();
    }
    DEED_RETURN_IF_ERROR(AdaptCatalogEdit(edit));
  }
  DEED_RETURN_IF_ERROR(state_.Apply(additions, slot));
  // A relocation has no `last_index`, and the record that bound its parts may be lost.
  pb::SnapshotPiece piece;
  for (const pb::Part& part : change.added()) {
    piece.set_last_index(
        std::max({piece.last_index(), part.version().index(), part.version().bound_index()}));
  }
  return state_.LoadPiece(DecodedPiece(std::move(piece)));
}

// If the runs differ from the leader's, the inputs of a compaction are unknown. So all runs stay,
// and its output goes below them, where it adds only the names that they lack.
Status ShardReplica::AdaptCatalogEdit(pb::CatalogEdit& edit) {
  const PartTable& table = state_.part_table();
  if (edit.evicts_parts()) {
    KeepResidentEntries(table, edit);
  }
  if (!last_output_tier_) {
    if (FollowsFromRuns(table, edit)) {
      return {};
    }
    last_output_tier_ = 0;
    DEED_RETURN_IF_ERROR(state_.Apply(CreateTierShift(table), pb::Slot()));
  }
  const bool is_compaction = !edit.removed_runs().empty();
  const uint64_t output_tier = is_compaction ? ++*last_output_tier_ : 0;
  const uint64_t tier_offset = std::max(table.GetNextTierNumber(), kMaxOutputTier);
  edit.clear_removed_runs();
  for (pb::CatalogRun& run : *edit.mutable_added_runs()) {
    run.set_tier(is_compaction ? output_tier : run.tier() + tier_offset);
  }
  if (table.runs().empty() && edit.added_runs().empty()) {
    edit.clear_shadows();
  }
  return {};
}

void ShardReplica::RecordRemoval(const std::string& name, uint64_t max_bound_index) {
  if (!IsInternalName(name)) {
    uint64_t& index = removed_bound_indexes_[name];
    index = std::max(index, max_bound_index);
  }
}

bool ShardReplica::HasRemoved(const SerializedPart& part) const {
  const auto entry = removed_bound_indexes_.find(std::string(part.name()));
  return entry != removed_bound_indexes_.end() && part.GetFields().GetBoundIndex() <= entry->second;
}

void ShardReplica::RecordDrops() {
  for (const pb::DropList::Drop& drop : state_.part_table().drop_list().drops()) {
    pb::DropList::Drop& seen = seen_drops_[drop.position()] = drop;
    seen.clear_former_position();
    seen.clear_next_name();
  }
}

Status ShardReplica::RestoreEndedDrops() {
  std::map<uint64_t, pb::DropList::Drop> drops = std::exchange(seen_drops_, {});
  for (const pb::DropList::Drop& drop : state_.part_table().drop_list().drops()) {
    drops[drop.position()] = drop;
  }
  pb::SnapshotPiece piece;
  for (auto& [position, drop] : drops) {
    *piece.mutable_drop_list()->add_drops() = std::move(drop);
  }
  return state_.LoadPiece(DecodedPiece(std::move(piece)));
}

Status ShardReplica::RemoveParts(const std::vector<PartPointer>& parts) {
  pb::SnapshotPiece piece;
  for (const PartPointer& part : parts) {
    piece.add_removed_names(std::string(part->name()));
  }
  return state_.LoadPiece(DecodedPiece(std::move(piece)));
}

Status ShardReplica::ReplaceRuns(std::vector<PartPointer> parts) {
  pb::Change change;
  for (const CatalogRunPointer& run : state_.part_table().runs().GetRuns()) {
    *change.mutable_catalog_edit()->add_removed_runs() = *run;
  }
  DEED_RETURN_IF_ERROR(state_.Apply(change, pb::Slot()));
  DecodedPiece piece;
  piece.parts = std::move(parts);
  TolerateLostChanges();
  return ApplyPiece(std::move(piece));
}

Status ShardReplica::ApplySegment(const pb::Segment& segment) {
  DEED_CHECK(role_ == Role::kFollower);
  const uint64_t sequence = segment.slot().sequence();
  if (sequence < position_) {
    return {};
  }
  for (const pb::Change& change : segment.changes()) {
    if (change.term() == term_ && change.namespace_name() == id_.namespace_name()) {
      if (const Status status = ApplyChange(change, segment.slot()); !status.ok()) {
        return AddContext(status, GetSegmentId(segment.slot()).ToKey());
      }
      is_released_ = is_released_ || change.is_release();
      if (IsVisibleChange(change)) {
        last_write_ = {state_.last_index(), segment.write_time_ms()};
      }
      for (const pb::Part& part : change.added()) {
        tail_names_.emplace_back(sequence, part.name());
      }
      for (int index = 0; index < change.removed_size() && !change.is_former_purge() &&
                          !state_.part_table().runs().empty();
           ++index) {
        tail_names_.emplace_back(sequence, change.removed(index).name());
      }
    }
  }
  position_ = sequence + 1;
  return {};
}

std::vector<std::string> ShardReplica::TakeTailNames(uint64_t first_sequence) {
  std::vector<std::string> names;
  for (auto& [sequence, name] : std::exchange(tail_names_, {})) {
    if (sequence >= first_sequence) {
      names.push_back(std::move(name));
    }
  }
  if (!state_.part_table().runs().empty()) {
    overlapping_names_ = {names.begin(), names.end()};
  }
  return names;
}

void ShardReplica::PassCheckpoint(uint64_t position, bool is_released) {
  DEED_CHECK(role_ == Role::kFollower);
  is_released_ = is_released_ || is_released;
  position_ = std::max(position_, position);
  overlapping_names_.clear();
  std::erase_if(tail_names_, [&](const auto& added) { return added.first < position; });
}

void ShardReplica::Promote(uint64_t term) {
  if (term != term_) {
    StartNextTerm();
  }
  DEED_CHECK(role_ == Role::kFollower && term == term_ && !is_released_);
  role_ = Role::kLeader;
  position_ = 0;
  tail_names_.shrink_to_fit();
  removed_bound_indexes_ = {};
}

void ShardReplica::ApplyAppended(const Change& change, const pb::Slot& slot) {
  DEED_CHECK(role_ == Role::kLeader && !is_released_);
  DEED_CHECK(change.header.term() == term_ && slot.sequence() + 1 >= position_);
  DEED_CHECK(state_.Apply(change, slot).ok());
  position_ = slot.sequence() + 1;
  is_released_ = change.header.is_release();
}

}  // namespace deed
