#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <string_view>

#include "base/name_hash.h"
#include "format/peer.pb.h"

namespace deed {

// Returns true if `mutation` may depend on a part that it leaves bound, as a REQUIRE does.
inline bool HasLastingCondition(const pb::Mutation& mutation) {
  switch (mutation.type()) {
    case pb::Mutation::PUT:
    case pb::Mutation::REMOVE:
    case pb::Mutation::RENAME:
    case pb::Mutation::CONCATENATE:
    case pb::Mutation::REQUIRE_PROPERTIES:
      return mutation.ignore_existing();
    default:
      return true;
  }
}

// For each name of a shard, an upper bound of the times of the transactions with a lasting
// condition on it. A removal must have a later time, or the state at some time would have the
// removal without a transaction that preceded it (S169).
class ConditionTimes {
 public:
  // `time_ms` bounds the transactions of the earlier terms.
  explicit ConditionTimes(uint64_t time_ms) { times_ms_.fill(time_ms); }

  uint64_t GetTimeMs(std::string_view name) const { return times_ms_[GetIndex(name)]; }

  void RecordOperation(const pb::Operation& operation, uint64_t time_ms) {
    for (const pb::Mutation& mutation : operation.mutations()) {
      if (!HasLastingCondition(mutation)) {
        continue;
      }
      RecordName(mutation.source_name(), time_ms);
      RecordName(mutation.target_name(), time_ms);
      for (const pb::Mutation::Source& source : mutation.sources()) {
        RecordName(source.name(), time_ms);
      }
    }
  }

  void RecordIntent(const pb::Intent& intent) {
    if (!intent.scope().prefixes().empty()) {
      for (uint64_t& time_ms : times_ms_) {
        time_ms = std::max(time_ms, intent.time_ms());
      }
    } else if (intent.has_lasting_condition()) {
      for (const std::string& name : intent.scope().names()) {
        RecordName(name, intent.time_ms());
      }
    }
  }

 private:
  // Names that share an entry only make a try take its locks first.
  static constexpr size_t kEntryCount = 32;

  static size_t GetIndex(std::string_view name) { return HashName(name) % kEntryCount; }

  void RecordName(std::string_view name, uint64_t time_ms) {
    if (!name.empty()) {
      uint64_t& entry = times_ms_[GetIndex(name)];
      entry = std::max(entry, time_ms);
    }
  }

  std::array<uint64_t, kEntryCount> times_ms_{};
};

}  // namespace deed
