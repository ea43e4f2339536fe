#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <string>
#include <utility>
#include <vector>

#include "runtime/hash.h"
#include "sim/world/scheduler.h"

namespace deed::sim {

// Collects the violations and the trace of one run, and orders its events.
class Reporter {
 public:
  Reporter(const Scheduler& scheduler, bool is_tracing)
      : scheduler_(scheduler), is_tracing_(is_tracing) {}

  // Returns the elapsed nanoseconds, raised if necessary so that no two calls return one value.
  int64_t TakeTimestamp() {
    return last_timestamp_ = std::max(last_timestamp_ + 1, scheduler_.GetElapsedTime().count());
  }

  bool is_tracing() const { return is_tracing_; }

  template <typename... Arguments>
  void Trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing_) {
      fmt::print("{:11.6f} {}\n",
                 std::chrono::duration<double>(scheduler_.GetElapsedTime()).count(),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  // Records a violation unless `condition` holds. Returns `condition`.
  template <typename... Arguments>
  bool Check(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    if (!condition) {
      violations_.push_back(fmt::format(format, std::forward<Arguments>(arguments)...));
      Trace("VIOLATION {}", violations_.back());
    }
    return condition;
  }

  const std::vector<std::string>& violations() const { return violations_; }

  // The digest covers the bytes and the times of all calls. A replay must reproduce it.
  void AddToDigest(const Cord& bytes) {
    digest_ = ComputeCrc32c(bytes, digest_ + scheduler_.GetElapsedTime().count());
  }
  uint32_t digest() const { return digest_; }

 private:
  const Scheduler& scheduler_;
  bool is_tracing_;
  int64_t last_timestamp_ = 0;
  uint32_t digest_ = 0;
  std::vector<std::string> violations_;
};

}  // namespace deed::sim
