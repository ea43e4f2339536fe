#pragma once

#include <chrono>
#include <type_traits>

#include "base/errors.h"
#include "runtime/backoff.h"
#include "runtime/timeout.h"

namespace deed {

// Repeats the Task of `create_try`, which returns a Status or a Result, after an error that a new
// try may avoid. That includes kCorrupt, since a reply may be damaged and not the object. `timeout`
// bounds the repetitions after kOverloaded.
template <typename CreateTry>
std::invoke_result_t<CreateTry> RunWithRetries(Runtime& runtime, std::chrono::milliseconds timeout,
                                               CreateTry create_try) {
  constexpr int kMaxTryCount = 4;
  const TimePoint deadline = runtime.GetTime() + ClampTimeout(timeout);
  Backoff backoff(runtime, 20ms, 1s);
  for (int try_count = 1;; ++try_count) {
    auto result = co_await create_try();
    const bool is_repeatable = IsTransient(result.code()) || result.code() == StatusCode::kCorrupt;
    const bool waits_for_capacity =
        result.code() == StatusCode::kOverloaded && runtime.GetTime() < deadline;
    if (!is_repeatable || (try_count >= kMaxTryCount && !waits_for_capacity)) {
      co_return result;
    }
    co_await backoff.Wait();
  }
}

}  // namespace deed
