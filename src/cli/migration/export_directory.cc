#include "cli/migration/export_directory.h"

#include <absl/strings/str_split.h>
#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "cli/migration/export_index.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

// The root of a new file system has it.
constexpr const char* kRecoveryDirectory = "lost+found";

std::string GetNameDigest(const std::string& name) {
  return EncodeHex(ViewBytes(ComputeSha256(name)));
}

Status RemoveTree(const fs::path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return error ? MakeFileError("remove", path, error.value()) : Status();
}

Status RenamePath(const fs::path& source, const fs::path& target) {
  return std::rename(source.c_str(), target.c_str()) == 0 ? Status()
                                                          : MakeFileError("create", target, errno);
}

Status WriteDurably(std::FILE* file, const fs::path& path, std::string_view bytes) {
  DEED_RETURN_IF_ERROR(WriteBytes(file, path, bytes));
  return std::fflush(file) == 0 && fsync(fileno(file)) == 0 ? Status()
                                                            : MakeFileError("write", path, errno);
}

// Another share may start meanwhile. It creates the metadata directory before anything else.
Status CheckIsEmptyOrExport(const fs::path& root) {
  std::error_code error;
  fs::directory_iterator entry(root, error);
  if (!error && entry != fs::end(entry) && entry->path().filename() == kRecoveryDirectory) {
    entry.increment(error);
  }
  if (entry != fs::end(entry) && !fs::exists(root / kExportMetadataDirectory, error)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "output directory {} must be absent, empty or an unfinished export",
                     QuoteText(root.native()));
  }
  return {};
}

// Writes the files of one part under `path`, or its only file at `path`.
class PartFileWriter final : public FileSink {
 public:
  PartFileWriter(fs::path path, bool is_file) : path_(std::move(path)), is_file_(is_file) {}

  Status BeginFile(std::string_view path, uint64_t /*size*/) override {
    DEED_RETURN_IF_ERROR(CloseFile(file_, file_path_));
    DEED_RETURN_IF_ERROR(ValidateFilePath(path));
    file_path_ = is_file_ ? path_ : path_ / path;
    DEED_RETURN_IF_ERROR(path.contains('/') ? CreateParentDirectories(file_path_) : Status());
    DEED_ASSIGN_OR_RETURN(file_, OpenFile(file_path_, "wbxe"));
    return {};
  }

  Status Append(std::string_view bytes) override {
    return WriteBytes(file_.get(), file_path_, bytes);
  }

  Status Finish() { return CloseFile(file_, file_path_); }

 private:
  const fs::path path_;
  const bool is_file_;
  fs::path file_path_;
  FileHandle file_{nullptr, std::fclose};
};

}  // namespace

ExportDirectory::ExportDirectory(fs::path root, const Share& share)
    : root_(std::move(root)),
      index_path_(root_ / GetIndexKey(share)),
      work_directory_(fs::path(index_path_).replace_extension("incomplete")) {}

Result<std::unique_ptr<ExportDirectory>> ExportDirectory::Open(const fs::path& root,
                                                               const Share& share) {
  DEED_RETURN_IF_ERROR(CheckIsEmptyOrExport(root));
  std::unique_ptr<ExportDirectory> directory(new ExportDirectory(root, share));
  std::error_code error;
  directory->is_finished_ = fs::exists(directory->index_path_, error);
  if (directory->is_finished_) {
    return directory;
  }
  const fs::path& path = directory->partial_index_path_;
  DEED_RETURN_IF_ERROR(CreateParentDirectories(path));
  DEED_ASSIGN_OR_RETURN(directory->partial_index_, OpenFile(path, "abe"));
  if (flock(fileno(directory->partial_index_.get()), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? MakeError(StatusCode::kInvalidArgument, "another process exports this share to {}",
                           QuoteText(root.native()))
               : MakeFileError("lock", path, errno);
  }
  return directory;
}

Result<std::optional<Json>> ExportDirectory::FindSettings() const {
  const fs::path path = root_ / kExportSettingsKey;
  std::error_code error;
  if (!fs::exists(path, error)) {
    return std::optional<Json>();
  }
  DEED_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxJsonBytes));
  Result<Json> settings = ParseJsonObject(text);
  if (!settings.ok()) {
    return AddContext(settings.status(), QuoteText(path.native()));
  }
  return std::optional<Json>(std::in_place, *std::move(settings));
}

