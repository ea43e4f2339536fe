// Turns the files of a part into a manifest, inline bytes, packs and blobs, without any I/O.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "data/blocks.h"
#include "deed/status.h"
#include "format/control.pb.h"
#include "format/records.pb.h"

namespace deed {

struct EncoderOptions {
  static EncoderOptions ForPool(const pb::Pool& pool) {
    return {.pack_threshold_bytes = pool.pack_threshold_bytes(), .chunk_bytes = pool.chunk_bytes()};
  }

  // See PoolSettings. A file of at least `chunk_bytes` is never packed.
  uint64_t pack_threshold_bytes = 0;
  uint64_t chunk_bytes = 0;
  // Small files whose stored sizes total at most this go into the committing segment.
  uint64_t max_inline_bytes = uint64_t{2} << 20;
  // A pack ends with the file that takes it to this size.
  uint64_t pack_bytes = uint64_t{8} << 20;
};

// A pack or a blob that has no key yet, because its generation is decided when it is uploaded.
struct EncodedObject {
  uint32_t index = 0;                     // Among the objects of its part.
  std::optional<Sha256Digest> blob_hash;  // Unset for a pack.
  Cord payload;
};

struct EncodedPart {
  // In place of an object id, the span of a pack or a blob has the big-endian EncodedObject::index.
  pb::Content content;
  Cord inline_bytes;
  uint32_t object_count = 0;
};

// Any thread may use an encoder, one at a time. After an error or Finish, only TakeObjects is
// valid.
class PartEncoder {
 public:
  explicit PartEncoder(const EncoderOptions& options) : options_(options) {}

  // See PartWriter.
  Status BeginFile(std::string_view path);
  Status Append(std::string_view bytes);
  Result<EncodedPart> Finish();

  // Ends the open pack, if any, before it is full.
  void EndPack();

  // Returns the objects that were completed since the previous call.
  std::vector<EncodedObject> TakeObjects() { return std::exchange(objects_, {}); }

  // Returns the number of appended bytes that complete the open chunk.
  uint64_t GetChunkRemainder() const { return options_.chunk_bytes - extent_.size(); }

  // Return stored sizes of the bytes that are in no completed object yet.
  uint64_t GetOpenPackBytes() const { return pack_.size(); }
  uint64_t GetOpenBytes() const { return pack_.size() + GetStoredSize(extent_.size()); }

  // The sum of the file sizes so far.
  uint64_t part_size() const { return part_size_; }

 private:
  struct Location {
    uint32_t span_index = 0;
    uint64_t offset = 0;
  };

  Status CheckPathIsUnused(std::string_view path) const;
  Status EndFile();
  Status EndExtent(bool is_packed);
  Location AddToPack(Cord stored_bytes);
  uint32_t AddSpan();
  void AddObject(uint32_t span_index, const std::optional<Sha256Digest>& blob_hash, Cord payload);

  EncoderOptions options_;
  pb::FileList files_;
  pb::File* open_file_ = nullptr;
  absl::btree_set<std::string_view> paths_;  // Views of the paths in `files_`.
  absl::flat_hash_map<Sha256Digest, Location> locations_;
  std::vector<pb::Span> spans_;
  std::vector<EncodedObject> objects_;
  ExtentBuilder extent_;
  Cord pack_;
  uint32_t pack_span_index_ = 0;  // Valid while `pack_` is not empty.
  bool has_ended_pack_ = false;
  uint32_t object_count_ = 0;
  uint64_t extent_count_ = 0;
  uint64_t part_size_ = 0;
};

}  // namespace deed
