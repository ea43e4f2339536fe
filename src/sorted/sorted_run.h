// An immutable run: one or more sections, each a sequence of blocks with rising keys, and then one
// index with a filter. Whoever lists a run stores the range of its index, which has the checksums
// of the blocks, so every byte is verified. Nothing here performs I/O or belongs to a thread.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "deed/status.h"
#include "sorted/sorted_block.h"

namespace deed {

// The index or a block of a run.
struct RunRange {
  bool operator==(const RunRange&) const = default;

  uint64_t offset = 0;  // From the start of the run.
  uint64_t size = 0;
  uint32_t crc32c = 0;
};

// Fails with kCorrupt unless `bytes` are those of `range`.
Status VerifyRunRange(const RunRange& range, std::string_view bytes);

// Returns the verified bytes of `range` within `run_bytes`, a whole run. Fails with kCorrupt.
Result<std::string_view> ExtractRunRange(const RunRange& range, std::string_view run_bytes);

struct BlockDescriptor {
  std::string first_key;
  std::string last_key;
  RunRange range;
  std::vector<int64_t> statistics;  // Defined by the writer, such as a sum over the entries.
};

class SortedRunIndex;
using SortedRunIndexPointer = std::shared_ptr<const SortedRunIndex>;

class SortedRunIndex {
 public:
  // Takes the verified bytes of `range`. Fails with kCorrupt.
  static Result<SortedRunIndexPointer> Decode(const RunRange& range, std::string_view bytes);

  SortedRunIndex(std::vector<std::vector<BlockDescriptor>> sections, std::string filter)
      : sections_(std::move(sections)), filter_(std::move(filter)) {}

  std::string Encode() const;

  // A section that the run lacks is empty.
  std::span<const BlockDescriptor> GetBlocks(size_t section_index) const;

  // Returns the blocks from the first one whose last key is not less than `key`.
  std::span<const BlockDescriptor> GetBlocksFrom(size_t section_index, std::string_view key) const;

  size_t GetMemoryBytes() const;
  size_t section_count() const { return sections_.size(); }
  std::string_view filter() const { return filter_; }

 private:
  std::vector<std::vector<BlockDescriptor>> sections_;
  std::string filter_;
};

struct DecodedSortedRun {
  SortedRunIndexPointer index;
  std::vector<std::vector<SortedBlockPointer>> sections;
};

// Verifies and decodes a whole run, and compares its index with its blocks. Fails with kCorrupt.
Result<DecodedSortedRun> DecodeSortedRun(const RunRange& index_range, std::string_view run_bytes);

}  // namespace deed
