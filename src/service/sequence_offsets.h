// The rules for the sequence offset that restores and imports have in common (S151).
#pragma once

#include <algorithm>
#include <cstdint>

#include "catalog/drop_history.h"
#include "catalog/version.h"
#include "deed/part.h"

namespace deed {

// Each offset is a multiple of it, so the runs of a copy that start beside writers compute the same
// one, or get disjoint ranges.
inline constexpr uint64_t kSequenceOffsetUnit = uint64_t{1} << 32;

// The sequences that an unfinished copy may still bind.
struct SequenceRange {
  bool Overlaps(const SequenceRange& other) const {
    return offset < other.max_sequence && other.offset < max_sequence;
  }

  uint64_t offset = 0;  // The sequences are above it.
  uint64_t max_sequence = 0;
};

// Leaves a gap for the writers of the target, until the first transaction of the copy.
inline uint64_t GetOffsetAbove(uint64_t max_used_sequence) {
  return (max_used_sequence / kSequenceOffsetUnit + 2) * kSequenceOffsetUnit;
}

// Returns true if the namespace has assigned the sequence. A part outside the prefix of a copy
// causes an offset only if it meets such a sequence, since its own merge may have stated any other.
inline bool HasAssignedSequence(const PartInfo& part) {
  return ParseVersionIndex(part.version) == part.sequence;
}

// Returns true if a drop or a deletion has ended the copies that began at `fence`.
inline bool HasDropOfAllNames(const ShardDrops& drops, const pb::DropFence& fence) {
  for (uint32_t shard_number = 0; shard_number < drops.histories.size(); ++shard_number) {
    const pb::DropHistory& history = drops.histories[shard_number];
    for (int entry = 0; entry < history.indexes_size(); ++entry) {
      if (history.indexes(entry) > GetFenceIndex(fence, shard_number) &&
          GetNameSize(history.prefix_digests(entry)) == 0) {
        return true;
      }
    }
  }
  return false;
}

// Returns 0 if the namespace has had no drop of all names.
inline uint64_t FindLastFullDropIndex(const ShardDrops& drops) {
  uint64_t index = 0;
  for (const pb::DropHistory& history : drops.histories) {
    for (int entry = 0; entry < history.indexes_size(); ++entry) {
      index = GetNameSize(history.prefix_digests(entry)) == 0
                  ? std::max(index, history.indexes(entry))
                  : index;
    }
  }
  return index;
}

}  // namespace deed
