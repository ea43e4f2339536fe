#include "server/part_cache.h"

#include <utility>

#include "data/part_locations.h"

namespace deed {
namespace {

uint64_t EstimateSizeBytes(const Part& part) {
  constexpr uint64_t kBytesPerPart = 1024;
  constexpr uint64_t kBytesPerElement = 200;  // A decoded file or span, with its allocations.
  uint64_t size = kBytesPerPart + 2 * part.info.name.size() + kBytesPerElement * part.files.size();
  if (part.locations != nullptr) {
    size +=
        3 * part.locations->files.ByteSizeLong() + kBytesPerElement * part.locations->spans.size();
  }
  return size;
}

}  // namespace

std::shared_ptr<const Part> PartCache::Find(const Key& key, TimePoint now) {
  const std::lock_guard lock(mutex_);
  EvictEntries(now);
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : entry->second.part;
}

void PartCache::Add(std::shared_ptr<const Part> part, TimePoint now) {
  Key key{part->namespace_name, part->info.name, part->info.version};
  if (Find(key, now) != nullptr) {
    return;
  }
  const uint64_t size = EstimateSizeBytes(*part);
  const std::lock_guard lock(mutex_);
  const auto [entry, is_new] =
      entries_.try_emplace(std::move(key), std::move(part), size, now + max_age_);
  if (is_new) {
    insertion_order_.push_back(entry);
    size_bytes_ += size;
    EvictEntries(now);
  }
}

void PartCache::EvictEntries(TimePoint now) {
  while (!entries_.empty() && (insertion_order_.front()->second.expiry_time <= now ||
                               (size_bytes_ > max_bytes_ && entries_.size() > 1))) {
    size_bytes_ -= insertion_order_.front()->second.size_bytes;
    entries_.erase(insertion_order_.front());
    insertion_order_.pop_front();
  }
}

}  // namespace deed
