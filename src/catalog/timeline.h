// The times of one shard, as part of its replicated state. There are two kinds, because a clock may
// be wrong in either direction.
//
// A commit time is a label that callers see, so it cannot be corrected afterwards. It never
// decreases (S260), and decides nothing in a commit.
//
// The time of a position only selects a state. It is an upper bound of the true time, so that no
// time selects a later state, and any later change may lower it (S261). Times of different shards
// are never used to order their changes, which would need a bound on the skew of their clocks. A
// state of a split namespace is a logged cut instead (S262).
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "format/records.pb.h"

namespace deed {

inline uint64_t GetCommitTimeMs(const pb::Change& change) {
  return change.transaction_time_ms() > 0 ? change.transaction_time_ms() : change.time_ms();
}

inline uint64_t GetMaxTimeMs(const pb::Change& change) {
  return std::max(change.time_ms(), change.max_time_ms());
}

// The cuts of a namespace are instants, so they have a total order.
bool PrecedesCut(const pb::Cut& first, const pb::Cut& second);

class Timeline {
 public:
  // The last position of one second. A split or a join has an entry of its own.
  struct Entry {
    uint64_t index = 0;
    uint64_t time_ms = 0;
  };

  // `change` is the first one of its transaction.
  void RecordTransaction(const pb::Change& change);
  // Ignores a cut that does not follow the recorded ones.
  void RecordCut(const pb::Cut& cut);
  void RecordRemoval() { message_.set_has_removal(true); }
  // For a record of format version 5: raises the times from `min_time_ms` on to `max_time_ms`.
  void DelayTimes(uint64_t min_time_ms, uint64_t max_time_ms);
  // `later` may overlap this timeline, and may be from any format version.
  void Merge(const pb::Timeline& later);

  // Keeps the positions and the cuts that the shard has had from `min_time_ms` on.
  void DropBefore(uint64_t min_time_ms);

  // Returns the commit time for a transaction at which the leader's clock shows `clock_time_ms`.
  uint64_t GetNextCommitTimeMs(uint64_t clock_time_ms) const;

  // Returns the last entry up to `time_ms`, unless that is forgotten.
  std::optional<Entry> FindEntry(uint64_t time_ms) const;
  std::optional<uint64_t> FindIndexBefore(uint64_t time_ms) const {
    return FindEntry(time_ms).transform([](const Entry& entry) { return entry.index; });
  }

  // Returns the time of the latest change, or 0.
  uint64_t GetLastTimeMs() const;
  // The same, apart from the latest move.
  uint64_t GetLastTransactionTimeMs() const;

  // Returns true if a removal, a replacement, a drop, a transfer or a move was recorded.
  bool MayHaveLostPart() const {
    return message_.has_removal() || message_.has_drops() || message_.transfer_index() > 0 ||
           message_.move_index() > 0;
  }

  const pb::Timeline& message() const { return message_; }

 private:
  void AddEntry(Entry entry, bool is_move);
  void RecordCommitTime(uint64_t commit_time_ms, uint64_t clock_time_ms);
  void RecordEffects(const pb::Change& change);
  void DropFirst(int count);

  pb::Timeline message_;
};

}  // namespace deed
