#include "log/slot_tracker.h"

#include <algorithm>
#include <limits>

#include "base/errors.h"

namespace deed {

void SlotTracker::CloseSlot(bool is_continued, uint32_t next_repeat_distance) {
  DEED_CHECK(next_repeat_distance <= kMaxRepeatDistance);
  Slot& slot = GetSlot(closed_position_);
  slot.is_continued = is_continued;
  slot.first_round = sent_round_ + 1;
  slots_.emplace_back();
  GetSlot(++closed_position_).repeat_distance = next_repeat_distance;
}

void SlotTracker::RecordProof(uint64_t sequence) {
  DEED_CHECK(sequence < closed_position_);
  if (sequence >= first_sequence_) {
    GetSlot(sequence).is_proven = true;
    GetSlot(sequence).is_durable = true;
  }
}

void SlotTracker::RecordProvenCopy(uint64_t sequence) {
  DEED_CHECK(sequence < closed_position_);
  if (sequence >= first_sequence_) {
    GetSlot(sequence).is_durable = true;
  }
}

SlotTracker::RoundNumber SlotTracker::RequireReadProof() {
  has_new_read_ = true;
  return required_read_round_ = sent_round_ + 1;
}

SlotTracker::Round SlotTracker::StartRound(bool serves_reads) {
  Round round{.number = ++sent_round_};
  // A round without a new segment repeats a read that is slow or has failed.
  round.reads_fence =
      required_fence_round_ > (HasNewSegment() ? sent_fence_round_ : absent_fence_round_);
  sent_fence_round_ = round.reads_fence ? round.number : sent_fence_round_;
  const bool has_read = serves_reads && HasUnsettledRead();
  for (uint64_t sequence = checked_position_; sequence < closed_position_; ++sequence) {
    // A segment that nothing repeats is durable only with its own proof, which also checks it.
    if (GetSlot(sequence).repeat_distance > 0 || has_read) {
      AddCheckReads(sequence, round);
    }
  }
  if (has_read && (HasNewRead() || end_round_ == 0)) {
    AddEndReads(round);
  }
  has_new_read_ = has_new_read_ && !serves_reads;
  round_position_ = closed_position_;
  return round;
}

void SlotTracker::AddCheckReads(uint64_t sequence, Round& round) {
  const Slot& slot = GetSlot(sequence);
  for (uint64_t other = sequence; other <= sequence + slot.repeat_distance; ++other) {
    if (!GetSlot(other).is_proven && GetSlot(other).read_round < slot.first_round) {
      AddRead(other, round);
    }
  }
}

// The reads that check a newly closed slot usually precede its write, and then serve as well.
void SlotTracker::AddEndReads(Round& round) {
  const bool shares_check = HasNewSegment() && closed_position_ > durable_position_ &&
                            GetSlot(closed_position_ - 1).repeat_distance > 0;
  const uint64_t sequence = closed_position_ - (shares_check ? 1 : 0);
  for (uint64_t other = sequence; other <= sequence + GetSlot(sequence).repeat_distance; ++other) {
    AddRead(other, round);
  }
  end_round_ = round.number;
}

void SlotTracker::AddRead(uint64_t sequence, Round& round) {
  if (Slot& slot = GetSlot(sequence); slot.read_round < round.number) {
    slot.read_round = round.number;
    round.slots.push_back(sequence);
  }
}

void SlotTracker::RecordOpenHead(RoundNumber round, TimePoint send_time) {
  open_round_ = std::max(open_round_, round);
  open_send_time_ = std::max(open_send_time_, send_time);
}

void SlotTracker::RecordAbsentFence(RoundNumber round) {
  absent_fence_round_ = std::max(absent_fence_round_, round);
}

void SlotTracker::RecordEmptySlot(RoundNumber round, uint64_t sequence) {
  if (sequence >= first_sequence_) {
    GetSlot(sequence).empty_round = std::max(GetSlot(sequence).empty_round, round);
  }
}

void SlotTracker::EndRound(const Round& round, bool has_failed) {
  for (const uint64_t sequence : round.slots) {
    if (sequence >= first_sequence_ && GetSlot(sequence).read_round == round.number) {
      GetSlot(sequence).read_round = GetSlot(sequence).empty_round;
    }
  }
  if (round.number == end_round_) {
    end_round_ = 0;
    if (HasUnsettledRead() && !has_failed) {  // The writes have overtaken its reads.
      has_new_read_ = true;
    }
  }
}

bool SlotTracker::IsChecked(uint64_t sequence) const {
  const Slot& slot = GetSlot(sequence);
  for (uint64_t other = sequence; other <= sequence + slot.repeat_distance; ++other) {
    if (!GetSlot(other).is_proven && GetSlot(other).empty_round < slot.first_round) {
      return false;
    }
  }
  return true;
}

bool SlotTracker::IsConfirmed(const Conclusion& conclusion) const {
  return open_round_ >= conclusion.head_round && absent_fence_round_ >= conclusion.fence_round;
}

void SlotTracker::Advance() {
  while (GetSlot(proven_position_).is_proven) {
    ++proven_position_;
  }
  while (GetSlot(durable_position_).is_durable) {
    ++durable_position_;
  }
  while (checked_position_ < closed_position_ && IsChecked(checked_position_)) {
    ++checked_position_;
  }
  while (settled_position_ < std::min(durable_position_, checked_position_)) {
    if (const Slot& slot = GetSlot(settled_position_++); !slot.is_continued) {
      settled_segments_.push_back({.head_round = sent_round_ + 1, .position = settled_position_});
      settled_segments_.back().fence_round = required_fence_round_ = sent_round_ + 1;
    }
  }
  if (HasUnsettledRead()) {
    SettleReads();
  }
  for (; !settled_segments_.empty() && IsConfirmed(settled_segments_.front());
       settled_segments_.pop_front()) {
    effective_position_ = settled_segments_.front().position;
  }
  for (; !settled_reads_.empty() && IsConfirmed(settled_reads_.front());
       settled_reads_.pop_front()) {
    proven_read_round_ = settled_reads_.front().read_round;
  }
  for (; first_sequence_ < std::min(proven_position_, settled_position_); ++first_sequence_) {
    slots_.pop_front();
  }
}

// Nothing unknown is in effect if some slot had neither a segment nor a copy, and all earlier slots
// are checked.
void SlotTracker::SettleReads() {
  RoundNumber newest_round = 0;
  for (uint64_t sequence = first_sequence_; sequence <= checked_position_; ++sequence) {
    RoundNumber round = std::numeric_limits<RoundNumber>::max();
    for (uint64_t other = sequence; other <= sequence + GetRepeatDistance(sequence); ++other) {
      round = std::min(round, GetSlot(other).empty_round);
    }
    newest_round = std::max(newest_round, round);
  }
  if (newest_round > settled_read_round_) {
    settled_read_round_ = newest_round;
    settled_reads_.push_back({.head_round = sent_round_ + 1, .read_round = newest_round});
    if (closed_position_ > effective_position_) {  // Otherwise the reads would have found a seal.
      settled_reads_.back().fence_round = newest_round;
      required_fence_round_ = std::max(required_fence_round_, newest_round);
    }
  }
}

bool SlotTracker::HasNewSegment() const { return closed_position_ > round_position_; }

bool SlotTracker::HasNewRepeatedSegment() const {
  for (uint64_t sequence = std::max(round_position_, checked_position_);
       sequence < closed_position_; ++sequence) {
    if (GetRepeatDistance(sequence) > 0) {
      return true;
    }
  }
  return false;
}

bool SlotTracker::HasUnconfirmedSegment() const {
  return !settled_segments_.empty() && settled_segments_.back().head_round > sent_round_;
}

bool SlotTracker::HasUnconfirmedRead() const {
  return !settled_reads_.empty() && settled_reads_.back().head_round > sent_round_;
}

bool SlotTracker::HasWaiters() const {
  return closed_position_ > settled_position_ || !settled_segments_.empty() ||
         required_read_round_ > proven_read_round_;
}

}  // namespace deed
