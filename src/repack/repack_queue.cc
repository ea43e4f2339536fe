#include "repack/repack_queue.h"

#include <algorithm>
#include <chrono>

namespace deed {
namespace {

// The longest interval between two reviews, as a multiple of the settle delay.
constexpr int kMaxBackoffFactor = 64;
// The delay after a failed erasure doubles this many times.
constexpr uint8_t kMaxErasureBackoffExponent = 10;

}  // namespace

RepackQueue::RepackQueue(Runtime& runtime, const WallClocks& clocks, Duration settle_delay,
                         Duration erasure_period, const RepackTuning& tuning)
    : runtime_(runtime),
      clocks_(clocks),
      settle_delay_(settle_delay),
      erasure_period_(erasure_period),
      tuning_(tuning) {}

void RepackQueue::MarkChanged(const SpanChange& change) {
  const std::string object_id(change.span.object_id);
  const auto [position, is_new] = entries_.try_emplace(object_id);
  Entry& entry = position->second;
  entry.min_offset = std::min(entry.min_offset, change.span.offset);
  entry.end_offset = std::max(entry.end_offset, change.span.offset + change.span.size);
  // The changes to a namespace before its adoption are unknown.
  entry.has_all_spans = is_new
                            ? change.cause == SpanChange::Cause::kPayload
                            : entry.has_all_spans && change.cause != SpanChange::Cause::kAdoption;
  ScheduleErasure(object_id, entry, change.span.write_time_ms);
  entry.change_time = runtime_.GetTime();
  RemoveCandidate(object_id, entry);
  // TakeDueReviews postpones an earlier review, which keeps that work off the commit path.
  SetReviewTime(object_id, entry, std::min(entry.review_time, entry.change_time + settle_delay_));
}

bool RepackQueue::HasDueReviews(TimePoint due_time) const {
  return !reviews_.empty() && reviews_.begin()->first <= due_time;
}

std::vector<std::string> RepackQueue::TakeDueReviews(TimePoint due_time, size_t max_count) {
  std::vector<std::string> object_ids;
  for (size_t count = 0; count < max_count && HasDueReviews(due_time); ++count) {
    std::string object_id = reviews_.begin()->second;
    Entry& entry = entries_.at(object_id);
    if (entry.change_time + settle_delay_ > runtime_.GetTime()) {
      SetReviewTime(object_id, entry, entry.change_time + settle_delay_);
    } else {
      ScheduleRetry(object_id, entry);
      object_ids.push_back(std::move(object_id));
    }
  }
  return object_ids;
}

void RepackQueue::RecordReview(const std::string& object_id, TimePoint start_time,
                               const ObjectReview& review) {
  const auto position = entries_.find(object_id);
  if (position == entries_.end() || position->second.change_time >= start_time) {
    return;
  }
  Entry& entry = position->second;
  RemoveCandidate(object_id, entry);
  RecordErasureReview(object_id, entry, review);
  used_bytes_ += review.used_bytes - std::exchange(entry.used_bytes, review.used_bytes);
  if (review.used_bytes == 0 || !review.is_provisional) {
    SetReviewTime(object_id, entry, kNoDeadline);
  }
  if (review.used_bytes == 0) {
    entries_.erase(object_id);
    return;
  }
  uint64_t garbage_bytes = review.garbage_bytes;
  if (entry.has_all_spans) {
    const uint64_t span_bytes = entry.end_offset - entry.min_offset;
    garbage_bytes = std::min(garbage_bytes, span_bytes - std::min(span_bytes, review.used_bytes));
  }
  if (!tuning_.saves_space ||
      static_cast<double>(garbage_bytes) <=
          tuning_.max_garbage_fraction * static_cast<double>(review.used_bytes)) {
    return;
  }
  entry.garbage_bytes = garbage_bytes;
  const TimePoint now = runtime_.GetTime();
  const auto delay = std::min<std::chrono::duration<double>>(
      tuning_.payback_factor * review.deletion_delay / GetBenefit(entry) -
          std::max(review.data_age, now - entry.change_time),
      kMaxBackoffFactor * settle_delay_);
  if (delay > Duration::zero()) {
    entry.garbage_bytes = 0;
    SetReviewTime(object_id, entry,
                  std::min(entry.review_time, now + std::chrono::ceil<Duration>(delay)));
    return;
  }
  garbage_bytes_ += entry.garbage_bytes;
  candidates_.emplace(GetBenefit(entry), object_id);
}

bool RepackQueue::HasExcessGarbage() const {
  return static_cast<double>(garbage_bytes_) >
         tuning_.max_garbage_fraction * static_cast<double>(used_bytes_);
}

std::vector<std::string> RepackQueue::TakeCandidates(size_t max_count) {
  std::vector<std::string> object_ids;
  uint64_t used_bytes = 0;
  while (HasExcessGarbage() && object_ids.size() < max_count && used_bytes < tuning_.batch_bytes) {
    const std::string& object_id = object_ids.emplace_back(candidates_.rbegin()->second);
    Entry& entry = entries_.at(object_id);
    used_bytes += entry.used_bytes;
    RemoveCandidate(object_id, entry);
    ScheduleRetry(object_id, entry);
  }
  return object_ids;
}

bool RepackQueue::HasDueErasures(TimePoint due_time) const {
  return !erasures_.empty() && erasures_.begin()->first <= due_time;
}

std::vector<std::string> RepackQueue::TakeDueErasures(TimePoint due_time, size_t max_count) {
  std::vector<std::string> object_ids;
  while (object_ids.size() < max_count && HasDueErasures(due_time)) {
    const std::string& object_id = object_ids.emplace_back(erasures_.begin()->second);
    Entry& entry = entries_.at(object_id);
    SetErasureTime(object_id, entry,
                   runtime_.GetTime() + tuning_.min_delay * (1 << entry.erasure_try_count));
    entry.erasure_try_count += entry.erasure_try_count < kMaxErasureBackoffExponent ? 1 : 0;
  }
  return object_ids;
}

// Removed bytes are no older than their object, so its write time bounds their age, also across
// leaders and restarts. The time only moves earlier, so no write time in the future postpones it.
void RepackQueue::ScheduleErasure(const std::string& object_id, Entry& entry,
                                  uint64_t write_time_ms) {
  const uint64_t now_ms = clocks_.GetCorrectedTimeMs();
  const Duration period = IsZonalSegment(object_id)
                              ? std::min(erasure_period_, tuning_.zonal_residence)
                              : erasure_period_;
  const std::chrono::milliseconds age(
      std::min<uint64_t>(now_ms - std::min(now_ms, write_time_ms), period / 1ms));
  const TimePoint time = runtime_.GetTime() + period - age;
  if (time + tuning_.min_delay < entry.erasure_time) {
    SetErasureTime(object_id, entry, time);
  }
}

void RepackQueue::SetErasureTime(const std::string& object_id, Entry& entry, TimePoint time) {
  erasures_.erase({std::exchange(entry.erasure_time, time), object_id});
  if (time != kNoDeadline) {
    erasures_.emplace(time, object_id);
  }
}

void RepackQueue::RecordErasureReview(const std::string& object_id, Entry& entry,
                                      const ObjectReview& review) {
  const double share =
      static_cast<double>(review.used_bytes) /
      static_cast<double>(std::max<uint64_t>(1, review.used_bytes + review.foreign_bytes));
  const auto unerased_bytes =
      static_cast<uint64_t>(share * static_cast<double>(review.garbage_bytes));
  unerased_bytes_ += unerased_bytes - std::exchange(entry.unerased_bytes, unerased_bytes);
  if (review.is_full) {
    SetErasureTime(object_id, entry, kNoDeadline);
    entry.erasure_try_count = 0;
  }
}

// Returns the bytes that a repack frees for each byte of its cost.
double RepackQueue::GetBenefit(const Entry& entry) const {
  return static_cast<double>(entry.garbage_bytes) /
         static_cast<double>(entry.used_bytes + tuning_.request_cost_bytes);
}

void RepackQueue::SetReviewTime(const std::string& object_id, Entry& entry, TimePoint time) {
  if (time == entry.review_time) {
    return;
  }
  reviews_.erase({std::exchange(entry.review_time, time), object_id});
  if (time != kNoDeadline) {
    reviews_.emplace(time, object_id);
  }
}

void RepackQueue::ScheduleRetry(const std::string& object_id, Entry& entry) {
  const TimePoint now = runtime_.GetTime();
  SetReviewTime(
      object_id, entry,
      now + std::clamp(now - entry.change_time, settle_delay_, kMaxBackoffFactor * settle_delay_));
}

void RepackQueue::RemoveCandidate(const std::string& object_id, Entry& entry) {
  if (entry.garbage_bytes > 0) {
    candidates_.erase({GetBenefit(entry), object_id});
    garbage_bytes_ -= std::exchange(entry.garbage_bytes, 0);
  }
}

}  // namespace deed
