#pragma once

#include <algorithm>
#include <chrono>
#include <thread>
#include <utility>

#include "base/errors.h"

namespace deed {

// Repeats `job`, which returns a Status or a Result, after an error that a new try may avoid. That
// includes kCorrupt, since a reply may be damaged and not the object. `timeout` bounds the
// repetitions after kOverloaded.
template <typename Job>
auto RunWithRetries(const Job& job, std::chrono::milliseconds timeout) {
  constexpr int kMaxTryCount = 4;
  constexpr std::chrono::milliseconds kMaxRetryDelay{1000};
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  std::chrono::milliseconds delay{20};
  for (int try_count = 1;; ++try_count) {
    auto result = job();
    const bool is_repeatable = IsTransient(result.code()) || result.code() == StatusCode::kCorrupt;
    const bool waits_for_capacity =
        result.code() == StatusCode::kOverloaded && std::chrono::steady_clock::now() < deadline;
    if (!is_repeatable || (try_count >= kMaxTryCount && !waits_for_capacity)) {
      return result;
    }
    std::this_thread::sleep_for(std::exchange(delay, std::min(2 * delay, kMaxRetryDelay)));
  }
}

}  // namespace deed
