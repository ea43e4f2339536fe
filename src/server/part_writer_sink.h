#pragma once

#include <cstdint>
#include <string_view>

#include "deed/part_writer.h"
#include "server/tar/file_sink.h"

namespace deed {

// Passes files to a PartWriter.
class PartWriterSink final : public FileSink {
 public:
  explicit PartWriterSink(PartWriter& writer) : writer_(writer) {}

  Status BeginFile(std::string_view path, uint64_t /*size*/) override {
    return writer_.BeginFile(path);
  }

  Status Append(std::string_view bytes) override { return writer_.Append(bytes); }

 private:
  PartWriter& writer_;
};

}  // namespace deed
