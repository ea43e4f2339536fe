#include "copy/verifying_sink.h"

#include "base/errors.h"
#include "base/names.h"

namespace deed {

Status VerifyingSink::BeginFile(std::string_view path, uint64_t size) {
  if (!remaining_chunks_.empty()) {
    RecordMismatch(path_);
  } else if (remaining_files_.empty() || remaining_files_.front().path != path ||
             remaining_files_.front().size != size) {
    RecordMismatch(path);
  } else {
    path_ = remaining_files_.front().path;
    remaining_chunks_ = remaining_files_.front().chunks;
    remaining_files_ = remaining_files_.subspan(1);
  }
  return {};
}

Status VerifyingSink::Append(std::string_view bytes) {
  HashBytes(bytes);
  return {};
}

Status VerifyingSink::Finish() {
  if (!remaining_chunks_.empty() || !remaining_files_.empty()) {
    RecordMismatch(remaining_chunks_.empty() ? std::string_view(remaining_files_.front().path)
                                             : path_);
  }
  return mismatch_;
}

void VerifyingSink::HashBytes(std::string_view bytes) {
  while (!bytes.empty() && mismatch_.ok()) {
    if (remaining_chunks_.empty()) {
      RecordMismatch(path_);
      return;
    }
    const FileChunk& chunk = remaining_chunks_.front();
    const std::string_view prefix = bytes.substr(0, chunk.size - chunk_offset_);
    hash_.Update(prefix);
    bytes.remove_prefix(prefix.size());
    chunk_offset_ += prefix.size();
    if (chunk_offset_ == chunk.size) {
      if (ViewBytes(hash_.Finish()) != chunk.sha256) {
        RecordMismatch(path_);
      }
      chunk_offset_ = 0;
      remaining_chunks_ = remaining_chunks_.subspan(1);
    }
  }
}

void VerifyingSink::RecordMismatch(std::string_view path) {
  if (mismatch_.ok()) {
    mismatch_ = MakeError(StatusCode::kCorrupt, "file {} differs from the part's manifest",
                          QuoteText(path));
  }
}

}  // namespace deed
