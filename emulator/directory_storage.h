// Durable objects in a directory, one file each.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <utility>

#include "emulator/model/object_table.h"

namespace deed {

class FileDescriptor {
 public:
  // Creates files with mode 0600.
  static Result<FileDescriptor> Open(const std::filesystem::path& path, int flags);

  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  ~FileDescriptor();

  int value() const { return value_; }

 private:
  explicit FileDescriptor(int value) : value_(value) {}

  int value_;
};

// Creates `path` and its missing parents, and makes their directory entries durable.
Status CreateDirectoryDurably(const std::filesystem::path& path);

// Removes the empty directory `path` durably.
Status RemoveDirectoryDurably(const std::filesystem::path& path);

// A file is named by the SHA-256 of its key, so no key can escape the directory. It holds a header
// and the body. Read maps the file instead of copying it; the mapping outlives a replacement.
class DirectoryStorage final : public ObjectStorage {
 public:
  using Visitor = std::function<void(const std::string& key, StoredObject object)>;

  explicit DirectoryStorage(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Creates the directory if it is missing, discards incomplete writes and visits every object.
  Status Recover(const Visitor& visitor) const;

  Status Write(const std::string& key, const StoredObject& object) override;
  Status Remove(const std::string& key) override;
  Result<StoredObject> Read(const std::string& key) override;

 private:
  std::filesystem::path GetPath(const std::string& key) const;

  std::filesystem::path directory_;
};

}  // namespace deed
