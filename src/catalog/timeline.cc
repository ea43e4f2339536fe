#include "catalog/timeline.h"

#include <algorithm>

#include "catalog/drop_history.h"
#include "catalog/restore_history.h"
#include "format/principal.h"

namespace deed {
namespace {

constexpr uint64_t kResolutionMs = 1000;
// About a day and a half of changes in every second.
constexpr int kMaxTimelineEntryCount = 1 << 17;
// About half an hour of cuts. Beyond that, the older ones get sparser.
constexpr int kMaxCutCount = 128;

// Returns the number of entries at or before `time_ms`.
int CountUntil(const pb::Timeline& timeline, uint64_t time_ms) {
  return static_cast<int>(std::ranges::upper_bound(timeline.times_ms(), time_ms) -
                          timeline.times_ms().begin());
}

// Formats 3 to 5 stored the ranges in which their times were doubtful, instead of upper bounds.
uint64_t GetStoredMaxTimeMs(const pb::Timeline& timeline, int entry) {
  uint64_t time_ms = timeline.times_ms(entry);
  if (const pb::Timeline::Dispute& dispute = timeline.dispute();
      timeline.indexes(entry) <= dispute.index() && time_ms >= dispute.min_time_ms()) {
    time_ms = std::max(time_ms, dispute.max_time_ms());
  }
  return time_ms >= timeline.min_ambiguous_time_ms()
             ? std::max(time_ms, timeline.max_ambiguous_time_ms())
             : time_ms;
}

}  // namespace

bool PrecedesCut(const pb::Cut& first, const pb::Cut& second) {
  return first.generation() != second.generation()
             ? first.generation() < second.generation()
             : std::ranges::lexicographical_compare(first.positions(), second.positions(), {},
                                                    &pb::ShardPosition::index,
                                                    &pb::ShardPosition::index);
}

void Timeline::RecordTransaction(const pb::Change& change) {
  AddEntry({change.last_index(), GetMaxTimeMs(change)}, change.is_move());
  RecordCommitTime(GetCommitTimeMs(change), change.time_ms());
  if (change.is_move()) {
    message_.mutable_move()->set_time_ms(GetMaxTimeMs(change));
    message_.mutable_move()->set_max_commit_time_ms(message_.max_commit_time_ms());
  }
  RecordEffects(change);
}

void Timeline::AddEntry(Entry entry, bool is_move) {
  if (is_move) {
    message_.set_move_index(std::max(message_.move_index(), entry.index));
  }
  if (!message_.indexes().empty() && *message_.indexes().rbegin() >= entry.index) {
    return;
  }
  // The earlier changes have preceded this one, so its time bounds theirs too.
  int count = message_.indexes_size();
  count = entry.time_ms < GetLastTimeMs() ? CountUntil(message_, entry.time_ms) : count;
  if (count > 0 && message_.times_ms(count - 1) / kResolutionMs == entry.time_ms / kResolutionMs &&
      !is_move && message_.indexes(count - 1) != message_.move_index()) {
    --count;
  }
  message_.mutable_indexes()->Truncate(count);
  message_.mutable_times_ms()->Truncate(count);
  message_.add_indexes(entry.index);
  message_.add_times_ms(entry.time_ms);
  if (message_.indexes_size() > kMaxTimelineEntryCount) {
    DropFirst(kMaxTimelineEntryCount / 4);
  }
}

void Timeline::RecordCommitTime(uint64_t commit_time_ms, uint64_t clock_time_ms) {
  message_.set_max_commit_time_ms(std::max(message_.max_commit_time_ms(), commit_time_ms));
  message_.set_last_clock_time_ms(clock_time_ms);
}

// A commit time that is ahead advances at half the speed of the clock, until the clock reaches it.
// If it stood still, the dates of the S3 gateway could not tell the versions of that time apart.
// They have whole seconds, so no step needs to be longer. After a backward step of the clock, any
// time may have passed.
uint64_t Timeline::GetNextCommitTimeMs(uint64_t clock_time_ms) const {
  const auto [min_ms, max_ms] = std::minmax({clock_time_ms / 2, message_.last_clock_time_ms() / 2});
  return std::max(clock_time_ms,
                  message_.max_commit_time_ms() + std::min(max_ms - min_ms, kResolutionMs));
}

void Timeline::RecordEffects(const pb::Change& change) {
  const std::string& principal =
      change.has_receipt() ? change.receipt().principal() : change.principal();
  if (!change.is_relocation() && !change.is_move() &&
      !principal.starts_with(kGatewayPrincipalPrefix)) {
    message_.set_native_change_time_ms(
        std::max(message_.native_change_time_ms(), change.time_ms()));
    message_.set_native_change_index(std::max(message_.native_change_index(), change.last_index()));
  }
  if (change.is_transfer()) {
    message_.set_transfer_index(std::max(message_.transfer_index(), change.last_index()));
  }
  if (const int count = change.dropped_prefix_digests_size(); count > 0) {
    pb::DropHistory drops;
    drops.mutable_indexes()->Resize(count, change.last_index());
    *drops.mutable_prefix_digests() = change.dropped_prefix_digests();
    MergeDropHistory(drops, *message_.mutable_drops());
  }
  if (change.restored_state_digest() != 0) {
    RecordRestore(change.last_index(), change.restored_state_digest(),
                  *message_.mutable_restores());
  }
  if (change.restore_record_id() != 0) {
    RecordRestore(change.last_index(), change.restore_record_id(),
                  *message_.mutable_restores()->mutable_records());
  }
}

void Timeline::RecordCut(const pb::Cut& cut) {
  auto& cuts = *message_.mutable_cuts();
  if (!cuts.empty() && !PrecedesCut(*cuts.rbegin(), cut)) {
    return;
  }
  *cuts.Add() = cut;
  if (cuts.size() > kMaxCutCount) {
    for (int index = kMaxCutCount / 2 - 1; index > 0; index -= 2) {
      cuts.DeleteSubrange(index, 1);
    }
  }
}

void Timeline::DelayTimes(uint64_t min_time_ms, uint64_t max_time_ms) {
  for (uint64_t& time_ms : *message_.mutable_times_ms()) {
    time_ms = time_ms >= min_time_ms ? std::max(time_ms, max_time_ms) : time_ms;
  }
}

void Timeline::Merge(const pb::Timeline& later) {
  if (later.move_index() > message_.move_index()) {
    message_.clear_move();
    if (later.has_move()) {
      *message_.mutable_move() = later.move();
    }
  }
  if (later.has_dispute()) {  // It may cover the entries of an earlier piece.
    DelayTimes(later.dispute().min_time_ms(), later.dispute().max_time_ms());
  }
  const int entry_count = std::min(later.indexes_size(), later.times_ms_size());
  for (int entry = 0; entry < entry_count; ++entry) {
    AddEntry({later.indexes(entry), GetStoredMaxTimeMs(later, entry)},
             later.indexes(entry) == later.move_index());
  }
  if (later.last_clock_time_ms() > 0) {
    RecordCommitTime(later.max_commit_time_ms(), later.last_clock_time_ms());
  } else if (entry_count > 0) {  // Before format version 6, the entries had the commit times.
    const uint64_t time_ms = later.times_ms(entry_count - 1);
    RecordCommitTime(std::max(later.max_commit_time_ms(), time_ms), time_ms);
  }
  for (const pb::Cut& cut : later.cuts()) {
    RecordCut(cut);
  }
  message_.set_move_index(std::max(message_.move_index(), later.move_index()));
  message_.set_transfer_index(std::max(message_.transfer_index(), later.transfer_index()));
  message_.set_native_change_time_ms(
      std::max(message_.native_change_time_ms(), later.native_change_time_ms()));
  message_.set_native_change_index(
      std::max(message_.native_change_index(), later.native_change_index()));
  message_.set_has_removal(message_.has_removal() || later.has_removal());
  if (later.has_drops()) {
    MergeDropHistory(later.drops(), *message_.mutable_drops());
  }
  if (later.has_restores()) {
    MergeRestoreHistory(later.restores(), *message_.mutable_restores());
  }
}

void Timeline::DropBefore(uint64_t min_time_ms) {
  DropFirst(std::max(CountUntil(message_, min_time_ms) - 1, 0));
  int cut_count = 0;
  while (cut_count + 1 < message_.cuts_size() &&
         message_.cuts(cut_count + 1).time_ms() <= min_time_ms) {
    ++cut_count;
  }
  message_.mutable_cuts()->DeleteSubrange(0, cut_count);
}

void Timeline::DropFirst(int count) {
  for (auto* values : {message_.mutable_indexes(), message_.mutable_times_ms()}) {
    values->erase(values->begin(), values->begin() + count);
  }
}

std::optional<Timeline::Entry> Timeline::FindEntry(uint64_t time_ms) const {
  const int count = CountUntil(message_, time_ms);
  return count == 0
             ? std::nullopt
             : std::optional(Entry{message_.indexes(count - 1), message_.times_ms(count - 1)});
}

uint64_t Timeline::GetLastTransactionTimeMs() const {
  int count = message_.indexes_size();
  count -= count > 0 && message_.indexes(count - 1) == message_.move_index() ? 1 : 0;
  return count == 0 ? 0 : message_.times_ms(count - 1);
}

uint64_t Timeline::GetLastTimeMs() const {
  return message_.times_ms().empty() ? 0 : *message_.times_ms().rbegin();
}

}  // namespace deed
