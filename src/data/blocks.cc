#include "data/blocks.h"

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <functional>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "base/thread_context.h"

namespace deed {
namespace {

uint32_t GetChecksumMask(const Sha256Digest& extent_hash, uint64_t block_index) {
  // An odd multiplier gives each block of an extent another mask.
  constexpr uint32_t kMultiplier = 0x9e3779b1;
  return boost::endian::load_big_u32(extent_hash.data()) +
         static_cast<uint32_t>(block_index) * kMultiplier;
}

// With its terminator, a string of this capacity is an allocation of 64 KiB. Allocators round a
// whole stored block, which is just above that, up by a quarter.
constexpr uint64_t kMaxBufferBytes = (uint64_t{64} << 10) - 1;

// Leaves room for a checksum, so that none is split between two buffers.
size_t GetFreeBytes(const std::string& buffer) {
  return buffer.capacity() - std::min(buffer.capacity(), buffer.size() + kChecksumBytes);
}

constexpr size_t kMinSharedBytes = size_t{1} << 20;

std::optional<size_t> FindShareableOffset(std::string_view bytes, const Cord& source) {
  if (bytes.size() < kMinSharedBytes || source.empty()) {
    return std::nullopt;
  }
  const std::string_view chunk = ToStdView(*source.chunk_begin());
  const std::less_equal<const char*> is_not_after;
  if (2 * bytes.size() < chunk.size() || !is_not_after(chunk.begin(), bytes.begin()) ||
      !is_not_after(bytes.end(), chunk.end())) {
    return std::nullopt;
  }
  return bytes.begin() - chunk.begin();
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

void ExtentBuilder::Append(std::string_view bytes, const Cord& source) {
  if (const std::optional<size_t> offset = FindShareableOffset(bytes, source)) {
    uncopied_bytes_.Append(source.Subcord(*offset, bytes.size()));
  } else if (!uncopied_bytes_.empty()) {
    uncopied_bytes_.Append(ToAbslView(bytes));
  } else {
    CopyToBuffers(bytes);
  }
}

void ExtentBuilder::CopyToBuffers(std::string_view bytes) {
  while (!bytes.empty()) {
    if (buffers_.empty() || GetFreeBytes(buffers_.back()) == 0) {
      const uint64_t capacity = std::max(GetStoredSize(bytes.size()), size_) + kChecksumBytes;
      buffers_.emplace_back().reserve(std::min(capacity, kMaxBufferBytes));
    }
    std::string& buffer = buffers_.back();
    const size_t count =
        std::min({bytes.size(), GetFreeBytes(buffer), kBlockBytes - size_ % kBlockBytes});
    buffer.append(bytes.substr(0, count));
    bytes.remove_prefix(count);
    size_ += count;
    if (size_ % kBlockBytes == 0) {
      buffer.append(kChecksumBytes, '\0');
    }
  }
}

EncodedExtent ExtentBuilder::Finish() {
  while (!uncopied_bytes_.empty()) {
    const std::string_view chunk = ToStdView(*uncopied_bytes_.chunk_begin());
    CopyToBuffers(chunk);
    uncopied_bytes_.RemovePrefix(chunk.size());
  }
  DEED_CHECK(size_ > 0);
  if (size_ % kBlockBytes != 0) {
    buffers_.back().append(kChecksumBytes, '\0');
  }
  auto& hasher = GetThreadContext<Sha256>();
  // The checksums stay unmasked until the extent's hash is known.
  absl::InlinedVector<uint8_t*, 1> checksums;
  uint64_t offset = 0;
  uint32_t block_crc = 0;
  for (std::string& buffer : buffers_) {
    for (size_t position = 0; position < buffer.size();) {
      const uint64_t block_end = std::min(size_, (checksums.size() + 1) * kBlockBytes);
      const std::string_view bytes = std::string_view(buffer).substr(position, block_end - offset);
      hasher.Update(bytes);
      block_crc = ComputeCrc32c(bytes, block_crc);
      offset += bytes.size();
      position += bytes.size();
      if (offset == block_end) {
        checksums.push_back(reinterpret_cast<uint8_t*>(&buffer[position]));
        boost::endian::store_big_u32(checksums.back(), std::exchange(block_crc, 0));
        position += kChecksumBytes;
      }
    }
  }
  EncodedExtent extent{.hash = hasher.Finish(), .size = std::exchange(size_, 0)};
  for (size_t index = 0; index < checksums.size(); ++index) {
    const uint32_t crc = boost::endian::load_big_u32(checksums[index]);
    boost::endian::store_big_u32(checksums[index], crc ^ GetChecksumMask(extent.hash, index));
  }
  for (std::string& buffer : buffers_) {
    extent.stored_bytes.Append(std::move(buffer));
  }
  buffers_.clear();
  return extent;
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
