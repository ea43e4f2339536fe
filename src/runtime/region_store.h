// The files of the disk cache, their index and their eviction. See journal/disk-cache.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/region_file.h"

namespace deed {

struct DiskCacheOptions {
  uint64_t limit_bytes = 0;
  // A file is removed this long after its creation, which bounds how long removed bytes outlive
  // their object (S188).
  Duration max_age{};
};

struct BlockUse {
  BlockKey key;
  uint64_t read_bytes = 0;
  bool starts_range = false;
};

// Records that were read from the disk, and that are not verified yet.
struct FetchedRecords {
  BlockCache::BlockBytes buffer;
  absl::flat_hash_map<BlockKey, std::string_view> records;
  size_t failed_read_count = 0;
};

// Evicts whole files by S3-FIFO. A new block enters a file of the probationary queue, which moves
// to the main queue only if much of it is read again. A block that is read again soon after its
// eviction enters a file of the main queue. So neither scans nor writes displace that queue.
//
// Every method may block. Fetch and RemoveBlock are thread-safe, and one thread at a time may call
// the others.
class RegionStore {
 public:
  RegionStore(std::unique_ptr<CacheDisk> disk, const DiskCacheOptions& options)
      : options_(options), disk_(std::move(disk)) {}

  // Locks the directory, removes the files that have expired or have another `generation` (S187),
  // and loads the others. Returns the first error. Call it periodically.
  Status Synchronize(uint64_t generation, uint64_t now_ms);

  // Stores the blocks that the cache lacks, and returns their size. Requires `is_locked`.
  Result<uint64_t> Insert(std::vector<StoredBlock> blocks, uint64_t now_ms);

  // Reads the records of those ranges whose blocks are all stored.
  FetchedRecords Fetch(std::span<const BlockUse> blocks);

  // For a damaged record. Insert then stores the block again.
  void RemoveBlock(const BlockKey& key);

  // False if the latest Synchronize has failed to lock or list the directory.
  bool is_locked() const { return is_locked_; }

 private:
  struct Region {
    RegionFile file;
    // Requires `mutex_`. The bytes that clients have read of its blocks, also from the store. In
    // the main queue, those since it was last at the front.
    uint64_t read_bytes = 0;
  };
  using RegionQueue = std::list<Region>;  // Oldest first.

  struct Location {
    Region* region = nullptr;
    uint64_t offset = 0;
  };

  struct RecordRead {
    BlockKey key;
    std::shared_ptr<CacheFile> file;
    uint64_t offset = 0;
  };

  bool IsUsable(const RegionName& name, uint64_t now_ms) const;
  // Removes the regions for which `predicate` holds from the queues, but not from the disk.
  template <typename Predicate>
  void ForgetRegions(Predicate predicate);
  Status LoadRegion(const RegionName& name, uint64_t file_size);
  Status SaveHeaders();
  // Returns the blocks for the probationary queue, and those for the main queue.
  std::array<std::vector<StoredBlock>, 2> SelectNewBlocks(std::vector<StoredBlock> blocks);
  Status AppendBlocks(std::span<const StoredBlock> blocks, RegionQueue& queue, uint64_t now_ms);
  Result<Region*> FindOrCreateRegion(const StoredBlock& block, RegionQueue& queue, uint64_t now_ms);
  void IndexEntries(Region& region, size_t first_index, uint64_t read_bytes);
  bool IsStored(const BlockKey& key) const;  // Requires `mutex_`.
  void UnindexEntries(const Region& region);
  Status EvictDownTo(uint64_t capacity_bytes);
  Status AdvanceQueues();
  std::vector<RecordRead> PlanRecordReads(std::span<const BlockUse> blocks);

  const DiskCacheOptions options_;
  const std::unique_ptr<CacheDisk> disk_;
  bool is_locked_ = false;
  uint64_t generation_ = 0;
  uint64_t next_sequence_ = 0;
  RegionQueue probation_;
  RegionQueue main_;
  RegionQueue ghosts_;  // Evicted from `probation_`. Their files are closed and removed.

  // Nothing performs I/O under it. It also guards the closing of a region's file.
  std::mutex mutex_;
  absl::flat_hash_map<uint64_t, Location> locations_;  // By fingerprint.
};

}  // namespace deed
