#include "runtime/combinators.h"

#include <algorithm>

#include "base/errors.h"

namespace deed {

Task<Status> RunInParallel(Runtime& runtime, size_t count, size_t concurrency,
                           std::function<Task<Status>(size_t)> function) {
  DEED_CHECK(concurrency > 0 || count == 0);
  if (count == 0) {
    co_return Status();
  }
  size_t next_index = 0;
  size_t success_count = 0;
  const Future<Status> result;
  const auto run_calls = [&]() -> Task<> {
    while (next_index < count && !result.IsReady()) {
      Status status = co_await function(next_index++);
      if (!status.ok() || ++success_count == count) {
        result.Set(std::move(status));
      }
    }
  };
  TaskScope scope(runtime);
  while (scope.size() < std::min(count, concurrency)) {
    scope.Spawn(run_calls());
  }
  co_return co_await result.Take();
}

}  // namespace deed
