// Decides when the segments of a log take effect, and when a read is proven (S5, S15, S29).
// Performs no I/O.
//
// A process may have been restored from a snapshot of its memory, and then lacks the segments that
// it wrote after the snapshot. So it trusts a slot only after it has checked it: the slot and those
// that may repeat it hold no foreign object, and a later read of the head shows that none of them
// was collected. The reads for this are sent in rounds. Only their order counts, never their age,
// since a machine may be paused together with its clock.
#pragma once

#include <cstdint>
#include <deque>
#include <vector>

#include "log/log_options.h"
#include "runtime/runtime.h"

namespace deed {

class SlotTracker {
 public:
  // Rounds are numbered from 1 in the order in which they are sent.
  using RoundNumber = uint64_t;

  // A round reads the head and `slots`.
  struct Round {
    RoundNumber number = 0;
    std::vector<uint64_t> slots;
    bool reads_fence = false;  // See RecordAbsentFence.
  };

  // Closes the open slot. The next one may be repeated in the `next_repeat_distance` after it.
  void CloseSlot(bool is_continued, uint32_t next_repeat_distance);
  // The slot holds this process's segment (S1).
  void RecordProof(uint64_t sequence);
  // A proven segment holds a copy of the slot's.
  void RecordProvenCopy(uint64_t sequence);

  // Returns the round that a read which arrives now needs `proven_read_round` to reach. The
  // fastest reply for each object counts, in that round or a later one.
  RoundNumber RequireReadProof();

  // Without `serves_reads`, the round omits the slots that only read proofs need.
  Round StartRound(bool serves_reads = true);
  void RecordOpenHead(RoundNumber round, TimePoint send_time);
  // The log was not fenced, even if the store ignores conditions. A segment needs that beside the
  // open head, since it may have replaced a seal, and a delayed write the fenced head (S131).
  void RecordAbsentFence(RoundNumber round);
  void RecordEmptySlot(RoundNumber round, uint64_t sequence);
  // Follows the last reply of `round`. After a failure, the next round repeats its reads.
  void EndRound(const Round& round, bool has_failed);

  // Draws the conclusions from everything recorded so far.
  void Advance();

  // Each returns true if the next round would help segments or reads that lack a round.
  bool HasNewSegment() const;
  bool HasNewRepeatedSegment() const;  // Only these need reads of slots.
  bool HasUnconfirmedSegment() const;  // It is durable and checked, and needs a read of the head.
  bool HasUnconfirmedRead() const;     // The same for a read whose slots were found empty.
  bool HasNewRead() const { return has_new_read_; }
  bool HasWaiters() const;

  // Both require a slot from the proven position on; GetRepeatDistance allows the open one.
  bool IsDurable(uint64_t sequence) const { return GetSlot(sequence).is_durable; }
  uint32_t GetRepeatDistance(uint64_t sequence) const { return GetSlot(sequence).repeat_distance; }

  // The open slot.
  uint64_t closed_position() const { return closed_position_; }
  // Every slot below it holds its own segment.
  uint64_t proven_position() const { return proven_position_; }
  // Every slot below it is proven, or has a proven copy.
  uint64_t durable_position() const { return durable_position_; }
  // Every record below it may be answered.
  uint64_t effective_position() const { return effective_position_; }
  RoundNumber proven_read_round() const { return proven_read_round_; }
  // The head was open at this time or later.
  TimePoint open_send_time() const { return open_send_time_; }

 private:
  struct Slot {
    uint32_t repeat_distance = 0;
    bool is_continued = false;
    bool is_proven = false;
    bool is_durable = false;
    RoundNumber first_round = 0;  // The first one after the slot was closed.
    RoundNumber read_round = 0;   // The last one that reads the slot.
    RoundNumber empty_round = 0;  // The last one that found it empty.
  };

  // A conclusion that holds once a read of the head in `head_round` or later shows it open, and a
  // read in `fence_round` or later finds no fence object.
  struct Conclusion {
    RoundNumber head_round = 0;
    RoundNumber fence_round = 0;
    uint64_t position = 0;       // Of a segment.
    RoundNumber read_round = 0;  // Of a read.
  };

  Slot& GetSlot(uint64_t sequence) { return slots_.at(sequence - first_sequence_); }
  const Slot& GetSlot(uint64_t sequence) const { return slots_.at(sequence - first_sequence_); }
  bool IsChecked(uint64_t sequence) const;
  bool IsConfirmed(const Conclusion& conclusion) const;
  bool HasUnsettledRead() const { return required_read_round_ > settled_read_round_; }
  void AddCheckReads(uint64_t sequence, Round& round);
  void AddEndReads(Round& round);
  void AddRead(uint64_t sequence, Round& round);
  void SettleReads();

  uint64_t first_sequence_ = 0;
  // Up to the last one that may repeat the open slot.
  std::deque<Slot> slots_{1 + kMaxRepeatDistance};

  uint64_t closed_position_ = 0;
  uint64_t proven_position_ = 0;
  uint64_t durable_position_ = 0;
  uint64_t checked_position_ = 0;
  uint64_t settled_position_ = 0;  // Durable and checked.
  uint64_t effective_position_ = 0;
  std::deque<Conclusion> settled_segments_;

  RoundNumber sent_round_ = 0;
  uint64_t round_position_ = 0;  // The closed position when `sent_round_` started.
  RoundNumber open_round_ = 0;
  TimePoint open_send_time_ = TimePoint::min();
  RoundNumber required_fence_round_ = 0;  // The greatest of all conclusions.
  RoundNumber sent_fence_round_ = 0;
  RoundNumber absent_fence_round_ = 0;

  bool has_new_read_ = false;
  RoundNumber required_read_round_ = 0;
  RoundNumber end_round_ = 0;  // The last round that looks for the end of the log, until it ends.
  RoundNumber settled_read_round_ = 0;
  RoundNumber proven_read_round_ = 0;
  std::deque<Conclusion> settled_reads_;
};

}  // namespace deed
