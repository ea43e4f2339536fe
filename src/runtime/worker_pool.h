#pragma once

#include <chrono>
#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <list>
#include <mutex>
#include <span>
#include <thread>
#include <vector>

#include "base/log_throttle.h"

namespace deed {

// Runs jobs on as few threads as the load needs. Allocators keep freed memory for the thread that
// allocated it until that thread ends, so a job goes to the most recently used thread, and an idle
// thread ends. Asio's pool would spread the jobs over all its threads. See journal/memory.md.
class WorkerPool {
 public:
  using Job = std::move_only_function<void()>;

  // The pool wakes one thread for each `jobs_per_thread` unfinished jobs. A value above 1 is for
  // jobs that take about as long as a wake-up, and that never block.
  WorkerPool(size_t max_thread_count, std::chrono::nanoseconds idle_timeout,
             size_t jobs_per_thread = 1)
      : max_thread_count_(max_thread_count),
        idle_timeout_(idle_timeout),
        jobs_per_thread_(jobs_per_thread) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;
  ~WorkerPool() { Join(); }

  // Jobs start in this order. Post and Join must be called from one thread. If the pool has no
  // thread and the system refuses one, Post runs `job` itself.
  void Post(Job job) { PostAll({&job, 1}); }
  // Like Post for each of `jobs`, from which it moves.
  void PostAll(std::span<Job> jobs);

  // Call it from the thread that calls Post. It ends no running thread.
  void SetMaxThreadCount(size_t thread_count) { max_thread_count_ = thread_count; }

  // Waits for all jobs and ends all threads. Later jobs are destroyed without being run.
  void Join();

 private:
  struct Worker {
    std::thread thread;
    std::condition_variable wakeup;
    bool is_idle = false;
    bool is_ended = false;
  };

  void ActivateWorker(std::unique_lock<std::mutex>& lock);
  void StartWorker(Worker& worker);
  void RunWorker(Worker& worker);
  void RunJobs(std::unique_lock<std::mutex>& lock);

  size_t max_thread_count_;
  const std::chrono::nanoseconds idle_timeout_;
  const size_t jobs_per_thread_;
  std::mutex mutex_;
  std::deque<Job> jobs_;
  size_t unfinished_job_count_ = 0;
  size_t active_worker_count_ = 0;  // Neither idle nor ended.
  std::list<Worker> workers_;
  std::vector<Worker*> idle_workers_;  // The most recently used one is last.
  bool is_joining_ = false;
  LogThrottle warnings_;
};

}  // namespace deed
