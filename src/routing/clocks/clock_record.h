// The verification of the timestamps of a split namespace (S91). See
// journal/bugs/slewed_clock_reorders_restore.md.
#pragma once

#include <cstdint>
#include <map>

#include "format/shards.pb.h"

namespace deed {

// The shard whose timeline has the record. Every generation with several shards includes it.
inline constexpr uint32_t kClockRecordShardNumber = 1;

// The samples of the leaders that have answered one comparison of clocks, by shard number.
using ClockSamples = std::map<uint32_t, pb::ClockSample>;

// Classifies the changes that `samples` state. `is_synchronized` is set if their clocks are within
// kMaxOrderingSkew of each other.
void AddComparison(const ClockSamples& samples, bool is_synchronized, pb::ClockRecord& record);

// Returns true if `record` has classified all changes of the shard that are near `time_ms`, up to
// the version index `index`.
bool CoversChanges(const pb::ClockRecord& record, uint32_t shard_number, uint64_t index,
                   uint64_t time_ms);

// Returns true if a change near `time_ms` has a timestamp that no comparison has verified.
bool HasUnverifiedChange(const pb::ClockRecord& record, uint64_t time_ms);

// Returns the entry of the shard, which is empty if it has none.
const pb::ClockRecord::Shard& GetClockEntry(const pb::ClockRecord& record, uint32_t shard_number);

}  // namespace deed
