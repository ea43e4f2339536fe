#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// Tells whether a node's work has lately risen far above its usual rate. It performs no I/O.
class SurgeDetector {
 public:
  // `work_count` operations were handled in the `elapsed` time since the previous sample.
  void AddSample(Duration elapsed, uint64_t work_count) {
    const double rate = static_cast<double>(work_count) * (1.0s / elapsed);
    age_ += elapsed;
    const auto update_mean = [&](double& mean, Duration period) {
      mean = std::lerp(mean, rate, std::min(1.0, 1.0 * elapsed / std::min(age_, period)));
    };
    update_mean(recent_rate_, kRecentPeriod);
    if (recent_rate_ > kMinSurgeFactor * usual_rate_ + kMinSurgeRate && age_ > elapsed) {
      RecordBacklog();
    }
    update_mean(usual_rate_, kUsualPeriod);
  }

  // Records that callers have had to wait, as for a takeover, or that their backlog still drains.
  void RecordBacklog() { surge_end_age_ = age_ + kBacklogDuration; }

  // Returns true while the backlog of a surge may remain.
  bool IsRecent() const { return age_ < surge_end_age_; }

 private:
  static constexpr Duration kRecentPeriod = 500ms;
  static constexpr Duration kUsualPeriod = 10s;
  static constexpr Duration kBacklogDuration = 3s;
  static constexpr double kMinSurgeFactor = 2;
  static constexpr double kMinSurgeRate = 100;  // Below it, a doubling may be chance.

  Duration age_{};
  Duration surge_end_age_{};
  double recent_rate_ = 0;
  double usual_rate_ = 0;
};

}  // namespace deed
