// The stored form of an extent: blocks of kBlockBytes, each followed by a big-endian checksum.
//
// The checksum is the block's CRC32C, masked with the extent's hash and the block's index. So one
// ranged read is verified by itself, and a block from any other position fails. The stored form
// does not depend on the extent's location.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "deed/status.h"
#include "runtime/hash.h"

namespace deed {

inline constexpr uint64_t kBlockBytes = uint64_t{64} << 10;
inline constexpr uint64_t kChecksumBytes = 4;
inline constexpr uint64_t kStoredBlockBytes = kBlockBytes + kChecksumBytes;

constexpr uint64_t GetBlockCount(uint64_t content_size) {
  return (content_size + kBlockBytes - 1) / kBlockBytes;
}

constexpr uint64_t GetStoredSize(uint64_t content_size) {
  return content_size + GetBlockCount(content_size) * kChecksumBytes;
}

constexpr uint64_t GetContentSize(uint64_t stored_size) {
  return stored_size - (stored_size + kStoredBlockBytes - 1) / kStoredBlockBytes * kChecksumBytes;
}

struct EncodedExtent {
  Sha256Digest hash{};
  uint64_t size = 0;  // Of the content.
  Cord stored_bytes;
};

// Collects the bytes of one extent. Append only copies and Finish hashes, so the two can run on
// different threads. It copies each byte once, and allocates no more than twice the appended size.
class ExtentBuilder {
 public:
  // If `bytes` is large and is most of the first chunk of `source`, it is shared until Finish. That
  // moves the copy and its page faults from the one thread of a stream to the many that hash it.
  void Append(std::string_view bytes, const Cord& source = {});

  // Returns the bytes appended since the previous call, which must not be empty.
  EncodedExtent Finish();

  uint64_t size() const { return size_ + uncopied_bytes_.size(); }

 private:
  void CopyToBuffers(std::string_view bytes);

  // The stored form, with zeros for the checksums and without that of an incomplete block.
  absl::InlinedVector<std::string, 1> buffers_;
  uint64_t size_ = 0;    // Of the content in `buffers_`.
  Cord uncopied_bytes_;  // They follow that content.
};

// A non-empty range of the content of an extent.
struct BlockRange {
  // Return the bounds, within the stored extent, of the blocks that hold the range.
  uint64_t GetStoredBegin() const { return offset / kBlockBytes * kStoredBlockBytes; }
  uint64_t GetStoredEnd() const;

  Sha256Digest extent_hash{};
  uint64_t extent_size = 0;
  uint64_t offset = 0;
  uint64_t length = 0;
};

// Verifies `blocks`, which are the stored bytes from range.GetStoredBegin() to GetStoredEnd(), and
// copies the range to `output`. After kCorrupt the contents of `output` are unspecified.
Status DecodeBlocks(const BlockRange& range, const Cord& blocks, std::span<char> output);

}  // namespace deed
