#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "copy/plain_part.h"
#include "runtime/hash.h"
#include "server/tar/file_sink.h"

namespace deed {

// Compares the files that it receives with the SHA-256 of each chunk of `expected`.
class VerifyingSink final : public FileSink {
 public:
  explicit VerifyingSink(std::vector<PlainFile> expected) : files_(std::move(expected)) {}
  VerifyingSink(const VerifyingSink&) = delete;
  VerifyingSink& operator=(const VerifyingSink&) = delete;

  // These never fail.
  Status BeginFile(std::string_view path, uint64_t size) override;
  Status Append(std::string_view bytes) override;

  // Fails with kCorrupt, and names the first difference, unless the files were those expected.
  Status Finish();

 private:
  void HashBytes(std::string_view bytes);
  void RecordMismatch(std::string_view path);

  const std::vector<PlainFile> files_;
  std::span<const PlainFile> remaining_files_ = files_;
  std::span<const FileChunk> remaining_chunks_;
  std::string_view path_;
  uint64_t chunk_offset_ = 0;
  Sha256 hash_;
  Status mismatch_;
};

}  // namespace deed
