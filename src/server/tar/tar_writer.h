#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "deed/part.h"
#include "deed/status.h"
#include "server/tar/file_sink.h"

struct archive;

namespace deed {

inline constexpr uint64_t kTarBlockBytes = 512;

constexpr uint64_t RoundUpToTarBlock(uint64_t size) {
  return (size + kTarBlockBytes - 1) / kTarBlockBytes * kTarBlockBytes;
}

// Encodes files as a GNU tar archive, the dialect that stores any path as its raw bytes. Equal
// files give equal archives.
class TarWriter final : public FileSink {
 public:
  TarWriter();
  TarWriter(const TarWriter&) = delete;
  TarWriter& operator=(const TarWriter&) = delete;
  ~TarWriter() override;

  Status BeginFile(std::string_view path, uint64_t size) override;
  Status Append(std::string_view bytes) override;

  // Ends the last file and writes the end-of-archive marker.
  Status Finish();

  void ReserveOutput(size_t size) { output_.reserve(output_.size() + size); }
  // Returns the bytes encoded since the previous call.
  std::string TakeOutput();
  size_t GetOutputSize() const { return output_.size(); }

 private:
  Status CheckFileComplete() const;

  archive* archive_;
  std::string output_;
  uint64_t remaining_file_bytes_ = 0;
  bool is_abandoned_ = false;
};

// Returns the number of bytes that a TarWriter produces for `files`.
uint64_t GetTarSize(std::span<const FileInfo> files);

}  // namespace deed
