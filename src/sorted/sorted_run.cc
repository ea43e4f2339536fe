#include "sorted/sorted_run.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"
#include "runtime/hash.h"
#include "sorted/byte_codec.h"

namespace deed {
namespace {

void AppendDescriptor(const BlockDescriptor& block, std::string& output) {
  const size_t shared_size =
      std::ranges::mismatch(block.first_key, block.last_key).in1 - block.first_key.begin();
  AppendSized(block.first_key, output);
  AppendUnsigned(shared_size, output);
  AppendSized(std::string_view(block.last_key).substr(shared_size), output);
  AppendUnsigned(block.range.size, output);
  AppendBigEndian(block.range.crc32c, sizeof(uint32_t), output);
  AppendUnsigned(block.statistics.size(), output);
  for (const int64_t value : block.statistics) {
    AppendSigned(value, output);
  }
}

BlockDescriptor ReadDescriptor(ByteDecoder& decoder, uint64_t offset) {
  BlockDescriptor block;
  block.first_key = decoder.ReadSized();
  block.last_key = block.first_key.substr(0, decoder.ReadUnsigned());
  block.last_key += decoder.ReadSized();
  block.range.offset = offset;
  block.range.size = decoder.ReadUnsigned();
  block.range.crc32c = static_cast<uint32_t>(ParseBigEndian(decoder.ReadBytes(sizeof(uint32_t))));
  for (uint64_t count = decoder.ReadUnsigned(); count > 0 && !decoder.is_malformed(); --count) {
    block.statistics.push_back(decoder.ReadSigned());
  }
  return block;
}

// Advances `offset` beyond the blocks, which must end by `end_offset`.
std::vector<BlockDescriptor> ReadSection(ByteDecoder& decoder, uint64_t& offset,
                                         uint64_t end_offset) {
  std::vector<BlockDescriptor> blocks;
  for (uint64_t count = decoder.ReadUnsigned(); count > 0 && !decoder.is_malformed(); --count) {
    BlockDescriptor block = ReadDescriptor(decoder, offset);
    if (block.range.size == 0 || block.range.size > end_offset - offset ||
        block.first_key > block.last_key ||
        (!blocks.empty() && block.first_key <= blocks.back().last_key)) {
      decoder.SetMalformed();
    }
    offset += block.range.size;
    blocks.push_back(std::move(block));
  }
  return blocks;
}

}  // namespace

Status VerifyRunRange(const RunRange& range, std::string_view bytes) {
  if (bytes.size() != range.size || ComputeCrc32c(bytes) != range.crc32c) {
    return MakeError(StatusCode::kCorrupt, "corrupt object: offset {} of a run fails its checksum",
                     range.offset);
  }
  return {};
}

Result<std::string_view> ExtractRunRange(const RunRange& range, std::string_view run_bytes) {
  const std::string_view bytes =
      run_bytes.substr(std::min(range.offset, run_bytes.size()), range.size);
  DEED_RETURN_IF_ERROR(VerifyRunRange(range, bytes));
  return bytes;
}

Result<SortedRunIndexPointer> SortedRunIndex::Decode(const RunRange& range,
                                                     std::string_view bytes) {
  ByteDecoder decoder(bytes);
  std::string filter(decoder.ReadSized());
  std::vector<std::vector<BlockDescriptor>> sections;
  uint64_t offset = 0;
  while (!decoder.IsAtEnd()) {
    sections.push_back(ReadSection(decoder, offset, range.offset));
  }
  if (decoder.is_malformed() || offset != range.offset) {
    return MakeError(StatusCode::kCorrupt, "corrupt run: the index at offset {} is malformed",
                     range.offset);
  }
  return std::make_shared<const SortedRunIndex>(std::move(sections), std::move(filter));
}

std::string SortedRunIndex::Encode() const {
  std::string bytes;
  AppendSized(filter_, bytes);
  for (const std::vector<BlockDescriptor>& blocks : sections_) {
    AppendUnsigned(blocks.size(), bytes);
    for (const BlockDescriptor& block : blocks) {
      AppendDescriptor(block, bytes);
    }
  }
  return bytes;
}

std::span<const BlockDescriptor> SortedRunIndex::GetBlocks(size_t section_index) const {
  return section_index < sections_.size() ? sections_[section_index]
                                          : std::span<const BlockDescriptor>();
}

std::span<const BlockDescriptor> SortedRunIndex::GetBlocksFrom(size_t section_index,
                                                               std::string_view key) const {
  const std::span<const BlockDescriptor> blocks = GetBlocks(section_index);
  const auto is_before = [key](const BlockDescriptor& block) { return block.last_key < key; };
  return {std::ranges::partition_point(blocks, is_before), blocks.end()};
}

size_t SortedRunIndex::GetMemoryBytes() const {
  size_t memory_bytes = sizeof(*this) + filter_.size();
  for (const std::vector<BlockDescriptor>& blocks : sections_) {
    for (const BlockDescriptor& block : blocks) {
      memory_bytes += sizeof(block) + block.first_key.size() + block.last_key.size() +
                      block.statistics.size() * sizeof(int64_t);
    }
  }
  return memory_bytes;
}

Result<DecodedSortedRun> DecodeSortedRun(const RunRange& index_range, std::string_view run_bytes) {
  DecodedSortedRun run;
  DEED_ASSIGN_OR_RETURN(std::string_view bytes, ExtractRunRange(index_range, run_bytes));
  DEED_ASSIGN_OR_RETURN(run.index, SortedRunIndex::Decode(index_range, bytes));
  run.sections.resize(run.index->section_count());
  for (size_t section_index = 0; section_index < run.sections.size(); ++section_index) {
    for (const BlockDescriptor& descriptor : run.index->GetBlocks(section_index)) {
      DEED_ASSIGN_OR_RETURN(bytes, ExtractRunRange(descriptor.range, run_bytes));
      DEED_ASSIGN_OR_RETURN(SortedBlockPointer block, SortedBlock::Decode(bytes));
      if (block->GetKey(0) != descriptor.first_key ||
          block->GetKey(block->entry_count() - 1) != descriptor.last_key) {
        return MakeError(StatusCode::kCorrupt,
                         "corrupt run: the index has other keys than the block at offset {}",
                         descriptor.range.offset);
      }
      run.sections[section_index].push_back(std::move(block));
    }
  }
  return run;
}

}  // namespace deed
