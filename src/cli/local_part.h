// Parts as directories of the local file system.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "cli/file_io.h"
#include "cli/progress.h"
#include "deed/part.h"
#include "deed/status.h"
#include "server/tar/file_sink.h"

namespace deed {

struct LocalPart {
  std::filesystem::path directory;
  std::vector<FileInfo> files;                                                // Sorted by path.
  std::map<std::string, std::filesystem::file_time_type> modification_times;  // By path.
};

// Lists the regular files under `directory`. A symbolic link or a special file is an error.
Result<LocalPart> ScanDirectory(const std::filesystem::path& directory);

// Passes the files to `sink`. Fails if a file was written, added or removed since the scan, because
// the bytes may then mix two states of the directory.
Status ReadLocalPart(const LocalPart& part, FileSink& sink);

// Writes files into a hidden temporary directory, which becomes the output directory only in
// Finish, and is removed otherwise.
class DirectoryWriter final : public FileSink {
 public:
  DirectoryWriter() = default;
  DirectoryWriter(const DirectoryWriter&) = delete;
  DirectoryWriter& operator=(const DirectoryWriter&) = delete;
  ~DirectoryWriter() override;

  // `output_directory` must be absent or empty.
  Status Open(const std::filesystem::path& output_directory);

  Status BeginFile(std::string_view path, uint64_t size) override;
  Status Append(std::string_view bytes) override;

  // Makes the files durable, then renames the directory.
  Status Finish();

 private:
  Status CloseFile();
  Status SyncContent() const;

  std::filesystem::path output_directory_;
  std::filesystem::path temporary_directory_;
  std::filesystem::path content_directory_;
  std::filesystem::path file_path_;
  size_t file_count_ = 0;
  FileHandle file_{nullptr, std::fclose};
  TransferProgress progress_{"downloading"};
};

}  // namespace deed
