#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace deed {

// Tells from the lateness of a periodic timer whether a node's thread is saturated, and from the
// speed of its core and its share of that core whether it is slow or only busy. The rate of
// operations would not tell, since a takeover or a backlog is work that it omits. It performs no
// I/O.
class CongestionDetector {
 public:
  // Frequency scaling and a busy sibling thread slow a core by less than this factor.
  static constexpr int kMinSlowdownFactor = 4;

  explicit CongestionDetector(Duration max_lag) : max_lag_(max_lag) {}

  // `work_count` operations were handled in the `elapsed` time since the previous sample.
  // `total_cpu_time` is that of the thread since its start, if it is known.
  void AddSample(Duration lag, Duration elapsed, uint64_t work_count,
                 std::optional<Duration> total_cpu_time = std::nullopt) {
    const double elapsed_s = std::chrono::duration<double>(elapsed).count();
    // A long pause stands for more than one sample.
    const int late_sample_count = lag > 2 * (elapsed - lag) ? 3 : 1;
    late_count_ = std::clamp(late_count_ + (lag > max_lag_ ? late_sample_count : -1), 0,
                             kCongestedLateCount + 2);
    is_congested_ = late_count_ >= (is_congested_ ? 1 : kCongestedLateCount);
    const double factor = std::exp(-elapsed_s);
    recent_rate_.Add(factor, static_cast<double>(work_count), elapsed_s);
    if (total_cpu_time && total_cpu_time_) {
      const std::chrono::duration<double> cpu_time = *total_cpu_time - *total_cpu_time_;
      recent_cpu_share_.Add(factor, cpu_time.count(), elapsed_s);
    }
    total_cpu_time_ = total_cpu_time;
    if (late_count_ == 0) {
      recent_rate_ = {};
      recent_cpu_share_ = {};
    }
  }

  // Records a result of PlacementTuning::time_fixed_work.
  void AddWorkDuration(Duration duration) {
    min_work_duration_ = std::min(min_work_duration_, duration);
    slow_work_count_ = duration > GetMaxWorkDuration() ? slow_work_count_ + 1 : 0;
  }

  // Returns the duration of the fixed work above which the core is slow.
  Duration GetMaxWorkDuration() const { return kMinSlowdownFactor * min_work_duration_; }

  bool is_late() const { return late_count_ > 0 || slow_work_count_ > 0; }
  // One long pause is no congestion.
  bool is_congested() const { return is_congested_; }

  // Returns true if the thread has work, and lags because it gets almost no CPU time.
  bool IsStarved() const {
    return is_congested_ && recent_rate_.Get() >= kMinWorkRate &&
           recent_cpu_share_.duration_s > 0 && recent_cpu_share_.Get() <= kMaxStarvedCpuShare;
  }

  // Returns true if the thread is starved, or lags on a core that has become slow.
  bool HasSlowedDown() const {
    return IsStarved() || (late_count_ > 0 && slow_work_count_ >= kMinSlowWorkCount);
  }

 private:
  struct Rate {
    double Get() const { return duration_s > 0 ? count / duration_s : 0; }
    // `factor` is the weight of the earlier samples.
    void Add(double factor, double added_count, double elapsed_s) {
      count = count * factor + added_count;
      duration_s = duration_s * factor + elapsed_s;
    }

    double count = 0;
    double duration_s = 0;
  };

  static constexpr int kCongestedLateCount = 6;
  static constexpr uint64_t kMinSlowWorkCount = 3;  // A preemption delays only one run.
  static constexpr double kMinWorkRate = 20;
  static constexpr double kMaxStarvedCpuShare = 0.15;

  const Duration max_lag_;
  int late_count_ = 0;
  bool is_congested_ = false;
  Rate recent_rate_;       // Since the timer began to be late.
  Rate recent_cpu_share_;  // In the same period.
  std::optional<Duration> total_cpu_time_;
  Duration min_work_duration_ = 1s;
  uint64_t slow_work_count_ = 0;  // Of consecutive runs.
};

}  // namespace deed
