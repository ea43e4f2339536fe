#pragma once

#include <functional>
#include <string_view>

#include "deed/status.h"
#include "server/tar/file_sink.h"

namespace deed {

// Returns the next bytes of a stream, valid until the next call, or an empty view at its end.
using ByteSource = std::function<Result<std::string_view>()>;

// Reads a whole tar archive of any dialect, and passes its regular files to `sink` with their paths
// as stored, minus `./` prefixes. Skips directory entries.
//
// Fails with kInvalidArgument for a truncated or damaged archive, data after the end-of-archive
// marker, an unsafe path, a link or a special file. Errors of `source` and `sink` are returned
// unchanged. Rejecting duplicate paths is left to the sink.
Status ReadTar(const ByteSource& source, FileSink& sink);

}  // namespace deed
