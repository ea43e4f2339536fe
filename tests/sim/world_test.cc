#include <gtest/gtest.h>

#include <optional>

#include "runtime/combinators.h"
#include "sim/world/network.h"
#include "sim/world/scheduler.h"

namespace deed::sim {
namespace {

Task<TimePoint> SleepAndGetTime(Runtime& runtime, Duration duration) {
  co_await Sleep(runtime, duration);
  co_return runtime.GetTime();
}

TEST(SchedulerTest, SleepAdvancesVirtualTimeExactly) {
  Scheduler scheduler;
  SimRuntime runtime(scheduler);
  const TimePoint start_time = runtime.GetTime();
  EXPECT_EQ(runtime.Run(SleepAndGetTime(runtime, 30min)), start_time + 30min);
  EXPECT_EQ(runtime.Run(RunOnWorker(runtime, [] { return 7; })), 7);
}

TEST(SchedulerTest, PausedRuntimeRunsOnlyAfterResume) {
  Scheduler scheduler;
  SimRuntime runtime(scheduler);
  TaskScope scope(runtime);
  const Future<TimePoint> end_time = SpawnFuture(scope, SleepAndGetTime(runtime, 1s));
  scheduler.RunFor(1ms);
  runtime.Pause();
  scheduler.RunFor(5s);
  EXPECT_FALSE(end_time.IsReady());
  runtime.Resume();
  scheduler.RunFor(0s);
  ASSERT_TRUE(end_time.IsReady());
  EXPECT_EQ(end_time.Get(), scheduler.GetTime());
}

TEST(SchedulerTest, WallClockShiftAffectsOneProcess) {
  Scheduler scheduler;
  SimRuntime first(scheduler);
  SimRuntime second(scheduler);
  first.ShiftWallClock(-3s);
  EXPECT_EQ(first.GetWallTimeMs() + 3000, second.GetWallTimeMs());
  EXPECT_NE(first.GenerateBytes<16>(), second.GenerateBytes<16>());
}

TEST(SchedulerTest, CpuTimeDelaysTheOtherTasksOfItsRuntimeOnly) {
  Scheduler scheduler;
  SimRuntime busy(scheduler, {.cpu_costs = {.client_call = {1ms, 1000}}});
  SimRuntime idle(scheduler);
  busy.SetCpuSlowdown(10);
  const TimePoint start_time = scheduler.GetTime();
  const auto charge_call = [&]() -> Task<> {
    busy.ChargeCpu(&CpuCosts::client_call, 2000);
    co_return;
  };
  TaskScope scope(busy);
  const Future<TimePoint> end_time = SpawnFuture(scope, SleepAndGetTime(busy, 5ms));
  scope.Spawn(charge_call());
  EXPECT_EQ(idle.Run(SleepAndGetTime(idle, 29ms)), start_time + 29ms);
  EXPECT_FALSE(end_time.IsReady());
  EXPECT_EQ(idle.Run(end_time.Take()), start_time + 30ms);
  EXPECT_EQ(busy.cpu_time(), 3ms);
}

class NetworkTest : public testing::Test {
 protected:
  NetworkTest() { StartCallee(); }

  void StartCallee() {
    callee_.emplace(network_, runtime_, "callee");
    callee_->SetHandler([this](Cord request) { return Echo(std::move(request)); });
  }

  Task<Cord> Echo(Cord request) {
    ++served_count_;
    co_await Sleep(runtime_, 1s);
    co_return request;
  }

  Task<Result<Cord>> Call() { return caller_.Call("callee", Cord("x"), runtime_.GetTime() + 5s); }

  Scheduler scheduler_;
  SimRuntime runtime_{scheduler_};
  Network network_{scheduler_};
  SimTransport caller_{network_, runtime_, "caller"};
  std::optional<SimTransport> callee_;
  int served_count_ = 0;
};

TEST_F(NetworkTest, OneWayPartitionLosesOnlyTheReply) {
  network_.SetLink("callee", "caller", LinkState::kDropping);
  EXPECT_FALSE(runtime_.Run(Call()).ok());
  EXPECT_EQ(served_count_, 1);
  EXPECT_EQ(scheduler_.GetElapsedTime(), 5s);
  network_.RestoreLinks();
  EXPECT_EQ(*runtime_.Run(Call()), "x");
}

TEST_F(NetworkTest, RefusingLinkFailsWithoutTimeout) {
  network_.SetAllLinks("callee", LinkState::kRefusing);
  EXPECT_FALSE(runtime_.Run(Call()).ok());
  EXPECT_EQ(served_count_, 0);
  EXPECT_LT(scheduler_.GetElapsedTime(), 1ms);
}

TEST_F(NetworkTest, CrashResetsCallsAndFreesTheAddress) {
  TaskScope scope(runtime_);
  const Future<Result<Cord>> reply = SpawnFuture(scope, Call());
  scheduler_.RunFor(10ms);
  StartCallee();
  scheduler_.RunFor(10ms);
  ASSERT_TRUE(reply.IsReady());
  EXPECT_FALSE(reply.Get().ok());
  EXPECT_TRUE(runtime_.Run(Call()).ok());
}

TEST_F(NetworkTest, RetransmittingLinkDeliversAfterItIsRestored) {
  network_.SetLink("caller", "callee", LinkState::kRetransmitting);
  TaskScope scope(runtime_);
  const Future<Result<Cord>> reply = SpawnFuture(scope, Call());
  scheduler_.RunFor(1s);
  EXPECT_EQ(served_count_, 0);
  network_.RestoreLinks();
  EXPECT_EQ(*runtime_.Run(reply.Take()), "x");
}

TEST_F(NetworkTest, MessagesTakeBandwidthAndCountBetweenZones) {
  SimTransport remote(network_, runtime_, "remote", {.zone = "other", .bytes_per_second = 10'000});
  ASSERT_TRUE(
      runtime_.Run(remote.Call("callee", Cord(std::string(20'000, 'x')), kNoDeadline)).ok());
  EXPECT_EQ(scheduler_.GetElapsedTime() / 10ms, 500);
  ASSERT_TRUE(runtime_.Run(Call()).ok());
  EXPECT_EQ(network_.cross_zone_bytes(), 40'000);
}

}  // namespace
}  // namespace deed::sim
