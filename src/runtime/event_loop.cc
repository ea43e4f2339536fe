#include "runtime/event_loop.h"

#include <sched.h>
#include <sys/random.h>

#include <algorithm>
#include <atomic>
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
namespace {

// Reading the CPU time of a thread is a system call.
constexpr Duration kWorkerSampleInterval = 5ms;
constexpr Duration kMinUnsortedTimeout = 900ms;
constexpr size_t kIoJobsPerThread = 16;

bool HasSeveralCores() {
  cpu_set_t cores;
  return sched_getaffinity(/*pid=*/0, sizeof(cores), &cores) != 0 || CPU_COUNT(&cores) > 1;
}

Duration ReadClock(clockid_t clock) {
  timespec time{};
  DEED_CHECK(clock_gettime(clock, &time) == 0);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

}  // namespace

struct EventLoop::State {
  WorkerPool& GetWorkers(WorkerKind kind) { return workers.at(std::to_underlying(kind)); }

  // Requires `mutex`. Returns true if the caller must interrupt the poller.
  bool Enqueue(WorkerPool::Job function) {
    posted_functions.push_back(std::move(function));
    return std::exchange(is_waiting, false);
  }

  // Runs on a worker. The loop outlives its workers, so the system call needs no lock.
  void FinishJob(WorkerKind kind, WorkerPool::Job on_done) {
    if (kind == WorkerKind::kIo || kind == WorkerKind::kTransfer) {
      RecordWorkerCpuTime();
    }
    std::unique_lock lock(mutex);
    if (Enqueue(std::move(on_done))) {
      lock.unlock();
      poller.Interrupt();
    }
  }

  void RecordWorkerCpuTime() {
    thread_local TimePoint sample_time;
    thread_local Duration recorded_time{};
    if (const TimePoint now = std::chrono::steady_clock::now();
        now >= sample_time + kWorkerSampleInterval) {
      sample_time = now;
      const Duration time = ReadClock(CLOCK_THREAD_CPUTIME_ID);
      io_cpu_time_ns += (time - std::exchange(recorded_time, time)).count();
    }
  }

