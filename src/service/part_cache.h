#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "deed/part.h"
#include "runtime/memory_budget.h"
#include "runtime/runtime.h"

namespace deed {

using SharedPart = std::shared_ptr<const Part>;

// Recently resolved versions with their decoded manifests. The files of a version never change, so
// an entry cannot give wrong bytes; a read refreshes locations that are out of date. An entry says
// nothing about whether its version is current.
//
// A large part counts toward the budget for as long as any returned pointer to it exists.
class PartCache {
 public:
  using Key = std::tuple<std::string, std::string, std::string>;  // Namespace, name and version.

  struct Admission {
    SharedPart part;  // Null if the budget lacks `size_bytes`.
    uint64_t size_bytes = 0;
  };

  static constexpr uint64_t kDefaultMaxBytes = uint64_t{64} << 20;

  // The newest entry stays even if it alone exceeds `max_bytes`.
  explicit PartCache(uint64_t max_bytes = kDefaultMaxBytes, Duration max_age = 10s)
      : max_bytes_(max_bytes), max_age_(max_age) {}

  // Returns null for a miss, or if `reservation` cannot grow to the size of the part at once.
  SharedPart Find(const Key& key, TimePoint now, MemoryReservation reservation);

  // Returns null unless the name has exactly one cached version, and that needs no reservation.
  SharedPart FindOnlyVersion(const std::string& namespace_name, const std::string& name,
                             TimePoint now);

  // Caches `part`, and returns it or an equal copy that is already cached. `reservation` is empty,
  // or has bytes that the caller has waited for.
  Admission Add(Part part, TimePoint now, MemoryReservation reservation);

 private:
  struct Entry {
    SharedPart part;
    uint64_t size_bytes = 0;
    TimePoint expiry_time;
    std::weak_ptr<const Part> reserved_part = {};  // The pointer that owns a reservation.
  };
  using Entries = std::map<Key, Entry>;

  static SharedPart ReservePart(Entry& entry, MemoryReservation reservation);
  void EvictEntries(TimePoint now);

  const uint64_t max_bytes_;
  const Duration max_age_;
  Entries entries_;
  std::deque<Entries::iterator> insertion_order_;
  uint64_t size_bytes_ = 0;
};

}  // namespace deed
