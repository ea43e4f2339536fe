#include "cli/local_part.h"

#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <iterator>
#include <system_error>

#include "base/errors.h"
#include "base/names.h"
#include "deed/limits.h"

namespace deed {

namespace fs = std::filesystem;

namespace {

// Throws fs::filesystem_error.
Result<LocalPart> ListFiles(const fs::path& directory) {
  LocalPart part{.directory = directory};
  std::vector<FileInfo>& files = part.files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    const fs::file_type type = entry.symlink_status().type();
    if (type == fs::file_type::directory) {
      continue;
    }
    if (type != fs::file_type::regular) {
      return MakeError(StatusCode::kInvalidArgument, "{} is a {}; a part holds only regular files",
                       QuoteText(entry.path().native()),
                       type == fs::file_type::symlink ? "link" : "device or special file");
    }
    if (files.size() == kMaxFilesPerPart) {
      return MakeError(StatusCode::kTooLarge, "{} exceeds the limit of {} files",
                       QuoteText(directory.native()), kMaxFilesPerPart);
    }
    files.push_back({entry.path().lexically_relative(directory), entry.file_size()});
    DEED_RETURN_IF_ERROR(ValidateFilePath(files.back().path));
    part.modification_times[files.back().path] = entry.last_write_time();
  }
  std::ranges::sort(files, {}, &FileInfo::path);
  return part;
}

Status CheckUnchanged(const LocalPart& part) {
  DEED_ASSIGN_OR_RETURN(const LocalPart current, ScanDirectory(part.directory));
  decltype(LocalPart::modification_times) differences;
  std::ranges::set_symmetric_difference(part.modification_times, current.modification_times,
                                        std::inserter(differences, differences.end()));
  if (differences.empty()) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument, "{} changed during the upload",
                   QuoteText((part.directory / differences.begin()->first).native()));
}

Status CreateParentDirectories(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path.parent_path(), error);
  return error ? MakeFileError("create", path.parent_path(), error.value()) : Status();
}

Status SyncPath(const fs::path& path, int (*sync_descriptor)(int)) {
  DEED_ASSIGN_OR_RETURN(const FileHandle file, OpenFile(path, "re"));
  return sync_descriptor(fileno(file.get())) == 0 ? Status() : MakeFileError("sync", path, errno);
}

}  // namespace

Result<LocalPart> ScanDirectory(const fs::path& directory) {
  try {
    return ListFiles(directory);
  } catch (const fs::filesystem_error& error) {
    return MakeFileError("read", error.path1().empty() ? directory : error.path1(),
                         error.code().value());
  }
}

Status ReadLocalPart(const LocalPart& part, FileSink& sink) {
  uint64_t total_bytes = 0;
  for (const FileInfo& file : part.files) {
    total_bytes += file.size;
  }
  TransferProgress progress("uploading", total_bytes);
  for (const FileInfo& file : part.files) {
    const fs::path path = part.directory / file.path;
    const auto describe_change = [&] {
      return MakeError(StatusCode::kInvalidArgument, "the size of {} changed during the upload",
                       QuoteText(path.native()));
    };
    DEED_RETURN_IF_ERROR(sink.BeginFile(file.path, file.size));
    uint64_t size = 0;
    DEED_RETURN_IF_ERROR(ReadFilePieces(path, [&](std::string_view piece) {
      size += piece.size();
      progress.AddBytes(piece.size());
      return size <= file.size ? sink.Append(piece) : describe_change();
    }));
    if (size != file.size) {
      return describe_change();
    }
  }
  return CheckUnchanged(part);
}

DirectoryWriter::~DirectoryWriter() {
  if (!temporary_directory_.empty()) {
    std::error_code ignored;
    fs::remove_all(temporary_directory_, ignored);
  }
}

Status DirectoryWriter::Open(const fs::path& output_directory) {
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
  std::string name_template = output_directory_.parent_path() / ".deed-incomplete-XXXXXX";
  if (mkdtemp(name_template.data()) == nullptr) {
    return MakeFileError("create", name_template, errno);
  }
  temporary_directory_ = name_template;
  // A subdirectory gets the usual permissions, which mkdtemp withholds.
  content_directory_ = temporary_directory_ / "part";
  return CreateParentDirectories(content_directory_ / "");
}

Status DirectoryWriter::BeginFile(std::string_view path, uint64_t /*size*/) {
  DEED_RETURN_IF_ERROR(CloseFile());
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
  DEED_RETURN_IF_ERROR(CloseFile());
  DEED_RETURN_IF_ERROR(SyncContent());
  std::error_code error;
  fs::rename(content_directory_, output_directory_, error);
  return error ? MakeFileError("create", output_directory_, error.value()) : Status();
}

Status DirectoryWriter::SyncContent() const {
  // Each fsync flushes the device; syncfs does so once, but also waits for other programs' writes.
  constexpr size_t kMaxSeparateSyncCount = 1000;
  if (file_count_ > kMaxSeparateSyncCount) {
    return SyncPath(content_directory_, syncfs);
  }
  std::error_code error;
  for (fs::recursive_directory_iterator entry(content_directory_, error);
       !error && entry != fs::end(entry); entry.increment(error)) {
    DEED_RETURN_IF_ERROR(SyncPath(entry->path(), fsync));
  }
  return error ? MakeFileError("read", content_directory_, error.value())
               : SyncPath(content_directory_, fsync);
}

Status DirectoryWriter::CloseFile() {
  if (file_ != nullptr && std::fclose(file_.release()) != 0) {
    return MakeFileError("write", file_path_, errno);
  }
  return {};
}

}  // namespace deed
