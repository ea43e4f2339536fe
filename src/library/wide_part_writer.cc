#include "library/wide_part_writer.h"

#include <utility>

#include "base/errors.h"

namespace deed {

WidePartWriter::WidePartWriter(AsyncPartWriter writer)
    : writer_(std::move(writer)), buffers_(std::make_unique<FileBuffers>(writer_.account())) {}

Result<bool> WidePartWriter::TryPrepareFile(std::string_view path) {
  DEED_RETURN_IF_ERROR(RecordError(writer_.CheckState()));
  return writer_.TryReserveFileEntry(path);
}

Result<OpenFileId> WidePartWriter::OpenFile(std::string_view path) {
  DEED_ASSIGN_OR_RETURN(const OpenFileId id, writer_.OpenFile(path));
  writer_.ReleaseSpareMemory();
  open_ids_.insert(id);
  return id;
}

Result<bool> WidePartWriter::TryAppend(OpenFileId id, std::string_view& bytes) {
  DEED_RETURN_IF_ERROR(CheckIsOpen(id));
  while (is_flushing_chunk_ || !bytes.empty()) {
    if (is_flushing_chunk_) {
      DEED_ASSIGN_OR_RETURN(const bool is_flushed, TryFlushFile(id));
      if (!is_flushed) {
        return false;
      }
      writer_.ReleaseSpareMemory();
    } else {
      const std::string_view prefix =
          bytes.substr(0, writer_.chunk_bytes() - buffers_->GetSize(id));
      DEED_RETURN_IF_ERROR(RecordError(buffers_->Append(id, prefix)));
      bytes.remove_prefix(prefix.size());
    }
    is_flushing_chunk_ = buffers_->GetSize(id) == writer_.chunk_bytes();
  }
  return true;
}

Result<bool> WidePartWriter::TryCloseFile(OpenFileId id) {
  DEED_RETURN_IF_ERROR(CheckIsOpen(id));
  DEED_ASSIGN_OR_RETURN(const bool is_flushed, TryFlushFile(id));
  if (is_flushed) {
    DEED_RETURN_IF_ERROR(RecordError(writer_.CloseFile(id)));
    writer_.ReleaseSpareMemory();
    open_ids_.erase(id);
  }
  return is_flushed;
}

// In the order of opening, the small files share packs as they do with sequential writing.
Result<bool> WidePartWriter::TryFinish(Upload& upload) {
  while (!open_ids_.empty()) {
    DEED_ASSIGN_OR_RETURN(const bool is_closed, TryCloseFile(*open_ids_.begin()));
    if (!is_closed) {
      return false;
    }
  }
  buffers_.reset();
  DEED_ASSIGN_OR_RETURN(upload, writer_.Finish());
  return true;
}

Status WidePartWriter::RemoveFile(OpenFileId id) {
  DEED_RETURN_IF_ERROR(RecordError(writer_.CheckState()));
  if (open_ids_.erase(id) > 0) {
    is_flushing_chunk_ = false;
    buffers_->RemovePrefix(id, buffers_->GetSize(id));
    DEED_RETURN_IF_ERROR(RecordError(writer_.CloseFile(id)));
  }
  return RecordError(writer_.RemoveFile(id));
}

Status WidePartWriter::RecordError(Status status) {
  if (!status.ok()) {
    buffers_.reset();
  }
  return writer_.RecordError(std::move(status));
}

Status WidePartWriter::CheckIsOpen(OpenFileId id) {
  DEED_RETURN_IF_ERROR(RecordError(writer_.CheckState()));
  return open_ids_.contains(id) ? Status()
                                : RecordError({StatusCode::kInvalidArgument, "the file is closed"});
}

Result<bool> WidePartWriter::TryFlushFile(OpenFileId id) {
  DEED_RETURN_IF_ERROR(RecordError(writer_.SelectFile(id)));
  while (buffers_->GetSize(id) > 0) {
    const Result<std::string_view> bytes = buffers_->ReadPrefix(id);
    const Result<std::string_view> rest = bytes.ok() ? writer_.TryAppend(*bytes) : bytes;
    DEED_RETURN_IF_ERROR(RecordError(rest.status()));
    buffers_->RemovePrefix(id, bytes->size() - rest->size());
    if (!rest->empty()) {
      return false;
    }
  }
  return true;
}

}  // namespace deed
