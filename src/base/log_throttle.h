#pragma once

#include <chrono>

namespace deed {

// Limits a warning about a lasting condition to one line in each interval. Not thread-safe.
class LogThrottle {
 public:
  LogThrottle() = default;
  explicit LogThrottle(std::chrono::seconds interval) : interval_(interval) {}

  bool ShouldLog(std::chrono::steady_clock::time_point now) {
    if (now < next_time_) {
      return false;
    }
    next_time_ = now + interval_;
    return true;
  }

 private:
  std::chrono::seconds interval_{10};
  std::chrono::steady_clock::time_point next_time_;
};

}  // namespace deed
