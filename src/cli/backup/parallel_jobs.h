#pragma once

#include <chrono>
#include <cstddef>
#include <functional>
#include <mutex>

#include "deed/status.h"
#include "runtime/worker_pool.h"

namespace deed {

// Calls `job` for each index below `job_count`, on up to `thread_count` threads. Returns the first
// error, after which no further job starts.
inline Status RunParallelJobs(size_t job_count, size_t thread_count,
                              const std::function<Status(size_t)>& job) {
  std::mutex mutex;
  Status error;
  WorkerPool workers(thread_count, std::chrono::seconds(10));
  for (size_t index = 0; index < job_count; ++index) {
    workers.Post([&, index] {
      std::unique_lock lock(mutex);
      if (error.ok()) {
        lock.unlock();
        const Status status = job(index);
        lock.lock();
        error = error.ok() ? status : error;
      }
    });
  }
  workers.Join();
  return error;
}

}  // namespace deed
