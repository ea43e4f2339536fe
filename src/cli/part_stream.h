#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/errors.h"
#include "deed/node.h"
#include "server/tar/file_sink.h"

namespace deed {

// Passes every file of `part` to `sink`. If `on_bytes` is set, it receives the size of each piece,
// and its error ends the read.
inline Status StreamPart(Node& node, const Part& part, FileSink& sink,
                         std::chrono::milliseconds timeout,
                         const std::function<Status(uint64_t)>& on_bytes = nullptr) {
  std::vector<std::string> paths(part.files.size());
  std::ranges::transform(part.files, paths.begin(), &FileInfo::path);
  auto next_file = part.files.begin();
  const auto forward_piece = [&](const FileRange& piece, std::string_view bytes) -> Status {
    if (piece.offset == 0) {
      DEED_RETURN_IF_ERROR(sink.BeginFile(piece.path, (next_file++)->size));
    }
    DEED_RETURN_IF_ERROR(sink.Append(bytes));
    return on_bytes ? on_bytes(bytes.size()) : Status();
  };
  return node.StreamFiles(part, paths, forward_piece, timeout);
}

}  // namespace deed