// Unlike a rename, a link fails if another share has created the file.
Result<Json> ExportDirectory::CreateSettings(const Json& settings) const {
  const fs::path temporary_path = work_directory_ / "settings";
  DEED_RETURN_IF_ERROR(RemoveTree(temporary_path));
  DEED_ASSIGN_OR_RETURN(const FileHandle file, OpenFile(temporary_path, "wbxe"));
  DEED_RETURN_IF_ERROR(WriteDurably(file.get(), temporary_path, FormatJson(settings)));
  const fs::path path = root_ / kExportSettingsKey;
  if (link(temporary_path.c_str(), path.c_str()) != 0 && errno != EEXIST) {
    return MakeFileError("create", path, errno);
  }
  DEED_ASSIGN_OR_RETURN(const std::optional<Json> stored, FindSettings());
  return stored.value_or(settings);
}

Status ExportDirectory::LoadIndex() {
  IndexParser parser([this](PlainPart part) {
    last_name_ = std::move(part.name);
    return Status();
  });
  const Status status =
      ReadFilePieces(is_finished_ ? index_path_ : partial_index_path_,
                     [&](std::string_view bytes) { return parser.Append(bytes); });
  part_count_ = parser.part_count();
  if (is_finished_) {
    DEED_RETURN_IF_ERROR(status.ok() ? parser.Finish() : status);
    return RemoveTree(work_directory_);
  }
  // A crash may have torn the last append.
  DEED_RETURN_IF_ERROR(status.code() == StatusCode::kCorrupt ? Status() : status);
  if (ftruncate(fileno(partial_index_.get()), static_cast<off_t>(parser.part_line_bytes())) != 0) {
    return MakeFileError("write", partial_index_path_, errno);
  }
  return RemoveTree(work_directory_ / "parts");
}

Status ExportDirectory::WritePart(const PlainPart& part,
                                  const std::function<Status(FileSink&)>& write_files) const {
  // The kernel locks a directory for each new entry, so the threads use several.
  const std::string digest = GetNameDigest(part.name);
  const fs::path temporary_path = work_directory_ / "parts" / digest.substr(0, 1) / digest;
  DEED_RETURN_IF_ERROR(RemoveTree(temporary_path));
  DEED_RETURN_IF_ERROR(
      CreateParentDirectories(part.is_file ? temporary_path : temporary_path / ""));
  PartFileWriter writer(temporary_path, part.is_file);
  DEED_RETURN_IF_ERROR(write_files(writer));
  DEED_RETURN_IF_ERROR(writer.Finish());
  const fs::path path = root_ / part.location;
  DEED_RETURN_IF_ERROR(CreateParentDirectories(path));
  DEED_RETURN_IF_ERROR(RemoveTree(path));
  return RenamePath(temporary_path, path);
}

void ExportDirectory::AddIndexLine(const std::string& line) {
  pending_lines_ += line;
  ++part_count_;
}

// One syncfs flushes the device once, where an fsync of each file would do so for every file.
Status ExportDirectory::SyncIndex() {
  if (pending_lines_.empty()) {
    return {};
  }
  if (syncfs(fileno(partial_index_.get())) != 0) {
    return MakeFileError("sync", root_, errno);
  }
  return WriteDurably(partial_index_.get(), partial_index_path_, std::exchange(pending_lines_, {}));
}

Status ExportDirectory::FinishIndex() {
  pending_lines_ += FormatIndexTrailer(part_count_);
  DEED_RETURN_IF_ERROR(SyncIndex());
  DEED_RETURN_IF_ERROR(RenamePath(partial_index_path_, index_path_));
  is_finished_ = true;
  DEED_RETURN_IF_ERROR(SyncPath(index_path_.parent_path(), fsync));
  return RemoveTree(work_directory_);
}

std::string GetEscapedLocation(const std::string& name) {
  return fmt::format("{}/escaped/{}", kExportMetadataDirectory, GetNameDigest(name));
}

bool IsValidLocation(const std::string& name) {
  const std::vector<absl::string_view> components = absl::StrSplit(name, '/');
  return ValidateFilePath(name).ok() && ToStdView(components.front()) != kExportMetadataDirectory &&
         components.front() != kRecoveryDirectory &&
         std::ranges::all_of(components,
                             [](absl::string_view text) { return text.size() <= NAME_MAX; });
}

}  // namespace deed
