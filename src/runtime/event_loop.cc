#include "runtime/event_loop.h"

#include <sys/random.h>

#include <algorithm>
#include <bit>
#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <cerrno>
#include <random>
#include <stdexcept>
#include <thread>

#include "base/errors.h"
#include "base/logging.h"
#include "runtime/worker_pool.h"

namespace deed {

namespace asio = boost::asio;

struct EventLoop::State {
  asio::io_context io_context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{io_context.get_executor()};
  asio::steady_timer timer{io_context};
  TimePoint timer_expiry = kNoDeadline;
  WorkerPool workers{std::clamp(std::thread::hardware_concurrency(), 2U, 8U), /*idle_timeout=*/1s};
  std::mt19937_64 generator;
  std::thread thread;
};

Result<std::unique_ptr<EventLoop>> EventLoop::Create() {
  try {
    return std::make_unique<EventLoop>();
  } catch (const std::runtime_error& exception) {
    Status error = MakeError(StatusCode::kOverloaded,
                             "cannot create the thread or the descriptors of an event loop: {}",
                             exception.what());
    GetLogger().warn("{}", error.message());
    return error;
  }
}

EventLoop::EventLoop() : state_(std::make_unique<State>()) {
  state_->generator.seed(std::bit_cast<uint64_t>(GenerateBytes<8>()));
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
  while (!output.empty()) {
    const ssize_t size = getrandom(output.data(), output.size(), /*flags=*/0);
    DEED_CHECK(size > 0 || errno == EINTR);
    output = output.subspan(std::max<ssize_t>(size, 0));
  }
}

uint64_t EventLoop::GenerateBelow(uint64_t bound) { return state_->generator() % bound; }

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

std::shared_ptr<RuntimeHandle> EventLoop::CreateHandle() {
  return std::make_shared<RuntimeHandle>(std::bind_front(&EventLoop::Post, this));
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
