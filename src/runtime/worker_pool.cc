#include "runtime/worker_pool.h"

#include <algorithm>
#include <iterator>
#include <system_error>
#include <utility>

#include "base/logging.h"

namespace deed {

void WorkerPool::PostAll(std::span<Job> jobs) {
  std::unique_lock lock(mutex_);
  if (is_joining_) {
    return;
  }
  std::ranges::move(jobs, std::back_inserter(jobs_));
  unfinished_job_count_ += jobs.size();
  const size_t required_count = std::min(
      (unfinished_job_count_ + jobs_per_thread_ - 1) / jobs_per_thread_, max_thread_count_);
  for (size_t count = active_worker_count_; count < required_count; ++count) {
    if (!lock.owns_lock()) {
      lock.lock();
    }
    ActivateWorker(lock);
  }
}

// Wakes or starts a thread, and releases `lock`.
void WorkerPool::ActivateWorker(std::unique_lock<std::mutex>& lock) {
  ++active_worker_count_;
  if (!idle_workers_.empty()) {
    Worker& worker = *idle_workers_.back();
    idle_workers_.pop_back();
    worker.is_idle = false;
    lock.unlock();
    worker.wakeup.notify_one();
    return;
  }
  const auto ended = std::ranges::find_if(workers_, &Worker::is_ended);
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
    if (--active_worker_count_ == 0) {
      RunJobs(lock);
    }
  }
}

void WorkerPool::RunJobs(std::unique_lock<std::mutex>& lock) {
  while (!jobs_.empty()) {
    Job job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    --unfinished_job_count_;
  }
}

void WorkerPool::RunWorker(Worker& worker) {
  std::unique_lock lock(mutex_);
  while (!worker.is_idle) {
    RunJobs(lock);
    worker.is_idle = true;
    --active_worker_count_;
    idle_workers_.push_back(&worker);
    worker.wakeup.wait_for(lock, idle_timeout_, [&] { return !worker.is_idle || is_joining_; });
  }
  std::erase(idle_workers_, &worker);
  worker.is_idle = false;
  worker.is_ended = true;
}

}  // namespace deed
