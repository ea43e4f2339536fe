#pragma once

#include <memory>
#include <string_view>

#include "deed/status.h"

namespace deed {

// The files of a part that has no name yet. Nothing is saved until a transaction commits the
// upload on the node that staged it. Dropping the last reference abandons it.
class StagedUpload;
using Upload = std::shared_ptr<StagedUpload>;

// One of the files of a part that are open at the same time; see PartWriter::OpenFile. Different
// threads may use different FileWriters of a part concurrently, and their calls then take turns. An
// error ends the whole part. Destroying a FileWriter leaves its file open.
class FileWriter {
 public:
  virtual ~FileWriter() = default;

  virtual Status Append(std::string_view bytes) = 0;

  // Ends the file, and starts the transfer of its last bytes. PartWriter::Finish does this too.
  virtual Status Close() = 0;
};

// Streams the files of one part from bounded memory. One thread uses a writer at a time, and that
// thread copies the bytes. It also hashes a small part; the node's workers hash the others.
//
// While the part is at most kNonBlockingPartBytes large, no call blocks: a node without buffer
// space returns kOverloaded. Above that size, calls wait for buffer space. After an error, every
// call returns that error.
class PartWriter {
 public:
  virtual ~PartWriter() = default;

  // Ends the previous file and starts one at `path`: a unique, relative, `/`-separated UTF-8 path
  // with no empty, `.` or `..` component.
  virtual Status BeginFile(std::string_view path) = 0;

  virtual Status Append(std::string_view bytes) = 0;

  // Ends all files. Transfers continue in the background, and a commit waits for them.
  virtual Result<Upload> Finish() = 0;

  // Like BeginFile, but the file stays open while others are written. The order of the bytes across
  // files does not affect the manifest id. The incomplete chunks that exceed a quarter of the
  // node's buffer go to an unnamed file in TMPDIR. So from now on, every call may block, and fails
  // in a callback.
  virtual Result<std::unique_ptr<FileWriter>> OpenFile(std::string_view path) = 0;
};

}  // namespace deed
