#include "repack/repack_queue.h"

#include <algorithm>
#include <chrono>

namespace deed {
namespace {

// The longest interval between two reviews, as a multiple of the settle delay.
constexpr int kMaxBackoffFactor = 64;

}  // namespace

RepackQueue::RepackQueue(Runtime& runtime, Duration settle_delay, const RepackTuning& tuning)
    : runtime_(runtime), settle_delay_(settle_delay), tuning_(tuning) {}

void RepackQueue::MarkChanged(std::string_view changed_id) {
  const std::string object_id(changed_id);
  Entry& entry = entries_[object_id];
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
  Entry& entry = entries_.at(object_id);
  if (entry.change_time >= start_time) {
    return;
  }
  RemoveCandidate(object_id, entry);
  used_bytes_ += review.used_bytes - std::exchange(entry.used_bytes, review.used_bytes);
  if (review.used_bytes == 0 || !review.is_provisional) {
    SetReviewTime(object_id, entry, kNoDeadline);
  }
  if (review.used_bytes == 0) {
    entries_.erase(object_id);
    return;
  }
  if (static_cast<double>(review.garbage_bytes) <=
      tuning_.max_garbage_fraction * static_cast<double>(review.used_bytes)) {
    return;
  }
  entry.garbage_bytes = review.garbage_bytes;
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
