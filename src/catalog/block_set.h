#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>
#include <string>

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

  void RecordMalformedRun(const pb::CatalogRun& run);

  // Announces a search that needs about this many stored bytes.
  void ExpectScanBytes(uint64_t size_bytes) { expected_bytes_ = size_bytes; }

  // Makes each read take at most `count` of the missing blocks, or as many as are pinned already.
  // The caller can then check `pinned_memory_bytes` between the reads.
  void LimitFirstRead(size_t count) { first_read_count_ = count; }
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
  CatalogCache* cache_;
  bool is_for_scan_ = false;
  absl::flat_hash_map<CatalogBlockId, CatalogBlock> pinned_blocks_;
  uint64_t pinned_bytes_ = 0;  // As stored.
  uint64_t pinned_memory_bytes_ = 0;
  size_t first_read_count_ = SIZE_MAX;
  uint64_t expected_bytes_ = uint64_t{256} << 10;
  MissingBlocks missing_blocks_;
  std::set<CatalogBlockId> absent_index_ids_;
  std::string malformed_key_;
};

}  // namespace deed
