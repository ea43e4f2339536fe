#include "sorted/sorted_run_builder.h"

#include <utility>

#include "base/errors.h"
#include "runtime/hash.h"
#include "sorted/bloom_filter.h"

namespace deed {
namespace {

RunRange AppendRange(std::string_view bytes, std::string& output) {
  const RunRange range{output.size(), bytes.size(), ComputeCrc32c(bytes)};
  output += bytes;
  return range;
}

}  // namespace

std::vector<int64_t>& SortedRunBuilder::Add(size_t section_index, std::string_view key,
                                            std::string_view value) {
  DEED_CHECK(section_index < sections_.size());
  Section& section = sections_[section_index];
  if (section.open_block.size_bytes() >= options_.block_bytes) {
    EndBlock(section_index);
  }
  if (section.open_block.size_bytes() == 0) {
    DEED_CHECK(section.blocks.empty() || key > section.blocks.back().last_key);
    section.blocks.emplace_back().first_key = key;
  }
  section.open_block.Add(key, value);
  return section.blocks.back().statistics;
}

void SortedRunBuilder::AddFilterKey(std::string_view key) {
  filter_hashes_.push_back(HashFilterKey(key));
}

void SortedRunBuilder::EndBlock(size_t section_index) {
  DEED_CHECK(section_index < sections_.size());
  Section& section = sections_[section_index];
  if (section.open_block.size_bytes() > 0) {
    BlockDescriptor& block = section.blocks.back();
    block.last_key = section.open_block.last_key();
    block.range = AppendRange(section.open_block.Finish(options_.is_compressed), section.bytes);
  }
}

BuiltSortedRun SortedRunBuilder::Finish() {
  DEED_CHECK(!IsEmpty());
  BuiltSortedRun run;
  std::vector<std::vector<BlockDescriptor>> descriptors;
  for (size_t section_index = 0; section_index < sections_.size(); ++section_index) {
    EndBlock(section_index);
    Section section = std::exchange(sections_[section_index], {});
    for (BlockDescriptor& block : section.blocks) {
      block.range.offset += run.bytes.size();
    }
    run.bytes += section.bytes;
    descriptors.push_back(std::move(section.blocks));
  }
  const size_t bits_per_key = options_.filter_bits_per_key;
  run.index = std::make_shared<const SortedRunIndex>(
      std::move(descriptors),
      bits_per_key == 0 ? std::string() : BuildBloomFilter(filter_hashes_, bits_per_key));
  filter_hashes_.clear();
  run.index_range = AppendRange(run.index->Encode(), run.bytes);
  return run;
}

size_t SortedRunBuilder::GetSizeBytes() const {
  size_t size_bytes = 0;
  for (const Section& section : sections_) {
    size_bytes += section.bytes.size() + section.open_block.size_bytes();
  }
  return size_bytes;
}

}  // namespace deed
