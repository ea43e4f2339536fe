#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <thread>

#include "base/errors.h"
#include "runtime/combinators.h"
#include "runtime/event_loop.h"

namespace deed {
namespace {

Task<int> ReturnValue(int value) { co_return value; }

Task<int> WaitForever(bool& is_cancelled) {
  const absl::Cleanup on_exit = [&] { is_cancelled = true; };
  co_await SleepUntil(kNoDeadline);
  co_return 0;
}

TEST(TaskTest, DeadlineCancelsTheTask) {
  EventLoop loop;
  bool is_cancelled = false;
  const auto result = loop.RunBlocking(
      [&] { return RunWithDeadline(loop, WaitForever(is_cancelled), loop.GetTime() + 1ms); });
  EXPECT_EQ(result, std::nullopt);
  EXPECT_TRUE(is_cancelled);
}

TEST(TaskTest, RaceCancelsTheLoser) {
  EventLoop loop;
  bool is_cancelled = false;
  EXPECT_EQ(loop.RunBlocking([&] { return Race(loop, WaitForever(is_cancelled), ReturnValue(7)); }),
            7);
  EXPECT_TRUE(is_cancelled);
}

TEST(TaskTest, TaskThatEndsBeforeItsInterruptionResumesItsParentOnce) {
  EventLoop loop;
  Condition condition;
  const auto notify_and_return = [&]() -> Task<int> {
    condition.NotifyAll();
    co_return 7;
  };
  loop.RunBlocking([&]() -> Task<> {
    const TimePoint end_time = loop.GetTime() + 5ms;
    EXPECT_EQ(co_await condition.RunUntilNotified(notify_and_return()), 7);
    co_await SleepUntil(end_time);
    EXPECT_GE(loop.GetTime(), end_time);
  });
}

TEST(TaskTest, RunInParallelBoundsConcurrencyAndStopsAtTheFirstError) {
  EventLoop loop;
  int running_count = 0;
  int max_running_count = 0;
  size_t started_count = 0;
  const Status status = loop.RunBlocking([&] {
    return RunInParallel(loop, 100, 4, [&](size_t index) -> Task<Status> {
      ++started_count;
      max_running_count = std::max(max_running_count, ++running_count);
      co_await Sleep(loop, 1ms);
      --running_count;
      co_return index == 10 ? MakeError(StatusCode::kCorrupt, "index 10") : Status();
    });
  });
  EXPECT_EQ(status.message(), "index 10");
  EXPECT_EQ(max_running_count, 4);
  EXPECT_LE(started_count, 14);
}

TEST(TaskTest, RunOnWorkerUsesAnotherThread) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    const auto worker_id = co_await RunOnWorker(loop, [] { return std::this_thread::get_id(); });
    EXPECT_NE(worker_id, std::this_thread::get_id());
  });
}

TEST(TaskTest, CancelledWaiterIsNotResumedAfterNotification) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    Condition condition;
    bool is_resumed = false;
    const auto wait = [&]() -> Task<> { is_resumed = co_await condition.Wait(); };
    TaskScope scope(loop);
    scope.Spawn(wait());
    co_await Sleep(loop, 0ms);
    EXPECT_TRUE(condition.HasWaiters());
    condition.NotifyAll();
    scope.CancelAll();
    co_await Sleep(loop, 0ms);
    EXPECT_FALSE(is_resumed);
  });
}

TEST(TaskTest, SynchronousAwaitsDoNotGrowTheStack) {
  EventLoop loop;
  const int sum = loop.RunBlocking([]() -> Task<int> {
    int total = 0;
    for (int count = 0; count < 1'000'000; ++count) {
      total += co_await ReturnValue(1);
    }
    co_return total;
  });
  EXPECT_EQ(sum, 1'000'000);
}

TEST(TaskTest, CancellationDestroysTheArgumentsOfAnUnstartedTask) {
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    const auto argument = std::make_shared<int>(0);
    TaskScope scope(loop);
    scope.Spawn([](std::shared_ptr<int> value) -> Task<> {
      ++*value;
      co_return;
    }(argument));
    scope.CancelAll();
    EXPECT_TRUE(co_await scope.Join());
    EXPECT_EQ(argument.use_count(), 1);
    EXPECT_EQ(*argument, 0);
  });
}

TEST(TaskTest, LoopDestructionWaitsForTheWorkOfACancelledTask) {
  std::promise<void> was_cancelled;
  bool is_finished = false;
  {
    EventLoop loop;
    const auto work = [&] {
      was_cancelled.get_future().wait();
      return is_finished = true;
    };
    EXPECT_EQ(loop.RunBlocking([&] {
      return Race(loop, RunOnWorker(loop, work), []() -> Task<bool> { co_return false; }());
    }),
              false);
    was_cancelled.set_value();
  }
  EXPECT_TRUE(is_finished);
}

TEST(TaskTest, BusyTaskDoesNotStarveTimers) {
  EventLoop loop;
  const auto spin = []() -> Task<int> {
    while (true) {
      co_await SleepUntil(TimePoint::min());
    }
  };
  EXPECT_EQ(loop.RunBlocking([&] { return RunWithDeadline(loop, spin(), loop.GetTime() + 5ms); }),
            std::nullopt);
}

TEST(CountersTest, CountsANameThatWasRegisteredLater) {
  Counters counters;
  counters.Add(RegisterCounter("test.registered_later"), 2);
  EXPECT_EQ(counters.GetAll().at("test.registered_later"), 2);
}

}  // namespace
}  // namespace deed
