#include "placement/seal_policy.h"

#include <algorithm>

namespace deed {
namespace {

// A leader needs a head read and a write to answer a release request.
constexpr int kGraceRoundTrips = 3;

}  // namespace

void SealPolicy::RecordReleaseRequest(TimePoint now) {
  request_time_ = now;
  RestartObservation();
}

bool SealPolicy::ObserveLog(uint64_t end_position, LeaderHealth health, TimePoint start_time,
                            TimePoint now) {
  // The time during which this node could not reach the store is no evidence against the leader.
  const bool was_store_slow = now - start_time > tuning_->stall_grace / 4;
  if (health == LeaderHealth::kServing || (health == LeaderHealth::kStalled && was_store_slow)) {
    RestartObservation();
    return false;
  }
  if (end_position_ != end_position) {
    has_log_advanced_ = has_log_advanced_ || end_position_.has_value();
    end_position_ = end_position;
    // The log may have reached this position near the end of a slow read. Only a log that has not
    // advanced since the takeover began gets part of the read counted as standing still.
    progress_time_ = has_log_advanced_ ? now : std::max(start_time, now - GetGracePeriod() / 2);
  }
  if (health == LeaderHealth::kStalled) {
    return start_time >= progress_time_ + tuning_->stall_grace;
  }
  return start_time >= GetSealTime() ||
         (request_time_ && start_time >= *request_time_ + tuning_->max_release_wait);
}

Duration SealPolicy::GetGracePeriod() const {
  return (request_time_ ? tuning_->seal_grace : Duration()) +
         kGraceRoundTrips * write_latency_->median();
}

}  // namespace deed
