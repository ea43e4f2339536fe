#include "catalog/block_set.h"

#include <algorithm>

namespace deed {
namespace {

constexpr uint64_t kScanReadAheadBytes = uint64_t{8} << 20;

bool HasEntry(const SortedBlock& block, std::string_view name) {
  const size_t index = block.FindLowerBound(name);
  return index < block.entry_count() && block.GetKey(index) == name;
}

// Returns a block with only the entries of `names`. Returns null if that would save little, or if
// a name has no entry, which only the whole block can show.
SortedBlockPointer SelectEntries(const SortedBlock& block, std::vector<std::string> names) {
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
  if (names.empty() || 2 * names.size() > block.entry_count()) {
    return nullptr;
  }
  SortedBlockBuilder builder;
  for (const std::string& name : names) {
    if (!HasEntry(block, name)) {
      return nullptr;
    }
    builder.Add(name, block.GetValue(block.FindLowerBound(name)));
  }
  Result<SortedBlockPointer> selected =
      SortedBlock::Decode(builder.Finish(/*is_compressed=*/false));
  return selected.ok() ? *std::move(selected) : nullptr;
}

}  // namespace

BlockSet BlockSet::CreateForScan() {
  BlockSet blocks;
  blocks.is_for_scan_ = true;
  return blocks;
}

CatalogBlock BlockSet::UseBlock(const CatalogRunPointer& run, const RunRange& range) {
  CatalogBlock block = PrefetchBlock(run, range);
  if (is_for_scan_) {
    pinned_blocks_.erase(GetCatalogBlockId(*run, range));
  }
  return block;
}

CatalogBlock BlockSet::PrefetchBlock(const CatalogRunPointer& run, const RunRange& range) {
  const CatalogBlockId id = GetCatalogBlockId(*run, range);
  CatalogBlock block = FindWholeBlock(id);
  if (block.empty()) {
    missing_blocks_.try_emplace(id, run, range).first->second.names.clear();
  }
  return block;
}

SortedBlockPointer BlockSet::UseBlockOfName(const CatalogRunPointer& run, const RunRange& range,
                                            std::string_view name) {
  if (max_read_bytes_ == UINT64_MAX) {
    return UseBlock(run, range).entries;
  }
  const CatalogBlockId id = GetCatalogBlockId(*run, range);
  if (const auto pinned = pinned_entries_.find(id); pinned != pinned_entries_.end()) {
    return HasEntry(*pinned->second, name) ? pinned->second : UseBlock(run, range).entries;
  }
  SortedBlockPointer block = FindWholeBlock(id).entries;
  if (block == nullptr) {
    if (const auto [missing, is_new] = missing_blocks_.try_emplace(id, run, range);
        is_new || !missing->second.names.empty()) {
      missing->second.names.emplace_back(name);
    }
  }
  return block;
}

CatalogBlock BlockSet::FindWholeBlock(const CatalogBlockId& id) const {
  if (const auto pinned = pinned_blocks_.find(id); pinned != pinned_blocks_.end()) {
    return pinned->second;
  }
  return cache_ == nullptr ? CatalogBlock() : cache_->FindBlock(id);
}

void BlockSet::RecordMalformedRun(const pb::CatalogRun& run) {
  malformed_key_ = GetCopyKey(run, 0);
}

uint64_t BlockSet::GetReadAheadBytes() const {
  return is_for_scan_ ? kScanReadAheadBytes : expected_bytes_ + pinned_bytes_;
}

BlockSet::MissingBlocks BlockSet::TakeMissingBlocks() {
  const uint64_t mean_block_bytes = read_count_ == 0 ? 1 : read_memory_bytes_ / read_count_;
  const size_t max_count = std::max<size_t>(
      first_read_count_, std::min<uint64_t>(pinned_blocks_.size() + pinned_entries_.size(),
                                            max_read_bytes_ / mean_block_bytes));
  if (missing_blocks_.size() <= max_count) {
    return std::exchange(missing_blocks_, {});
  }
  MissingBlocks blocks;
  while (blocks.size() < max_count) {
    blocks.insert(blocks.end(), missing_blocks_.extract(missing_blocks_.begin()));
  }
  return blocks;
}

void BlockSet::PinBlock(const MissingBlock& missing, CatalogBlock block) {
  const CatalogBlockId id = GetCatalogBlockId(*missing.run, missing.range);
  if (block.entries != nullptr) {
    ++read_count_;
    read_memory_bytes_ += block.entries->GetMemoryBytes();
    if (SortedBlockPointer selected = SelectEntries(*block.entries, missing.names)) {
      pinned_memory_bytes_ += selected->GetMemoryBytes();
      pinned_entries_[id] = std::move(selected);
      return;
    }
    pinned_memory_bytes_ += block.entries->GetMemoryBytes();
    pinned_bytes_ += missing.range.size;
  }
  pinned_blocks_[id] = std::move(block);
}

bool BlockSet::RecordAbsentRun(const pb::CatalogRun& run) {
  return absent_index_ids_.insert(GetCatalogBlockId(run, GetIndexRange(run))).second;
}

}  // namespace deed
