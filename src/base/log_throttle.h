#pragma once

#include <chrono>

namespace deed {

// Limits a warning about a lasting condition to one line in ten seconds. Not thread-safe.
class LogThrottle {
 public:
  bool ShouldLog(std::chrono::steady_clock::time_point now) {
    if (now < next_time_) {
      return false;
    }
    next_time_ = now + std::chrono::seconds(10);
    return true;
  }

 private:
  std::chrono::steady_clock::time_point next_time_;
};

}  // namespace deed
