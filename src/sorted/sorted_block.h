// A block of entries with rising keys. Its stored form is one byte that states whether the rest is
// a zstd frame, and then for each entry:
//
//   size of the prefix shared with the previous key | the rest of the key | the value
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "deed/status.h"

namespace deed {

class SortedBlock;
using SortedBlockPointer = std::shared_ptr<const SortedBlock>;

// A decoded block. It has at least one entry, and is immutable, so threads may share it.
class SortedBlock {
 public:
  // Takes verified bytes. Fails with kCorrupt.
  static Result<SortedBlockPointer> Decode(std::string_view bytes);

  // Returns the index of the first key that is not less than `key`, or entry_count().
  size_t FindLowerBound(std::string_view key) const;

  std::string_view GetKey(size_t index) const { return GetKey(entries_[index]); }
  std::string_view GetValue(size_t index) const {
    return {bytes_.data() + entries_[index].value_offset, entries_[index].value_size};
  }

  size_t GetMemoryBytes() const;
  size_t entry_count() const { return entries_.size(); }

 private:
  struct Entry {
    uint32_t key_offset = 0;  // In `keys_`.
    uint32_t key_size = 0;
    uint32_t value_offset = 0;  // In `bytes_`.
    uint32_t value_size = 0;
  };

  bool ParseEntries();
  std::string_view GetKey(const Entry& entry) const {
    return {keys_.data() + entry.key_offset, entry.key_size};
  }

  std::string bytes_;
  std::string keys_;
  std::vector<Entry> entries_;
};

class SortedBlockBuilder {
 public:
  // Keys must rise.
  void Add(std::string_view key, std::string_view value);

  // Returns the stored form, and starts a new block. It stays uncompressed if that is smaller.
  std::string Finish(bool is_compressed);

  size_t size_bytes() const { return bytes_.size(); }
  const std::string& last_key() const { return last_key_; }

 private:
  std::string bytes_;
  std::string last_key_;
};

}  // namespace deed
