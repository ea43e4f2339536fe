// A directory of the local file system as the source of a part.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "deed/part.h"
#include "deed/status.h"
#include "server/tar/file_sink.h"

namespace deed {

struct LocalPart {
  std::filesystem::path directory;
  std::vector<FileInfo> files;                                                // Sorted by path.
  std::map<std::string, std::filesystem::file_time_type> modification_times;  // By path.
  // Of `files`. A write through a memory map need not change a modification time.
  std::vector<uint32_t> checksums;
};

// Lists and reads the regular files under `directory`. A symbolic link or a special file is an
// error.
Result<LocalPart> ScanDirectory(const std::filesystem::path& directory);

// Passes the files to `sink`. Fails if a file was written, added or removed since the scan, because
// the bytes may then mix two states of the directory.
Status ReadLocalPart(const LocalPart& part, FileSink& sink);

}  // namespace deed
