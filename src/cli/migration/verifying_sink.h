#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "cli/migration/plain_part.h"
#include "runtime/hash.h"
#include "server/tar/file_sink.h"

namespace deed {

// Compares the files that it receives with the SHA-256 of each chunk of `expected`.
class VerifyingSink final : public FileSink {
 public:
  // It forwards every call to `next`, unless that is null. Both must outlive it.
  VerifyingSink(const PlainPart& expected, FileSink* next)
      : remaining_files_(expected.files), next_(next) {}

  // These return only the errors of `next`.
  Status BeginFile(std::string_view path, uint64_t size) override;
  Status Append(std::string_view bytes) override;

  // Fails with kCorrupt, and names the first difference, unless the files were those expected.
  Status Finish();

 private:
  void HashBytes(std::string_view bytes);
  void RecordMismatch(std::string_view path);

  std::span<const PlainFile> remaining_files_;
  std::span<const Chunk> remaining_chunks_;
  FileSink* const next_;
  std::string_view path_;
  uint64_t chunk_offset_ = 0;
  Sha256 hash_;
  Status mismatch_;
};

}  // namespace deed
