// One file of the disk cache. See journal/disk-cache.md.
//
// It has a header, a table with one entry for each record, and the records, and is only appended
// to. A record is a BlockKey, followed by the stored form of that block. A reader verifies both, so
// the header and the table are only hints, and no write needs to be durable (S186).
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "runtime/block_cache.h"
#include "runtime/cache_disk.h"

namespace deed {

// The fields of a file's name.
struct RegionName {
  // Returns nullopt for a file that is not the cache's.
  static std::optional<RegionName> Parse(const std::string& text);
  std::string ToString() const;

  uint64_t generation = 0;  // See RegionStore::Synchronize.
  uint64_t sequence = 0;
  uint64_t creation_time_ms = 0;
  uint64_t capacity_bytes = 0;
};

// What the eviction policy keeps across restarts.
struct RegionHeader {
  bool operator==(const RegionHeader&) const = default;

  uint64_t read_bytes = 0;
  uint64_t is_in_main_queue = 0;
};

struct RegionEntry {
  uint64_t fingerprint = 0;
  uint64_t end_offset = 0;  // Of the record, which starts at the end of the previous one.
};

// These describe the stored form of a block, which ends with its checksum.
inline constexpr uint64_t kRecordChecksumBytes = 4;
inline constexpr uint64_t kMaxRecordBytes = sizeof(BlockKey) + (64 << 10) + kRecordChecksumBytes;

struct StoredBlock {
  BlockKey key;
  Cord stored_bytes;
  uint64_t read_bytes = 0;  // Those that a client has read of it. Zero if the node has written it.
};

// Equal in every process.
uint64_t ComputeFingerprint(const BlockKey& key);

inline uint64_t GetRecordSize(const BlockKey& key) {
  return sizeof(BlockKey) + key.size + kRecordChecksumBytes;
}

// Returns the stored block in `record`, or nullopt if it is that of another key. The result refers
// to `record`, and its checksum is not verified.
std::optional<Cord> ParseRecord(const BlockKey& key, std::string_view record);

// Every method that returns a Status may block.
class RegionFile {
 public:
  // A smaller record is charged this size, which bounds the memory of the index.
  static constexpr uint64_t kMinChargedBytes = uint64_t{8} << 10;

  RegionFile(const RegionName& name, std::shared_ptr<CacheFile> file);

  // Reads the header, and the table up to its first implausible entry.
  Status Load(uint64_t file_size);

  // Returns the length of the longest prefix of `blocks` that fits.
  size_t CountFittingBlocks(std::span<const StoredBlock> blocks) const;

  // Requires that `blocks` fit. An error leaves the entries unchanged.
  Status Append(std::span<const StoredBlock> blocks);

  // Writes nothing if the header is unchanged.
  Status SaveHeader(const RegionHeader& header);

  // Keeps the entries.
  void Close() { file_ = nullptr; }

  // Returns the offset of record `index`, which may be the next one.
  uint64_t GetOffset(size_t index) const;
  uint64_t GetRecordBytes() const { return GetOffset(entries_.size()) - GetOffset(0); }

  const RegionName& name() const { return name_; }
  const RegionHeader& header() const { return header_; }
  const std::vector<RegionEntry>& entries() const { return entries_; }
  const std::shared_ptr<CacheFile>& file() const { return file_; }

 private:
  uint64_t GetMaxEntryCount() const { return name_.capacity_bytes / kMinChargedBytes; }
  void AddEntry(const RegionEntry& entry);

  const RegionName name_;
  std::shared_ptr<CacheFile> file_;
  RegionHeader header_;
  std::vector<RegionEntry> entries_;
  uint64_t charged_bytes_ = 0;
};

}  // namespace deed
