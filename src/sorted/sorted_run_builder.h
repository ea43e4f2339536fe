#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "sorted/sorted_block.h"
#include "sorted/sorted_run.h"

namespace deed {

struct SortedRunOptions {
  size_t section_count = 1;
  // A block ends with the entry that reaches this size, before compression.
  size_t block_bytes = size_t{64} << 10;
  size_t filter_bits_per_key = 20;  // With 0 the run has no filter, and so excludes no key.
  bool is_compressed = true;
};

struct BuiltSortedRun {
  std::string bytes;
  RunRange index_range;  // It ends at the end of `bytes`.
  SortedRunIndexPointer index;
};

// Encodes one run. The caller decides where a run ends.
class SortedRunBuilder {
 public:
  explicit SortedRunBuilder(const SortedRunOptions& options)
      : options_(options), sections_(options.section_count) {}

  // The keys of a section must rise. Returns the statistics of the entry's block, which start
  // empty, and which the caller may update until the next call.
  std::vector<int64_t>& Add(size_t section_index, std::string_view key, std::string_view value);

  // Add enters nothing into the filter, since many keys are never searched for.
  void AddFilterKey(std::string_view key);

  // Makes the next entry of the section start a block.
  void EndBlock(size_t section_index);

  // Requires an entry. Leaves the builder empty, for the next run.
  BuiltSortedRun Finish();

  // Returns the size of the blocks so far, counting the open ones before compression.
  size_t GetSizeBytes() const;
  bool IsEmpty() const { return GetSizeBytes() == 0; }

 private:
  struct Section {
    std::string bytes;
    std::vector<BlockDescriptor> blocks;  // Their offsets are relative to `bytes`.
    SortedBlockBuilder open_block;
  };

  SortedRunOptions options_;
  std::vector<Section> sections_;
  std::vector<uint64_t> filter_hashes_;
};

}  // namespace deed
