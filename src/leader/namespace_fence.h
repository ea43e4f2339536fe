#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <ranges>

#include "base/bytes.h"
#include "catalog/namespace_state.h"
#include "runtime/runtime.h"

namespace deed {

// Delays the transactions across namespaces in one shard while a caller opens the views of many
// namespaces. The caller verifies its result with the token (S85), so a lease only helps it to
// succeed.
class NamespaceFence {
 public:
  // A `lease` of zero ends that of `caller_id`.
  void SetLease(uint64_t caller_id, TimePoint now, Duration lease) {
    end_times_[caller_id] = now + lease;
    std::erase_if(end_times_, [&](const auto& entry) { return entry.second <= now; });
  }

  bool IsActive(TimePoint now) const {
    return std::ranges::any_of(std::views::values(end_times_),
                               [&](TimePoint end_time) { return now < end_time; });
  }

  // Call it whenever a transaction across namespaces locks or changes the shard.
  void RecordTransaction() {
    token_ = 0;
    has_recorded_transaction_ = true;
  }

  // Two results are equal only if they are from one leader, with no RecordTransaction in between.
  uint64_t GetToken(Runtime& runtime) {
    if (token_ == 0) {
      token_ = ParseBigEndian(ViewBytes(runtime.GenerateBytes<8>())) | 1;
    }
    return token_;
  }

  // Returns true if no transaction across namespaces has changed `state`, in any term, or has
  // locked it in this term.
  bool IsIsolated(const NamespaceState& state) const {
    return state.isolated_index() == state.last_index() && !has_recorded_transaction_;
  }

 private:
  std::map<uint64_t, TimePoint> end_times_;  // By caller id.
  uint64_t token_ = 0;
  bool has_recorded_transaction_ = false;
};

}  // namespace deed
