#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "gc/entry_sorter.h"
#include "runtime/single_flight.h"

namespace deed {

// Reads and verifies consecutive blocks of `run` with one request.
Task<Result<std::string>> ReadRunBlocks(PoolAccess& pool, pb::CollectorObject run,
                                        std::vector<pb::RunMetadata::Block> blocks,
                                        TimePoint deadline);

// Reads runs, and keeps the most recently used metadata and blocks. Runs are immutable and
// verified, so an entry is never stale. Every read fails with kCorrupt if its run is damaged or
// missing.
class RunCache {
 public:
  using MetadataPointer = std::shared_ptr<const pb::RunMetadata>;

  RunCache(PoolAccess& pool, size_t capacity_bytes)
      : pool_(pool), capacity_bytes_(capacity_bytes), metadata_reads_(pool.runtime) {}

  Task<Result<MetadataPointer>> ReadBlockIndex(const pb::Run& run, TimePoint deadline);
  Task<Result<Chunk>> ReadBlock(const pb::Run& run, const pb::RunMetadata::Block& block,
                                TimePoint deadline);

  // These two read the whole of `run`, and add nothing to the cache.
  Task<Result<Chunk>> ReadPayload(pb::Run run, TimePoint deadline);
  Task<Result<std::vector<IndexEntry>>> ReadEntries(pb::Run run, TimePoint deadline);

  // Adds a run that this node wrote, unless it is so large that it would soon be evicted.
  void OfferRun(const pb::Run& run, const pb::RunMetadata& metadata, std::string_view payload);

  // Frees the entries of all runs that `root` does not name.
  void RetainRuns(const pb::IndexRoot& root);

  // Returns about the memory that a search of `run` keeps in the cache.
  static size_t EstimateSearchBytes(const pb::Run& run);

  PoolAccess& pool() { return pool_; }
  Runtime& runtime() { return pool_.runtime; }

 private:
  // The attempt id of a run, and the offset of a block or kMetadataOffset.
  using Key = std::pair<std::string, int64_t>;
  struct Partition;
  struct Item {
    Partition* partition = nullptr;
    Key key;
    size_t size = 0;
    MetadataPointer metadata = nullptr;
    Chunk block = nullptr;
  };
  using ItemMap = std::map<Key, std::list<Item>::iterator>;
  // Each partition has half of the capacity, so that blocks evict no metadata.
  struct Partition {
    std::list<Item> items;  // Most recently used first.
    size_t used_bytes = 0;
  };

  Task<Result<MetadataPointer>> LoadMetadata(pb::Run run, TimePoint deadline);
  Task<Status> CacheMetadata(pb::Run run, TimePoint deadline);
  std::optional<std::string> FindPayload(const pb::Run& run);
  const Item* Find(const Key& key);
  void Insert(Item item);
  void InsertMetadata(const pb::Run& run, MetadataPointer metadata);
  ItemMap::iterator Erase(ItemMap::iterator position);

  PoolAccess& pool_;
  const size_t capacity_bytes_;
  Partition metadata_;
  Partition blocks_;
  ItemMap items_by_key_;
  SingleFlight<std::string> metadata_reads_;
};

}  // namespace deed
