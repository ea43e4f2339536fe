// Local file input and output that reports errors as values.
#pragma once

#include <cstdio>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "deed/node.h"
#include "deed/status.h"

namespace deed {

using FileHandle = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;

// Returns "cannot ACTION PATH: reason". A missing, conflicting or overlong path is
// kInvalidArgument, and a missing permission is kPermissionDenied.
Status MakeFileError(std::string_view action, const std::filesystem::path& path, int error_number);

// For a path that is neither a regular file nor a directory.
Status MakeFileTypeError(const std::filesystem::path& path, bool is_link);

// `mode` is that of fopen.
Result<FileHandle> OpenFile(const std::filesystem::path& path, const char* mode);

// Closes `file` unless it is null, and reports a failed write. `path` only names it in the error.
Status CloseFile(FileHandle& file, const std::filesystem::path& path);

Status CreateParentDirectories(const std::filesystem::path& path);

// `sync_descriptor` is fsync or syncfs.
Status SyncPath(const std::filesystem::path& path, int (*sync_descriptor)(int));

// Passes the content of a file to `sink` in pieces.
Status ReadFilePieces(const std::filesystem::path& path, const ByteSink& sink);

// Returns the content without a UTF-8 byte order mark. Fails with kTooLarge above `max_bytes`.
Result<std::string> ReadTextFile(const std::filesystem::path& path, size_t max_bytes);

// `path` only names the file in an error.
Status WriteBytes(std::FILE* file, const std::filesystem::path& path, std::string_view bytes);

}  // namespace deed
