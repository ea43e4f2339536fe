#include "data/object_encoding.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "catalog/manifest.h"
#include "format/ids.h"

namespace deed {

HashedObject HashExtents(std::vector<ExtentBuilder> extents) {
  HashedObject object;
  object.layout.extents.reserve(extents.size());
  absl::flat_hash_map<Sha256Digest, uint64_t> offsets(extents.size());
  for (ExtentBuilder& builder : extents) {
    EncodedExtent extent = builder.Finish();
    const auto [entry, is_new] = offsets.try_emplace(extent.hash, object.payload.size());
    if (is_new) {
      object.payload.Append(std::move(extent.stored_bytes));
    }
    object.layout.extents.push_back({extent.hash, entry->second});
  }
  object.layout.payload_size = object.payload.size();
  return object;
}

HashedObject HashBlob(std::vector<ExtentBuilder> extents) {
  HashedObject object = HashExtents(std::move(extents));
  object.payload_crc32c = ComputeCrc32c(object.payload);
  // The offsets of the distinct extents rise, and a repeated extent has an earlier one.
  std::string hashes;
  uint64_t next_offset = 0;
  for (const auto& [hash, offset] : object.layout.extents) {
    if (offset >= next_offset) {
      hashes += ViewBytes(hash);
      next_offset = offset + 1;
    }
  }
  object.layout.blob_hash = hashes.size() == sizeof(Sha256Digest)
                                ? object.layout.extents.front().hash
                                : DerivePackedBlobHash(ComputeSha256(hashes));
  return object;
}

Result<pb::Content> BuildPartContent(pb::FileList files, std::span<const ObjectLayout> objects) {
  struct Cursor {
    uint32_t span_index = 0;
    size_t extent_index = 0;
  };
  absl::InlinedVector<Cursor, 1> cursors;
  absl::flat_hash_map<Sha256Digest, uint32_t> blob_span_indexes;
  std::vector<pb::Span> spans(objects.size());  // BuildContent omits those of repeated blobs.
  for (uint32_t index = 0; index < objects.size(); ++index) {
    const ObjectLayout& object = objects[index];
    Cursor& cursor = cursors.emplace_back(Cursor{.span_index = index});
    spans[index].set_size(object.payload_size);
    if (const std::optional<Sha256Digest>& hash = object.blob_hash) {
      spans[index].set_object_id(hash->data(), hash->size());
      spans[index].set_object_size(object.payload_size);
      cursor.span_index = blob_span_indexes.try_emplace(*hash, index).first->second;
    }
  }
  for (pb::File& file : *files.mutable_files()) {
    for (pb::Extent& extent : *file.mutable_extents()) {
      Cursor& cursor = cursors[extent.span_index()];
      const auto& [hash, offset] = objects[extent.span_index()].extents[cursor.extent_index++];
      extent.set_hash(hash.data(), hash.size());
      extent.set_offset(offset);
      extent.set_span_index(cursor.span_index);
    }
  }
  auto& list = *files.mutable_files();
  const auto is_removed = [](const pb::File& file) { return file.path().empty(); };
  list.erase(std::remove_if(list.begin(), list.end(), is_removed), list.end());
  return BuildContent(std::move(files), spans);
}

}  // namespace deed
