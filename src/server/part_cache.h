#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <tuple>

#include "deed/part.h"
#include "runtime/runtime.h"

namespace deed {

// Recently resolved versions with their decoded manifests. The files of a version never change, so
// an entry cannot give wrong bytes; a read refreshes locations that are out of date. An entry says
// nothing about whether its version is current. Thread-safe.
class PartCache {
 public:
  using Key = std::tuple<std::string, std::string, std::string>;  // Namespace, name and version.

  // The newest entry stays even if it alone exceeds `max_bytes`.
  explicit PartCache(uint64_t max_bytes = uint64_t{64} << 20, Duration max_age = 10s)
      : max_bytes_(max_bytes), max_age_(max_age) {}

  // Returns null for a miss.
  std::shared_ptr<const Part> Find(const Key& key, TimePoint now);

  void Add(std::shared_ptr<const Part> part, TimePoint now);

 private:
  struct Entry {
    std::shared_ptr<const Part> part;
    uint64_t size_bytes = 0;
    TimePoint expiry_time;
  };
  using Entries = std::map<Key, Entry>;

  void EvictEntries(TimePoint now);

  const uint64_t max_bytes_;
  const Duration max_age_;
  std::mutex mutex_;
  Entries entries_;
  std::deque<Entries::iterator> insertion_order_;
  uint64_t size_bytes_ = 0;
};

}  // namespace deed
