#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <tuple>

#include "catalog/catalog_run.h"

namespace deed {

// A digest of the id of the run's first pack, an offset in that pack, and the range's checksum.
using CatalogBlockId = std::tuple<uint64_t, uint64_t, uint32_t>;

CatalogBlockId GetCatalogBlockId(const pb::CatalogRun& run, const RunRange& range);

// The decoded index of a run, or one of its blocks of entries.
struct CatalogBlock {
  bool empty() const { return index == nullptr && entries == nullptr; }

  SortedRunIndexPointer index = nullptr;
  SortedBlockPointer entries = nullptr;
};

// The most recently used blocks of all catalog runs of a node. Runs are immutable, so no block is
// ever stale. Indexes are evicted last, since their filters spare each new name a store read.
class CatalogCache {
 public:
  explicit CatalogCache(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // The result is empty for a miss.
  CatalogBlock FindBlock(const CatalogBlockId& id);
  void InsertBlock(const CatalogBlockId& id, CatalogBlock block);

  // Frees the blocks of a run that is no longer listed.
  void EraseRun(const pb::CatalogRun& run);

  size_t size_bytes() const { return size_bytes_; }
  size_t limit_bytes() const { return limit_bytes_; }

 private:
  struct Entry {
    CatalogBlockId id;
    CatalogBlock block;
    size_t size_bytes = 0;
  };
  using Queue = std::list<Entry>;  // Most recently used first.

  Queue& GetQueue(const CatalogBlock& block) { return block.index != nullptr ? indexes_ : blocks_; }
  void EraseBlock(CatalogBlockId id);

  const size_t limit_bytes_;
  size_t size_bytes_ = 0;
  size_t index_bytes_ = 0;
  Queue indexes_;
  Queue blocks_;
  absl::flat_hash_map<CatalogBlockId, Queue::iterator> entries_;
};

}  // namespace deed
