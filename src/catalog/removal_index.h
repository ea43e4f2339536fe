#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "format/records.pb.h"

namespace deed {

// The segments that record the removals of a namespace's recent versions. A busy namespace has
// 100,000 entries, so all but the newest are in immutable blocks, which copies share.
class RemovalIndex {
 public:
  void AddRemoval(uint64_t version_index, uint64_t time_ms, const pb::Slot& slot);
  void AddEntry(pb::ReplacedVersions versions);

  // Returns the segment that removed the version, if that happened at or after `min_time_ms`.
  std::optional<pb::Slot> Find(uint64_t version_index, uint64_t min_time_ms) const;

  // Drops the removals before `min_time_ms`. Some of them may remain.
  void DropBefore(uint64_t min_time_ms);

  size_t EstimateEncodedBytes() const;

  // Oldest first.
  size_t size() const { return blocks_.size() * kEntriesPerBlock + recent_.size(); }
  const pb::ReplacedVersions& operator[](size_t index) const;

 private:
  static constexpr size_t kEntriesPerBlock = 256;

  struct Block {
    std::shared_ptr<const std::vector<pb::ReplacedVersions>> entries;
    uint64_t max_time_ms = 0;
    size_t encoded_bytes = 0;
  };

  std::vector<Block> blocks_;
  std::vector<pb::ReplacedVersions> recent_;
};

}  // namespace deed
