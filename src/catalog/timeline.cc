#include "catalog/timeline.h"

#include <algorithm>
#include <iterator>

#include "catalog/drop_history.h"
#include "catalog/restore_history.h"
#include "format/principal.h"

namespace deed {
namespace {

constexpr uint64_t kResolutionMs = 1000;
// About a day and a half of changes in every second.
constexpr int kMaxTimelineEntryCount = 1 << 17;
constexpr int kMaxPostdatedRangeCount = 8;

// Returns the number of entries at or before `time_ms`.
int CountUntil(const pb::Timeline& timeline, uint64_t time_ms) {
  return static_cast<int>(std::ranges::upper_bound(timeline.times_ms(), time_ms) -
                          timeline.times_ms().begin());
}

void RecordNativeChangeIndex(uint64_t index, pb::Timeline& timeline) {
  timeline.set_native_change_index(std::max(timeline.native_change_index(), index));
}

}  // namespace

void Timeline::Advance(uint64_t index, uint64_t time_ms, bool is_move) {
  if (is_move) {
    message_.set_move_index(std::max(message_.move_index(), index));
  }
  if (!message_.indexes().empty() && *message_.indexes().rbegin() >= index) {
    return;
  }
  // The entries of a fast clock would otherwise absorb the changes until this clock reaches them.
  // This clock may be the wrong one instead, so the times between the two select no position.
  if (time_ms + kResolutionMs < GetLastTimeMs()) {
    RecordFutureTime(GetLastTimeMs());
    // Unless the fast clock was disputed: then this change is disputed too, or both of its clocks
    // refute the entries beyond the skew.
    const pb::Timeline::Dispute& dispute = message_.dispute();
    const bool is_disputed = *message_.indexes().rbegin() <= dispute.index() &&
                             time_ms >= dispute.min_time_ms() &&
                             GetLastTimeMs() <= dispute.max_time_ms();
    const int count = CountUntil(message_, time_ms);
    // Without an earlier entry, the first future ones may be forgotten.
    RecordPostdatedRange(count == 0 ? time_ms : message_.times_ms(count), GetLastTimeMs(),
                         count == 0 ? time_ms : message_.times_ms(count - 1));
    const int plausible_count =
        is_disputed ? CountUntil(message_, time_ms + kMaxSkewMs) : message_.times_ms_size();
    if (plausible_count > count) {
      AddAmbiguousTimes(time_ms, message_.times_ms(plausible_count - 1));
    }
    message_.mutable_indexes()->Truncate(count);
    message_.mutable_times_ms()->Truncate(count);
  }
  time_ms = std::max(time_ms, GetLastTimeMs());
  const int last = message_.indexes_size() - 1;
  if (last >= 0 && time_ms / kResolutionMs == GetLastTimeMs() / kResolutionMs && !is_move &&
      message_.indexes(last) != message_.move_index()) {
    message_.set_indexes(last, index);
    message_.set_times_ms(last, time_ms);
    return;
  }
  message_.add_indexes(index);
  message_.add_times_ms(time_ms);
  if (message_.indexes_size() > kMaxTimelineEntryCount) {
    DropFirst(kMaxTimelineEntryCount / 4);
  }
}

void Timeline::RecordFutureTime(uint64_t time_ms) {
  message_.set_max_future_time_ms(std::max(max_future_time_ms(), time_ms));
}

void Timeline::RecordPostdatedRange(uint64_t min_time_ms, uint64_t max_time_ms,
                                    uint64_t min_later_time_ms) {
  auto& ranges = *message_.mutable_postdated_ranges();
  const auto adjacent = std::ranges::find_if(ranges, [&](const auto& range) {
    return range.min_time_ms() <= max_time_ms + kMaxSkewMs &&
           min_time_ms <= range.max_time_ms() + kMaxSkewMs;
  });
  const bool is_new = adjacent == ranges.end();
  pb::Timeline::PostdatedRange& range = is_new ? *ranges.Add() : *adjacent;
  range.set_min_time_ms(is_new ? min_time_ms : std::min(min_time_ms, range.min_time_ms()));
  range.set_max_time_ms(std::max(max_time_ms, range.max_time_ms()));
  range.set_min_later_time_ms(is_new ? min_later_time_ms
                                     : std::min(min_later_time_ms, range.min_later_time_ms()));
  if (ranges.size() > kMaxPostdatedRangeCount) {
    ranges.erase(std::ranges::min_element(ranges, {}, [](const auto& other) {
      return other.max_time_ms() - other.min_later_time_ms();
    }));
  }
}

void Timeline::RecordDispute(uint64_t index, uint64_t time_ms, uint64_t own_time_ms) {
  pb::Timeline::Dispute dispute;
  dispute.set_index(index);
  // The state before the transaction is that of the millisecond before its timestamp.
  dispute.set_min_time_ms(std::min(time_ms - std::min(time_ms, kResolutionMs), own_time_ms));
  dispute.set_max_time_ms(std::max(time_ms, own_time_ms));
  AddDispute(dispute);
}

void Timeline::AddDispute(const pb::Timeline::Dispute& dispute) {
  const pb::Timeline::Dispute known = message_.has_dispute() ? message_.dispute() : dispute;
  pb::Timeline::Dispute& merged = *message_.mutable_dispute();
  merged.set_index(std::max(known.index(), dispute.index()));
  merged.set_min_time_ms(std::min(known.min_time_ms(), dispute.min_time_ms()));
  merged.set_max_time_ms(std::max(known.max_time_ms(), dispute.max_time_ms()));
}

void Timeline::RecordDrops(const pb::Change& change) {
  const std::string& principal =
      change.has_receipt() ? change.receipt().principal() : change.principal();
  if (!change.is_relocation() && !change.is_move() &&
      !principal.starts_with(kGatewayPrincipalPrefix)) {
    message_.set_native_change_time_ms(
        std::max(message_.native_change_time_ms(), change.time_ms()));
    RecordNativeChangeIndex(change.last_index(), message_);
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

void Timeline::Merge(const pb::Timeline& later) {
  for (int entry = 0; entry < std::min(later.indexes_size(), later.times_ms_size()); ++entry) {
    Advance(later.indexes(entry), later.times_ms(entry),
            later.indexes(entry) == later.move_index());
  }
  message_.set_move_index(std::max(message_.move_index(), later.move_index()));
  RecordTransfer(later.transfer_index());
  message_.set_native_change_time_ms(
      std::max(message_.native_change_time_ms(), later.native_change_time_ms()));
  RecordNativeChangeIndex(later.native_change_index(), message_);
  message_.set_has_removal(message_.has_removal() || later.has_removal());
  RecordFutureTime(later.max_future_time_ms());
  for (const pb::Timeline::PostdatedRange& range : later.postdated_ranges()) {
    RecordPostdatedRange(range.min_time_ms(), range.max_time_ms(), range.min_later_time_ms());
  }
  if (later.has_dispute()) {
    AddDispute(later.dispute());
  }
  if (later.has_drops()) {
    MergeDropHistory(later.drops(), *message_.mutable_drops());
  }
  if (later.has_restores()) {
    MergeRestoreHistory(later.restores(), *message_.mutable_restores());
  }
  if (later.has_clock_record()) {
    SetClockRecord(later.clock_record());
  }
  if (later.max_ambiguous_time_ms() > 0) {
    AddAmbiguousTimes(later.min_ambiguous_time_ms(), later.max_ambiguous_time_ms());
  }
}

void Timeline::AddAmbiguousTimes(uint64_t min_time_ms, uint64_t max_time_ms) {
  const bool is_first = message_.max_ambiguous_time_ms() == 0;
  message_.set_min_ambiguous_time_ms(
      is_first ? min_time_ms : std::min(message_.min_ambiguous_time_ms(), min_time_ms));
  message_.set_max_ambiguous_time_ms(std::max(message_.max_ambiguous_time_ms(), max_time_ms));
}

void Timeline::DropBefore(uint64_t min_time_ms) {
  DropFirst(std::max(CountUntil(message_, min_time_ms) - 1, 0));
}

void Timeline::DropOldAmbiguity() {
  if (!message_.indexes().empty() && message_.indexes(0) > message_.dispute().index()) {
    message_.clear_dispute();
  }
  if (!message_.times_ms().empty() && message_.times_ms(0) > message_.max_ambiguous_time_ms()) {
    message_.clear_min_ambiguous_time_ms();
    message_.clear_max_ambiguous_time_ms();
  }
}

void Timeline::DropFirst(int count) {
  for (auto* values : {message_.mutable_indexes(), message_.mutable_times_ms()}) {
    values->erase(values->begin(), values->begin() + count);
  }
}

bool Timeline::IsAmbiguous(uint64_t time_ms) const {
  if (time_ms >= message_.min_ambiguous_time_ms() && time_ms < message_.max_ambiguous_time_ms()) {
    return true;
  }
  // A later transaction, for which both clocks agreed, bounds the time of the disputed ones.
  const pb::Timeline::Dispute& dispute = message_.dispute();
  return time_ms >= dispute.min_time_ms() && time_ms < dispute.max_time_ms() &&
         FindIndexBefore(time_ms).value_or(0) <= dispute.index();
}

std::optional<uint64_t> Timeline::FindIndex(uint64_t time_ms) const {
  if (IsAmbiguous(time_ms)) {
    return std::nullopt;
  }
  const std::optional<uint64_t> index = FindIndexBefore(time_ms);
  return index >= message_.move_index() ? index : std::nullopt;
}

std::optional<uint64_t> Timeline::FindIndexBefore(uint64_t time_ms) const {
  const int count = CountUntil(message_, time_ms);
  return count == 0 ? std::nullopt : std::optional(message_.indexes(count - 1));
}

bool Timeline::IsQuietAt(uint64_t time_ms) const {
  for (int entry = CountUntil(message_, time_ms - std::min(time_ms, kMaxSkewMs));
       entry < message_.times_ms_size(); ++entry) {
    if (message_.indexes(entry) != message_.move_index()) {
      // The entry may stand for changes since the start of its second.
      const uint64_t first_time_ms = message_.times_ms(entry) / kResolutionMs * kResolutionMs;
      return first_time_ms - std::min(first_time_ms, kMaxSkewMs) > time_ms;
    }
  }
  return true;
}

std::optional<Timeline::Entry> Timeline::FindFirstTransaction(uint64_t index) const {
  const auto& indexes = message_.indexes();
  auto entry = std::ranges::upper_bound(indexes, index);
  if (entry != indexes.end() && *entry == message_.move_index()) {
    index = *entry++;
  }
  if (entry == indexes.end()) {
    return std::nullopt;
  }
  const uint64_t time_ms = message_.times_ms(static_cast<int>(entry - indexes.begin()));
  return Entry{index, time_ms / kResolutionMs * kResolutionMs};
}

uint64_t Timeline::GetLastTransactionTimeMs() const {
  int count = message_.indexes_size();
  count -= count > 0 && message_.indexes(count - 1) == message_.move_index() ? 1 : 0;
  return count == 0 ? 0 : message_.times_ms(count - 1);
}

uint64_t Timeline::GetMinCurrentTimeMs() const {
  return std::max(GetLastTimeMs(), message_.max_ambiguous_time_ms());
}

uint64_t Timeline::GetLastTimeMs() const {
  return message_.times_ms().empty() ? 0 : *message_.times_ms().rbegin();
}

// The commit time of a transaction across shards may differ from the timestamp of its resolution.
bool MayFollowPostdatedTime(const pb::Timeline::PostdatedRange& range, uint64_t commit_time_ms,
                            uint64_t date_ms) {
  return commit_time_ms + Timeline::kMaxSkewMs >= range.min_later_time_ms() &&
         date_ms + Timeline::kMaxSkewMs >= range.min_time_ms() && date_ms <= range.max_time_ms();
}

}  // namespace deed
