#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "catalog/namespace_state.h"
#include "format/ids.h"
#include "pool/shard_id.h"

namespace deed {

// The state of a shard at a cursor: the fold of all terms before `term`, and of that term's changes
// below `position`. A follower applies what it reads from the store, and a leader what it appends.
class ShardReplica {
 public:
  explicit ShardReplica(ShardId id) : id_(std::move(id)) {}

  // The next methods are for a follower. After an error, the replica must be discarded.

  // Empties the state, for a snapshot of `term` at `position`.
  void Reset(uint64_t term = 0, uint64_t position = 0);
  // Moves the cursor to the start of the next term.
  void StartNextTerm();
  // For a repair, after input was skipped: from now on, a removal need not find its version, and an
  // addition replaces any part with its name.
  void TolerateLostChanges() { tolerates_lost_changes_ = true; }
  // Returns true if the input since then has removed `part`, or a later part of its name.
  bool HasRemoved(const SerializedPart& part) const;
  // Makes that true for the parts of `name` up to that bound index.
  void RecordRemoval(const std::string& name, uint64_t max_bound_index);

  // Applies a piece of a snapshot or of a net delta.
  Status ApplyPiece(DecodedPiece piece);
  // For a repair: removes resident parts, without a shadow and without an effect on HasRemoved.
  Status RemoveParts(const std::vector<PartPointer>& parts);
  // For a repair: lists the drops again that have ended after a lost change. The state may still
  // have their parts, if it lacks a purge or the move that has detached them.
  Status RestoreEndedDrops();
  // For a repair: removes all runs, and makes `parts` resident.
  Status ReplaceRuns(std::vector<PartPointer> parts);
  // Applies the changes of the current term, unless the cursor has passed `segment`.
  Status ApplySegment(const pb::Segment& segment);
  // Returns the store's time, rounded down to a second, of the segment with the latest transaction,
  // if this replica has read that segment.
  std::optional<uint64_t> FindLastWriteTimeMs() const {
    return last_write_.index == state_.last_index() && last_write_.time_ms > 0
               ? std::optional(last_write_.time_ms)
               : std::nullopt;
  }
  // Returns the names that segments from `first_sequence` on added or removed, and forgets all such
  // names. Until PassCheckpoint, a piece that removes one of them adds no shadow.
  std::vector<std::string> TakeTailNames(uint64_t first_sequence);
  // Records that the state includes a checkpoint at `position`.
  void PassCheckpoint(uint64_t position, bool is_released);

  // Makes the replica the leader's in `term`, which has no record yet (S10).
  void Promote(uint64_t term);
  // For a leader. The change need not be proven.
  void ApplyAppended(const Change& change, const pb::Slot& slot);
  void CompleteSlot(const pb::Slot& slot) { state_.CompleteSlot(slot); }
  void DropRemovalsBefore(uint64_t min_time_ms) { state_.DropRemovalsBefore(min_time_ms); }

  const ShardId& id() const { return id_; }
  const NamespaceState& state() const { return state_; }
  uint64_t term() const { return term_; }
  uint64_t position() const { return position_; }
  bool is_released() const { return is_released_; }

 private:
  enum class Role { kFollower, kLeader };

  Status ApplyChange(const pb::Change& change, const pb::Slot& slot);
  void RecordDrops();
  Status AdaptCatalogEdit(pb::CatalogEdit& edit);

  ShardId id_;
  Role role_ = Role::kFollower;
  NamespaceState state_;
  uint64_t term_ = 0;
  uint64_t position_ = 0;
  bool is_released_ = false;
  bool tolerates_lost_changes_ = false;
  std::optional<uint64_t> last_output_tier_;  // Set once a lost change has edited the runs.
  std::map<uint64_t, pb::DropList::Drop> seen_drops_;  // By position. Only for RestoreEndedDrops.
  // By name: the greatest bound index of a removed part. Only for HasRemoved.
  absl::flat_hash_map<std::string, uint64_t> removed_bound_indexes_;
  // The names that segments after the last loaded checkpoint changed, with the segments' sequence
  // numbers. The next delta may overlap these segments.
  std::vector<std::pair<uint64_t, std::string>> tail_names_;
  Timeline::Entry last_write_;
  absl::flat_hash_set<std::string> overlapping_names_;  // See TakeTailNames.
};

}  // namespace deed
