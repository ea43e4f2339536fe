#include "catalog/manifest.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string_view>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/file_list.h"
#include "deed/limits.h"
#include "runtime/hash.h"

namespace deed {
namespace {

constexpr size_t kTypicalEntryBytes = 80;
constexpr uint64_t kAmbiguityFlag = uint64_t{1} << 63;
static_assert(kMaxPartBytes < kAmbiguityFlag);

// `files` is sorted by path.
Status CheckPathCollisions(const pb::FileList& files) {
  const auto& list = files.files();
  const auto is_before = [](const pb::File& file, std::string_view path) {
    return file.path() < path;
  };
  for (auto file = list.begin(); file != list.end(); ++file) {
    const std::string& path = file->path();
    if (file != list.begin() && path == std::prev(file)->path()) {
      return MakeError(StatusCode::kInvalidArgument, "duplicate file path {}", QuoteText(path));
    }
    for (size_t end = path.find('/'); end != std::string::npos; end = path.find('/', end + 1)) {
      const std::string_view directory(path.data(), end);
      if (std::lower_bound(list.begin(), file, directory, is_before)->path() == directory) {
        return MakeError(StatusCode::kInvalidArgument, "file path {} is also the directory of {}",
                         QuoteText(directory), QuoteText(path));
      }
    }
  }
  return {};
}

// A file is named by its SHA-256, and a chunked file by the SHA-256 of its chunk hashes. The latter
// also names a file that contains those hashes. Only their sizes distinguish the two, so if these
// are equal, the size of the chunked file gets `ambiguity_flag`.
void AppendManifestEntry(const pb::File& file, uint64_t ambiguity_flag, std::string& manifest) {
  const uint64_t size = GetFileSize(file);
  const bool is_ambiguous =
      file.extents_size() > 1 && size == file.extents_size() * sizeof(Sha256Digest);
  AppendBigEndian(file.path().size(), 4, manifest);
  manifest += file.path();
  AppendBigEndian(is_ambiguous ? size | ambiguity_flag : size, 8, manifest);
  if (file.extents_size() == 1) {
    manifest += file.extents(0).hash();
    return;
  }
  std::string chunk_hashes;
  for (const pb::Extent& extent : file.extents()) {
    chunk_hashes += extent.hash();
  }
  manifest += ViewBytes(ComputeSha256(chunk_hashes));
}

std::string ComputeManifestId(const pb::FileList& files, uint64_t ambiguity_flag) {
  std::string manifest;
  manifest.reserve(files.files_size() * kTypicalEntryBytes);
  for (const pb::File& file : files.files()) {
    AppendManifestEntry(file, ambiguity_flag, manifest);
  }
  return std::string(ViewBytes(ComputeSha256(manifest)));
}

}  // namespace

uint64_t GetFileSize(const pb::File& file) {
  uint64_t size = 0;
  for (const pb::Extent& extent : file.extents()) {
    size += extent.size();
  }
  return size;
}

// BuildContent must not check this: fsck calls it, and format 3 has clones above the limit.
Status CheckExtentCount(size_t extent_count) {
  return extent_count <= kMaxExtentsPerPart
             ? Status()
             : MakeError(StatusCode::kTooLarge,
                         "the part exceeds the limit of {} small files and chunks",
                         kMaxExtentsPerPart);
}

Result<pb::Content> BuildContent(pb::FileList files, const std::vector<pb::Span>& spans) {
  if (static_cast<size_t>(files.files_size()) > kMaxFilesPerPart) {
    return MakeError(StatusCode::kTooLarge, "the part has {} files; the limit is {}",
                     files.files_size(), kMaxFilesPerPart);
  }
  std::sort(files.mutable_files()->pointer_begin(), files.mutable_files()->pointer_end(),
            [](const pb::File* a, const pb::File* b) { return a->path() < b->path(); });
  DEED_RETURN_IF_ERROR(CheckPathCollisions(files));

  pb::Content content;
  std::vector<std::optional<uint32_t>> new_span_indexes(spans.size());
  for (pb::File& file : *files.mutable_files()) {
    uint64_t file_offset = 0;
    for (pb::Extent& extent : *file.mutable_extents()) {
      extent.set_file_offset(file_offset);
      file_offset += extent.size();
      std::optional<uint32_t>& span_index = new_span_indexes.at(extent.span_index());
      if (!span_index) {
        span_index = content.spans_size();
        *content.add_spans() = spans[extent.span_index()];
      }
      extent.set_span_index(*span_index);
    }
    content.set_size(content.size() + file_offset);
  }
  if (content.size() > kMaxPartBytes) {
    return MakeError(StatusCode::kTooLarge, "the part has {} bytes; the limit is {}",
                     content.size(), kMaxPartBytes);
  }
  content.set_manifest_id(ComputeManifestId(files, kAmbiguityFlag));
  content.set_files(EncodeFileList(files));
  return content;
}

std::string ComputeLegacyManifestId(const pb::FileList& files) {
  return ComputeManifestId(files, /*ambiguity_flag=*/0);
}

Result<pb::FileList> DecodeFiles(const pb::Content& content) {
  DEED_ASSIGN_OR_RETURN(pb::FileList files, DecodeFileList(content.files()));
  for (const pb::File& file : files.files()) {
    for (const pb::Extent& extent : file.extents()) {
      if (extent.span_index() >= static_cast<uint32_t>(content.spans_size())) {
        return MakeError(StatusCode::kCorrupt, "corrupt manifest: file {} has no location",
                         QuoteText(file.path()));
      }
    }
  }
  return files;
}

Result<pb::Content> DeriveContent(const pb::Content& source, const pb::Content& added,
                                  const std::vector<std::string>& removed_paths) {
  DEED_ASSIGN_OR_RETURN(pb::FileList source_files, DecodeFiles(source));
  DEED_ASSIGN_OR_RETURN(pb::FileList files, DecodeFiles(added));
  std::vector<pb::Span> spans(source.spans().begin(), source.spans().end());
  spans.insert(spans.end(), added.spans().begin(), added.spans().end());

  std::set<std::string> added_paths;
  for (pb::File& file : *files.mutable_files()) {
    added_paths.insert(file.path());
    for (pb::Extent& extent : *file.mutable_extents()) {
      extent.set_span_index(extent.span_index() + source.spans_size());
    }
  }
  std::set<std::string> unmatched_paths(removed_paths.begin(), removed_paths.end());
  for (pb::File& file : *source_files.mutable_files()) {
    if (unmatched_paths.erase(file.path()) == 0 && !added_paths.contains(file.path())) {
      *files.add_files() = std::move(file);
    }
  }
  if (!unmatched_paths.empty()) {
    return MakeError(StatusCode::kNotFound, "the source has no file {}",
                     QuoteText(*unmatched_paths.begin()));
  }
  size_t extent_count = 0;
  for (const pb::File& file : files.files()) {
    extent_count += file.extents().size();
  }
  DEED_RETURN_IF_ERROR(CheckExtentCount(extent_count));
  return BuildContent(std::move(files), spans);
}

Result<pb::Content> ConcatenateContents(const std::vector<pb::Content>& sources) {
  pb::FileList files;
  std::map<std::string, pb::File*> files_by_path;
  std::vector<pb::Span> spans;
  size_t extent_count = 0;
  for (const pb::Content& source : sources) {
    DEED_ASSIGN_OR_RETURN(pb::FileList source_files, DecodeFiles(source));
    for (pb::File& file : *source_files.mutable_files()) {
      pb::File*& joined = files_by_path[file.path()];
      if (joined == nullptr) {
        joined = files.add_files();
        joined->set_path(file.path());
      }
      extent_count += file.extents().size();
      for (pb::Extent& extent : *file.mutable_extents()) {
        extent.set_span_index(extent.span_index() + spans.size());
        *joined->add_extents() = std::move(extent);
      }
    }
    DEED_RETURN_IF_ERROR(CheckExtentCount(extent_count));
    spans.insert(spans.end(), source.spans().begin(), source.spans().end());
  }
  return BuildContent(std::move(files), spans);
}

}  // namespace deed
