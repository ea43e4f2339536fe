#include "data/part_encoder.h"

#include <string>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/manifest.h"
#include "deed/limits.h"

namespace deed {

Status PartEncoder::BeginFile(std::string_view path) {
  DEED_RETURN_IF_ERROR(ValidateFilePath(path));
  DEED_RETURN_IF_ERROR(CheckPathIsUnused(path));
  if (paths_.size() == kMaxFilesPerPart) {
    return MakeError(StatusCode::kTooLarge, "the part exceeds the limit of {} files",
                     kMaxFilesPerPart);
  }
  DEED_RETURN_IF_ERROR(EndFile());
  open_file_ = files_.add_files();
  open_file_->set_path(path.data(), path.size());
  paths_.insert(open_file_->path());
  return {};
}

Status PartEncoder::Append(std::string_view bytes) {
  if (open_file_ == nullptr) {
    return MakeError(StatusCode::kInvalidArgument, "Append requires an earlier BeginFile");
  }
  if (bytes.size() > kMaxPartBytes - part_size_) {
    return MakeError(StatusCode::kTooLarge, "the part exceeds the limit of {} bytes",
                     kMaxPartBytes);
  }
  part_size_ += bytes.size();
  while (!bytes.empty()) {
    const std::string_view prefix = bytes.substr(0, GetChunkRemainder());
    bytes.remove_prefix(prefix.size());
    extent_.Append(prefix);
    if (GetChunkRemainder() == 0) {
      DEED_RETURN_IF_ERROR(EndExtent(/*is_packed=*/false));
    }
  }
  return {};
}

Result<EncodedPart> PartEncoder::Finish() {
  DEED_RETURN_IF_ERROR(EndFile());
  EncodedPart part;
  if (has_ended_pack_ || pack_.size() > options_.max_inline_bytes) {
    EndPack();
  } else if (!pack_.empty()) {
    spans_[pack_span_index_].set_size(pack_.size());
    part.inline_bytes = std::exchange(pack_, {});
  }
  part.object_count = object_count_;
  DEED_ASSIGN_OR_RETURN(part.content, BuildContent(std::move(files_), spans_));
  return part;
}

void PartEncoder::EndPack() {
  if (!pack_.empty()) {
    has_ended_pack_ = true;
    AddObject(pack_span_index_, std::nullopt, std::exchange(pack_, {}));
  }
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
  EncodedExtent encoded = extent_.Finish();
  const auto [entry, is_new] = locations_.try_emplace(encoded.hash);
  Location& location = entry->second;
  if (is_new && is_packed) {
    location = AddToPack(std::move(encoded.stored_bytes));
  } else if (is_new) {
    location.span_index = AddSpan();
    AddObject(location.span_index, encoded.hash, std::move(encoded.stored_bytes));
  }
  pb::Extent& extent = *open_file_->add_extents();
  extent.set_hash(encoded.hash.data(), encoded.hash.size());
  extent.set_size(encoded.size);
  extent.set_span_index(location.span_index);
  extent.set_offset(location.offset);
  return {};
}

PartEncoder::Location PartEncoder::AddToPack(Cord stored_bytes) {
  if (pack_.empty()) {
    pack_span_index_ = AddSpan();
  }
  const Location location{.span_index = pack_span_index_, .offset = pack_.size()};
  pack_.Append(std::move(stored_bytes));
  if (pack_.size() >= options_.pack_bytes) {
    EndPack();
  }
  return location;
}

uint32_t PartEncoder::AddSpan() {
  spans_.emplace_back();
  return static_cast<uint32_t>(spans_.size() - 1);
}

void PartEncoder::AddObject(uint32_t span_index, const std::optional<Sha256Digest>& blob_hash,
                            Cord payload) {
  pb::Span& span = spans_[span_index];
  AppendBigEndian(object_count_, sizeof(object_count_), *span.mutable_object_id());
  span.set_size(payload.size());
  span.set_object_size(payload.size());
  objects_.push_back(
      {.index = object_count_++, .blob_hash = blob_hash, .payload = std::move(payload)});
}

}  // namespace deed
