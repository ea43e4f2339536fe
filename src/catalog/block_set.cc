#include "catalog/block_set.h"

#include <algorithm>

namespace deed {
namespace {

constexpr uint64_t kScanReadAheadBytes = uint64_t{8} << 20;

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
  if (const auto pinned = pinned_blocks_.find(id); pinned != pinned_blocks_.end()) {
    return pinned->second;
  }
  CatalogBlock block = cache_ == nullptr ? CatalogBlock() : cache_->FindBlock(id);
  if (block.empty()) {
    missing_blocks_.try_emplace(id, run, range);
  }
  return block;
}

void BlockSet::RecordMalformedRun(const pb::CatalogRun& run) {
  malformed_key_ = GetCopyKey(run, 0);
}

uint64_t BlockSet::GetReadAheadBytes() const {
  return is_for_scan_ ? kScanReadAheadBytes : expected_bytes_ + pinned_bytes_;
}

BlockSet::MissingBlocks BlockSet::TakeMissingBlocks() {
  const size_t max_count = std::max(first_read_count_, pinned_blocks_.size());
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
  pinned_memory_bytes_ += block.entries != nullptr ? block.entries->GetMemoryBytes() : 0;
  pinned_bytes_ += block.entries != nullptr ? missing.range.size : 0;
  pinned_blocks_[GetCatalogBlockId(*missing.run, missing.range)] = std::move(block);
}

bool BlockSet::RecordAbsentRun(const pb::CatalogRun& run) {
  return absent_index_ids_.insert(GetCatalogBlockId(run, GetIndexRange(run))).second;
}

}  // namespace deed
