#pragma once

#include <filesystem>
#include <mutex>
#include <string_view>

#include "cli/file_io.h"
#include "cli/progress.h"
#include "deed/status.h"
#include "server/tar/file_sink.h"

namespace deed {

// Writes files into a hidden temporary directory, which becomes the output directory only in
// Finish, and is removed otherwise. After a kill, the next writer beside it removes it.
class DirectoryWriter final : public FileSink {
 public:
  DirectoryWriter() = default;
  DirectoryWriter(const DirectoryWriter&) = delete;
  DirectoryWriter& operator=(const DirectoryWriter&) = delete;
  ~DirectoryWriter() override { Discard(); }

  // `output_directory` must be absent or empty. An empty one keeps its permissions.
  Status Open(const std::filesystem::path& output_directory);

  Status BeginFile(std::string_view path, uint64_t size) override;
  Status Append(std::string_view bytes) override;

  // Makes the files durable, then renames the directory.
  Status Finish();

  // Removes the temporary directory, and makes later calls fail. Any thread may call it.
  void Discard();

 private:
  Status CreateLockFile();
  Status CheckNotDiscarded() const;
  Status SyncContent() const;

  std::mutex mutex_;  // Held while directory entries change.
  bool is_discarded_ = false;
  std::filesystem::path output_directory_;
  std::filesystem::path temporary_directory_;
  std::filesystem::path content_directory_;
  std::filesystem::path lock_path_;
  FileHandle lock_file_{nullptr, std::fclose};  // Its lock shows that the writer is alive.
  std::filesystem::path file_path_;
  size_t file_count_ = 0;
  FileHandle file_{nullptr, std::fclose};
  TransferDisplay progress_{"downloading"};
};

}  // namespace deed
