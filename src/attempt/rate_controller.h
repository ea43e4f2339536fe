// Congestion control for one kind of store request. See journal/store-congestion.md.
#pragma once

#include <optional>

#include "runtime/runtime.h"

namespace deed {

// Derives a rate limit from the fraction of requests that the store throttles. It has no I/O and no
// clock. Rates are in cost units per second; a small request costs 1.
//
// The limit rises while that fraction is below a target, and falls while it is above. All nodes see
// the same fraction, and the target falls with the limit, so they converge to equal limits without
// coordination. The target is 1.2% to 8.7%: above the random errors of a brownout, and low enough
// that the store receives little more than it accepts.
class RateController {
 public:
  static constexpr double kMinLimit = 1;

  // The limit is removed once it has delayed no request for `idle_timeout`, and is never below
  // `floor`. It rises with each reply, so it recovers slowly from a low floor.
  explicit RateController(Duration idle_timeout, double floor = kMinLimit)
      : idle_timeout_(idle_timeout), floor_(floor) {}

  // `throttled_fraction` is 0 or 1, except for a request with several keys.
  void RecordReply(TimePoint now, double cost, double throttled_fraction);

  // Records that the limit delayed a request.
  void RecordDelay(TimePoint now) { last_use_time_ = now; }

  // Keeps the limit at or above about `min_limit`, at the expense of other nodes. The minimum falls
  // only while the store throttles far more than the target.
  void SetMinLimit(TimePoint now, double min_limit);

  // Returns nullopt if the rate is unlimited.
  std::optional<double> GetLimit(TimePoint now) const;
  bool IsAtMinLimit() const { return limit_ <= min_limit_; }

 private:
  void DetectCongestion(TimePoint now, double throttled_fraction);
  void AdjustLimit(double cost, double throttled_fraction);

  const Duration idle_timeout_;
  const double floor_;
  double min_limit_ = floor_;
  double limit_ = floor_;
  std::optional<TimePoint> last_use_time_;  // Unset before the first limit.

  // Without a limit: the recent rate, and a CUSUM of the throttled replies.
  double reply_rate_ = 0;
  TimePoint last_reply_time_;
  double excess_throttle_count_ = 0;

  // With a limit. The runs are the weighted lengths of the latest sequence of equal replies.
  double recent_throttled_fraction_ = 0;
  double accepted_run_ = 0;
  double throttled_run_ = 0;
  bool is_in_slow_start_ = false;
};

}  // namespace deed
