#pragma once

#include <memory>
#include <set>
#include <string_view>

#include "library/file_buffers.h"
#include "service/async_part_writer.h"

namespace deed {

// Writes a part of which many files are open at once. It collects the bytes of each file until they
// complete a chunk or the file ends, so the part gets the manifest id of sequential writing.
//
// One thread uses it at a time, which must not be a node's, since the methods may block on a
// temporary file. A method whose name starts with Try returns false if the caller must await
// `writer().WaitForMemory` and then repeat the call, or remove its file, before any other.
class WidePartWriter {
 public:
  explicit WidePartWriter(AsyncPartWriter writer);

  // Precedes OpenFile, which then has the memory that it needs.
  Result<bool> TryPrepareFile(std::string_view path);
  // An invalid or used path fails only this call. After any other error, all calls return it.
  Result<OpenFileId> OpenFile(std::string_view path);
  // Removes what it has appended from `bytes`.
  Result<bool> TryAppend(OpenFileId id, std::string_view& bytes);
  Result<bool> TryCloseFile(OpenFileId id);
  // Closes all files, and sets `upload`.
  Result<bool> TryFinish(Upload& upload);
  // Leaves an open or a closed file out of the part, and frees its path.
  Status RemoveFile(OpenFileId id);

  // Ends the writer, and frees its buffers, unless `status` is ok. Returns `status`.
  Status RecordError(Status status);

  AsyncPartWriter& writer() { return writer_; }

 private:
  Status CheckIsOpen(OpenFileId id);
  // Passes the collected bytes of the file to the writer.
  Result<bool> TryFlushFile(OpenFileId id);

  AsyncPartWriter writer_;
  std::unique_ptr<FileBuffers> buffers_;  // Null after an error.
  std::set<OpenFileId> open_ids_;
  bool is_flushing_chunk_ = false;
};

}  // namespace deed
