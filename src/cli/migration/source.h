// What `import` reads: a directory tree or an S3 prefix. Keys are relative to its root.
#pragma once

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "deed/options.h"
#include "deed/part.h"
#include "deed/status.h"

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

struct SourcePiece {
  Cord bytes;
  // The remaining fields describe the whole file.
  uint64_t file_size = 0;
  std::string version;
  std::string md5 = {};  // Binary. Empty unless the source states it.
  Attributes metadata = {};
};

class Source {
 public:
  using Visitor = std::function<Status(SourceEntry)>;

  virtual ~Source() = default;

  // Visits the files whose keys start with `prefix`, in byte order, until `visit` fails.
  virtual Status ListFiles(const std::string& prefix, const Visitor& visit) = 0;

  // Returns the bytes of the file in that range. `length` is 0 only for an empty file. The future
  // may be abandoned. Thread-safe.
  virtual std::future<Result<SourcePiece>> StartRead(std::string key, uint64_t offset,
                                                     uint64_t length) = 0;

  // Returns how far a reader should be ahead of the bytes that it consumes.
  virtual uint64_t GetReadAheadBytes() const = 0;
};

Result<std::unique_ptr<Source>> OpenLocalSource(const std::filesystem::path& directory);

// `options.pool_url` is the prefix. `timeout` bounds the time for which a read makes no progress.
Result<std::unique_ptr<Source>> OpenS3Source(const StoreOptions& options,
                                             std::chrono::milliseconds timeout);

}  // namespace deed
