#pragma once

#include <map>

#include "pool/binding.h"
#include "runtime/single_flight.h"

namespace deed {

// Limits how often a node reads one binding to find a leader, however many calls wait for it.
class BindingCache {
 public:
  static constexpr Duration kMaxAge = 400ms;

  explicit BindingCache(PoolAccess& pool) : pool_(pool) {}

  // Returns a binding that may be kMaxAge old. That it does not exist was read during this call.
  Task<Result<BindingRevision>> Read(ShardId shard, TimePoint deadline);

  // Records a binding that the caller has just read or written.
  void Add(const ShardId& shard, const BindingRevision& binding);

 private:
  struct Entry {
    BindingRevision binding;
    TimePoint expiry_time;
  };

  Task<Status> ReadFromStore(ShardId shard);

  PoolAccess& pool_;
  std::map<ShardId, Entry> entries_;
  size_t sweep_size_ = 0;  // Doubling it amortizes the removal of expired entries.
  SingleFlight<ShardId> reads_{pool_.runtime};
};

}  // namespace deed
