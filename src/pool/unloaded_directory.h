// The list of unloaded shards, which no log names (S36). Its objects are created on demand.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <string>

#include "attempt/pool_access.h"
#include "catalog/namespace_state.h"
#include "format/control.pb.h"
#include "pool/shard_id.h"
#include "runtime/task.h"

namespace deed {

inline constexpr uint32_t kUnloadedDirectoryCount = 64;

using UnloadedEntry = pb::UnloadedDirectory::Entry;
using UnloadedEntryMap = absl::btree_map<std::string, UnloadedEntry>;  // By namespace.

uint32_t GetUnloadedDirectoryIndex(const ShardId& shard);

// Returns the entry for the final state of `term`, or nullopt if that has no part and no receipt.
std::optional<UnloadedEntry> CreateUnloadedEntry(const ShardId& shard, uint64_t term,
                                                 const NamespaceState& state,
                                                 uint64_t receipt_retention_ms, uint64_t now_ms);

// Returns no entries for an object that is missing or corrupt. fsck reports those that it lacks.
Task<Result<UnloadedEntryMap>> ReadUnloadedDirectory(PoolAccess& pool, uint32_t directory_index,
                                                     TimePoint deadline);

// Like UpdateRegister, but creates or replaces an object that is missing or corrupt.
Task<Status> UpdateUnloadedDirectory(PoolAccess& pool, uint32_t directory_index,
                                     std::function<bool(UnloadedEntryMap&)> edit,
                                     TimePoint deadline);

// Returns the time from which a shard needs a leader for a part that expires at `expiry_time_ms`.
// The margin exceeds one pass of the waker.
inline uint64_t GetExpiryWakeTimeMs(uint64_t expiry_time_ms, uint64_t receipt_retention_ms) {
  constexpr uint64_t kMinMarginMs = 60'000;
  return expiry_time_ms - std::min(expiry_time_ms, receipt_retention_ms / 4 + kMinMarginMs);
}

}  // namespace deed
