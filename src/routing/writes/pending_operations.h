#pragma once

#include <absl/cleanup/cleanup.h>

#include <cstddef>
#include <list>

#include "runtime/runtime.h"

namespace deed {

// The operations of this node's callers that have not returned yet.
class PendingOperations {
 public:
  // The operation counts until the result is destroyed.
  [[nodiscard]] auto Add(TimePoint now) {
    return absl::Cleanup([this, entry = start_times_.insert(start_times_.end(), now)] {
      start_times_.erase(entry);
    });
  }

  Duration GetMaxAge(TimePoint now) const {
    return start_times_.empty() ? Duration::zero() : now - start_times_.front();
  }

  size_t size() const { return start_times_.size(); }

 private:
  std::list<TimePoint> start_times_;  // Oldest first.
};

}  // namespace deed
