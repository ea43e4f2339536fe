#include "routing/clocks/clock_record.h"

#include <algorithm>
#include <ranges>

#include "catalog/timeline.h"
#include "leader/clock_offset.h"

namespace deed {
namespace {

constexpr int kMaxRangeCount = 64;
constexpr uint64_t kMaxAgeMs = kMaxVerificationAge / 1ms;

using Entry = pb::ClockRecord::Shard;
using Range = pb::ClockRecord::Range;

bool IsNear(const Range& range, uint64_t time_ms) {
  return time_ms + Timeline::kMaxSkewMs >= range.min_time_ms() &&
         time_ms <= range.max_time_ms() + Timeline::kMaxSkewMs;
}

void ExtendRange(const Range& other, Range& range) {
  range.set_min_time_ms(std::min(range.min_time_ms(), other.min_time_ms()));
  range.set_max_time_ms(std::max(range.max_time_ms(), other.max_time_ms()));
}

void AddUnverifiedChanges(const pb::ClockSample& sample, pb::ClockRecord& record) {
  Range range;
  range.set_min_time_ms(sample.first_time_ms());
  range.set_max_time_ms(std::max(sample.last_time_ms(), sample.step_time_ms()));
  auto& ranges = *record.mutable_unverified_ranges();
  if (!ranges.empty() && IsNear(*ranges.rbegin(), range.min_time_ms())) {
    ExtendRange(range, *ranges.rbegin());
    return;
  }
  *ranges.Add() = range;
  if (ranges.size() > kMaxRangeCount) {
    ExtendRange(ranges[0], ranges[1]);
    ranges.erase(ranges.begin());
  }
}

// Returns true if `sample` is from the clock that the last comparison of the shard has verified.
bool HasSameClock(const Entry& entry, const pb::ClockSample& sample) {
  return sample.term() == entry.term() && sample.step_time_ms() < entry.comparison_time_ms();
}

// `reference_time_ms` is the time since which one clock has passed every comparison that it was in.
// That clock relates this comparison to the earlier ones. `last_time_ms` is the greatest timestamp
// that those have classified.
bool AreChangesVerified(const Entry& entry, const pb::ClockSample& sample,
                        uint64_t reference_time_ms, uint64_t last_time_ms) {
  // An earlier leader's clock is known only from the last comparison of the shard.
  if (sample.has_changes_of_earlier_term()) {
    return sample.term() == entry.term() + 1 && reference_time_ms <= entry.comparison_time_ms() &&
           sample.step_time_ms() < std::min(entry.comparison_time_ms(), sample.first_time_ms()) &&
           sample.send_time_ms() <= entry.comparison_time_ms() + kMaxAgeMs;
  }
  return sample.step_time_ms() < sample.first_time_ms() &&
         sample.send_time_ms() <= sample.first_time_ms() + kMaxAgeMs &&
         (reference_time_ms <= std::max(entry.comparison_time_ms(), sample.first_time_ms()) ||
          last_time_ms + Timeline::kMaxSkewMs < sample.first_time_ms());
}

}  // namespace

void AddComparison(const ClockSamples& samples, bool is_synchronized, pb::ClockRecord& record) {
  uint64_t time_ms = UINT64_MAX;
  uint64_t reference_time_ms = UINT64_MAX;
  for (const auto& [number, sample] : samples) {
    time_ms = std::min(time_ms, sample.receive_time_ms());
    if (const Entry& entry = GetClockEntry(record, number); HasSameClock(entry, sample)) {
      reference_time_ms = std::min(reference_time_ms, entry.first_comparison_time_ms());
    }
  }
  uint64_t last_time_ms = 0;
  for (const Entry& entry : record.shards()) {
    last_time_ms = std::max(last_time_ms, entry.last_time_ms());
  }
  for (const auto& [number, sample] : samples) {
    while (record.shards_size() <= static_cast<int>(number)) {
      record.add_shards();
    }
    Entry& entry = *record.mutable_shards(static_cast<int>(number));
    if (sample.has_first_time_ms()) {
      if (!is_synchronized || !AreChangesVerified(entry, sample, reference_time_ms, last_time_ms)) {
        AddUnverifiedChanges(sample, record);
      }
      entry.set_last_time_ms(sample.last_time_ms());
    }
    entry.set_index(std::max(entry.index(), sample.index()));
    if (!HasSameClock(entry, sample)) {
      entry.set_first_comparison_time_ms(time_ms);
    }
    entry.set_term(sample.term());
    entry.set_comparison_time_ms(is_synchronized ? time_ms : 0);
  }
}

bool CoversChanges(const pb::ClockRecord& record, uint32_t shard_number, uint64_t index,
                   uint64_t time_ms) {
  const Entry& entry = GetClockEntry(record, shard_number);
  return entry.index() >= index || entry.last_time_ms() > time_ms + 2 * Timeline::kMaxSkewMs;
}

bool HasUnverifiedChange(const pb::ClockRecord& record, uint64_t time_ms) {
  return std::ranges::any_of(record.unverified_ranges(),
                             [&](const Range& range) { return IsNear(range, time_ms); });
}

const Entry& GetClockEntry(const pb::ClockRecord& record, uint32_t shard_number) {
  return shard_number < static_cast<uint32_t>(record.shards_size())
             ? record.shards(static_cast<int>(shard_number))
             : Entry::default_instance();
}

}  // namespace deed
