#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "format/records.pb.h"

namespace deed {

// The last position of a shard in each second of its leaders' wall clocks in which it changed.
// A split or a join has an entry of its own.
class Timeline {
 public:
  // S83: a bound of the difference between the timestamps of two leaders at one instant.
  static constexpr uint64_t kMaxSkewMs = 4000;

  struct Entry {
    uint64_t previous_index = 0;  // Its changes have greater version indexes.
    uint64_t min_time_ms = 0;
  };

  // Records that a transaction raised the version index to `index`. `is_move` marks a split or a
  // join. Repeating earlier calls has no effect.
  void Advance(uint64_t index, uint64_t time_ms, bool is_move);
  // Notes that a transaction has the timestamp `time_ms`, which was ahead of the leader's clock.
  void RecordFutureTime(uint64_t time_ms);
  // Keeps the few ranges that were furthest ahead, and joins those that are adjacent.
  void RecordPostdatedRange(uint64_t min_time_ms, uint64_t max_time_ms, uint64_t min_later_time_ms);
  // Notes that the transaction at `index` has the timestamp `time_ms` by the store's clock, and
  // that its leader's clock showed `own_time_ms`. Either may be the wrong one.
  void RecordDispute(uint64_t index, uint64_t time_ms, uint64_t own_time_ms);
  // Records the drops, the restore and the sender of `change`, which is the first one of its
  // transaction.
  void RecordDrops(const pb::Change& change);
  void RecordTransfer(uint64_t index) {
    message_.set_transfer_index(std::max(message_.transfer_index(), index));
  }
  void RecordRemoval() { message_.set_has_removal(true); }
  void SetClockRecord(const pb::ClockRecord& record) { *message_.mutable_clock_record() = record; }
  void Merge(const pb::Timeline& later);

  // Keeps the positions that the shard has had from `min_time_ms` on.
  void DropBefore(uint64_t min_time_ms);
  // Forgets the ambiguous times that precede all positions. The view of a drop may still need them.
  void DropOldAmbiguity();

  // Returns true if the clock has shown `time_ms` twice, or if it is unknown whether a transaction
  // has preceded it.
  bool IsAmbiguous(uint64_t time_ms) const;

  // Returns a position that the shard had at `time_ms` or at most a second earlier, unless it is
  // forgotten, precedes a split or a join, or the time is ambiguous.
  std::optional<uint64_t> FindIndex(uint64_t time_ms) const;
  // The same, whatever the splits, joins and steps of the clock.
  std::optional<uint64_t> FindIndexBefore(uint64_t time_ms) const;

  // Returns true if no transaction, apart from the latest move, is within kMaxSkewMs of `time_ms`.
  bool IsQuietAt(uint64_t time_ms) const;
  // Returns bounds for the first transaction above `index`, apart from the latest move.
  std::optional<Entry> FindFirstTransaction(uint64_t index) const;
  // Returns the time of the latest transaction apart from the latest move, or 0.
  uint64_t GetLastTransactionTimeMs() const;
  // Returns the greatest timestamp that was ahead of a later one, or 0.
  uint64_t max_future_time_ms() const { return message_.max_future_time_ms(); }

  // Returns true if a removal, a replacement, a drop, a transfer or a move was recorded.
  bool MayHaveLostPart() const {
    return message_.has_removal() || message_.has_drops() || message_.transfer_index() > 0 ||
           message_.move_index() > 0;
  }

  // Returns the time of the latest change, or 0.
  uint64_t GetLastTimeMs() const;

  // Returns the least time that certainly selects the current position, or 0.
  uint64_t GetMinCurrentTimeMs() const;

  const pb::Timeline& message() const { return message_; }

 private:
  void DropFirst(int count);
  void AddDispute(const pb::Timeline::Dispute& dispute);
  void AddAmbiguousTimes(uint64_t min_time_ms, uint64_t max_time_ms);

  pb::Timeline message_;
};

// S83. Returns true if a part with `commit_time_ms` may have replaced one of `range` whose commit
// time is within the second from `date_ms`.
bool MayFollowPostdatedTime(const pb::Timeline::PostdatedRange& range, uint64_t commit_time_ms,
                            uint64_t date_ms);

}  // namespace deed
