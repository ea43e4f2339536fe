// What `import` reads: a directory tree or an S3 prefix. Keys are relative to its root.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "deed/part.h"
#include "deed/status.h"
#include "runtime/task.h"

namespace deed {

struct SourceEntry {
  std::string key;
  uint64_t size = 0;
  std::string version;  // It changes with each write.
  Status error = {};    // Why the entry, such as a link, cannot be read.
  // If the source states it. It also changes with the metadata, and no user can set it.
  std::string change_time = {};
};

// The detail of a Status that reports a failed read of the source, and not of the pool.
struct SourceFailure {};

struct SourceRange {
  std::string key;
  uint64_t offset = 0;
  uint64_t length = 0;  // Zero only for an empty file.
};

struct SourcePiece {
  Cord bytes;
  // The remaining fields describe the whole file.
  uint64_t file_size = 0;
  std::string version;
  std::string md5 = {};  // Binary. Empty unless the source states it.
  Attributes metadata = {};
};

// Its Tasks run on the runtime of the import.
class Source {
 public:
  using PageVisitor = std::function<Task<Status>(std::vector<SourceEntry>)>;

  virtual ~Source() = default;

  // Visits the files whose keys start with `prefix`, in byte order, until `visit` fails. A page may
  // be empty.
  virtual Task<Status> ListFiles(std::string prefix, PageVisitor visit) = 0;

  // Returns a piece for each range.
  virtual Task<Result<std::vector<SourcePiece>>> ReadRanges(std::vector<SourceRange> ranges) = 0;

  // Returns true if the bytes pass a network, which may alter them.
  virtual bool IsRemote() const { return false; }

  // Returns how far a reader should be ahead of the bytes that it consumes.
  virtual uint64_t GetReadAheadBytes() const = 0;
};

}  // namespace deed
