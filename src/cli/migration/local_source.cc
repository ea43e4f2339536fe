#include <fmt/core.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <functional>
#include <ranges>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "cli/file_io.h"
#include "cli/migration/sources.h"
#include "data/extent_reader.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

// A further write may leave the times of a file as they are: within their resolution, and through a
// shared mapping until the kernel has written the page back, by default after at most 35 s.
constexpr uint64_t kRecentChangeMs = 60'000;

std::string FormatTime(const timespec& time) {
  return fmt::format("{}.{:09}", time.tv_sec, time.tv_nsec);
}

// The result for a recent change equals that of no other listing, so a later run reads the file.
std::string FormatChangeTime(const timespec& time, uint64_t listing_time_ms) {
  const bool is_recent =
      static_cast<uint64_t>(time.tv_sec) * 1000 + kRecentChangeMs > listing_time_ms;
  return FormatTime(time) + (is_recent ? fmt::format(" at {}", listing_time_ms) : "");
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

Result<std::vector<SourcePiece>> ReadPieces(const fs::path& root,
                                            const std::vector<SourceRange>& ranges) {
  std::vector<SourcePiece> pieces;
  for (const SourceRange& range : ranges) {
    DEED_ASSIGN_OR_RETURN(pieces.emplace_back(),
                          ReadPiece(root / range.key, range.offset, range.length));
  }
  return pieces;
}

// Lists the files of a directory tree whose keys have a prefix, in byte order.
class TreeWalker {
 public:
  TreeWalker(fs::path root, std::string prefix, uint64_t start_time_ms)
      : root_(std::move(root)), prefix_(std::move(prefix)), start_time_ms_(start_time_ms) {}

  bool IsDone() const { return remaining_keys_.empty(); }

  Result<std::vector<SourceEntry>> ReadPage() {
    constexpr size_t kMaxEntryCount = 256;
    std::vector<SourceEntry> entries;
    while (!IsDone() && entries.size() < kMaxEntryCount) {
      const std::string key = std::move(remaining_keys_.back());
      remaining_keys_.pop_back();
      if (key.empty()) {
        DEED_RETURN_IF_ERROR(EnterDirectory(key));
      } else if (!key.ends_with('/')) {
        entries.push_back(DescribeFile(key));
      } else if (Status error = EnterDirectory(key); !error.ok()) {
        entries.push_back({.key = key, .error = std::move(error)});
      }
    }
    return entries;
  }

 private:
  Status EnterDirectory(const std::string& directory) {
    DEED_ASSIGN_OR_RETURN(const std::vector<std::string> names, ListSortedNames(root_ / directory));
    for (const std::string& name : std::views::reverse(names)) {
      std::string key = directory + name;
      if (key.starts_with(prefix_) || (key.ends_with('/') && prefix_.starts_with(key))) {
        remaining_keys_.push_back(std::move(key));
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
            .change_time = FormatChangeTime(status.st_ctim, start_time_ms_)};
  }

  const fs::path root_;
  const std::string prefix_;
  const uint64_t start_time_ms_;
  // In descending order. The empty key is the root, and that of a directory ends with a slash.
  std::vector<std::string> remaining_keys_ = {""};
};

// Only workers use the file system.
class LocalSource final : public Source {
 public:
  LocalSource(Runtime& runtime, fs::path root) : runtime_(runtime), root_(std::move(root)) {}

  Task<Status> ListFiles(std::string prefix, PageVisitor visit) override {
    const auto walker =
        std::make_shared<TreeWalker>(root_, std::move(prefix), runtime_.GetWallTimeMs());
    while (!walker->IsDone()) {
      DEED_CO_ASSIGN_OR_RETURN(
          std::vector<SourceEntry> page,
          co_await RunOnWorker(runtime_, [walker] { return walker->ReadPage(); }));
      DEED_CO_RETURN_IF_ERROR(co_await visit(std::move(page)));
    }
    co_return Status();
  }

  Task<Result<std::vector<SourcePiece>>> ReadRanges(std::vector<SourceRange> ranges) override {
    return RunOnWorker(runtime_, std::bind_front(ReadPieces, root_, std::move(ranges)));
  }

  uint64_t GetReadAheadBytes() const override { return 0; }  // The kernel reads ahead.

 private:
  Runtime& runtime_;
  const fs::path root_;
};

}  // namespace

Result<std::unique_ptr<Source>> OpenLocalSource(CopyLoop& loop, const fs::path& directory) {
  std::error_code error;
  if (!fs::is_directory(directory, error)) {
    return MakeFileError("read", directory, error ? error.value() : ENOTDIR);
  }
  return {std::make_unique<LocalSource>(loop.loop(), directory)};
}

}  // namespace deed
