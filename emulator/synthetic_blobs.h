// Blobs that the emulator computes from their keys, so that a pool of any size fits in its memory.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "emulator/model/object_table.h"
#include "format/ids.h"

namespace deed {

// Describes blobs of generation 0, numbered in the order of their keys. Their hashes are uniformly
// distributed, but are not those of their contents. Their blocks have valid checksums.
struct SyntheticBlobLayout {
  static constexpr uint64_t kExtentBytes = 16;
  static constexpr uint64_t kStoredExtentBytes = kExtentBytes + sizeof(uint32_t);

  ObjectId GetBlobId(uint64_t blob_index) const;
  // In a blob of several extents, the checksums depend only on the first four bytes of the result.
  Sha256Digest GetExtentHash(uint64_t blob_index, uint32_t extent_index) const;
  // Returns both indexes in hexadecimal, with 12 and 4 digits.
  static std::string GetExtentContent(uint64_t blob_index, uint32_t extent_index);
  uint64_t GetPayloadBytes() const { return extents_per_blob * kStoredExtentBytes; }

  uint64_t blob_count = 0;
  uint32_t extents_per_blob = 1;
};

// The blobs of one shard of the emulator. Each takes one bit, which states that it is deleted.
class SyntheticBlobs final : public SyntheticObjects {
 public:
  // The shards have consecutive ranges of keys, so that a listing of a prefix needs few of them.
  SyntheticBlobs(const SyntheticBlobLayout& layout, std::string key_prefix, size_t shard_index,
                 size_t shard_count);

  std::optional<StoredObject> FindObject(std::string_view key) const override;
  std::optional<ListEntry> FindFirstEntry(std::string_view min_key) const override;
  void EraseObject(std::string_view key) override;

  // No blob exists before this call, since a pool cannot be created in a prefix that has blobs.
  void CreateBlobs() { are_created_ = true; }

  // Returns the shard of a synthetic key, even if its blob is deleted.
  std::optional<size_t> FindShardIndex(std::string_view key) const;

  uint64_t local_count() const { return end_index_ - first_index_; }

 private:
  std::string GetKey(uint64_t blob_index) const;
  uint64_t FindLowerBound(std::string_view key) const;
  std::optional<uint64_t> FindBlobIndex(std::string_view key) const;
  bool IsStored(uint64_t blob_index) const;
  StoredObject DescribeBlob(uint64_t blob_index) const;

  const SyntheticBlobLayout layout_;
  const std::string key_prefix_;
  const uint64_t blobs_per_shard_;
  const uint64_t first_index_;
  const uint64_t end_index_;
  std::vector<std::atomic<uint8_t>> deleted_bits_;
  std::atomic<bool> are_created_ = false;
};

}  // namespace deed
