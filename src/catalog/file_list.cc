#include "catalog/file_list.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "format/compression.h"
#include "format/envelope.h"
#include "runtime/hash.h"
#include "sorted/key_codec.h"

namespace deed {
namespace {

constexpr char kCompactListMarker = 0;  // No protobuf field has this tag.
constexpr int kMinCompactFileCount = 16;
// Bounds the memory that decoding a malformed list can take.
constexpr size_t kMaxListExpansionFactor = 3;

void AppendFrame(std::string_view bytes, std::string& output) {
  AppendUnsigned(bytes.size(), output);
  AppendSized(Compress(bytes), output);
}

// Marks `decoder` as malformed if the frame is, or if it exceeds `max_bytes`.
std::string ReadFrame(ByteDecoder& decoder, size_t max_bytes) {
  const uint64_t size = decoder.ReadUnsigned();
  std::string bytes(size <= max_bytes ? size : 0, '\0');
  DecompressingStream stream(decoder.ReadSized());
  if (std::cmp_not_equal(stream.Read(bytes.data(), static_cast<int>(bytes.size())), size)) {
    decoder.SetMalformed();
  }
  return bytes;
}

// Returns nullopt if the compact form cannot express an extent.
std::optional<std::string> EncodeCompactList(const pb::FileList& files) {
  std::string paths;
  std::string_view previous_path;
  for (const pb::File& file : files.files()) {
    AppendKey(std::exchange(previous_path, file.path()), file.path(), paths);
  }
  std::string layout;
  std::string hashes;
  uint64_t end_offset = 0;
  for (const pb::File& file : files.files()) {
    AppendUnsigned(file.extents_size(), layout);
    uint64_t file_offset = 0;
    for (const pb::Extent& extent : file.extents()) {
      if (extent.hash().size() != sizeof(Sha256Digest) || extent.file_offset() != file_offset) {
        return std::nullopt;
      }
      hashes += extent.hash();
      AppendUnsigned(extent.size(), layout);
      AppendUnsigned(extent.span_index(), layout);
      AppendSigned(static_cast<int64_t>(extent.offset() - end_offset), layout);
      end_offset = extent.offset() + extent.size();
      file_offset += extent.size();
    }
  }
  std::string bytes(1, kCompactListMarker);
  AppendUnsigned(files.ByteSizeLong(), bytes);
  AppendFrame(paths, bytes);
  AppendFrame(layout, bytes);
  return bytes + hashes;
}

// Returns false if the paths are malformed, or exceed `max_bytes`.
bool DecodePaths(std::string_view bytes, size_t max_bytes, pb::FileList& files) {
  ByteDecoder decoder(bytes);
  std::string path;
  for (size_t size_bytes = 0; !decoder.IsAtEnd();) {
    ReadKey(decoder, path);  // fsck reports unsorted paths, as it does in a plain list.
    size_bytes += path.size();
    if (size_bytes > max_bytes) {
      return false;
    }
    files.add_files()->set_path(path);
  }
  return !decoder.is_malformed();
}

void DecodeExtents(ByteDecoder& layout, ByteDecoder& hashes, pb::FileList& files) {
  uint64_t end_offset = 0;
  for (pb::File& file : *files.mutable_files()) {
    uint64_t file_offset = 0;
    for (uint64_t count = layout.ReadUnsigned(); count > 0 && !hashes.is_malformed(); --count) {
      pb::Extent& extent = *file.add_extents();
      extent.set_hash(std::string(hashes.ReadBytes(sizeof(Sha256Digest))));
      extent.set_size(layout.ReadUnsigned());
      extent.set_span_index(static_cast<uint32_t>(layout.ReadUnsigned()));
      extent.set_offset(end_offset + static_cast<uint64_t>(layout.ReadSigned()));
      extent.set_file_offset(file_offset);
      end_offset = extent.offset() + extent.size();
      file_offset += extent.size();
    }
  }
}

bool DecodeCompactList(std::string_view bytes, pb::FileList& files) {
  const size_t max_bytes = std::min<size_t>(kMaxListExpansionFactor * bytes.size(), INT32_MAX);
  ByteDecoder decoder(bytes.substr(1));
  decoder.ReadUnsigned();  // The plain size.
  if (!DecodePaths(ReadFrame(decoder, max_bytes), max_bytes, files)) {
    return false;
  }
  const std::string layout_bytes = ReadFrame(decoder, max_bytes);
  ByteDecoder layout(layout_bytes);
  DecodeExtents(layout, decoder, files);
  return !layout.is_malformed() && layout.IsAtEnd() && !decoder.is_malformed() && decoder.IsAtEnd();
}

}  // namespace

std::string EncodeFileList(const pb::FileList& files) {
  if (files.files_size() >= kMinCompactFileCount) {
    if (std::optional<std::string> compact = EncodeCompactList(files);
        compact &&
        static_cast<size_t>(files.GetCachedSize()) <= kMaxListExpansionFactor * compact->size()) {
      return *std::move(compact);
    }
  }
  return files.SerializeAsString();
}

Result<pb::FileList> DecodeFileList(std::string_view bytes) {
  pb::FileList files;
  if (!bytes.starts_with(kCompactListMarker)) {
    DEED_RETURN_IF_ERROR(ParseMessage(bytes, files));
  } else if (!DecodeCompactList(bytes, files)) {
    return MakeError(StatusCode::kCorrupt,
                     "corrupt manifest: its file list of {} bytes is malformed", bytes.size());
  }
  return files;
}

size_t GetPlainBytes(std::string_view file_list) {
  return file_list.starts_with(kCompactListMarker)
             ? std::clamp<uint64_t>(ByteDecoder(file_list.substr(1)).ReadUnsigned(),
                                    file_list.size(), kMaxListExpansionFactor * file_list.size())
             : file_list.size();
}

size_t GetPlainBytes(const SerializedPart& part) {
  const std::string_view file_list = part.GetFields().content.files;
  return part.bytes().size() - file_list.size() + GetPlainBytes(file_list);
}

}  // namespace deed
