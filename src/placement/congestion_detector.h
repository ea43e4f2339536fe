#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace deed {

// Tells whether a node's thread keeps its callers waiting, and whether it is slow or only busy. It
// performs no I/O. See journal/slow-nodes.md.
//
// The signal is the *lost time*: the sum of the lags of a periodic timer, less a quarter of the
// time between them. So it grows while the thread is over a fifth of the time late, whether in many
// short lags or in few long pauses. A count of late timers would miss the latter. A lag counts only
// as far as it repeats a recent one, so one pause of any length loses no time.
//
// The thread is slow if it did not compute for most of that lag, or if its core has become slow.
// The rate of operations would not tell, since a takeover or a backlog is work that it omits.
class CongestionDetector {
 public:
  // Frequency scaling and a busy sibling thread slow a core by less than this factor.
  static constexpr int kMinSlowdownFactor = 4;

  // A lag or a lost time up to `max_lag` is noise.
  explicit CongestionDetector(Duration max_lag) : max_lag_(max_lag) {}

  // `work_count` operations were handled in the `elapsed` time since the previous sample, which
  // includes `lag`. `total_cpu_time` is that of the thread since its start, if it is known.
  void AddSample(Duration lag, Duration elapsed, uint64_t work_count,
                 std::optional<Duration> total_cpu_time = std::nullopt) {
    const Duration timely_duration = elapsed - lag;
    longest_lag_ = std::chrono::duration_cast<Duration>(
        longest_lag_ * std::exp(-Seconds(timely_duration) / kLongestLagLifetime));
    lost_time_ -= std::min(lost_time_, timely_duration / kRecoveryDivisor);
    lost_time_ = std::min(lost_time_ + std::min(lag, longest_lag_), kMaxLostTime);
    longest_lag_ = std::max(longest_lag_, std::min(lag, kMaxRememberedLag));
    is_lagging_ = std::max(lag, lost_time_) > max_lag_;
    is_congested_ = is_congested_ ? is_lagging_ : lost_time_ > kCongestedLostTime;

    const Duration cpu_time =
        total_cpu_time && total_cpu_time_ ? *total_cpu_time - *total_cpu_time_ : lag;
    total_cpu_time_ = total_cpu_time;
    const double weight = std::exp(-Seconds(elapsed).count());
    work_rate_.Add(weight, static_cast<double>(work_count), elapsed);
    stalled_fraction_.Add(weight, Seconds(lag - std::min(lag, cpu_time)).count(), lag);
    if (!is_lagging_) {
      work_rate_ = stalled_fraction_ = {};
    }
  }

  // Records a result of PlacementTuning::time_fixed_work.
  void AddWorkDuration(Duration duration) {
    min_work_duration_ = std::min(min_work_duration_, duration);
    slow_work_count_ = duration > GetMaxWorkDuration() ? slow_work_count_ + 1 : 0;
  }

  // Returns the duration of the fixed work above which the core is slow.
  Duration GetMaxWorkDuration() const { return kMinSlowdownFactor * min_work_duration_; }

  bool is_late() const { return is_lagging_ || slow_work_count_ > 0; }
  bool is_congested() const { return is_congested_; }

  // Returns true if the thread has work, and loses time because it does not get to run.
  bool IsStarved() const {
    return lost_time_ > kStarvedLostTime && work_rate_.Get() >= kMinWorkRate &&
           stalled_fraction_.Get() > kMinStalledFraction;
  }

  // Returns true if the thread is starved, or lags on a core that has become slow.
  bool HasSlowedDown() const {
    return IsStarved() || (is_lagging_ && slow_work_count_ >= kMinSlowWorkCount);
  }

 private:
  using Seconds = std::chrono::duration<double>;

  // An amount per second.
  struct Rate {
    double Get() const { return duration_s > 0 ? amount / duration_s : 0; }
    // `weight` is that of the earlier samples.
    void Add(double weight, double added_amount, Duration duration) {
      amount = amount * weight + added_amount;
      duration_s = duration_s * weight + Seconds(duration).count();
    }

    double amount = 0;
    double duration_s = 0;
  };

  static constexpr int kRecoveryDivisor = 4;
  static constexpr Duration kCongestedLostTime = 120ms;
  static constexpr Duration kStarvedLostTime = 180ms;
  static constexpr Duration kMaxLostTime = 250ms;  // So a congestion ends within a second.
  static constexpr Duration kMaxRememberedLag = 500ms;
  static constexpr Duration kLongestLagLifetime = 2s;
  static constexpr double kMinStalledFraction = 0.5;
  static constexpr double kMinWorkRate = 20;
  static constexpr uint64_t kMinSlowWorkCount = 3;  // A preemption delays only one run.

  const Duration max_lag_;
  Duration lost_time_{};
  Duration longest_lag_{};  // It decays.
  bool is_lagging_ = false;
  bool is_congested_ = false;
  Rate work_rate_;         // Since the thread began to lag.
  Rate stalled_fraction_;  // Of the lag in that period: the part that its CPU time cannot explain.
  std::optional<Duration> total_cpu_time_;
  Duration min_work_duration_ = 1s;
  uint64_t slow_work_count_ = 0;  // Of consecutive runs.
};

}  // namespace deed
