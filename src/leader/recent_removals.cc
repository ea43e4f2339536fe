#include "leader/recent_removals.h"

#include <algorithm>
#include <optional>

#include "base/errors.h"
#include "catalog/version.h"

namespace deed {
namespace {

constexpr uint64_t kLifetimeMs = 4000;
constexpr size_t kMaxEntryCount = 32'768;
constexpr size_t kMaxSerializedPartBytes = 4096;

}  // namespace

void RecentRemovals::Add(const Change& change, uint64_t sequence) {
  const uint64_t time_ms = change.header.time_ms();
  DropBefore(time_ms - std::min(time_ms, kLifetimeMs));
  if (change.removed.empty() || change.header.is_relocation()) {
    return;
  }
  const uint64_t position = change.header.last_index();
  if (change.header.is_purge()) {
    max_uncached_position_ = std::max(max_uncached_position_, position);
    return;
  }
  DEED_CHECK(position >= max_uncached_position_);
  DEED_CHECK(entries_.empty() || position >= entries_.back().position);
  if (change.removed.size() > RemovalIndex::kMaxSmallRemovalCount) {
    max_uncached_position_ = position;
    return;
  }
  for (const PartPointer& part : change.removed) {
    const bool has_manifest =
        part->bytes().size() <= kMaxSerializedPartBytes && !change.header.is_move();
    entries_.push_back({sequence, position, part->version().index(), time_ms,
                        has_manifest ? part : SummarizePart(*part), has_manifest});
  }
}

void RecentRemovals::DropBefore(uint64_t min_time_ms) {
  while (!entries_.empty() &&
         (entries_.size() > kMaxEntryCount || entries_.front().time_ms < min_time_ms)) {
    max_uncached_position_ = std::max(max_uncached_position_, entries_.front().position);
    entries_.pop_front();
  }
}

PartPointer RecentRemovals::Find(std::string_view name, std::string_view version,
                                 uint64_t sequence) const {
  const std::optional<uint64_t> index = ParseVersionIndex(version);
  for (const Entry& entry : std::ranges::equal_range(entries_, sequence, {}, &Entry::sequence)) {
    if (entry.version_index == index && entry.has_manifest && entry.part->name() == name &&
        FormatVersion(entry.part->version()) == version) {
      return entry.part;
    }
  }
  return nullptr;
}

void RecentRemovals::CollectPartsAt(uint64_t position, RemovedEntries& entries) const {
  for (auto entry = std::ranges::upper_bound(entries_, position, {}, &Entry::position);
       entry != entries_.end(); ++entry) {
    if (entry->version_index <= position && entry->part->GetFields().GetBoundIndex() <= position) {
      entries.Add(entry->part);
    }
  }
}

}  // namespace deed
