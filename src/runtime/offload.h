#pragma once

#include <type_traits>
#include <utility>

#include "runtime/combinators.h"

namespace deed {

// Like RunOnWorker if `is_large`. Otherwise runs `work` at once, which saves two wake-ups.
template <typename Work, typename T = std::invoke_result_t<Work>>
Task<T> RunOnWorkerIf(bool is_large, Runtime& runtime, Work work) {
  if (!is_large) {
    co_return work();
  }
  co_return co_await RunOnWorker(runtime, std::move(work));
}

}  // namespace deed
