#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "runtime/runtime.h"

namespace deed {

// Two independent wall clocks: this node's, and the store's as its replies state it. Unless both
// are wrong, the true time lies between them, to within the precision of a reply (S33).
class WallClocks {
 public:
  explicit WallClocks(Runtime& runtime) : runtime_(runtime) {}

  // `time_ms` is from a reply that has just arrived.
  void RecordStoreTime(uint64_t time_ms) { store_reading_ = {time_ms, runtime_.GetTime()}; }

  uint64_t GetMinTimeMs() const { return std::min(runtime_.GetWallTimeMs(), GetStoreTimeMs()); }
  uint64_t GetMaxTimeMs() const { return std::max(runtime_.GetWallTimeMs(), GetStoreTimeMs()); }

 private:
  struct Reading {
    uint64_t time_ms;
    TimePoint arrival_time;
  };

  uint64_t GetStoreTimeMs() const {
    return store_reading_
               ? store_reading_->time_ms + (runtime_.GetTime() - store_reading_->arrival_time) / 1ms
               : runtime_.GetWallTimeMs();
  }

  Runtime& runtime_;
  std::optional<Reading> store_reading_;
};

}  // namespace deed
