// The latest drops of a shard, which end the restores into it (S101).
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>
#include <vector>

#include "format/shards.pb.h"

namespace deed {

inline constexpr int kMaxDropHistorySize = 256;

// The latest transaction of a shard that no key of the S3 gateway has sent.
struct NativeChange {
  uint64_t time_ms = 0;
  uint64_t index = 0;  // 0 if it is unknown.
};

// The drops of all shards that a namespace has had.
struct ShardDrops {
  pb::DropFence fence;                       // The positions at which they were read.
  std::vector<pb::DropHistory> histories;    // By shard number.
  std::vector<pb::RestoreHistory> restores;  // The same.
  std::vector<NativeChange> native_changes;  // The same.
};

// Returns the size of a part name or a prefix, and 53 bits of its SHA-256. State that outlasts an
// erasure stores this instead of the text.
uint64_t ComputeNameDigest(std::string_view name);
size_t GetNameSize(uint64_t digest);
bool HasPrefixWithDigest(std::string_view name, uint64_t prefix_digest);

// Appends the drops of `later` that follow all drops of `history`. If they exceed
// kMaxDropHistorySize, one drop of the empty prefix replaces the oldest ones.
void MergeDropHistory(const pb::DropHistory& later, pb::DropHistory& history);

// Returns the version index of `fence` for one shard.
uint64_t GetFenceIndex(const pb::DropFence& fence, uint32_t shard_number);

// Returns true if the shard with `timeline` has dropped a name of `scope` since `fence`, or has
// exchanged names with shards that may have done so, or has had a restore that `fence` excludes.
bool ViolatesDropFence(const pb::DropFence& fence, uint32_t shard_number,
                       const pb::Timeline& timeline, const pb::Scope& scope);

}  // namespace deed
