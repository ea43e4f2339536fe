#pragma once

#include <chrono>
#include <condition_variable>
#include <mutex>
#include <stop_token>

namespace duckdb::deedstore {

// Returns false as soon as a stop is requested.
inline bool SleepUnlessStopped(const std::stop_token& token, std::chrono::milliseconds duration) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, token, duration, [] { return false; });
  return !token.stop_requested();
}

}  // namespace duckdb::deedstore
