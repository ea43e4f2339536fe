#include "catalog/receipt_block_set.h"

#include <algorithm>
#include <array>
#include <bit>
#include <functional>
#include <iterator>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kBlocksPerGroup = 64;
constexpr size_t kMinFilteredBlockCount = 8;
// For a block of 512 ids, these give 2 bytes for each id and 0.14% of false positives.
constexpr size_t kFilterWordCount = 8192;
constexpr size_t kProbeCount = 5;

std::array<size_t, kProbeCount> GetWordIndexes(const OperationId& id) {
  const size_t hash = std::hash<std::string_view>()(ViewBytes(id.bytes));
  std::array<size_t, kProbeCount> indexes{};
  for (size_t probe = 0; probe < kProbeCount; ++probe) {
    indexes[probe] = (hash >> (12 * probe)) % kFilterWordCount;
  }
  return indexes;
}

size_t GetEncodedBytes(const pb::ReceiptBlock& block) {
  return block.operation_ids().size() + block.compressed_receipts().size();
}

}  // namespace

void ReceiptBlockSet::Group::AddToFilter(size_t block_index) {
  const ReceiptBlockPointer& block = blocks[block_index];
  for (size_t index = 0; block != nullptr && index < GetIdCount(*block); ++index) {
    for (const size_t word_index : GetWordIndexes(GetId(*block, index))) {
      filter_words[word_index] |= uint64_t{1} << block_index;
    }
  }
}

void ReceiptBlockSet::Add(ReceiptBlockPointer block) {
  DEED_CHECK(GetIdCount(*block) > 0);
  if (groups_.empty() || groups_.back().blocks.size() == kBlocksPerGroup) {
    groups_.emplace_back();
  }
  Group& group = groups_.back();
  group.greatest_id = greatest_id_ = std::max(greatest_id_, GetLastId(*block));
  encoded_bytes_ += GetEncodedBytes(*block);
  group.blocks.push_back(std::move(block));
  if (group.blocks.size() >= kMinFilteredBlockCount) {
    const size_t first_index = group.filter_words.empty() ? 0 : group.blocks.size() - 1;
    group.filter_words.resize(kFilterWordCount);
    for (size_t index = first_index; index < group.blocks.size(); ++index) {
      group.AddToFilter(index);
    }
  }
}

Result<std::optional<pb::Receipt>> ReceiptBlockSet::Find(const OperationId& id) const {
  const std::array<size_t, kProbeCount> word_indexes = GetWordIndexes(id);
  for (auto group = groups_.rbegin(); group != groups_.rend() && !(group->greatest_id < id);
       ++group) {
    uint64_t candidates = ~uint64_t{0} >> (kBlocksPerGroup - group->blocks.size());
    for (const size_t word_index : word_indexes) {
      candidates &= group->filter_words.empty() ? candidates : group->filter_words[word_index];
    }
    for (; candidates != 0; candidates &= candidates - 1) {
      const ReceiptBlockPointer& block = group->blocks[std::countr_zero(candidates)];
      if (block == nullptr || GetLastId(*block) < id) {
        continue;
      }
      Result<std::optional<pb::Receipt>> receipt = FindReceipt(*block, id);
      if (!receipt.ok() || receipt->has_value()) {
        return receipt;
      }
    }
  }
  return std::optional<pb::Receipt>();
}

std::vector<ReceiptBlockPointer> ReceiptBlockSet::DropBefore(const OperationId& bound) {
  std::vector<ReceiptBlockPointer> dropped_blocks;
  for (Group& group : groups_) {
    for (ReceiptBlockPointer& block : group.blocks) {
      if (block != nullptr && GetLastId(*block) < bound) {
        encoded_bytes_ -= GetEncodedBytes(*block);
        dropped_blocks.push_back(std::exchange(block, nullptr));
      }
    }
  }
  std::erase_if(groups_, [](const Group& group) {
    return std::ranges::all_of(group.blocks, std::logical_not());
  });
  DEED_CHECK(groups_.empty() == (encoded_bytes_ == 0));
  return dropped_blocks;
}

std::vector<ReceiptBlockPointer> ReceiptBlockSet::GetBlocks() const {
  std::vector<ReceiptBlockPointer> blocks;
  for (const Group& group : groups_) {
    std::ranges::remove_copy(group.blocks, std::back_inserter(blocks), ReceiptBlockPointer());
  }
  return blocks;
}

}  // namespace deed
