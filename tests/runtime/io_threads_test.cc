#include <gtest/gtest.h>

#include <thread>

#include "runtime/event_loop.h"

namespace deed {
namespace {

Task<bool> IsIoStepOffloaded(EventLoop& loop) {
  const std::thread::id loop_thread = std::this_thread::get_id();
  co_return co_await loop.RunIoStep([] { return std::this_thread::get_id(); }) != loop_thread;
}

TEST(IoThreadsTest, AreUsedOnlyWhileTheLoopIsBusy) {
  if (std::thread::hardware_concurrency() < 2) {
    GTEST_SKIP() << "I/O threads need two cores";
  }
  EventLoop loop;
  loop.RunBlocking([&]() -> Task<> {
    loop.SetIoOptions({.busy_percent = 5});
    EXPECT_FALSE(co_await IsIoStepOffloaded(loop));
    const TimePoint deadline = loop.GetTime() + 2min;
    while (!loop.is_busy() && loop.GetTime() < deadline) {
      co_await Sleep(loop, Duration::zero());
    }
    EXPECT_TRUE(co_await IsIoStepOffloaded(loop));
    while (loop.is_busy() && loop.GetTime() < deadline) {
      co_await Sleep(loop, 100ms);
    }
    EXPECT_FALSE(co_await IsIoStepOffloaded(loop));
  });
}

}  // namespace
}  // namespace deed
