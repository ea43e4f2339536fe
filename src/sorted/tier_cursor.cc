#include "sorted/tier_cursor.h"

#include <algorithm>

#include "sorted/bloom_filter.h"

namespace deed {
namespace {

// Returns the index of the first run whose last key is not less than `key`.
size_t FindRunIndex(const TierSource& source, std::string_view key) {
  size_t begin = 0;
  for (size_t end = source.GetRunCount(); begin < end;) {
    const size_t middle = begin + (end - begin) / 2;
    if (source.GetLastKey(middle) < key) {
      begin = middle + 1;
    } else {
      end = middle;
    }
  }
  return begin;
}

}  // namespace

TierLookup FindInTier(TierSource& source, size_t section_index, std::string_view key,
                      std::optional<uint64_t> filter_hash) {
  const size_t run_index = FindRunIndex(source, key);
  if (run_index == source.GetRunCount() || key < source.GetFirstKey(run_index)) {
    return {};
  }
  const SortedRunIndexPointer index = source.FindIndex(run_index);
  if (index == nullptr) {
    return {CursorState::kMissingBlock};
  }
  if (filter_hash && !MayContainHash(index->filter(), *filter_hash)) {
    return {};
  }
  const std::span<const BlockDescriptor> blocks = index->GetBlocksFrom(section_index, key);
  if (blocks.empty() || key < blocks.front().first_key) {
    return {};
  }
  const SortedBlockPointer block = source.FindBlock(run_index, blocks.front().range);
  if (block == nullptr) {
    return {CursorState::kMissingBlock};
  }
  const size_t entry_index = block->FindLowerBound(key);
  if (entry_index == block->entry_count() || block->GetKey(entry_index) != key) {
    return {};
  }
  return {CursorState::kAtEntry, block->GetValue(entry_index), block, run_index};
}

CursorState TierCursor::Seek(std::string_view key) {
  seek_key_ = key;
  run_index_ = FindRunIndex(source_, seek_key_);
  index_ = nullptr;
  return FindEntry();
}

CursorState TierCursor::Advance() {
  if (block_ != nullptr && ++entry_index_ < block_->entry_count() && !IsBeyondRun(GetKey())) {
    return CursorState::kAtEntry;
  }
  return FindEntry();
}

CursorState TierCursor::FindEntry() {
  block_ = nullptr;
  for (; run_index_ < source_.GetRunCount(); ++run_index_) {
    if (IsBeyondRun(std::max<std::string_view>(seek_key_, source_.GetFirstKey(run_index_)))) {
      break;
    }
    if (const CursorState state = FindEntryInRun(); state != CursorState::kAtEnd) {
      return state;
    }
    index_ = nullptr;
  }
  return CursorState::kAtEnd;
}

CursorState TierCursor::FindEntryInRun() {
  const std::string_view first_key =
      std::max<std::string_view>(seek_key_, source_.GetFirstKey(run_index_));
  if (index_ == nullptr) {
    index_ = source_.FindIndex(run_index_);
    if (index_ == nullptr) {
      return CursorState::kMissingBlock;
    }
    blocks_ = index_->GetBlocksFrom(section_index_, first_key);
  }
  while (!blocks_.empty() && !IsBeyondRun(blocks_.front().first_key)) {
    SortedBlockPointer block = source_.FindBlock(run_index_, blocks_.front().range);
    if (block == nullptr) {
      return CursorState::kMissingBlock;
    }
    blocks_ = blocks_.subspan(1);
    entry_index_ = block->FindLowerBound(first_key);
    if (entry_index_ < block->entry_count() && !IsBeyondRun(block->GetKey(entry_index_))) {
      block_ = std::move(block);
      return CursorState::kAtEntry;
    }
  }
  return CursorState::kAtEnd;
}

bool TierCursor::IsBeyondRun(std::string_view key) const {
  return key > source_.GetLastKey(run_index_) || (!end_key_.empty() && key >= end_key_);
}

}  // namespace deed
