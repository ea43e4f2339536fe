#include "emulator/directory_storage.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/errors.h"
#include "runtime/hash.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

// A file is the magic, the modification time, and then the key, the ETag, the metadata and the
// body, each after its length. Numbers are big-endian.
constexpr std::string_view kMagic = "deedobj1";
constexpr size_t kNumberBytes = 8;
constexpr std::string_view kTemporaryExtension = ".tmp";

Status MakeSystemError(std::string_view operation, const fs::path& path, int error = errno) {
  return MakeError(StatusCode::kUnavailable, "cannot {} {}: {}", operation, path.string(),
                   std::generic_category().message(error));
}

// The change is already visible in the directory, and a failed fsync cannot be retried, so
// continuing could serve state that a crash would undo.
void SyncDirectoryOrAbort(const FileDescriptor& directory, const fs::path& path) {
  if (fsync(directory.value()) != 0) {
    spdlog::critical("{}", MakeSystemError("fsync", path).message());
    std::abort();
  }
}

// Runs `change`, a system call on the directory entry `path`, and makes its effect durable.
Status ChangeEntryDurably(std::string_view operation, const fs::path& path,
                          const std::function<int()>& change) {
  DEED_ASSIGN_OR_RETURN(const auto parent, FileDescriptor::Open(path.parent_path(), O_DIRECTORY));
  if (change() != 0) {
    return MakeSystemError(operation, path);
  }
  SyncDirectoryOrAbort(parent, path.parent_path());
  return {};
}

Cord EncodeFile(const std::string& key, const StoredObject& object) {
  std::string header(kMagic);
  AppendBigEndian(object.modified_time_ms, kNumberBytes, header);
  for (const std::string* field : {&key, &object.etag, &object.metadata}) {
    AppendBigEndian(field->size(), kNumberBytes, header);
    header += *field;
  }
  AppendBigEndian(object.size, kNumberBytes, header);
  Cord content(std::move(header));
  content.Append(object.body);
  return content;
}

Status WriteFile(const fs::path& path, const Cord& content) {
  DEED_ASSIGN_OR_RETURN(const auto file, FileDescriptor::Open(path, O_WRONLY | O_CREAT | O_TRUNC));
  for (absl::string_view chunk : content.Chunks()) {
    while (!chunk.empty()) {
      const ssize_t byte_count = write(file.value(), chunk.data(), chunk.size());
      if (byte_count < 0) {
        return MakeSystemError("write", path);
      }
      chunk.remove_prefix(byte_count);
    }
  }
  return fsync(file.value()) == 0 ? Status() : MakeSystemError("fsync", path);
}

Result<Cord> MapFile(const fs::path& path) {
  DEED_ASSIGN_OR_RETURN(const auto file, FileDescriptor::Open(path, O_RDONLY));
  const size_t size = lseek(file.value(), 0, SEEK_END);
  void* address = mmap(nullptr, size, PROT_READ, MAP_SHARED, file.value(), 0);
  if (address == MAP_FAILED) {
    return MakeSystemError("map", path);
  }
  return absl::MakeCordFromExternal({static_cast<const char*>(address), size},
                                    [address, size] { munmap(address, size); });
}

Result<std::pair<std::string, StoredObject>> ReadFile(const fs::path& path) {
  DEED_ASSIGN_OR_RETURN(Cord content, MapFile(path));
  bool is_complete = true;
  const auto take_bytes = [&](uint64_t count) {
    const Cord bytes = content.Subcord(0, count);
    is_complete = is_complete && bytes.size() == count;
    content.RemovePrefix(bytes.size());
    return std::string(bytes);
  };
  const auto take_number = [&] { return ParseBigEndian(take_bytes(kNumberBytes)); };
  if (take_bytes(kMagic.size()) == kMagic) {
    StoredObject object{.modified_time_ms = take_number()};
    std::string key = take_bytes(take_number());
    object.etag = take_bytes(take_number());
    object.metadata = take_bytes(take_number());
    object.size = take_number();
    object.body = content;
    if (is_complete && object.size == content.size()) {
      return std::pair(std::move(key), std::move(object));
    }
  }
  return MakeError(StatusCode::kCorrupt, "{} is not a complete object file", path.string());
}

}  // namespace

Result<FileDescriptor> FileDescriptor::Open(const fs::path& path, int flags) {
  const int value = open(path.c_str(), flags | O_CLOEXEC, 0600);
  if (value < 0) {
    return MakeSystemError("open", path);
  }
  return FileDescriptor(value);
}

FileDescriptor::~FileDescriptor() {
  if (value_ >= 0) {
    close(value_);
  }
}

Status CreateDirectoryDurably(const fs::path& path) {
  if (access(path.parent_path().c_str(), F_OK) != 0 && path.has_relative_path()) {
    DEED_RETURN_IF_ERROR(CreateDirectoryDurably(path.parent_path()));
  }
  return ChangeEntryDurably(
      "create", path, [&] { return mkdir(path.c_str(), 0700) == 0 || errno == EEXIST ? 0 : -1; });
}

Status RemoveDirectoryDurably(const fs::path& path) {
  return ChangeEntryDurably("remove", path, [&] { return rmdir(path.c_str()); });
}

Status DirectoryStorage::Recover(const Visitor& visitor) const {
  DEED_RETURN_IF_ERROR(CreateDirectoryDurably(directory_));
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error), end; !error && entry != end;
       entry.increment(error)) {
    if (entry->path().extension() == kTemporaryExtension) {
      unlink(entry->path().c_str());
      continue;
    }
    DEED_ASSIGN_OR_RETURN(auto file, ReadFile(entry->path()));
    visitor(file.first, std::move(file.second));
  }
  if (error) {
    return MakeSystemError("list", directory_, error.value());
  }
  // The previous process may have been killed between a rename and its fsync.
  DEED_ASSIGN_OR_RETURN(const auto directory, FileDescriptor::Open(directory_, O_DIRECTORY));
  SyncDirectoryOrAbort(directory, directory_);
  return {};
}

Status DirectoryStorage::Write(const std::string& key, const StoredObject& object) {
  const fs::path path = GetPath(key);
  const fs::path temporary_path = fs::path(path).replace_extension(kTemporaryExtension);
  Status status = WriteFile(temporary_path, EncodeFile(key, object));
  if (status.ok()) {
    status = ChangeEntryDurably("replace", path,
                                [&] { return rename(temporary_path.c_str(), path.c_str()); });
  }
  if (!status.ok()) {
    unlink(temporary_path.c_str());
  }
  return status;
}

Status DirectoryStorage::Remove(const std::string& key) {
  const fs::path path = GetPath(key);
  return ChangeEntryDurably("remove", path, [&] { return unlink(path.c_str()); });
}

Result<StoredObject> DirectoryStorage::Read(const std::string& key) {
  DEED_ASSIGN_OR_RETURN(auto file, ReadFile(GetPath(key)));
  return std::move(file.second);
}

fs::path DirectoryStorage::GetPath(const std::string& key) const {
  return directory_ / EncodeHex(ViewBytes(ComputeSha256(key)));
}

}  // namespace deed
