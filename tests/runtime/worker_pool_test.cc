#include "runtime/worker_pool.h"

#include <gtest/gtest.h>

#include <atomic>
#include <future>
#include <latch>

namespace deed {
namespace {

using std::chrono_literals::operator""h;
using std::chrono_literals::operator""ns;

TEST(WorkerPoolTest, RunsAsManyJobsAtOnceAsItHasThreads) {
  std::latch all_started(4);
  WorkerPool pool(4, 1h);
  for (int index = 0; index < 4; ++index) {
    pool.Post([&] { all_started.arrive_and_wait(); });
  }
  pool.Join();
  EXPECT_TRUE(all_started.try_wait());
}

TEST(WorkerPoolTest, RunsEveryJobWhileItsThreadsEndAndRestart) {
  std::atomic<int> run_count = 0;
  WorkerPool pool(2, 0ns);
  for (int index = 0; index < 2000; ++index) {
    pool.Post([&] { ++run_count; });
  }
  pool.Join();
  EXPECT_EQ(run_count, 2000);
}

TEST(WorkerPoolTest, IdleThreadEnds) {
  std::promise<void> promise;
  std::future<void> thread_exit = promise.get_future();
  WorkerPool pool(1, 1ns);
  pool.Post([&] { promise.set_value_at_thread_exit(); });
  EXPECT_EQ(thread_exit.wait_for(1h), std::future_status::ready);
}

}  // namespace
}  // namespace deed