  Poller poller;
  TimePoint wakeup_time = kNoDeadline;
  TimePoint iteration_start_time;
  boost::intrusive::list<
      Waiter,
      boost::intrusive::member_hook<Waiter, decltype(Waiter::unsorted_timer_hook),
                                    &Waiter::unsorted_timer_hook>,
      VariableTimeSize>
      unsorted_timers;
  TimePoint sort_time = kNoDeadline;  // No unsorted timer has an earlier deadline.
  bool is_stopped = false;
  std::vector<WorkerPool::Job> unposted_io_jobs;
  std::vector<WorkerPool::Job> running_functions;
  std::mt19937_64 generator;
  std::atomic<int64_t> io_cpu_time_ns = 0;
  std::mutex mutex;  // Guards the next two members.
  std::vector<WorkerPool::Job> posted_functions;
  bool is_waiting = false;
  std::array<WorkerPool, 5> workers = {
      WorkerPool(std::clamp(std::thread::hardware_concurrency(), 2U, 8U), /*idle_timeout=*/1s),
      WorkerPool(IoOptions().thread_count, /*idle_timeout=*/5s),
      WorkerPool(IoOptions().thread_count, /*idle_timeout=*/5s),
      WorkerPool(/*max_thread_count=*/4, /*idle_timeout=*/1s),
      WorkerPool(IoOptions().thread_count, /*idle_timeout=*/5s, kIoJobsPerThread)};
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
  SetIoOptions({});
  state_->thread = std::thread([this] { Run(); });
}

EventLoop::~EventLoop() {
  Post([this] {
    blocking_tasks_.CancelAll();
    FlushIoJobs();
    std::ranges::for_each(state_->workers, &WorkerPool::Join);
    state_->is_stopped = true;
  });
  state_->thread.join();
}

TimePoint EventLoop::GetTime() { return std::chrono::steady_clock::now(); }

TimePoint EventLoop::GetRawTime() { return TimePoint(ReadClock(CLOCK_MONOTONIC_RAW)); }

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

// Nearly every long timer is a timeout that is cancelled. It enters the tree, whose nodes are in
// the cold frames of other Tasks, only when the first such timer may be due.
void EventLoop::StartTimer(Waiter& waiter) {
  if (waiter.deadline < state_->iteration_start_time + kMinUnsortedTimeout) {
    Runtime::StartTimer(waiter);
    return;
  }
  state_->unsorted_timers.push_back(waiter);
  state_->sort_time = std::min(state_->sort_time, waiter.deadline);
}

void EventLoop::SortTimers() {
  state_->sort_time = kNoDeadline;
  state_->unsorted_timers.clear_and_dispose([this](Waiter* timer) { Runtime::StartTimer(*timer); });
}

void EventLoop::Offload(std::move_only_function<void()> work,
                        std::move_only_function<void()> on_done) {
  OffloadTo(WorkerKind::kCompute, std::move(work), std::move(on_done));
}

void EventLoop::OffloadTo(WorkerKind kind, std::move_only_function<void()> work,
                          std::move_only_function<void()> on_done) {
  auto job = [&state = *state_, kind, work = std::move(work),
              on_done = std::move(on_done)]() mutable {
    std::exchange(work, nullptr)();
    state.FinishJob(kind, std::move(on_done));
  };
  if (kind == WorkerKind::kCompute || kind == WorkerKind::kTransfer) {
    load_.RecordJob();
  }
  if (kind != WorkerKind::kIo) {
    state_->GetWorkers(kind).Post(std::move(job));
    return;
  }
  state_->unposted_io_jobs.emplace_back(std::move(job));
  if (state_->unposted_io_jobs.size() == kIoJobsPerThread) {
    FlushIoJobs();
  }
}

void EventLoop::FlushIoJobs() {
  if (!state_->unposted_io_jobs.empty()) {
    Count<"net.io_jobs">(state_->unposted_io_jobs.size());
    state_->GetWorkers(WorkerKind::kIo).PostAll(state_->unposted_io_jobs);
    state_->unposted_io_jobs.clear();
  }
}

void EventLoop::SetIoOptions(const IoOptions& options) {
  for (const WorkerKind kind : {WorkerKind::kHandshake, WorkerKind::kTransfer, WorkerKind::kIo}) {
    state_->GetWorkers(kind).SetMaxThreadCount(options.thread_count);
  }
  IoOptions load_options = options;
  if (options.busy_percent > 0 && !HasSeveralCores()) {
    load_options.busy_percent = UINT32_MAX;
  }
  load_.SetOptions(load_options);
}

void EventLoop::SetComputeThreadCount(size_t thread_count) {
  state_->GetWorkers(WorkerKind::kCompute).SetMaxThreadCount(thread_count);
}

// Interrupts under the lock, because the function may end the wait of a thread that then destroys
// the loop.
void EventLoop::Post(std::move_only_function<void()> function) {
  const std::scoped_lock lock(state_->mutex);
  if (state_->Enqueue(std::move(function))) {
    state_->poller.Interrupt();
  }
}

std::shared_ptr<RuntimeHandle> EventLoop::CreateHandle() {
  return std::make_shared<RuntimeHandle>(std::bind_front(&EventLoop::Post, this));
}

Poller& EventLoop::GetPoller() { return state_->poller; }

void EventLoop::Run() {
  for (TimePoint now = GetTime(); !state_->is_stopped;) {
    const TimePoint start_time =
        WaitForBatch(now, std::min(state_->wakeup_time, state_->sort_time));
    state_->iteration_start_time = start_time;
    if (state_->sort_time <= start_time) {
      SortTimers();
    }
    if (load_.IsUpdateDue(start_time)) {
      load_.Update(start_time,
                   ReadClock(CLOCK_THREAD_CPUTIME_ID) + Duration(state_->io_cpu_time_ns.load()));
    }
    RunPostedFunctions();
    if (state_->wakeup_time <= start_time && !state_->is_stopped) {
      state_->wakeup_time = kNoDeadline;
      RunDueWaiters();
    }
    FlushIoJobs();
    now = GetTime();
    RecordStage<"loop.iteration">(now - start_time);
  }
}

// Returns the time at which the wait has ended.
TimePoint EventLoop::WaitForBatch(TimePoint now, TimePoint wakeup_time) {
  const TimePoint batch_time = state_->iteration_start_time + load_.batch_interval();
  const bool is_batch = now < std::min(batch_time, wakeup_time);
  if (is_batch) {
    Count<"loop.batches">();
    std::this_thread::sleep_until(batch_time);
    now = GetTime();
    RecordWakeup(batch_time, now);
  }
  const size_t event_count = WaitForEvents(std::max(wakeup_time, now) - now);
  const TimePoint end_time = GetTime();
  if (is_batch) {
    load_.RecordBatch(event_count);
  }
  if (now < wakeup_time && wakeup_time <= end_time) {
    RecordWakeup(wakeup_time, end_time);
  }
  return end_time;
}

void EventLoop::RecordWakeup(TimePoint due_time, TimePoint now) {
  RecordStage<"loop.wakeup_delay">(now - due_time);
  load_.RecordWakeupDelay(now - due_time);
}

size_t EventLoop::WaitForEvents(Duration timeout) {
  if (timeout > Duration::zero()) {
    const std::scoped_lock lock(state_->mutex);
    state_->is_waiting = state_->posted_functions.empty();
    timeout = state_->is_waiting ? timeout : Duration::zero();
  }
  return state_->poller.Poll(timeout);
}

void EventLoop::RunPostedFunctions() {
  {
    const std::scoped_lock lock(state_->mutex);
    state_->is_waiting = false;
    state_->running_functions.swap(state_->posted_functions);
  }
  for (WorkerPool::Job& function : state_->running_functions) {
    std::exchange(function, nullptr)();
  }
  state_->running_functions.clear();
}

void EventLoop::RequestWakeup(TimePoint time) { state_->wakeup_time = time; }

}  // namespace deed
