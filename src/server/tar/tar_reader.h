#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>

#include "deed/status.h"
#include "server/tar/file_sink.h"

namespace deed {

// Returns the next bytes of a stream, valid until the next call, or an empty view at its end.
using ByteSource = std::function<Result<std::string_view>()>;

// One step of a sequence of files.
struct FileEvent {
  enum class Kind : uint8_t { kBeginFile, kContent, kEnd };

  Kind kind = Kind::kContent;
  // The path, or the next bytes of the file, which may be none. Valid until the next event.
  std::string_view bytes = {};
  uint64_t file_size = 0;  // For kBeginFile.
};

// Reads a tar archive of any dialect, and returns its regular files with their paths as stored,
// minus `./` prefixes. Skips directory entries.
class TarReader {
 public:
  static std::unique_ptr<TarReader> Create(ByteSource source);

  virtual ~TarReader() = default;

  // Takes from the source the headers of at most one entry, or one piece of content. So a caller
  // that buffers enough bytes for those headers never needs a source that blocks.
  //
  // Fails with kInvalidArgument for a truncated or damaged archive, data after the end-of-archive
  // marker, an unsafe path, a link or a special file. Errors of the source are returned unchanged.
  // Rejecting duplicate paths is left to the caller.
  virtual Result<FileEvent> ReadEvent() = 0;
};

// Passes all files of an archive to `sink`. Fails like TarReader, or with the error of `sink`.
Status ReadTar(const ByteSource& source, FileSink& sink);
Status ReadTar(TarReader& reader, FileSink& sink);

}  // namespace deed
