#include "runtime/runtime_link.h"

#include <gtest/gtest.h>

#include <memory>
#include <thread>

#include "runtime/combinators.h"
#include "runtime/event_loop.h"

namespace deed {
namespace {

class RuntimeLinkTest : public testing::Test {
 protected:
  static RuntimeLink::Endpoint CreateEndpoint(EventLoop& loop) {
    return {loop, loop.Invoke([&] { return loop.CreateHandle(); })};
  }

  EventLoop caller_;
  EventLoop target_;
  const RuntimeLink link_{CreateEndpoint(caller_), CreateEndpoint(target_)};
};

TEST_F(RuntimeLinkTest, TaskRunsOnTheThreadOfTheTarget) {
  const auto get_thread_id = []() -> Task<std::thread::id> {
    co_return std::this_thread::get_id();
  };
  EXPECT_EQ(caller_.RunBlocking([&] { return link_.Run(get_thread_id); }),
            target_.RunBlocking(get_thread_id));
}

TEST_F(RuntimeLinkTest, CancellationReachesTheTarget) {
  const auto captured_value = std::make_shared<int>(1);
  const auto wait_forever = [captured_value]() -> Task<int> {
    co_await SleepUntil(kNoDeadline);
    co_return *captured_value;
  };
  EXPECT_FALSE(caller_.RunBlocking(
      [&] { return RunWithDeadline(caller_, link_.Run(wait_forever), caller_.GetTime() + 1ms); }));
  EXPECT_EQ(target_.Invoke([&] { return captured_value.use_count(); }), 2);
}

}  // namespace
}  // namespace deed
