#pragma once

#include <cstdint>
#include <list>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "attempt/pool_access.h"
#include "format/collector.pb.h"
#include "runtime/task.h"

namespace deed {

// Returns the whole payload of `run` as one block.
pb::RunMetadata::Block GetWholeBlock(const pb::Run& run);

// Reads and verifies one block of `run`. Fails with kCorrupt if it is damaged or missing.
Task<Result<std::string>> ReadRunBlock(PoolAccess& pool, pb::CollectorObject run,
                                       pb::RunMetadata::Block block, TimePoint deadline);

// Keeps the most recently used metadata and blocks of runs. Runs are immutable and verified, so
// an entry is never stale.
class RunCache {
 public:
  using MetadataPointer = std::shared_ptr<const pb::RunMetadata>;
  using BlockPointer = std::shared_ptr<const std::string>;

  RunCache(PoolAccess& pool, size_t capacity_bytes)
      : pool_(pool), capacity_bytes_(capacity_bytes) {}

  Task<Result<MetadataPointer>> ReadBlockIndex(const pb::Run& run, TimePoint deadline);
  Task<Result<BlockPointer>> ReadBlock(const pb::Run& run, const pb::RunMetadata::Block& block,
                                       TimePoint deadline);

  // Returns the payload of `run` if all its blocks are cached.
  std::optional<std::string> FindPayload(const pb::Run& run);

  // Adds a run that this node wrote.
  void InsertRun(const pb::Run& run, const pb::RunMetadata& metadata, std::string_view payload);

  // Frees the entries of a run that is no longer in use.
  void EraseRun(const pb::CollectorObject& object);

  // Frees the entries of all runs that are not in `tiers`.
  void RetainRuns(const google::protobuf::RepeatedPtrField<pb::Tier>& tiers);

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
    BlockPointer block = nullptr;
  };
  using ItemMap = std::map<Key, std::list<Item>::iterator>;
  // Each partition has a third of the capacity, so that blocks of cold objects, which are read
  // once, evict neither the metadata nor the output of recent rounds.
  struct Partition {
    std::list<Item> items;  // Most recently used first.
    size_t used_bytes = 0;
  };

  const Item* Find(const Key& key);
  void Insert(Item item);
  void InsertMetadata(const pb::Run& run, MetadataPointer metadata);
  ItemMap::iterator Erase(ItemMap::iterator position);

  PoolAccess& pool_;
  const size_t capacity_bytes_;
  Partition metadata_;
  Partition written_blocks_;
  Partition read_blocks_;
  ItemMap items_by_key_;
};

}  // namespace deed
