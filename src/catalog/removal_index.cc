#include "catalog/removal_index.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

size_t EstimateBytes(const std::vector<pb::ReplacedVersions>& entries) {
  size_t size = 0;
  for (const pb::ReplacedVersions& versions : entries) {
    size += 32 + 4 * versions.indexes().size() + versions.first_name().size() +
            versions.last_name().size();
  }
  return size;
}

}  // namespace

void RemovalIndex::AddRemovals(const Removals& removals, const pb::Slot& slot) {
  DEED_CHECK(!removals.version_indexes.empty());
  const bool is_large = removals.version_indexes.size() > kMaxSmallRemovalCount;
  if (is_large || recent_.empty() || recent_.back().log_id() != slot.log_id() ||
      recent_.back().sequence() != slot.sequence() || !recent_.back().last_name().empty()) {
    pb::ReplacedVersions versions;
    versions.set_log_id(slot.log_id());
    versions.set_sequence(slot.sequence());
    versions.set_min_position(removals.position);
    if (is_large) {
      versions.set_first_name(std::string(removals.first_name));
      versions.set_last_name(std::string(removals.last_name));
    }
    AddEntry(std::move(versions));
  }
  pb::ReplacedVersions& versions = recent_.back();
  versions.set_time_ms(removals.time_ms);
  // A purge has the earlier position of its drop.
  versions.set_min_position(std::min(versions.min_position(), removals.position));
  versions.set_max_position(std::max(versions.max_position(), removals.position));
  versions.mutable_indexes()->Add(removals.version_indexes.begin(), removals.version_indexes.end());
}

void RemovalIndex::AddEntry(pb::ReplacedVersions versions) {
  if (recent_.size() == kEntriesPerBlock) {
    Block& block = blocks_.emplace_back();
    block.max_time_ms =
        std::ranges::max_element(recent_, {}, &pb::ReplacedVersions::time_ms)->time_ms();
    block.max_position =
        std::ranges::max_element(recent_, {}, &pb::ReplacedVersions::max_position)->max_position();
    block.encoded_bytes = EstimateBytes(recent_);
    block.entries = std::make_shared<std::vector<pb::ReplacedVersions>>(std::exchange(recent_, {}));
  }
  recent_.push_back(std::move(versions));
  DEED_CHECK(recent_.size() <= kEntriesPerBlock);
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

void RemovalIndex::VisitEntriesAfter(
    uint64_t position, absl::FunctionRef<void(const pb::ReplacedVersions&)> visit) const {
  const auto visit_entries = [&](const std::vector<pb::ReplacedVersions>& entries) {
    for (const pb::ReplacedVersions& versions : entries) {
      if (versions.max_position() > position) {
        visit(versions);
      }
    }
  };
  for (const Block& block : blocks_) {
    if (block.max_position > position) {
      visit_entries(*block.entries);
    }
  }
  visit_entries(recent_);
}

uint64_t RemovalIndex::DropBefore(uint64_t min_time_ms) {
  uint64_t max_position = 0;
  const auto expire = [&](uint64_t time_ms, uint64_t position) {
    max_position = std::max(max_position, time_ms < min_time_ms ? position : 0);
    return time_ms < min_time_ms;
  };
  std::erase_if(blocks_,
                [&](const Block& block) { return expire(block.max_time_ms, block.max_position); });
  std::erase_if(recent_, [&](const pb::ReplacedVersions& versions) {
    return expire(versions.time_ms(), versions.max_position());
  });
  return max_position;
}

size_t RemovalIndex::EstimateEncodedBytes() const {
  size_t size = EstimateBytes(recent_);
  for (const Block& block : blocks_) {
    size += block.encoded_bytes;
  }
  return size;
}

const pb::ReplacedVersions& RemovalIndex::operator[](size_t index) const {
  DEED_CHECK(index < size());
  const size_t block_index = index / kEntriesPerBlock;
  return (block_index < blocks_.size() ? *blocks_[block_index].entries
                                       : recent_)[index % kEntriesPerBlock];
}

}  // namespace deed
