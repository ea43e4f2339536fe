#include "extensions/duckdb/data_part.h"

#include <algorithm>
#include <cstring>

namespace duckdb::deedstore {
namespace {

constexpr idx_t kLocalBlockBytes = Storage::DEFAULT_BLOCK_SIZE;
constexpr size_t kMaxBatchPartCount = 4'000;
constexpr uint64_t kMaxBatchBytes = uint64_t{32} << 20;
// Below this size, one shared read of all columns is faster than reads of the footer and a column.
constexpr uint64_t kMaxPrefetchedPartBytes = uint64_t{1} << 20;
// Lets the reads of many threads fit into the node's buffer together.
constexpr idx_t kMaxRangeBytes = idx_t{16} << 20;

}  // namespace

void LocalCopy::AppendBytes(std::string_view bytes) {
  while (last_block_.size() + bytes.size() >= kLocalBlockBytes) {
    BufferHandle buffer =
        buffer_manager_.Allocate(MemoryTag::EXTENSION, kLocalBlockBytes, /*can_destroy=*/false);
    char* end = std::ranges::copy(last_block_, char_ptr_cast(buffer.Ptr())).out;
    bytes.remove_prefix(bytes.copy(end, kLocalBlockBytes - last_block_.size()));
    full_blocks_.push_back(buffer.GetBlockHandle());
    last_block_.clear();
  }
  last_block_ += bytes;
}

void LocalCopy::ReadRange(char* output, idx_t offset, idx_t length) {
  for (const idx_t end = offset + length; offset < end;) {
    const idx_t block_index = offset / kLocalBlockBytes;
    const idx_t block_offset = offset % kLocalBlockBytes;
    const idx_t piece_bytes = std::min(end - offset, kLocalBlockBytes - block_offset);
    if (block_index < full_blocks_.size()) {
      const BufferHandle buffer = buffer_manager_.Pin(full_blocks_[block_index]);
      std::memcpy(output, buffer.Ptr() + block_offset, piece_bytes);
    } else {
      last_block_.copy(output, piece_bytes, block_offset);
    }
    output += piece_bytes;
    offset += piece_bytes;
  }
}

const deed::Attributes& DataPart::GetAttributes() const {
  if (!info.attributes || !info.attributes->contains(kRowCountAttribute)) {
    throw IOException("The part \"%s\" has no attribute \"%s\"", info.name, kRowCountAttribute);
  }
  return *info.attributes;
}

idx_t DataPart::GetRowCount() const { return std::stoull(GetAttributes().at(kRowCountAttribute)); }

deed::Put DataPart::CreatePut(const std::string& namespace_name) const {
  return {.namespace_name = namespace_name,
          .name = info.name,
          .upload = upload,
          .attributes = GetAttributes()};
}

deed::Remove DataPart::CreateRemoval(const std::string& namespace_name) const {
  return {.namespace_name = namespace_name, .name = info.name, .if_version = info.version};
}

DataParts SelectDataParts(std::vector<deed::PartInfo> listing) {
  DataParts parts;
  for (deed::PartInfo& info : listing) {
    if (info.name.starts_with(kDataPartPrefix)) {
      DataPart part{.info = std::move(info)};
      part.lacks_table_id =
          part.info.attributes && !part.info.attributes->contains(kTableIdAttribute);
      parts.push_back(std::make_shared<const DataPart>(std::move(part)));
    }
  }
  return parts;
}

bool PartBatch::IsFull() const {
  return request_.parts.size() == kMaxBatchPartCount || total_bytes_ >= kMaxBatchBytes;
}

size_t PartBatch::AddPart(const deed::PartInfo& info) {
  request_.parts.push_back({.name = info.name, .version = info.version});
  total_bytes_ += std::min(info.size, kMaxPrefetchedPartBytes);
  return request_.parts.size() - 1;
}

void PartBatch::ResolveParts() {
  const std::lock_guard lock(mutex_);
  if (!parts_.empty()) {
    return;
  }
  std::vector<deed::Part> parts;
  for (auto& part : GetValueOrThrow(pool_.node().ResolveParts(request_))) {
    if (!part) {
      throw IOException("deed_expired: the part \"%s\" of this transaction's revision is gone",
                        request_.parts[parts.size()].name);
    }
    parts.push_back(*std::move(part));
  }
  std::vector<deed::PartRanges> reads;
  for (const deed::Part& part : parts) {
    if (part.info.size <= kMaxPrefetchedPartBytes) {
      reads.push_back({&part, {{kDataFilePath}}});
    }
  }
  if (!reads.empty()) {
    CheckStatus(pool_.node().ReadParts(reads, pool_.timeout()).status());
  }
  parts_ = std::move(parts);
}

void PartBatch::ReadRange(size_t part_index, char* output, idx_t offset, idx_t length) {
  ResolveParts();
  const deed::Part& part = parts_[part_index];
  for (const idx_t end = offset + length; offset < end; offset += kMaxRangeBytes) {
    const deed::FileRange range{kDataFilePath, offset, std::min(end - offset, kMaxRangeBytes)};
    const auto pieces = GetValueOrThrow(pool_.node().Read(part, {range}, pool_.timeout()));
    if (pieces[0].size() != range.length) {
      throw IOException("The file of the part \"%s\" ends before offset %d", part.info.name, end);
    }
    output += pieces[0].copy(output, range.length);
  }
}

}  // namespace duckdb::deedstore
