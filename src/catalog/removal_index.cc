#include "catalog/removal_index.h"

#include <algorithm>
#include <utility>

namespace deed {
namespace {

size_t EstimateBytes(const std::vector<pb::ReplacedVersions>& entries) {
  size_t size = 0;
  for (const pb::ReplacedVersions& versions : entries) {
    size += 24 + 4 * versions.indexes().size();
  }
  return size;
}

}  // namespace

void RemovalIndex::AddRemoval(uint64_t version_index, uint64_t time_ms, const pb::Slot& slot) {
  if (recent_.empty() || recent_.back().log_id() != slot.log_id() ||
      recent_.back().sequence() != slot.sequence()) {
    pb::ReplacedVersions versions;
    versions.set_log_id(slot.log_id());
    versions.set_sequence(slot.sequence());
    AddEntry(std::move(versions));
  }
  recent_.back().set_time_ms(time_ms);
  recent_.back().add_indexes(version_index);
}

void RemovalIndex::AddEntry(pb::ReplacedVersions versions) {
  if (recent_.size() == kEntriesPerBlock) {
    Block& block = blocks_.emplace_back();
    block.max_time_ms =
        std::ranges::max_element(recent_, {}, &pb::ReplacedVersions::time_ms)->time_ms();
    block.encoded_bytes = EstimateBytes(recent_);
    block.entries = std::make_shared<std::vector<pb::ReplacedVersions>>(std::exchange(recent_, {}));
  }
  recent_.push_back(std::move(versions));
}

std::optional<pb::Slot> RemovalIndex::Find(uint64_t version_index, uint64_t min_time_ms) const {
  for (size_t count = size(); count > 0; --count) {
    const pb::ReplacedVersions& versions = (*this)[count - 1];
    if (versions.time_ms() >= min_time_ms &&
        std::ranges::find(versions.indexes(), version_index) != versions.indexes().end()) {
      pb::Slot slot;
      slot.set_log_id(versions.log_id());
      slot.set_sequence(versions.sequence());
      return slot;
    }
  }
  return std::nullopt;
}

void RemovalIndex::DropBefore(uint64_t min_time_ms) {
  std::erase_if(blocks_, [&](const Block& block) { return block.max_time_ms < min_time_ms; });
  std::erase_if(recent_, [&](const pb::ReplacedVersions& versions) {
    return versions.time_ms() < min_time_ms;
  });
}

size_t RemovalIndex::EstimateEncodedBytes() const {
  size_t size = EstimateBytes(recent_);
  for (const Block& block : blocks_) {
    size += block.encoded_bytes;
  }
  return size;
}

const pb::ReplacedVersions& RemovalIndex::operator[](size_t index) const {
  const size_t block_index = index / kEntriesPerBlock;
  return (block_index < blocks_.size() ? *blocks_[block_index].entries
                                       : recent_)[index % kEntriesPerBlock];
}

}  // namespace deed
