#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <unordered_map>
#include <utility>

#include "placement/shard_hash.h"

namespace deed {

// The leader of one term of a shard. It is a hint: the node at `address` checks for itself that it
// leads.
struct Route {
  bool operator==(const Route&) const = default;

  std::string address;
  uint64_t term = 0;
};

// The newest known route of each shard, by the shard's hash. Hints only raise the term, so
// redirections cannot form a cycle.
class RouteTable {
 public:
  enum class State { kUsable, kRefused, kUnreachable };

  struct Entry {
    Route route;
    State state = State::kUsable;
  };

  // The result is valid until the next change.
  const Entry* Find(const ShardId& shard) const {
    const auto entry = entries_.find(HashShard(shard));
    return entry == entries_.end() ? nullptr : &entry->second;
  }

  // For a route that the leader has just confirmed.
  void Set(const ShardId& shard, Route route) { GetEntry(HashShard(shard)) = {std::move(route)}; }

  void AddHint(uint64_t shard_hash, const std::string& address, uint64_t term) {
    if (address.empty()) {
      return;
    }
    if (Entry& entry = GetEntry(shard_hash); term > entry.route.term) {
      entry = {{address, term}};
    }
  }

  // Does nothing if the shard has another route by now.
  void SetState(const ShardId& shard, const Route& route, State state) {
    const auto entry = entries_.find(HashShard(shard));
    if (entry != entries_.end() && entry->second.route == route) {
      entry->second.state = state;
    }
  }

 private:
  static constexpr size_t kMaxRouteCount = 100'000;

  Entry& GetEntry(uint64_t shard_hash) {
    if (entries_.size() >= kMaxRouteCount) {
      entries_.clear();
    }
    return entries_[shard_hash];
  }

  std::unordered_map<uint64_t, Entry> entries_;
};

}  // namespace deed
