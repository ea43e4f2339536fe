#pragma once

#include <bitset>
#include <cstdint>
#include <map>
#include <string>
#include <tuple>

#include "format/peer.pb.h"
#include "format/shard_name.h"

namespace deed {

// The shards in which the recent fences of this node have a claim in effect (S110). Among many slow
// shards, one usually outlasts the timeout of a call. Each retry would then repeat the whole fence,
// and keep them slow. See journal/fence-storms.md.
class FenceCache {
 public:
  bool HasClaim(const pb::Operation& operation, const std::string& namespace_name,
                uint32_t shard_number) const {
    const auto entry = claimed_shards_.find(CreateKey(operation, namespace_name));
    return entry != claimed_shards_.end() && entry->second.test(shard_number);
  }

  void RecordClaim(const pb::Operation& operation, const std::string& namespace_name,
                   uint32_t shard_number) {
    claimed_shards_[CreateKey(operation, namespace_name)].set(shard_number);
    if (claimed_shards_.size() > kMaxFenceCount) {
      claimed_shards_.erase(claimed_shards_.begin());  // An id starts with its timestamp.
    }
  }

 private:
  static constexpr size_t kMaxFenceCount = 4096;

  using Key = std::tuple<std::string, uint64_t, std::string>;

  static Key CreateKey(const pb::Operation& operation, const std::string& namespace_name) {
    return {operation.operation_id(), operation.mutation_digest(), namespace_name};
  }

  std::map<Key, std::bitset<kMaxShardCount + 1>> claimed_shards_;
};

}  // namespace deed
