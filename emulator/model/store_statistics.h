#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <mutex>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "emulator/model/fault_settings.h"
#include "emulator/model/store_request.h"

namespace deed {

struct StoreCounters {
  uint64_t GetRequestCount(StoreMethod method) const {
    return request_counts[std::to_underlying(method)];
  }
  uint64_t GetFaultCount(Fault fault) const { return fault_counts[std::to_underlying(fault)]; }

  StoreCounters& operator+=(const StoreCounters& other);

  std::array<uint64_t, kStoreMethodNames.size()> request_counts{};
  // Those of `request_counts` that got a 5xx status, which S3 does not bill.
  std::array<uint64_t, kStoreMethodNames.size()> server_error_counts{};
  std::array<uint64_t, kFaultDescriptions.size()> fault_counts{};
  uint64_t delete_key_count = 0;  // Keys in DELETE requests, whatever their result.
  uint64_t deleted_object_count = 0;
  uint64_t uploaded_bytes = 0;
  uint64_t downloaded_bytes = 0;
  // Net effect of the requests. Direct changes to an ObjectTable are not counted.
  int64_t object_count = 0;
  int64_t stored_bytes = 0;
};

// Counters per key group: the first `group_depth` path components of a key, each with its slash.
// Thread-safe.
class StoreStatistics {
 public:
  // Groups beyond this many per shard are counted in the group "".
  static constexpr size_t kMaxGroupCount = 1024;

  StoreStatistics(size_t shard_count, size_t group_depth)
      : shards_(shard_count), group_depth_(group_depth) {}

  // Calls `update` with the counters of the group of `key`.
  template <typename Update>
  void UpdateCounters(std::string_view key, Update update) {
    Shard& shard = shards_[std::hash<std::string_view>()(key) % shards_.size()];
    const std::scoped_lock lock(shard.mutex);
    update(FindCounters(shard, key));
  }

  std::map<std::string, StoreCounters> GetGroups() const;

  // Returns the sum over the groups that start with `prefix`.
  StoreCounters GetTotal(std::string_view prefix = "") const;

 private:
  struct alignas(64) Shard {
    std::mutex mutex;
    std::map<std::string, StoreCounters, std::less<>> groups;
  };

  StoreCounters& FindCounters(Shard& shard, std::string_view key) const;

  mutable std::vector<Shard> shards_;
  size_t group_depth_;
};

}  // namespace deed
