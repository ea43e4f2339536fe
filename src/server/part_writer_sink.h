#pragma once

#include <cstdint>
#include <stop_token>
#include <utility>

#include "base/errors.h"
#include "deed/limits.h"
#include "deed/part_writer.h"
#include "server/tar/file_sink.h"

namespace deed {

// Passes files to a PartWriter.
class PartWriterSink final : public FileSink {
 public:
  // Fails with kTooLarge at the start of the file that takes the part above `max_bytes`.
  explicit PartWriterSink(PartWriter& writer, uint64_t max_bytes = kMaxPartBytes,
                          std::stop_token cancellation = {})
      : writer_(writer), max_bytes_(max_bytes), cancellation_(std::move(cancellation)) {}

  Status BeginFile(std::string_view path, uint64_t size) override {
    if (size > max_bytes_ - size_) {
      return MakeError(StatusCode::kTooLarge, "the part exceeds the limit of {} bytes", max_bytes_);
    }
    size_ += size;
    return writer_.BeginFile(path);
  }

  Status Append(std::string_view bytes) override {
    if (cancellation_.stop_requested()) {
      return MakeError(StatusCode::kUnavailable, "the upload was cancelled");
    }
    return writer_.Append(bytes);
  }

  uint64_t GetSize() const { return size_; }

 private:
  PartWriter& writer_;
  uint64_t max_bytes_;
  std::stop_token cancellation_;
  uint64_t size_ = 0;
};

}  // namespace deed
