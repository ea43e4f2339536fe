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
// coordination. The target is 1.2% to 8.7%, so the store receives little more than it accepts.
//
// No limit cures the throttling that is independent of the rate. The controller measures this
// background fraction at the unlimited rate, and subtracts it from the replies under a limit.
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
  // The replies since the throttled fraction was last within the tolerated one (a CUSUM).
  struct Sample {
    double reply_count = 0;
    double throttled_count = 0;
  };

  // Adds `sample_` to the background fraction once it is within the tolerated fraction.
  void SampleReply(double throttled_fraction);
  double GetExcessThrottleCount() const;
  // Returns 0 if the background fraction explains the reply, and otherwise `throttled_fraction`.
  double SubtractBackground(double throttled_fraction);
  void DetectCongestion(TimePoint now, double throttled_fraction);
  void AdjustLimit(double cost, double throttled_fraction);

  const Duration idle_timeout_;
  const double floor_;
  double min_limit_ = floor_;
  double limit_ = floor_;
  std::optional<TimePoint> last_use_time_;  // Unset before the first limit.

  double reply_rate_ = 0;
  TimePoint last_reply_time_;
  Sample sample_;
  double background_fraction_ = 0;
  bool was_limited_ = false;  // Since the last reply without a limit.
  // A limit may have started by chance. The replies then count as background while it is above
  // this.
  std::optional<double> min_sampled_limit_;

  // With a limit. The runs are the weighted lengths of the latest sequence of equal replies.
  double ignorable_count_ = 0;
  double recent_throttled_fraction_ = 0;
  double accepted_run_ = 0;
  double throttled_run_ = 0;
  bool is_in_slow_start_ = false;
};

}  // namespace deed
