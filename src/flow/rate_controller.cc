#include "flow/rate_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace deed {
namespace {

// A limit starts after this many throttled replies in excess of the tolerated fraction.
constexpr double kToleratedThrottledFraction = 0.06;
constexpr double kMaxExcessThrottleCount = 4;
// A node that was nearly idle starts with room for a burst.
constexpr double kMinInitialLimit = 16;
// Far above the request rate of one thread. It keeps the limit finite.
constexpr double kMaxLimit = 1e7;

// One reply changes the logarithm of the limit by a multiple of its gain. The gains of a second's
// replies sum to at most kGainPerSecond, so the replies of one round trip cause no overreaction.
constexpr double kGainPerSecond = 3;
constexpr double kMaxGain = 0.15;
// Near the target, throttling is mostly chance, and a full gain would scatter the nodes' limits. So
// the gain is scaled by the recent throttled fraction divided by this, within the two bounds.
constexpr double kFullGainThrottledFraction = 0.25;
constexpr double kMinGainScale = 0.3;
constexpr double kMaxGainScale = 1.75;

// An accepted run that should have had this many throttled replies suggests spare capacity.
constexpr double kLongAcceptedRun = 3;
constexpr double kMaxProbingIncrease = 0.25;
// A throttled run of this gain suggests an outage instead of a rate limit.
constexpr double kLongThrottledRun = 1;
constexpr double kSlowStartIncrease = 1.5;
// Within this distance of the floor, a long accepted run would take half a minute. So a node that
// heavy throttling has brought there starts with one.
constexpr double kLowLimitRange = 1;
// An accepted run that should have had this many throttled replies shows that the limit has ended.
constexpr double kConclusiveAcceptedRun = 8;

// The background fraction is the mean of about this many replies.
constexpr double kBackgroundReplyCount = 512;
// A limit ignores this multiple of the background fraction, in bursts of up to kMaxIgnoredCount.
constexpr double kIgnoredFractionFactor = 2;
constexpr double kMaxIgnoredCount = 4;
// Chance runs get longer with the background fraction, so the threshold of the CUSUM rises with it.
constexpr double kExcessCountPerBackgroundFraction = 400;
// Replies count for the background fraction only above this fraction of the unlimited rate.
constexpr double kMinSampledRateFraction = 0.7;
// A limit may have started by chance if less than this fraction of the last replies was throttled.
// This many replies within the tolerated fraction then show the background fraction.
constexpr double kMaxChanceRunFraction = 0.4;
constexpr double kMinChanceReplyCount = 128;

double GetTargetFraction(double limit) { return 0.012 + (0.3 / (limit + 3)); }

}  // namespace

void RateController::RecordReply(TimePoint now, double cost, double throttled_fraction) {
  reply_rate_ = (reply_rate_ * std::exp((last_reply_time_ - now) / (1.0 * 1s))) + cost;
  last_reply_time_ = now;
  if (GetLimit(now)) {
    if (min_sampled_limit_) {
      ++sample_.reply_count;
      sample_.throttled_count += throttled_fraction;
      if (sample_.reply_count >= kMinChanceReplyCount && GetExcessThrottleCount() <= 0) {
        background_fraction_ =
            std::max(background_fraction_, sample_.throttled_count / sample_.reply_count);
        min_sampled_limit_.reset();
      } else if (limit_ < *min_sampled_limit_) {
        min_sampled_limit_.reset();
      }
    }
    AdjustLimit(cost, SubtractBackground(throttled_fraction));
  } else {
    DetectCongestion(now, throttled_fraction);
  }
}

void RateController::SetMinLimit(TimePoint now, double min_limit) {
  // The caller's estimate lags, and falls as this limit rises, so a full step would oscillate.
  const double damped = std::min((min_limit_ + min_limit) / 2, 2 * limit_);
  min_limit_ = std::clamp(GetLimit(now) ? damped : min_limit, floor_, kMaxLimit);
  limit_ = std::max(limit_, min_limit_);
}

std::optional<double> RateController::GetLimit(TimePoint now) const {
  return last_use_time_ && now - *last_use_time_ < idle_timeout_ ? std::optional(limit_)
                                                                 : std::nullopt;
}

