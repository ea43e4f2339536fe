// The hashing of a part's objects, and the manifest that follows from it. Nothing here performs
// I/O, and every function is thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "data/blocks.h"
#include "deed/status.h"
#include "format/records.pb.h"

namespace deed {

// One chunk, or the small files of one pack.
struct UnhashedObject {
  uint32_t index = 0;  // Among the objects of its part.
  std::vector<ExtentBuilder> extents;
  uint64_t stored_size = 0;  // Of all extents. The payload is smaller if some are equal.
};

struct ObjectLayout {
  struct Extent {
    Sha256Digest hash{};
    uint64_t offset = 0;  // In the payload.
  };

  std::vector<Extent> extents;  // One for each of UnhashedObject::extents.
  uint64_t payload_size = 0;
  std::optional<Sha256Digest> blob_hash;  // Unset for the bytes of an inline part.
};

struct HashedObject {
  ObjectLayout layout;
  Cord payload;                            // The stored form of each distinct extent, in order.
  std::optional<uint32_t> payload_crc32c;  // Set for a blob.
};

HashedObject HashExtents(std::vector<ExtentBuilder> extents);

// Also sets `blob_hash`, which determines the payload. `extents` must not be empty.
HashedObject HashBlob(std::vector<ExtentBuilder> extents);

// Returns the content of `files`, whose extents have only a size and, as their span index, the
// index of their object. They are in the order of that object's layout. Equal blobs share one span,
// which has the blob's hash in place of an object id. A file without a path is left out.
Result<pb::Content> BuildPartContent(pb::FileList files, std::span<const ObjectLayout> objects);

}  // namespace deed
