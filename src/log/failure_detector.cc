#include "log/failure_detector.h"

#include <algorithm>

namespace deed {
namespace {

// A writer needs a head read and a write to answer.
constexpr int kGraceRoundTrips = 3;
// An observation is late if it takes longer than both.
constexpr Duration kMinLateDuration = 1s;
constexpr int kMinLateRoundTrips = 10;

}  // namespace

void FailureDetector::Restart(TimePoint now) {
  answer_start_time_ = silence_start_time_ = now;
  advance_count_ = 0;
}

bool FailureDetector::Observe(const Observation& observation) {
  const TimePoint now = observation.end_time;
  if (!answer_start_time_) {
    Restart(observation.start_time);
  }
  TimePoint& answer_start_time = *answer_start_time_;  // NOLINT(bugprone-unchecked-optional-access)
  if (const Duration duration = now - observation.start_time;
      duration >
      std::max(kMinLateDuration, kMinLateRoundTrips * observation.median_write_latency)) {
    // The writer may need as long again to recover from the same cause.
    answer_start_time = std::min(now, answer_start_time + 2 * duration);
    silence_start_time_ = std::min(now + timeouts_.recovery, silence_start_time_ + 2 * duration);
  }
  if (observation.end_position && !end_position_) {
    // The log may have reached its end only near the end of a long first read.
    silence_start_time_ = std::max(silence_start_time_, now - 2 * observation.median_write_latency);
    end_position_ = observation.end_position;
  } else if (observation.end_position && observation.end_position != end_position_) {
    ++advance_count_;
    silence_start_time_ = now;
    end_position_ = observation.end_position;
  }
  if (observation.is_reachable) {
    silence_start_time_ = now;
  }
  return observation.start_time >= answer_start_time + timeouts_.answer ||
         (!observation.is_reachable &&
          observation.start_time >= GetSealTime(observation.median_write_latency));
}

TimePoint FailureDetector::GetSealTime(Duration median_write_latency) const {
  return silence_start_time_ + timeouts_.silence + kGraceRoundTrips * median_write_latency;
}

}  // namespace deed
