#include "data/part_encoder.h"

#include <string>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/resolved_size.h"
#include "deed/limits.h"

namespace deed {
namespace {

constexpr size_t kTypicalPackedFileCount = 12;
// A removed file keeps its entry and its extents.
constexpr size_t kMaxRemovedFileCount = kMaxExtentsPerPart - kMaxFilesPerPart;

}  // namespace

Status MakeMissingFileError() {
  return {StatusCode::kInvalidArgument, "Append requires an earlier BeginFile"};
}

Status PartEncoder::CheckNewFile(std::string_view path) const {
  DEED_RETURN_IF_ERROR(ValidateFilePath(path));
  DEED_RETURN_IF_ERROR(CheckPathIsUnused(path));
  if (removed_file_count_ > kMaxRemovedFileCount) {
    return MakeError(StatusCode::kTooLarge, "the part exceeds the limit of {} replaced files",
                     kMaxRemovedFileCount);
  }
  if (paths_.size() == kMaxFilesPerPart) {
    return MakeError(StatusCode::kTooLarge, "the part exceeds the limit of {} files",
                     kMaxFilesPerPart);
  }
  return CheckResolvedSize(path);
}

Status PartEncoder::CheckResolvedSize(std::string_view new_path) const {
  const uint64_t size_bytes =
      EstimateResolvedBytes({.name_bytes = kMaxPartNameBytes,
                             .file_count = paths_.size() + (new_path.empty() ? 0 : 1),
                             .path_bytes = path_bytes_ + new_path.size(),
                             .extent_and_span_count = extent_count_ + object_count_});
  if (size_bytes <= options_.max_resolved_bytes) {
    return {};
  }
  return MakeError(StatusCode::kTooLarge,
                   "after {} files, a resolve of the part needs more than the {} bytes that the "
                   "node's memory limit permits; raise memory-limit, or divide the part",
                   paths_.size(), options_.max_resolved_bytes);
}

Status PartEncoder::BeginFile(std::string_view path) {
  DEED_RETURN_IF_ERROR(CheckNewFile(path));
  DEED_RETURN_IF_ERROR(EndFile());
  open_file_ = files_.add_files();
  open_file_->set_path(path.data(), path.size());
  paths_.insert(open_file_->path());
  path_bytes_ += path.size();
  return {};
}

Result<OpenFileId> PartEncoder::OpenFile(std::string_view path) {
  DEED_RETURN_IF_ERROR(CheckNewFile(path));
  DEED_RETURN_IF_ERROR(EndFile());
  open_file_ = nullptr;
  auto file = std::make_unique<pb::File>();
  file->set_path(path.data(), path.size());
  paths_.insert(file->path());
  path_bytes_ += path.size();
  opened_files_.push_back({file.get(), std::move(file)});
  return static_cast<OpenFileId>(opened_files_.size() - 1);
}

void PartEncoder::SelectFile(OpenFileId id) {
  pb::File* file = opened_files_.at(std::to_underlying(id)).owner.get();
  DEED_CHECK(file != nullptr && (file == open_file_ || extent_.size() == 0));
  open_file_ = file;
}

Status PartEncoder::CloseFile(OpenFileId id) {
  SelectFile(id);
  DEED_RETURN_IF_ERROR(EndFile());
  files_.mutable_files()->AddAllocated(opened_files_[std::to_underlying(id)].owner.release());
  open_file_ = nullptr;
  return {};
}

void PartEncoder::RemoveFile(OpenFileId id) {
  const auto& [file, owner] = opened_files_.at(std::to_underlying(id));
  DEED_CHECK(owner == nullptr && paths_.erase(file->path()) == 1);
  path_bytes_ -= file->path().size();
  file->clear_path();
  ++removed_file_count_;
}

Status PartEncoder::Append(std::string_view bytes, const Cord& source) {
  if (open_file_ == nullptr) {
    return MakeMissingFileError();
  }
  if (bytes.size() > kMaxPartBytes - part_size_) {
    return MakeError(StatusCode::kTooLarge, "the part exceeds the limit of {} bytes",
                     kMaxPartBytes);
  }
  part_size_ += bytes.size();
  while (!bytes.empty()) {
    const std::string_view prefix = bytes.substr(0, GetChunkRemainder());
    bytes.remove_prefix(prefix.size());
    extent_.Append(prefix, source);
    if (GetChunkRemainder() == 0) {
      DEED_RETURN_IF_ERROR(EndExtent(/*is_packed=*/false));
    }
  }
  return {};
}

Status PartEncoder::CutExtent() {
  return extent_.size() == 0 ? Status() : EndExtent(extent_.size() < options_.pack_threshold_bytes);
}

Result<FinishedPart> PartEncoder::Finish() {
  DEED_CHECK(static_cast<size_t>(files_.files_size()) == paths_.size() + removed_file_count_);
  DEED_RETURN_IF_ERROR(EndFile());
  // A part that waits for one blob loses no round trip by a second, which can be deduplicated.
  const bool has_objects = object_count_ > (pack_.extents.empty() ? 0U : 1U);
  if (has_objects || pack_.stored_size > options_.max_inline_bytes) {
    EndPack();
    return FinishedPart(ObjectPart{std::move(files_), object_count_});
  }
  HashedObject packed = HashExtents(std::move(pack_.extents));
  DEED_ASSIGN_OR_RETURN(pb::Content content,
                        BuildPartContent(std::move(files_), {&packed.layout, 1}));
  if (content.spans().empty()) {  // Only removed files have bytes.
    packed.payload.Clear();
  }
  return FinishedPart(InlinePart{std::move(content), std::move(packed.payload)});
}

// BuildContent would find a collision too, but only after the whole part was uploaded.
Status PartEncoder::CheckPathIsUnused(std::string_view path) const {
  const auto describe_collision = [](std::string_view directory, std::string_view file) {
    return MakeError(StatusCode::kInvalidArgument, "file path {} is also the directory of {}",
                     QuoteText(directory), QuoteText(file));
  };
  auto next = paths_.lower_bound(path);
  if (next != paths_.end() && next->starts_with(path)) {
    if (*next == path) {
      return MakeError(StatusCode::kInvalidArgument, "duplicate file path {}", QuoteText(path));
    }
    const std::string directory = std::string(path) + '/';
    next = paths_.lower_bound(directory);
    if (next != paths_.end() && next->starts_with(directory)) {
      return describe_collision(path, *next);
    }
  }
  for (size_t end = path.find('/'); end != std::string_view::npos; end = path.find('/', end + 1)) {
    if (paths_.contains(path.substr(0, end))) {
      return describe_collision(path.substr(0, end), path);
    }
  }
  return {};
}

Status PartEncoder::EndFile() {
  if (extent_.size() == 0) {
    return {};
  }
  return EndExtent(open_file_->extents().empty() && extent_.size() < options_.pack_threshold_bytes);
}

Status PartEncoder::EndExtent(bool is_packed) {
  if (++extent_count_ > kMaxExtentsPerPart) {
    return MakeError(StatusCode::kTooLarge,
                     "the part exceeds the limit of {} small files and chunks of {} bytes",
                     kMaxExtentsPerPart, options_.chunk_bytes);
  }
  UnhashedObject chunk;
  UnhashedObject& object = is_packed ? pack_ : chunk;
  if (object.extents.empty()) {
    object.index = object_count_++;
    object.extents.reserve(is_packed ? kTypicalPackedFileCount : 1);
  }
  pb::Extent& extent = *open_file_->add_extents();
  extent.set_size(extent_.size());
  extent.set_span_index(object.index);
  object.stored_size += GetStoredSize(extent_.size());
  object.extents.push_back(std::exchange(extent_, {}));
  if (!is_packed) {
    objects_.push_back(std::move(chunk));
  }
  // A writer may wait for buffer space after a chunk, and keeps its open pack meanwhile.
  if (pack_.stored_size >= (is_packed ? options_.pack_bytes : options_.pack_bytes / 4)) {
    EndPack();
  }
  return CheckResolvedSize(/*new_path=*/{});
}

void PartEncoder::EndPack() {
  if (!pack_.extents.empty()) {
    objects_.push_back(std::exchange(pack_, {}));
  }
}

}  // namespace deed
