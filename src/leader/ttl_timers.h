#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <string_view>
#include <utility>

#include "format/serialized_part.h"
#include "runtime/runtime.h"

namespace deed {

// What only the leader of a shard knows about its TTLs (S143). A timer measures a TTL by the raw
// monotonic clock, so no wrong wall clock extends it. A part without a timer ends by its stored
// expiry time.
class TtlTimers {
 public:
  // The end of each timer, and its name.
  using Ends = std::set<std::pair<TimePoint, std::string_view>>;

  TtlTimers() = default;
  TtlTimers(const TtlTimers&) = delete;
  TtlTimers& operator=(const TtlTimers&) = delete;
  ~TtlTimers();

  // The shards that share `total_bytes` have one memory limit. Requires that there is no timer.
  void ShareLimit(std::shared_ptr<size_t> total_bytes) { total_bytes_ = std::move(total_bytes); }

  // Requires that `part` was committed by `raw_time`. Above the memory limit, the timer of this
  // shard that ends last is discarded.
  void StartTimer(const PartFields& part, TimePoint raw_time);
  void StopTimer(std::string_view name);
  bool HasEnded(const PartFields& part, TimePoint raw_time) const;
  const Ends& ends() const { return ends_; }

 private:
  struct Timer {
    TimePoint end_time;
    // A drop or a transfer stops no timer, so these identify the part.
    std::string operation_id;
    uint64_t commit_time_ms = 0;
    uint64_t ttl_ms = 0;
  };

  std::shared_ptr<size_t> total_bytes_ = std::make_shared<size_t>();
  std::map<std::string, Timer, std::less<>> timers_;
  Ends ends_;  // The names point into `timers_`.
};

}  // namespace deed
