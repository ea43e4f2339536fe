#include "cli/directory_writer.h"

#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <future>
#include <system_error>
#include <tuple>
#include <vector>

#include "base/errors.h"
#include "base/names.h"

namespace deed {

namespace fs = std::filesystem;

namespace {

// The Python client uses the same names and lock.
constexpr std::string_view kTemporaryPrefix = ".deed-incomplete-";
constexpr const char* kContentName = "part";
constexpr const char* kAbandonedName = "abandoned";

// The name repeats the random suffix, since version 0.3 writes a part's files directly into
// `directory`, and none of them may be taken for the lock.
fs::path GetLockPath(const fs::path& directory) {
  return directory / (directory.filename().native() + ".lock");
}

bool TryLockFile(const FileHandle& file) {
  return flock(fileno(file.get()), LOCK_EX | LOCK_NB) == 0;
}

// The lock file is last, so that a later call can continue after a kill.
void RemoveTemporaryDirectory(const fs::path& directory) {
  std::error_code ignored;
  fs::remove_all(directory / kContentName, ignored);
  fs::remove_all(directory / kAbandonedName, ignored);
  fs::remove_all(directory, ignored);
}

// Removes this user's temporary directories beside `own_directory` whose writers have died. Each is
// moved first, so a writer whose lock does not reach this host fails instead of missing files.
void RemoveAbandonedDirectories(const fs::path& own_directory) {
  std::error_code error;
  for (fs::directory_iterator entry(own_directory.parent_path(), error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    const fs::path& path = entry->path();
    struct stat status{};
    if (!path.filename().native().starts_with(kTemporaryPrefix) || path == own_directory ||
        lstat(path.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
        status.st_uid != geteuid()) {
      continue;
    }
    if (Result<FileHandle> lock_file = OpenFile(GetLockPath(path), "r+be");
        lock_file.ok() && TryLockFile(*lock_file) &&
        std::rename(path.c_str(), (own_directory / kAbandonedName).c_str()) == 0) {
      lock_file->reset();  // NFS cannot remove an open file.
      RemoveTemporaryDirectory(own_directory / kAbandonedName);
    }
  }
}

// Gives `target` the owner, group and mode of `source` if that exists. A user who may not assign
// the group keeps their own, which then gets no access.
Status CopyPermissions(const fs::path& source, const fs::path& target) {
  struct stat status{};
  if (stat(source.c_str(), &status) != 0) {
    return errno == ENOENT ? Status() : MakeFileError("read", source, errno);
  }
  const bool has_group = chown(target.c_str(), static_cast<uid_t>(-1), status.st_gid) == 0;
  std::ignore = chown(target.c_str(), status.st_uid, static_cast<gid_t>(-1));  // Only root may.
  const mode_t mode = status.st_mode & (has_group ? ALLPERMS : ALLPERMS & ~S_IRWXG);
  return chmod(target.c_str(), mode) == 0 ? Status() : MakeFileError("create", target, errno);
}

// Concurrent calls of fsync share the flushes of the journal and of the device.
Status SyncPaths(const std::vector<fs::path>& paths) {
  constexpr size_t kMaxThreadCount = 16;
  const auto sync_share = [&](size_t first_index) -> Status {
    for (size_t index = first_index; index < paths.size(); index += kMaxThreadCount) {
      DEED_RETURN_IF_ERROR(SyncPath(paths[index], fsync));
    }
    return {};
  };
  std::vector<std::future<Status>> shares(std::min(paths.size(), kMaxThreadCount));
  for (size_t index = 0; index < shares.size(); ++index) {
    shares[index] = std::async(sync_share, index);  // Deferred if no thread can start.
  }
  for (std::future<Status>& share : shares) {
    DEED_RETURN_IF_ERROR(share.get());
  }
  return {};
}

}  // namespace

void DirectoryWriter::Discard() {
  const std::scoped_lock lock(mutex_);
  is_discarded_ = true;
  if (!temporary_directory_.empty()) {
    lock_file_.reset();
    RemoveTemporaryDirectory(temporary_directory_);
  }
}

Status DirectoryWriter::Open(const fs::path& output_directory) {
  const std::scoped_lock lock(mutex_);
  DEED_RETURN_IF_ERROR(CheckNotDiscarded());
  std::error_code error;
  output_directory_ = fs::weakly_canonical(fs::absolute(output_directory, error), error);
  if (error || output_directory.empty()) {
    return MakeFileError("create", output_directory, error ? error.value() : ENOENT);
  }
  if (!output_directory_.has_filename()) {
    output_directory_ = output_directory_.parent_path();
  }
  if (fs::exists(output_directory_, error) &&
      !(fs::is_directory(output_directory_, error) && fs::is_empty(output_directory_, error))) {
    return MakeError(StatusCode::kInvalidArgument, "output directory {} must be absent or empty",
                     QuoteText(output_directory.native()));
  }
  // Replacing it would leave the caller's shell in a deleted directory.
  if (fs::equivalent(output_directory_, ".", error)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the output directory must not be the current directory");
  }
  DEED_RETURN_IF_ERROR(CreateParentDirectories(output_directory_));
  std::string name_template =
      (output_directory_.parent_path() / kTemporaryPrefix).native() + "XXXXXX";
  if (mkdtemp(name_template.data()) == nullptr) {
    return MakeFileError("create", name_template, errno);
  }
  temporary_directory_ = name_template;
  DEED_RETURN_IF_ERROR(CreateLockFile());
  RemoveAbandonedDirectories(temporary_directory_);
  // A subdirectory gets the usual permissions, which mkdtemp withholds.
  content_directory_ = temporary_directory_ / kContentName;
  DEED_RETURN_IF_ERROR(CreateParentDirectories(content_directory_ / ""));
  return CopyPermissions(output_directory_, content_directory_);
}

// The file gets its name only with the lock, and so never on a file system that has no locks.
Status DirectoryWriter::CreateLockFile() {
  lock_path_ = temporary_directory_ / "new-lock";
  DEED_ASSIGN_OR_RETURN(lock_file_, OpenFile(lock_path_, "wbxe"));
  if (const fs::path path = GetLockPath(temporary_directory_);
      TryLockFile(lock_file_) && std::rename(lock_path_.c_str(), path.c_str()) == 0) {
    lock_path_ = path;
  }
  return {};
}

Status DirectoryWriter::BeginFile(std::string_view path, uint64_t /*size*/) {
  const std::scoped_lock lock(mutex_);
  DEED_RETURN_IF_ERROR(CheckNotDiscarded());
  DEED_RETURN_IF_ERROR(CloseFile(file_, file_path_));
  // The directory is private and holds no link, so a valid path stays inside it.
  DEED_RETURN_IF_ERROR(ValidateFilePath(path));
  ++file_count_;
  file_path_ = content_directory_ / path;
  DEED_RETURN_IF_ERROR(CreateParentDirectories(file_path_));
  DEED_ASSIGN_OR_RETURN(file_, OpenFile(file_path_, "wbxe"));
  return {};
}

Status DirectoryWriter::Append(std::string_view bytes) {
  progress_.AddBytes(bytes.size());
  return WriteBytes(file_.get(), file_path_, bytes);
}

Status DirectoryWriter::Finish() {
  progress_.Erase();
  DEED_RETURN_IF_ERROR(CloseFile(file_, file_path_));
  DEED_RETURN_IF_ERROR(SyncContent());
  const std::scoped_lock lock(mutex_);
  DEED_RETURN_IF_ERROR(CheckNotDiscarded());
  // BeginFile would have created a removed directory again, without its earlier files.
  if (access(lock_path_.c_str(), F_OK) != 0) {
    return MakeError(StatusCode::kUnavailable, "another process has removed {} during the download",
                     QuoteText(temporary_directory_.native()));
  }
  std::error_code error;
  fs::rename(content_directory_, output_directory_, error);
  return error ? MakeFileError("create", output_directory_, error.value())
               : SyncPath(output_directory_.parent_path(), fsync);
}

Status DirectoryWriter::CheckNotDiscarded() const {
  return is_discarded_ ? Status(StatusCode::kUnavailable, "the download was interrupted")
                       : Status();
}

Status DirectoryWriter::SyncContent() const {
  // Each fsync flushes the device; syncfs does so once, but also waits for other programs' writes.
  constexpr size_t kMaxSeparateSyncCount = 1000;
  if (file_count_ > kMaxSeparateSyncCount) {
    return SyncPath(content_directory_, syncfs);
  }
  std::vector<fs::path> paths = {content_directory_};
  std::error_code error;
  for (fs::recursive_directory_iterator entry(content_directory_, error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return error ? MakeFileError("read", content_directory_, error.value()) : SyncPaths(paths);
}

}  // namespace deed
