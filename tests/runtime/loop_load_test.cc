#include "runtime/loop_load.h"

#include <gtest/gtest.h>

namespace deed {
namespace {

class LoopLoadTest : public testing::Test {
 protected:
  struct Traffic {
    double utilization = 0.2;
    Duration wakeup_delay = 50us;
    size_t events_per_batch = 3;
    Duration job_interval = 100ms;
  };

  LoopLoadTest() { load_.SetOptions({.max_batch_interval_ms = 6}); }

  // Returns the fraction of `duration` in which the loop had a batch interval.
  double RunFor(Duration duration, const Traffic& traffic) {
    constexpr Duration kStep = 5ms;
    Duration batching_duration{};
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += kStep) {
      cpu_time_ += std::chrono::round<Duration>(kStep * traffic.utilization);
      load_.RecordWakeupDelay(traffic.wakeup_delay);
      if (now_.time_since_epoch() % traffic.job_interval < kStep) {
        load_.RecordJob();
      }
      if (load_.batch_interval() > Duration::zero()) {
        load_.RecordBatch(traffic.events_per_batch);
        batching_duration += kStep;
      }
      if (load_.IsUpdateDue(now_)) {
        load_.Update(now_, cpu_time_);
      }
    }
    return 1.0 * batching_duration / duration;
  }

  LoopLoad load_;
  TimePoint now_{1000s};
  Duration cpu_time_{};
};

TEST_F(LoopLoadTest, IsBusyOnlyUnderASustainedLoad) {
  RunFor(2s, {});
  RunFor(110ms, {.utilization = 1});
  EXPECT_FALSE(load_.is_busy());
  RunFor(300ms, {.utilization = 1});
  EXPECT_TRUE(load_.is_busy());
  RunFor(500ms, {});
  EXPECT_FALSE(load_.is_busy());
}

TEST_F(LoopLoadTest, BatchesOnlyWhileWakeupsAreLate) {
  EXPECT_EQ(RunFor(5s, {}), 0);
  RunFor(2s, {.wakeup_delay = 3ms});
  EXPECT_EQ(load_.batch_interval(), 6ms);
  RunFor(2s, {});
  EXPECT_EQ(load_.batch_interval(), 0ms);
}

TEST_F(LoopLoadTest, OnePauseOfTheProcessStartsNoBatches) {
  RunFor(2s, {});
  load_.RecordWakeupDelay(30s);
  EXPECT_EQ(RunFor(2s, {}), 0);
}

TEST_F(LoopLoadTest, ASequentialClientIsRarelyDelayed) {
  EXPECT_LT(RunFor(60s, {.wakeup_delay = 3ms, .events_per_batch = 1}), 0.06);
  EXPECT_GT(RunFor(60s, {.wakeup_delay = 3ms}), 0.95);
}

TEST_F(LoopLoadTest, ABusyLoopNeverPauses) {
  RunFor(1s, {.utilization = 0.9});
  EXPECT_EQ(RunFor(5s, {.utilization = 0.9, .wakeup_delay = 3ms}), 0);
}

TEST_F(LoopLoadTest, ALongTransferEndsTheBatches) {
  RunFor(2s, {.wakeup_delay = 3ms});
  const Traffic transfer{.wakeup_delay = 3ms, .job_interval = 15ms};
  EXPECT_GT(RunFor(200ms, transfer), 0);
  EXPECT_EQ(RunFor(5s, transfer), 0);
}

TEST_F(LoopLoadTest, DefaultOptionsHaveNoBatches) {
  load_.SetOptions({});
  EXPECT_EQ(RunFor(5s, {.wakeup_delay = 3ms}), 0);
}

}  // namespace
}  // namespace deed
