#pragma once

#include <cstdint>
#include <string_view>

#include "deed/status.h"

namespace deed {

// Receives the files of one part, one after another. An error stops the sender.
class FileSink {
 public:
  virtual ~FileSink() = default;

  // Ends the previous file. The Append calls that follow carry exactly `size` bytes.
  virtual Status BeginFile(std::string_view path, uint64_t size) = 0;
  virtual Status Append(std::string_view bytes) = 0;
};

}  // namespace deed
