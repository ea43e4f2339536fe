#include "log/confirmation_tracker.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "log/commit_witness.h"

namespace deed {

void ConfirmationTracker::RecordObservation(StoreTime store_time_ms) {
  has_new_observation_ = true;
  if (observations_.empty() || observations_.back().later_round < next_round()) {
    observations_.push_back({.later_round = next_round()});
  }
  uint64_t& max_time_ms = observations_.back().max_store_time_ms;
  max_time_ms = std::max(max_time_ms, store_time_ms.value_or(UINT64_MAX));
}

void ConfirmationTracker::AddSegment(uint64_t position, RoundNumber first_round, TimePoint now) {
  AddConclusion({.value = position,
                 .later_round = next_round(),
                 .fence_round = next_round(),
                 .early_round = first_round,
                 .time = now},
                segments_);
}

// Without a pending segment, the reads of the slots would have found a seal.
void ConfirmationTracker::AddRead(RoundNumber round, bool has_pending_segment, TimePoint now) {
  AddConclusion({.value = round,
                 .later_round = next_round(),
                 .fence_round = has_pending_segment ? round : 0,
                 .early_round = round,
                 .time = now},
                reads_);
}

void ConfirmationTracker::AddConclusion(Conclusion conclusion,
                                        std::deque<Conclusion>& conclusions) {
  DEED_CHECK(conclusions.empty() || conclusions.back().value < conclusion.value);
  DEED_CHECK(conclusion.early_round > 0 && conclusion.early_round <= conclusion.later_round);
  conclusion.call = sent_call_ + 1;
  if (has_mirrors_) {
    if (std::exchange(has_new_observation_, false)) {
      unchecked_round_ = next_round();
    }
    conclusion.later_round = conclusion.fence_round = unchecked_round_;
  }
  required_fence_round_ = std::max(required_fence_round_, conclusion.fence_round);
  conclusions.push_back(conclusion);
}

bool ConfirmationTracker::StartRound(bool has_new_segment, bool has_read, TimePoint now) {
  ++sent_round_;
  // A round without a new segment repeats a read that is slow or has failed.
  const bool reads_fence =
      required_fence_round_ >
          (has_new_segment && !has_mirrors_ ? sent_fence_ : absent_fence_).number ||
      (uses_witness_ && (has_new_segment || has_read));
  if (reads_fence) {
    sent_fence_ = {sent_round_, now};
  }
  return reads_fence;
}

void ConfirmationTracker::RecordOpenHead(RoundNumber round, TimePoint send_time,
                                         StoreTime store_time_ms) {
  DEED_CHECK(round <= sent_round_);
  if (round > open_head_.number) {
    open_head_ = {round, send_time};
    head_store_time_ms_ = store_time_ms;
  }
  while (!observations_.empty() && observations_.front().later_round <= round) {
    observations_.pop_front();
  }
}

void ConfirmationTracker::RecordAbsentFence(RoundNumber round, TimePoint send_time) {
  DEED_CHECK(round <= sent_round_);
  if (round > absent_fence_.number) {
    absent_fence_ = {round, send_time};
  }
}

void ConfirmationTracker::SetUsesWitness(bool uses_witness) {
  uses_witness_ = uses_witness;
  if (!uses_witness) {
    call_send_times_.clear();
  }
}

bool ConfirmationTracker::NeedsWitnessCall() const {
  const auto needs_call = [this](const std::deque<Conclusion>& conclusions) {
    return !conclusions.empty() && conclusions.back().call > sent_call_;
  };
  return uses_witness_ && (needs_call(segments_) || needs_call(reads_));
}

ConfirmationTracker::CallNumber ConfirmationTracker::StartWitnessCall(TimePoint now) {
  call_send_times_.push_back(now);
  return ++sent_call_;
}

void ConfirmationTracker::RecordWitnessReply(CallNumber call) {
  DEED_CHECK(call <= sent_call_);
  answered_call_ = std::max(answered_call_, call);
  while (call_send_times_.size() > sent_call_ - answered_call_) {
    call_send_times_.pop_front();
  }
}

void ConfirmationTracker::Advance() {
  for (; !segments_.empty() && IsConfirmed(segments_.front()); segments_.pop_front()) {
    effective_position_ = segments_.front().value;
  }
  for (; !reads_.empty() && IsConfirmed(reads_.front()); reads_.pop_front()) {
    proven_read_round_ = reads_.front().value;
  }
}

bool ConfirmationTracker::IsConfirmed(const Conclusion& conclusion) const {
  if (has_mirrors_) {
    return HasLaterRead(conclusion) &&
           open_head_.send_time + kMaxMirroredHeadAge >= conclusion.time;
  }
  return HasLaterRead(conclusion) || IsWitnessed(conclusion);
}

bool ConfirmationTracker::HasLaterRead(const Conclusion& conclusion) const {
  return open_head_.number >= conclusion.later_round &&
         absent_fence_.number >= conclusion.fence_round;
}

// S201.
bool ConfirmationTracker::IsWitnessed(const Conclusion& conclusion) const {
  return answered_call_ >= conclusion.call && IsEarlyRead(open_head_, conclusion) &&
         IsEarlyRead(absent_fence_, conclusion) && IsHeadRecentByStoreClock();
}

bool ConfirmationTracker::IsEarlyRead(const RoundMark& round, const Conclusion& conclusion) {
  return round.number >= conclusion.early_round &&
         round.send_time + kMaxWitnessedHeadAge >= conclusion.time;
}

bool ConfirmationTracker::IsHeadRecentByStoreClock() const {
  return std::ranges::all_of(observations_, [this](const ObservationGroup& group) {
    return head_store_time_ms_ &&
           group.max_store_time_ms <= *head_store_time_ms_ + kMaxWitnessedHeadAgeByStoreMs;
  });
}

// Returns false if the replies to the rounds that were sent cannot complete the evidence.
bool ConfirmationTracker::CanBeWitnessed(const Conclusion& conclusion) const {
  return uses_witness_ && IsEarlyRead(sent_fence_, conclusion) &&
         (open_head_.number < sent_fence_.number || IsHeadRecentByStoreClock());
}

// A slow read of the head causes no round, since it has its own hedges.
TimePoint ConfirmationTracker::GetFallbackTime(const std::deque<Conclusion>& conclusions) const {
  TimePoint time = kNoDeadline;
  for (const Conclusion& conclusion : std::views::reverse(conclusions)) {
    if (conclusion.later_round <= sent_round_) {
      break;
    }
    if (!CanBeWitnessed(conclusion)) {
      return TimePoint::min();
    }
    if (conclusion.call > answered_call_) {
      time = std::min(time, conclusion.time + kFallbackDelay);
    }
  }
  // A witness that is late with an earlier call will be late with this one too.
  return time == kNoDeadline || call_send_times_.empty()
             ? time
             : std::min(time, call_send_times_.front() + kFallbackDelay);
}

bool ConfirmationTracker::HasNewConclusion() const {
  const auto has_new = [this](const std::deque<Conclusion>& conclusions) {
    return !conclusions.empty() && conclusions.back().later_round > sent_round_;
  };
  return has_new(segments_) || has_new(reads_);
}

}  // namespace deed
