#include "data/blocks.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

uint32_t GetChecksumMask(const Sha256Digest& extent_hash, uint64_t block_index) {
  // An odd multiplier gives each block of an extent another mask.
  constexpr uint32_t kMultiplier = 0x9e3779b1;
  return boost::endian::load_big_u32(extent_hash.data()) +
         static_cast<uint32_t>(block_index) * kMultiplier;
}

// Reads a cord from front to back, and accumulates the CRC32C of what it reads.
class ChecksumCursor {
 public:
  explicit ChecksumCursor(const Cord& bytes) : chunk_(bytes.chunk_begin()) {}

  // Copies the next `size` bytes to `output`, unless it is null.
  void Read(uint64_t size, char* output) {
    while (size > 0) {
      if (remaining_.empty()) {
        remaining_ = ToStdView(*chunk_);
        ++chunk_;
      }
      const std::string_view bytes = remaining_.substr(0, size);
      crc_ = ComputeCrc32c(bytes, crc_);
      if (output != nullptr) {
        output += bytes.copy(output, bytes.size());
      }
      remaining_.remove_prefix(bytes.size());
      size -= bytes.size();
    }
  }

  // Reads a stored checksum. Returns true if it matches the bytes since the previous one.
  bool VerifyChecksum(uint32_t mask) {
    const uint32_t expected = crc_ ^ mask;
    std::array<char, kChecksumBytes> stored{};
    Read(stored.size(), stored.data());
    crc_ = 0;
    return ParseBigEndian({stored.data(), stored.size()}) == expected;
  }

 private:
  Cord::ChunkIterator chunk_;
  std::string_view remaining_;
  uint32_t crc_ = 0;
};

}  // namespace

void ExtentBuilder::Append(std::string_view bytes) {
  while (!bytes.empty()) {
    const uint64_t block_remainder = kBlockBytes - size_ % kBlockBytes;
    if (GetFreeBytes() == 0) {
      const uint64_t capacity = std::min(block_remainder, std::max<uint64_t>(bytes.size(), size_));
      buffers_.emplace_back().bytes.reserve(capacity + kChecksumBytes);
    }
    std::string& buffer = buffers_.back().bytes;
    const size_t count = std::min({bytes.size(), GetFreeBytes(), block_remainder});
    // The copy is hashed, so that the hash and the checksum match the stored bytes even if the
    // caller's memory is a mapped file that changes.
    buffer.append(bytes.substr(0, count));
    const std::string_view copy = std::string_view(buffer).substr(buffer.size() - count);
    hasher_.Update(copy);
    block_crc_ = ComputeCrc32c(copy, block_crc_);
    bytes.remove_prefix(count);
    size_ += count;
    if (count == block_remainder) {
      EndBlock();
    }
  }
}

EncodedExtent ExtentBuilder::Finish() {
  DEED_CHECK(size_ > 0);
  if (!buffers_.back().has_checksum) {
    EndBlock();
  }
  EncodedExtent extent{.hash = hasher_.Finish(), .size = std::exchange(size_, 0)};
  uint64_t block_index = 0;
  for (auto& [bytes, has_checksum] : buffers_) {
    if (has_checksum) {
      auto* checksum = reinterpret_cast<uint8_t*>(&bytes[bytes.size() - kChecksumBytes]);
      const uint32_t mask = GetChecksumMask(extent.hash, block_index++);
      boost::endian::store_big_u32(checksum, boost::endian::load_big_u32(checksum) ^ mask);
    }
    extent.stored_bytes.Append(std::move(bytes));
  }
  buffers_.clear();
  return extent;
}

size_t ExtentBuilder::GetFreeBytes() const {
  if (buffers_.empty() || buffers_.back().has_checksum) {
    return 0;
  }
  const std::string& buffer = buffers_.back().bytes;
  return buffer.capacity() - buffer.size() - kChecksumBytes;
}

// The checksum stays unmasked until the extent's hash is known.
void ExtentBuilder::EndBlock() {
  AppendBigEndian(std::exchange(block_crc_, 0), kChecksumBytes, buffers_.back().bytes);
  buffers_.back().has_checksum = true;
}

uint64_t BlockRange::GetStoredEnd() const {
  return std::min(GetBlockCount(offset + length) * kStoredBlockBytes, GetStoredSize(extent_size));
}

Status DecodeBlocks(const BlockRange& range, const Cord& blocks, std::span<char> output) {
  DEED_CHECK(output.size() == range.length);
  if (const uint64_t size = range.GetStoredEnd() - range.GetStoredBegin(); blocks.size() != size) {
    return MakeError(StatusCode::kCorrupt, "corrupt object: read {} bytes of blocks instead of {}",
                     blocks.size(), size);
  }
  ChecksumCursor cursor(blocks);
  const uint64_t range_end = range.offset + range.length;
  for (uint64_t index = range.offset / kBlockBytes; index < GetBlockCount(range_end); ++index) {
    const uint64_t block_begin = index * kBlockBytes;
    const uint64_t block_end = std::min(block_begin + kBlockBytes, range.extent_size);
    const uint64_t copy_begin = std::max(block_begin, range.offset);
    const uint64_t copy_end = std::min(block_end, range_end);
    cursor.Read(copy_begin - block_begin, nullptr);
    cursor.Read(copy_end - copy_begin, &output[copy_begin - range.offset]);
    cursor.Read(block_end - copy_end, nullptr);
    if (!cursor.VerifyChecksum(GetChecksumMask(range.extent_hash, index))) {
      return MakeError(StatusCode::kCorrupt,
                       "corrupt object: block {} of extent {} fails its checksum", index,
                       EncodeHex(ViewBytes(range.extent_hash)));
    }
  }
  return {};
}

}  // namespace deed
