// Decides when a conclusion about the slots of a log is confirmed (S5, S15, S201). Performs no I/O.
//
// The SlotTracker concludes from *observations*, which are proofs of writes and reads of empty
// slots, that a segment is durable and checked or that a read has missed nothing. An observation
// misleads if the slot was collected before it, or if the write has replaced a seal. Either of two
// kinds of evidence excludes that:
//
// - The later read: a read of the open head that was sent after the observations.
// - The witness: a recent read of the open head that was sent beside the observations, and a reply
//   of the commit witness to a call that was sent after them. That saves a round trip to the store.
//
// Reads are sent in numbered rounds, and calls are numbered too. A reply serves all conclusions
// that its round or call, or an earlier one, would serve. So a busy log shares its requests, and a
// slow one is overtaken by the next. A conclusion asks for its later read only when the witness is
// late or cannot help.
//
// A zonal log has no witness. Its mirrors check most observations (S210), which are then not
// recorded here, so a conclusion needs only the later read of the last recorded one.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "runtime/runtime.h"

namespace deed {

class ConfirmationTracker {
 public:
  // Both are numbered from 1 in the order in which they are sent.
  using RoundNumber = uint64_t;
  using CallNumber = uint64_t;
  // The `Date` of a reply in milliseconds, or nullopt if it is unknown.
  using StoreTime = std::optional<uint64_t>;

  // A conclusion asks for its later read once the witness has been silent for this long.
  static constexpr Duration kFallbackDelay = 10ms;

  // With mirrors, a conclusion needs a read of the head of at most this age. That only bounds the
  // time until the writer notices a replaced pool (S27), and exceeds the interval of its polls.
  static constexpr Duration kMaxMirroredHeadAge = 700ms;

  // Precedes all other calls for a zonal log.
  void UseMirrors() { has_mirrors_ = true; }

  // Precedes the conclusions that rest on the observation.
  void RecordObservation(StoreTime store_time_ms);
  // The records below `position` take effect with the confirmation. `first_round` is the first one
  // after their last batch was closed.
  void AddSegment(uint64_t position, RoundNumber first_round, TimePoint now);
  // The slots that `round` or later ones have read show the end of the log. `has_pending_segment`
  // is true if a closed segment is not in effect, and so may have replaced a seal.
  void AddRead(RoundNumber round, bool has_pending_segment, TimePoint now);

  // Starts the round `next_round`, which reads the head. Returns true if it also needs the fence
  // object. The flags tell what has no round yet.
  bool StartRound(bool has_new_segment, bool has_read, TimePoint now);
  void RecordOpenHead(RoundNumber round, TimePoint send_time, StoreTime store_time_ms);
  // The log was not fenced, even if the store ignores conditions. A segment needs that beside the
  // open head, since it may have replaced a seal, and a delayed write the fenced head (S131).
  void RecordAbsentFence(RoundNumber round, TimePoint send_time);

  // Without the witness, each conclusion asks for its later read at once.
  void SetUsesWitness(bool uses_witness);
  bool NeedsWitnessCall() const;
  CallNumber StartWitnessCall(TimePoint now);
  // The witness that the head names has confirmed its token.
  void RecordWitnessReply(CallNumber call);

  // Confirms the conclusions, in their order, from everything recorded so far.
  void Advance();

  // Each returns the time from which a conclusion of its kind needs a further round for its later
  // read, or kNoDeadline.
  TimePoint GetSegmentFallbackTime() const { return GetFallbackTime(segments_); }
  TimePoint GetReadFallbackTime() const { return GetFallbackTime(reads_); }
  // Returns true if no round was sent since the last conclusion, and that is not confirmed.
  bool HasNewConclusion() const;
  bool HasUnconfirmedSegment() const { return !segments_.empty(); }

  bool uses_witness() const { return uses_witness_; }
  RoundNumber next_round() const { return sent_round_ + 1; }
  // Every record below it may be answered.
  uint64_t effective_position() const { return effective_position_; }
  RoundNumber proven_read_round() const { return proven_read_round_; }
  // The head was open at this time or later.
  TimePoint open_send_time() const { return open_head_.send_time; }

 private:
  struct Conclusion {
    uint64_t value = 0;  // The position of a segment, or the round of a read.
    // The later read is one of the head in `later_round`, with one of the fence object in
    // `fence_round`.
    RoundNumber later_round = 0;
    RoundNumber fence_round = 0;
    // The witness needs both reads in `early_round`, and a reply to `call`.
    RoundNumber early_round = 0;
    CallNumber call = 0;
    TimePoint time = {};  // Its observations are earlier.
  };

  // The newest round of some kind.
  struct RoundMark {
    RoundNumber number = 0;
    TimePoint send_time = TimePoint::min();
  };

  // The observations between the start of two rounds.
  struct ObservationGroup {
    RoundNumber later_round = 0;
    uint64_t max_store_time_ms = 0;  // The greatest value stands for an unknown time.
  };

  void AddConclusion(Conclusion conclusion, std::deque<Conclusion>& conclusions);
  bool IsConfirmed(const Conclusion& conclusion) const;
  bool HasLaterRead(const Conclusion& conclusion) const;
  bool IsWitnessed(const Conclusion& conclusion) const;
  bool IsHeadRecentByStoreClock() const;
  bool CanBeWitnessed(const Conclusion& conclusion) const;
  TimePoint GetFallbackTime(const std::deque<Conclusion>& conclusions) const;

  static bool IsEarlyRead(const RoundMark& round, const Conclusion& conclusion);

  std::deque<Conclusion> segments_;
  std::deque<Conclusion> reads_;
  uint64_t effective_position_ = 0;
  RoundNumber proven_read_round_ = 0;

  RoundNumber sent_round_ = 0;
  RoundNumber required_fence_round_ = 0;  // The greatest of all conclusions.
  RoundMark sent_fence_;
  RoundMark absent_fence_;
  RoundMark open_head_;
  StoreTime head_store_time_ms_;               // Of `open_head_`.
  std::deque<ObservationGroup> observations_;  // Those that `open_head_` does not follow.

  bool has_mirrors_ = false;
  bool has_new_observation_ = false;  // Since the last conclusion.
  RoundNumber unchecked_round_ = 0;   // The later read of all observations before that conclusion.

  bool uses_witness_ = false;
  CallNumber sent_call_ = 0;
  CallNumber answered_call_ = 0;
  std::deque<TimePoint> call_send_times_;  // Of the last calls, which are unanswered.
};

}  // namespace deed
