// The decisions that an EventLoop derives from its own load. Nothing here performs I/O.
#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

struct IoOptions {
  // Bounds the threads of each of WorkerKind::kHandshake, kTransfer and kIo.
  size_t thread_count = 4;
  // The loop is busy while it and its transfers together use this percentage of one core. With 0
  // it always is.
  uint32_t busy_percent = 60;
  // Bounds LoopLoad::batch_interval. `deed node` sets it. Other loops measure latency, or serve
  // threads that block on each call. See journal/cold-wakeups.md.
  uint32_t max_batch_interval_ms = 0;
};

class LoopLoad {
 public:
  void SetOptions(const IoOptions& options);

  // Records the time from the expiry of a timer until the sleeping thread ran.
  void RecordWakeupDelay(Duration delay);
  // Records a poll that followed a pause of the batch interval.
  void RecordBatch(size_t event_count);
  // Records a job of a worker thread, such as a step of a long transfer.
  void RecordJob() { ++job_count_; }

  bool IsUpdateDue(TimePoint now) const;
  // `total_cpu_time` includes the offloaded work, so that offloading does not end itself.
  void Update(TimePoint now, Duration total_cpu_time);

  // True while the load is sustained. A burst would not repay the wake-ups of other threads.
  bool is_busy() const { return is_busy_; }

  // The least time from one wake-up to the next. Each wake-up starts with cold caches, so an event
  // costs less CPU time in a batch. The interval is zero unless the machine lacks CPU time, which
  // delays each wake-up anyway, and independent events arrive during it.
  Duration batch_interval() const { return batch_interval_; }

 private:
  void UpdateBatchInterval(TimePoint now, bool is_streaming);

  IoOptions options_;
  TimePoint update_time_;
  Duration total_cpu_time_{};
  double utilization_ = 0;
  bool is_busy_ = false;
  Duration mean_wakeup_delay_{};
  Duration batch_interval_{};
  TimePoint next_batch_trial_time_;
  size_t job_count_ = 0;  // Since the last update.
  // These two count since the batches were last judged.
  size_t batch_count_ = 0;
  size_t batched_event_count_ = 0;
};

}  // namespace deed