void RateController::SampleReply(double throttled_fraction) {
  ++sample_.reply_count;
  sample_.throttled_count += throttled_fraction;
  if (GetExcessThrottleCount() > 0) {
    return;
  }
  const double weight = 1 - std::exp(-sample_.reply_count / kBackgroundReplyCount);
  background_fraction_ +=
      weight * ((sample_.throttled_count / sample_.reply_count) - background_fraction_);
  sample_ = {};
}

double RateController::GetExcessThrottleCount() const {
  return sample_.throttled_count - (kToleratedThrottledFraction * sample_.reply_count);
}

double RateController::SubtractBackground(double throttled_fraction) {
  const double ignored_fraction =
      std::min(kIgnoredFractionFactor * background_fraction_, kToleratedThrottledFraction);
  ignorable_count_ = std::min(ignorable_count_ + ignored_fraction, kMaxIgnoredCount);
  // Heavy throttling leaves the count for the recovery that follows it.
  if (ignorable_count_ < throttled_fraction ||
      recent_throttled_fraction_ > kFullGainThrottledFraction) {
    return throttled_fraction;
  }
  ignorable_count_ -= throttled_fraction;
  return 0;
}

void RateController::DetectCongestion(TimePoint now, double throttled_fraction) {
  if (std::exchange(was_limited_, false)) {
    sample_ = {};
  }
  SampleReply(throttled_fraction);
  if (GetExcessThrottleCount() >
      kMaxExcessThrottleCount + (kExcessCountPerBackgroundFraction * background_fraction_)) {
    limit_ = std::max({reply_rate_, kMinInitialLimit, min_limit_});
    last_use_time_ = now;
    was_limited_ = true;
    min_sampled_limit_.reset();
    if (sample_.throttled_count < kMaxChanceRunFraction * sample_.reply_count) {
      min_sampled_limit_ = std::max(kMinSampledRateFraction * limit_, kMinInitialLimit);
    }
    ignorable_count_ = std::min(kMaxIgnoredCount, kBackgroundReplyCount * background_fraction_);
    sample_ = {};
    accepted_run_ = throttled_run_ = 0;
    recent_throttled_fraction_ = kFullGainThrottledFraction;
    is_in_slow_start_ = false;
  }
}

void RateController::AdjustLimit(double cost, double throttled_fraction) {
  const double gain = kGainPerSecond / ((limit_ / cost) + (kGainPerSecond / kMaxGain));
  const double scale = std::clamp(recent_throttled_fraction_ / kFullGainThrottledFraction,
                                  kMinGainScale, kMaxGainScale);
  recent_throttled_fraction_ += gain * (throttled_fraction - recent_throttled_fraction_);
  const double target = GetTargetFraction(limit_);
  double change = scale * (target - throttled_fraction);
  if (throttled_fraction > 0) {
    const bool is_suppressed =
        recent_throttled_fraction_ > kFullGainThrottledFraction && limit_ < floor_ + kLowLimitRange;
    accepted_run_ = is_suppressed ? kLongAcceptedRun : 0;
    throttled_run_ = throttled_fraction < 1 ? 0 : throttled_run_ + gain;
    is_in_slow_start_ = throttled_run_ >= kLongThrottledRun;
  } else {
    throttled_run_ = 0;
    // Cheap requests must not start the probing for capacity sooner.
    accepted_run_ += std::min(target * std::min(cost, 1.0), gain);
    is_in_slow_start_ = is_in_slow_start_ || accepted_run_ >= kConclusiveAcceptedRun;
    change *= std::max(1.0, std::pow(accepted_run_ / kLongAcceptedRun, 4));
    change = is_in_slow_start_ ? kSlowStartIncrease : std::min(change, kMaxProbingIncrease);
  }
  const double limit = limit_ * std::exp(gain * change);
  if (recent_throttled_fraction_ > kFullGainThrottledFraction) {
    min_limit_ = std::clamp(limit, floor_, min_limit_);
  }
  limit_ = std::clamp(limit, min_limit_, kMaxLimit);
}

}  // namespace deed
