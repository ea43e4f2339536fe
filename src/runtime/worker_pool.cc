#include "runtime/worker_pool.h"

#include <algorithm>
#include <system_error>
#include <utility>

#include "base/logging.h"

namespace deed {

void WorkerPool::Post(std::move_only_function<void()> job) {
  std::unique_lock lock(mutex_);
  if (is_joining_) {
    return;
  }
  jobs_.push_back(std::move(job));
  if (!idle_workers_.empty()) {
    Worker& worker = *idle_workers_.back();
    idle_workers_.pop_back();
    worker.is_idle = false;
    lock.unlock();
    worker.wakeup.notify_one();
    return;
  }
  const auto ended = std::ranges::find_if(workers_, &Worker::is_ended);
  if (ended == workers_.end() && workers_.size() >= max_thread_count_) {
    return;
  }
  Worker& worker = ended != workers_.end() ? *ended : workers_.emplace_back();
  worker.is_ended = false;
  lock.unlock();
  if (worker.thread.joinable()) {
    worker.thread.join();
  }
  StartWorker(worker);
}

void WorkerPool::Join() {
  {
    const std::scoped_lock lock(mutex_);
    is_joining_ = true;
  }
  for (Worker& worker : workers_) {
    worker.wakeup.notify_one();
    if (worker.thread.joinable()) {
      worker.thread.join();
    }
  }
}

void WorkerPool::StartWorker(Worker& worker) {
  try {
    worker.thread = std::thread([this, &worker] { RunWorker(worker); });
  } catch (const std::system_error& error) {
    if (warnings_.ShouldLog(std::chrono::steady_clock::now())) {
      GetLogger().warn("cannot start a worker thread: {}; existing threads run its jobs",
                       error.what());
    }
    std::unique_lock lock(mutex_);
    worker.is_ended = true;
    if (std::ranges::all_of(workers_, &Worker::is_ended)) {
      RunJobs(lock);
    }
  }
}

void WorkerPool::RunJobs(std::unique_lock<std::mutex>& lock) {
  while (!jobs_.empty()) {
    std::move_only_function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
  }
}

void WorkerPool::RunWorker(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (!worker.is_idle) {
    RunJobs(lock);
    worker.is_idle = true;
    idle_workers_.push_back(&worker);
    worker.wakeup.wait_for(lock, idle_timeout_, [&] { return !worker.is_idle || is_joining_; });
  }
  std::erase(idle_workers_, &worker);
  worker.is_idle = false;
  worker.is_ended = true;
}

}  // namespace deed
