#include "peer/call_window.h"

#include <deque>

#include "tests/node/cluster_fixture.h"

namespace deed {
namespace {

using ::testing::ElementsAre;

// The window is full with 10 slots.
class CallWindowTest : public ::testing::Test {
 public:
  CallWindowTest() {
    for (int count = 0; count < 20; ++count) {
      slots.emplace_back(window, runtime.GetTime());
    }
    while (slots.size() > 10) {
      slots.front().RecordRejection();
      slots.pop_front();
    }
  }

  Task<> TakeSlot(int id, Duration timeout) {
    if (co_await window.WaitForSlot(runtime.GetTime() + timeout)) {
      slots.emplace_back(window, runtime.GetTime());
      admitted_ids.push_back(id);
    }
  }

  sim::Scheduler scheduler{1};
  sim::SimRuntime runtime{scheduler};
  CallWindow window;
  std::deque<CallWindow::Slot> slots;
  std::vector<int> admitted_ids;
  TaskScope tasks{runtime};
};

TEST_F(CallWindowTest, ConcurrentRejectionsHalveTheWindowOnce) {
  EXPECT_TRUE(window.IsFull());
  slots.pop_front();
  EXPECT_FALSE(window.IsFull());
}

TEST_F(CallWindowTest, RepliesWidenTheWindow) {
  for (int count = 0; count < 4; ++count) {
    EXPECT_TRUE(window.IsFull());
    slots.front().RecordReply();
  }
  EXPECT_FALSE(window.IsFull());
}

TEST_F(CallWindowTest, NewestWaiterThatHasNotTimedOutGoesFirst) {
  tasks.Spawn(TakeSlot(1, 10s));
  tasks.Spawn(TakeSlot(2, 10s));
  tasks.Spawn(TakeSlot(3, 1s));
  scheduler.RunFor(2s);
  slots.pop_front();
  scheduler.RunFor(1s);
  EXPECT_THAT(admitted_ids, ElementsAre(2));
  slots.pop_front();
  scheduler.RunFor(1s);
  EXPECT_THAT(admitted_ids, ElementsAre(2, 1));
}

TEST_F(CallWindowTest, CancelledWaiterPassesItsSlotOn) {
  tasks.Spawn(TakeSlot(1, 10s));
  TaskScope cancelled_tasks(runtime);
  cancelled_tasks.Spawn(TakeSlot(2, 10s));
  scheduler.RunFor(1s);
  slots.pop_front();
  cancelled_tasks.CancelAll();
  scheduler.RunFor(1s);
  EXPECT_THAT(admitted_ids, ElementsAre(1));
}

}  // namespace
}  // namespace deed
