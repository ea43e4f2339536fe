#include "runtime/event_loop.h"

#include <openssl/rand.h>

#include <algorithm>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <mutex>
#include <thread>

#include "base/errors.h"
#include "runtime/worker_pool.h"

namespace deed {

namespace asio = boost::asio;

struct EventLoop::State {
  asio::io_context io_context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  asio::steady_timer timer{io_context};
  TimePoint timer_expiry = kNoDeadline;
  WorkerPool workers{std::clamp(std::thread::hardware_concurrency(), 2U, 8U), /*idle_timeout=*/1s};
  // A call of RAND_bytes costs as much as 2 KiB of its output.
  std::mutex random_mutex;
  std::array<uint8_t, 2048> random_bytes{};
  std::span<uint8_t> unused_random_bytes;
  std::thread thread;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  state_->thread = std::thread([this] { state_->io_context.run(); });
}

EventLoop::~EventLoop() {
  Post([this] {
    blocking_tasks_.CancelAll();
    state_->workers.Join();
    state_->io_context.stop();
  });
  state_->thread.join();
}

TimePoint EventLoop::GetTime() { return std::chrono::steady_clock::now(); }

uint64_t EventLoop::GetWallTimeMs() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

void EventLoop::FillRandom(std::span<uint8_t> output) {
  const std::scoped_lock lock(state_->random_mutex);
  std::span<uint8_t>& unused = state_->unused_random_bytes;
  while (!output.empty()) {
    if (unused.empty()) {
      unused = state_->random_bytes;
      DEED_CHECK(RAND_bytes(unused.data(), static_cast<int>(unused.size())) == 1);
    }
    const size_t count = std::min(output.size(), unused.size());
    std::ranges::copy(unused.first(count), output.begin());
    output = output.subspan(count);
    unused = unused.subspan(count);
  }
}

void EventLoop::Offload(std::move_only_function<void()> work,
                        std::move_only_function<void()> on_done) {
  state_->workers.Post([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    work();
    work = nullptr;
    Post(std::move(on_done));
  });
}

void EventLoop::Post(std::move_only_function<void()> function) {
  asio::post(state_->io_context, std::move(function));
}

asio::io_context& EventLoop::GetIoContext() { return state_->io_context; }

void EventLoop::RequestWakeup(TimePoint time) {
  if (time == TimePoint::min()) {
    asio::post(state_->io_context, [this] { RunDueWaiters(); });
    return;
  }
  // An early wakeup is harmless, and moving the timer costs a system call.
  if (time >= state_->timer_expiry) {
    return;
  }
  state_->timer_expiry = time;
  state_->timer.expires_at(time);
  state_->timer.async_wait([this](boost::system::error_code error) {
    if (!error) {
      state_->timer_expiry = kNoDeadline;
      RunDueWaiters();
    }
  });
}

}  // namespace deed
