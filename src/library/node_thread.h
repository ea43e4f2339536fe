// Conventions of the threads on which nodes run.
#pragma once

#include <chrono>

#include "deed/status.h"
#include "runtime/timeout.h"

namespace deed {

// True on the thread of any node, where a blocking call would stop that node.
inline thread_local bool is_node_thread = false;

inline Status CheckThreadMayBlock() {
  return is_node_thread ? Status(StatusCode::kInvalidArgument,
                                 "a callback must not make a blocking call; use the Async method")
                        : Status();
}

inline std::chrono::steady_clock::time_point GetDeadlineAfter(std::chrono::milliseconds timeout) {
  return std::chrono::steady_clock::now() + ClampTimeout(timeout);
}

}  // namespace deed
