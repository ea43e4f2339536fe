#include "service/part_cache.h"

#include <iterator>
#include <utility>

#include "data/part_locations.h"

namespace deed {
namespace {

// Up to this size, the connection limit is the bound, and a request never waits.
constexpr uint64_t kMaxUnreservedBytes = uint64_t{64} << 10;

}  // namespace

SharedPart PartCache::Find(const Key& key, TimePoint now, MemoryReservation reservation) {
  EvictEntries(now);
  const auto entry = entries_.find(key);
  return entry == entries_.end() ? nullptr : ReservePart(entry->second, std::move(reservation));
}

// A name with several recent versions changes too often for a guess.
SharedPart PartCache::FindOnlyVersion(const std::string& namespace_name, const std::string& name,
                                      TimePoint now) {
  EvictEntries(now);
  const auto entry = entries_.lower_bound({namespace_name, name, ""});
  const auto end = entries_.lower_bound({namespace_name, name + '\0', ""});
  return entry != end && std::next(entry) == end && entry->second.size_bytes <= kMaxUnreservedBytes
             ? entry->second.part
             : nullptr;
}

PartCache::Admission PartCache::Add(Part part, TimePoint now, MemoryReservation reservation) {
  Key key{part.namespace_name, part.info.name, part.info.version};
  const uint64_t size = EstimateResolvedBytes(part);
  Entry added{std::make_shared<Part>(std::move(part)), size, now + max_age_};
  EvictEntries(now);
  const auto [cached, is_new] = entries_.try_emplace(std::move(key), added);
  // The node shares the locations of a large version unless a repack has changed them.
  const bool is_equal = cached->second.part->locations == added.part->locations;
  Admission admission{ReservePart(is_equal ? cached->second : added, std::move(reservation)), size};
  if (is_new) {
    insertion_order_.push_back(cached);
    size_bytes_ += size;
    EvictEntries(now);
  }
  return admission;
}

SharedPart PartCache::ReservePart(Entry& entry, MemoryReservation reservation) {
  if (entry.size_bytes <= kMaxUnreservedBytes) {
    return entry.part;
  }
  if (SharedPart part = entry.reserved_part.lock()) {
    return part;
  }
  if (!reservation.TryResize(MemoryClass::kManifest, entry.size_bytes)) {
    return nullptr;
  }
  SharedPart part(std::make_shared<std::pair<MemoryReservation, SharedPart>>(std::move(reservation),
                                                                             entry.part),
                  entry.part.get());
  entry.reserved_part = part;
  return part;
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
