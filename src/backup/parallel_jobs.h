#pragma once

#include <cstddef>
#include <functional>
#include <tuple>

#include "deed/status.h"
#include "runtime/combinators.h"

namespace deed {

// Like RunInParallel, but the first error only keeps further jobs from starting. The running ones
// finish, so a failed run leaves no transaction in flight.
inline Task<Status> RunParallelJobs(Runtime& runtime, size_t job_count, size_t concurrency,
                                    std::function<Task<Status>(size_t)> job) {
  Status error;
  std::ignore =
      co_await RunInParallel(runtime, job_count, concurrency, [&](size_t index) -> Task<Status> {
        if (error.ok()) {
          const Status status = co_await job(index);
          error = error.ok() ? status : error;
        }
        co_return Status();
      });
  co_return error;
}

}  // namespace deed
