#include "runtime/loop_load.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace deed {
namespace {

constexpr Duration kUpdateInterval = 100ms;
constexpr Duration kUtilizationTimeConstant = 300ms;
// A pause of the process is one sample like any other.
constexpr Duration kMaxWakeupDelay = 10ms;
constexpr int kWakeupSampleCount = 64;
// The mean delay is 0.15 ms on an idle virtual machine, and 1.5 ms if it gets half of its cores. An
// interval below the minimum would add more wake-ups than it saves.
constexpr int kBatchIntervalPerWakeupDelay = 10;
constexpr Duration kMinBatchInterval = 4ms;
// A client that waits for each reply causes one event per batch, however long the interval is.
constexpr double kMinEventsPerBatch = 1.25;
constexpr size_t kMinJudgedBatchCount = 16;
constexpr Duration kBatchTrialInterval = 4s;
// A long transfer is a chain of jobs, each of which would wait for a batch.
constexpr Duration kMaxStreamJobInterval = 25ms;

}  // namespace

void LoopLoad::SetOptions(const IoOptions& options) {
  options_ = options;
  is_busy_ = options.busy_percent == 0;
}

void LoopLoad::RecordWakeupDelay(Duration delay) {
  mean_wakeup_delay_ +=
      (std::min(delay, kMaxWakeupDelay) - mean_wakeup_delay_) / kWakeupSampleCount;
}

void LoopLoad::RecordBatch(size_t event_count) {
  ++batch_count_;
  batched_event_count_ += event_count;
}

bool LoopLoad::IsUpdateDue(TimePoint now) const { return now >= update_time_ + kUpdateInterval; }

void LoopLoad::Update(TimePoint now, Duration total_cpu_time) {
  const auto interval = 1.0 * (now - std::exchange(update_time_, now));
  const Duration cpu_time = total_cpu_time - std::exchange(total_cpu_time_, total_cpu_time);
  utilization_ = std::lerp(utilization_, cpu_time / interval,
                           std::min(1.0, interval / kUtilizationTimeConstant));
  is_busy_ = 100 * utilization_ >= options_.busy_percent;
  const auto job_count = static_cast<int64_t>(std::exchange(job_count_, 0));
  UpdateBatchInterval(now, /*is_streaming=*/job_count * kMaxStreamJobInterval >= interval);
}

void LoopLoad::UpdateBatchInterval(TimePoint now, bool is_streaming) {
  if (batch_count_ >= kMinJudgedBatchCount) {
    const auto event_count = static_cast<double>(std::exchange(batched_event_count_, 0));
    if (event_count < kMinEventsPerBatch * static_cast<double>(std::exchange(batch_count_, 0))) {
      next_batch_trial_time_ = now + kBatchTrialInterval;
    }
  }
  const Duration interval = std::min<Duration>(kBatchIntervalPerWakeupDelay * mean_wakeup_delay_,
                                               options_.max_batch_interval_ms * 1ms);
  const bool is_batching =
      !is_busy_ && !is_streaming && interval >= kMinBatchInterval && now >= next_batch_trial_time_;
  batch_interval_ = is_batching ? interval : Duration::zero();
}

}  // namespace deed
