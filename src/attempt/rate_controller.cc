#include "attempt/rate_controller.h"

#include <algorithm>
#include <cmath>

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
constexpr double kMaxGainScale = 2;

// An accepted run that should have had this many throttled replies suggests spare capacity.
constexpr double kLongAcceptedRun = 3;
constexpr double kMaxProbingIncrease = 0.25;
// A throttled run of this gain suggests an outage instead of a rate limit.
constexpr double kLongThrottledRun = 1;
constexpr double kSlowStartIncrease = 1.5;

double GetTargetFraction(double limit) { return 0.012 + (0.3 / (limit + 3)); }

}  // namespace

void RateController::RecordReply(TimePoint now, double cost, double throttled_fraction) {
  reply_rate_ = (reply_rate_ * std::exp((last_reply_time_ - now) / (1.0 * 1s))) + cost;
  last_reply_time_ = now;
  if (GetLimit(now)) {
    AdjustLimit(cost, throttled_fraction);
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

void RateController::DetectCongestion(TimePoint now, double throttled_fraction) {
  excess_throttle_count_ =
      std::max(0.0, excess_throttle_count_ + throttled_fraction - kToleratedThrottledFraction);
  if (excess_throttle_count_ > kMaxExcessThrottleCount) {
    limit_ = std::max({reply_rate_, kMinInitialLimit, min_limit_});
    last_use_time_ = now;
    excess_throttle_count_ = accepted_run_ = throttled_run_ = 0;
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
    accepted_run_ = 0;
    throttled_run_ = throttled_fraction < 1 ? 0 : throttled_run_ + gain;
    is_in_slow_start_ = throttled_run_ >= kLongThrottledRun;
  } else {
    throttled_run_ = 0;
    accepted_run_ += std::min(target, gain);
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
