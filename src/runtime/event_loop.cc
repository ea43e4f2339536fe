#include "runtime/event_loop.h"

#include <sys/random.h>

#include <algorithm>
#include <bit>
#include <cerrno>
#include <mutex>
#include <random>
#include <stdexcept>
#include <thread>
#include <vector>

#include "base/errors.h"
#include "base/logging.h"
#include "runtime/poller.h"
#include "runtime/worker_pool.h"

namespace deed {

struct EventLoop::State {
  WorkerPool& GetWorkers(WorkerKind kind) { return workers.at(std::to_underlying(kind)); }

  Poller poller;
  TimePoint wakeup_time = kNoDeadline;
  bool is_stopped = false;
  std::mutex mutex;
  std::vector<std::move_only_function<void()>> posted_functions;  // Guarded by `mutex`.
  std::array<WorkerPool, 3> workers = {
      WorkerPool(std::clamp(std::thread::hardware_concurrency(), 2U, 8U), /*idle_timeout=*/1s),
      WorkerPool(kDefaultTransferThreadCount, /*idle_timeout=*/5s),
      WorkerPool(/*max_thread_count=*/4, /*idle_timeout=*/1s)};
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
  state_->thread = std::thread([this] { Run(); });
}

EventLoop::~EventLoop() {
  Post([this] {
    blocking_tasks_.CancelAll();
    std::ranges::for_each(state_->workers, &WorkerPool::Join);
    state_->is_stopped = true;
  });
  state_->thread.join();
}

TimePoint EventLoop::GetTime() { return std::chrono::steady_clock::now(); }

TimePoint EventLoop::GetRawTime() {
  timespec time{};
  DEED_CHECK(clock_gettime(CLOCK_MONOTONIC_RAW, &time) == 0);
  return TimePoint(std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec));
}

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
  OffloadTo(WorkerKind::kCompute, std::move(work), std::move(on_done));
}

void EventLoop::OffloadTo(WorkerKind kind, std::move_only_function<void()> work,
                          std::move_only_function<void()> on_done) {
  WorkerPool& workers = state_->GetWorkers(kind);
  workers.Post([this, work = std::move(work), on_done = std::move(on_done)]() mutable {
    work();
    work = nullptr;
    Post(std::move(on_done));
  });
}

void EventLoop::SetTransferThreadCount(size_t thread_count) {
  state_->GetWorkers(WorkerKind::kTransfer).SetMaxThreadCount(thread_count);
}

void EventLoop::SetComputeThreadCount(size_t thread_count) {
  state_->GetWorkers(WorkerKind::kCompute).SetMaxThreadCount(thread_count);
}

// Interrupts under the lock, because the function may end the wait of a thread that then destroys
// the loop.
void EventLoop::Post(std::move_only_function<void()> function) {
  const std::scoped_lock lock(state_->mutex);
  state_->posted_functions.push_back(std::move(function));
  if (state_->posted_functions.size() == 1) {
    state_->poller.Interrupt();
  }
}

std::shared_ptr<RuntimeHandle> EventLoop::CreateHandle() {
  return std::make_shared<RuntimeHandle>(std::bind_front(&EventLoop::Post, this));
}

Poller& EventLoop::GetPoller() { return state_->poller; }

void EventLoop::Run() {
  for (TimePoint now = GetTime(); !state_->is_stopped;) {
    const TimePoint wakeup_time = state_->wakeup_time;
    state_->poller.Poll(std::max(wakeup_time, now) - now);
    const TimePoint start_time = GetTime();
    if (now < wakeup_time && wakeup_time <= start_time) {
      RecordStage<"loop.wakeup_delay">(start_time - wakeup_time);
    }
    RunPostedFunctions();
    if (state_->wakeup_time <= start_time && !state_->is_stopped) {
      state_->wakeup_time = kNoDeadline;
      RunDueWaiters();
    }
    now = GetTime();
    RecordStage<"loop.iteration">(now - start_time);
  }
}

void EventLoop::RunPostedFunctions() {
  std::vector<std::move_only_function<void()>> functions;
  {
    const std::scoped_lock lock(state_->mutex);
    functions.swap(state_->posted_functions);
  }
  for (std::move_only_function<void()>& function : functions) {
    std::exchange(function, nullptr)();
  }
}

void EventLoop::RequestWakeup(TimePoint time) { state_->wakeup_time = time; }

}  // namespace deed
