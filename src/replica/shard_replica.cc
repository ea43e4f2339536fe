#include "replica/shard_replica.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/internal_parts.h"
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

// After a lost change, the list of runs may differ from the leader's, and so may the resident
// entries. So `edit` removes only listed runs, and a flush keeps all resident entries.
void AdaptCatalogEdit(const PartTable& table, pb::CatalogEdit& edit) {
  const pb::CatalogEdit logged = edit;
  edit.clear_removed_runs();
  for (const CatalogRunPointer& run : table.runs().GetRuns()) {
    const auto overlaps = [&](const pb::CatalogRun& other) {
      return other.tier() == run->tier() && other.first_name() <= run->last_name() &&
             run->first_name() <= other.last_name();
    };
    if (std::ranges::any_of(logged.removed_runs(), overlaps) ||
        std::ranges::any_of(logged.added_runs(), overlaps)) {
      *edit.add_removed_runs() = *run;
    }
  }
  if (logged.evicts_parts()) {
    edit.clear_evicts_parts();
    edit.clear_last_name();
    edit.clear_shadows();
    for (const pb::Shadow& shadow : logged.shadows()) {
      if (!table.shadows().contains(shadow.name())) {
        *edit.add_shadows() = shadow;
      }
    }
  }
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
    // Only the first piece of a snapshot or a delta has `last_index`, and it may be the lost one.
    uint64_t last_index = piece.other_fields.last_index();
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
    AdaptCatalogEdit(state_.part_table(), *additions.mutable_catalog_edit());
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
      for (const pb::Part& part : change.added()) {
        tail_names_.emplace_back(sequence, part.name());
      }
      for (int index = 0; index < change.removed_size() && !state_.part_table().runs().empty();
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
}

void ShardReplica::ApplyAppended(const Change& change, const pb::Slot& slot) {
  DEED_CHECK(role_ == Role::kLeader && !is_released_);
  DEED_CHECK(change.header.term() == term_ && slot.sequence() + 1 >= position_);
  DEED_CHECK(state_.Apply(change, slot).ok());
  position_ = slot.sequence() + 1;
  is_released_ = change.header.is_release();
}

}  // namespace deed
