#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/catalog_cache.h"

namespace deed {

// The blocks of catalog runs that one request can use without I/O, and those that it has lacked.
//
// A search is synchronous, and its result counts only if the set is complete afterwards (S114).
// Otherwise the caller passes the set to CatalogReader::ReadMissingBlocks, and searches the current
// state again. The blocks that were read stay pinned, so this ends with a cache of any size.
class BlockSet {
 public:
  struct MissingBlock {
    CatalogRunPointer run;
    RunRange range;
    std::vector<std::string> names = {};  // If not empty, the search needs only these entries.
  };
  using MissingBlocks = std::map<CatalogBlockId, MissingBlock>;

  // Only a set without a cache may be used on a worker thread.
  explicit BlockSet(CatalogCache* cache = nullptr) : cache_(cache) {}

  // Returns a set for a cursor that continues after each read. It reads far ahead, unpins each
  // block on its use, and puts none into the cache.
  static BlockSet CreateForScan();

  void DetachCache() { cache_ = nullptr; }

  // Both record the block as missing unless it is pinned or cached. The result is then empty.
  CatalogBlock UseBlock(const CatalogRunPointer& run, const RunRange& range);
  CatalogBlock PrefetchBlock(const CatalogRunPointer& run, const RunRange& range);
  // Like UseBlock, but only the entry of `name` is certain to be in the result if the block has
  // one.
  SortedBlockPointer UseBlockOfName(const CatalogRunPointer& run, const RunRange& range,
                                    std::string_view name);

  void RecordMalformedRun(const pb::CatalogRun& run);

  // Announces a search that needs about this many stored bytes.
  void ExpectScanBytes(uint64_t size_bytes) { expected_bytes_ = size_bytes; }

  // Makes each read take at most `first_count` of the missing blocks, or as many as were read
  // already if those fit in `read_bytes`. The caller can then check `pinned_memory_bytes` between
  // the reads. Of a block that only UseBlockOfName has lacked, only those entries stay pinned, so
  // the search should ask for all its names at once.
  void LimitMemory(size_t first_count, uint64_t read_bytes) {
    first_read_count_ = first_count;
    max_read_bytes_ = read_bytes;
  }
  uint64_t pinned_memory_bytes() const { return pinned_memory_bytes_; }

  // Grows with the pinned blocks, so a long search is repeated a logarithmic number of times.
  uint64_t GetReadAheadBytes() const;

  bool is_complete() const { return missing_blocks_.empty() && malformed_key_.empty(); }

  // The following methods are for CatalogReader.

  MissingBlocks TakeMissingBlocks();
  void PinBlock(const MissingBlock& missing, CatalogBlock block);

  // Returns false if an earlier call had the same run.
  bool RecordAbsentRun(const pb::CatalogRun& run);

  const std::string& malformed_key() const { return malformed_key_; }
  bool is_for_scan() const { return is_for_scan_; }

 private:
  // The result is empty unless the block is pinned or cached.
  CatalogBlock FindWholeBlock(const CatalogBlockId& id) const;

  CatalogCache* cache_;
  bool is_for_scan_ = false;
  absl::flat_hash_map<CatalogBlockId, CatalogBlock> pinned_blocks_;
  absl::flat_hash_map<CatalogBlockId, SortedBlockPointer> pinned_entries_;  // Of partial blocks.
  uint64_t pinned_bytes_ = 0;                                               // As stored.
  uint64_t pinned_memory_bytes_ = 0;
  size_t first_read_count_ = SIZE_MAX;
  uint64_t max_read_bytes_ = UINT64_MAX;
  uint64_t read_count_ = 0;         // Of the blocks of entries.
  uint64_t read_memory_bytes_ = 0;  // Of those whole blocks.
  uint64_t expected_bytes_ = uint64_t{256} << 10;
  MissingBlocks missing_blocks_;
  std::set<CatalogBlockId> absent_index_ids_;
  std::string malformed_key_;
};

}  // namespace deed
