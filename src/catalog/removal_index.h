#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>
#include <vector>

#include "format/records.pb.h"

namespace deed {

// The versions that one change removes.
struct Removals {
  uint64_t position = 0;  // The change's `last_index`.
  uint64_t time_ms = 0;
  absl::InlinedVector<uint64_t, 16> version_indexes = {};
  // The least and the greatest name.
  std::string_view first_name = {};
  std::string_view last_name = {};
};

// The segments that record the removals of a namespace's recent versions. A busy namespace has
// 100,000 entries, so all but the newest are in immutable blocks, which copies share.
class RemovalIndex {
 public:
  // A change that removes more parts gets an entry of its own, with the range of its names.
  static constexpr size_t kMaxSmallRemovalCount = 64;

  void AddRemovals(const Removals& removals, const pb::Slot& slot);
  void AddEntry(pb::ReplacedVersions versions);

  // Returns the segment that removed the version, if that happened at or after `min_time_ms`.
  std::optional<pb::Slot> Find(uint64_t version_index, uint64_t min_time_ms) const;

  // Calls `visit` for each entry that has a removal after `position`.
  void VisitEntriesAfter(uint64_t position,
                         absl::FunctionRef<void(const pb::ReplacedVersions&)> visit) const;

  // Drops the removals before `min_time_ms`. Some of them may remain. Returns the greatest position
  // of a dropped one, or 0.
  uint64_t DropBefore(uint64_t min_time_ms);

  size_t EstimateEncodedBytes() const;

  // Oldest first.
  size_t size() const { return blocks_.size() * kEntriesPerBlock + recent_.size(); }
  const pb::ReplacedVersions& operator[](size_t index) const;

 private:
  static constexpr size_t kEntriesPerBlock = 256;

  struct Block {
    std::shared_ptr<const std::vector<pb::ReplacedVersions>> entries;
    uint64_t max_time_ms = 0;
    uint64_t max_position = 0;
    size_t encoded_bytes = 0;
  };

  std::vector<Block> blocks_;
  std::vector<pb::ReplacedVersions> recent_;
};

}  // namespace deed
