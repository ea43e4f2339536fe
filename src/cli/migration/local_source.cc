#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "cli/file_io.h"
#include "cli/migration/source.h"
#include "data/extent_reader.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

std::string FormatTime(const timespec& time) {
  return fmt::format("{}.{:09}", time.tv_sec, time.tv_nsec);
}

// The name of a directory ends with a slash, so that the order is that of the keys.
Result<std::vector<std::string>> ListSortedNames(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    std::error_code ignored;  // DescribeFile reports it.
    const bool is_directory = !entry->is_symlink(ignored) && entry->is_directory(ignored);
    names.push_back(entry->path().filename().native() + (is_directory ? "/" : ""));
  }
  if (error) {
    return MakeFileError("read", directory, error.value());
  }
  std::ranges::sort(names);
  return names;
}

Result<SourcePiece> ReadPiece(const fs::path& path, uint64_t offset, uint64_t length) {
  DEED_ASSIGN_OR_RETURN(const FileHandle file, OpenFile(path, "rbe"));
  std::string bytes = AllocateUninitialized(length);
  if (fseeko(file.get(), static_cast<off_t>(offset), SEEK_SET) != 0) {
    return MakeFileError("read", path, errno);
  }
  bytes.resize(std::fread(bytes.data(), 1, length, file.get()));
  // The version follows the read, so it shows every write that the bytes may include.
  struct stat status{};
  if (std::ferror(file.get()) != 0 || fstat(fileno(file.get()), &status) != 0) {
    return MakeFileError("read", path, errno);
  }
  return SourcePiece{Cord(std::move(bytes)), static_cast<uint64_t>(status.st_size),
                     FormatTime(status.st_mtim)};
}

class LocalSource final : public Source {
 public:
  explicit LocalSource(fs::path root) : root_(std::move(root)) {}

  Status ListFiles(const std::string& prefix, const Visitor& visit) override {
    return ListDirectory("", prefix, visit);
  }

  std::future<Result<SourcePiece>> StartRead(std::string key, uint64_t offset,
                                             uint64_t length) override {
    return std::async(std::launch::deferred, ReadPiece, root_ / key, offset, length);
  }

  uint64_t GetReadAheadBytes() const override { return 0; }  // The kernel reads ahead.

 private:
  // `directory` is empty or ends with a slash. The limit of a path's length bounds the recursion.
  // NOLINTNEXTLINE(misc-no-recursion)
  Status ListDirectory(const std::string& directory, const std::string& prefix,
                       const Visitor& visit) {
    const Result<std::vector<std::string>> names = ListSortedNames(root_ / directory);
    if (!names.ok()) {
      return directory.empty() ? names.status()
                               : visit({.key = directory, .error = names.status()});
    }
    for (const std::string& name : *names) {
      const std::string key = directory + name;
      if (key.ends_with('/') && (key.starts_with(prefix) || prefix.starts_with(key))) {
        DEED_RETURN_IF_ERROR(ListDirectory(key, prefix, visit));
      } else if (key.starts_with(prefix)) {
        DEED_RETURN_IF_ERROR(visit(DescribeFile(key)));
      }
    }
    return {};
  }

  SourceEntry DescribeFile(const std::string& key) const {
    const fs::path path = root_ / key;
    struct stat status{};
    if (lstat(path.c_str(), &status) != 0) {
      return {.key = key, .error = MakeFileError("read", path, errno)};
    }
    if (!S_ISREG(status.st_mode)) {
      return {.key = key, .error = MakeFileTypeError(path, S_ISLNK(status.st_mode))};
    }
    return {.key = key,
            .size = static_cast<uint64_t>(status.st_size),
            .version = FormatTime(status.st_mtim),
            .change_time = FormatTime(status.st_ctim)};
  }

  const fs::path root_;
};

}  // namespace

Result<std::unique_ptr<Source>> OpenLocalSource(const fs::path& directory) {
  std::error_code error;
  if (!fs::is_directory(directory, error)) {
    return MakeFileError("read", directory, error ? error.value() : ENOTDIR);
  }
  return {std::make_unique<LocalSource>(directory)};
}

}  // namespace deed
