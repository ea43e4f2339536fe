#pragma once

#include <cstddef>
#include <cstdint>

#include "catalog/lineage.h"
#include "format/feed.pb.h"

namespace deed {

// Returns true if `header` belongs to a transaction that advances the position of its shard.
inline bool IsVisibleChange(const pb::Change& header) {
  return header.last_index() > 0 && !header.is_purge() && !header.is_relocation();
}

// Returns true if a visible change without parts, such as that of the properties, tells a
// subscriber nothing but its position. The feed counts the shares of a try, so none of those is
// empty.
inline bool IsEmptyWithoutParts(const pb::Change& header) {
  return header.try_id() == 0 && header.share_count() == 0 && !header.has_drop_list() &&
         !header.transfers_runs() && !header.has_move_target();
}

// Maps the recent positions of a shard to the segments that reach them (S60). It has one entry for
// each segment, however many transactions that holds.
class ChangeIndex {
 public:
  // Records that the segment holds a change with the position `index`. Repeating earlier calls has
  // no effect.
  void AddChange(uint64_t index, uint64_t time_ms, uint64_t log_id, uint64_t sequence,
                 bool is_empty);
  void Merge(const pb::ChangeIndex& later);

  // Drops the transactions before `min_time_ms`. Some of them may remain.
  void DropBefore(uint64_t min_time_ms);

  // `lineage` and `last_index` are those of the same state.
  pb::HistoryReply AnswerHistory(const pb::HistoryRequest& request, const Lineage& lineage,
                                 uint64_t last_index) const;

  size_t EstimateEncodedBytes() const;
  const pb::ChangeIndex& message() const { return message_; }

 private:
  void DropFirstBlock();
  // Returns the position after the empty changes that directly follow `index`.
  uint64_t SkipEmptyChanges(uint64_t index) const;
  void ListSlots(const pb::HistoryRequest& request, pb::HistoryReply& reply) const;

  pb::ChangeIndex message_;  // No block is empty.
};

}  // namespace deed
