#include "cli/migration/export_directory.h"

#include <sys/file.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "base/names.h"
#include "copy/verifying_sink.h"
#include "migration/export_index.h"
#include "migration/export_locations.h"

namespace deed {
namespace {

namespace fs = std::filesystem;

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

// Fails if `target` exists, unless both are directories and `target` is empty.
Status MoveWithoutReplacing(const fs::path& source, const fs::path& target, bool is_file) {
  DEED_RETURN_IF_ERROR(CreateParentDirectories(target));
  if (!is_file) {
    return RenamePath(source, target);
  }
  return link(source.c_str(), target.c_str()) == 0 ? RemoveTree(source)
                                                   : MakeFileError("create", target, errno);
}

size_t CountFiles(const fs::path& directory) {
  size_t file_count = 0;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error); !error && entry != fs::end(entry);
       entry.increment(error)) {
    file_count += entry->is_directory(error) ? 0 : 1;
  }
  return file_count;
}

// Another share may start meanwhile. It creates the settings before any part.
Status CheckIsEmptyOrExport(const fs::path& root) {
  std::error_code error;
  fs::directory_iterator entry(root, error);
  while (!error && entry != fs::end(entry) &&
         (entry->path().filename() == kRecoveryDirectory ||
          entry->path().filename() == kExportMetadataDirectory)) {
    entry.increment(error);
  }
  if (entry != fs::end(entry) && !fs::exists(root / kExportSettingsKey, error)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "output directory {} must be absent, empty or an unfinished export",
                     QuoteText(root.native()));
  }
  return {};
}

// Writes the files of one part under `path`, or its only file at `path`.
class PartFileWriter final : public ExportedPartWriter {
 public:
  PartFileWriter(fs::path path, PlainPart part) : path_(std::move(path)), part_(std::move(part)) {}

  Status BeginFile(std::string_view path, uint64_t /*size*/) override {
    DEED_RETURN_IF_ERROR(CloseFile(file_, file_path_));
    DEED_RETURN_IF_ERROR(ValidateFilePath(path));
    DEED_CHECK(file_count_ < part_.files.size() && part_.files[file_count_].path == path);
    const std::string& location = part_.files[file_count_++].GetLocation();
    file_path_ = part_.is_file ? path_ : path_ / location;
    DEED_RETURN_IF_ERROR(location.contains('/') ? CreateParentDirectories(file_path_) : Status());
    DEED_ASSIGN_OR_RETURN(file_, OpenFile(file_path_, "wbxe"));
    return {};
  }

  Status Append(std::string_view bytes) override {
    return WriteBytes(file_.get(), file_path_, bytes);
  }

  Status Finish() override { return CloseFile(file_, file_path_); }

 private:
  const fs::path path_;
  const PlainPart part_;
  size_t file_count_ = 0;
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
Result<Json> ExportDirectory::CreateSettings(const Json& settings) {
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

Result<ExportIndexState> ExportDirectory::LoadIndex(std::string export_id) {
  export_id_ = std::move(export_id);
  ExportIndexState state{.is_finished = is_finished_};
  const auto add_part = [&](PlainPart part) -> Status {
    DEED_RETURN_IF_ERROR(CheckFilesExist(part));
    state.last_name = std::move(part.name);
    state.part_count = ++part_count_;
    return {};
  };
  if (is_finished_) {
    DEED_RETURN_IF_ERROR(VisitFinishedIndex(add_part));
    DEED_RETURN_IF_ERROR(RemoveTree(work_directory_));
    return state;
  }
  IndexParser parser(export_id_, add_part);
  const Status status = ReadFilePieces(
      partial_index_path_, [&](std::string_view bytes) { return parser.Append(bytes); });
  // A crash may have torn the last append.
  DEED_RETURN_IF_ERROR(status.code() == StatusCode::kCorrupt ? Status() : status);
  if (ftruncate(fileno(partial_index_.get()), static_cast<off_t>(parser.part_line_bytes())) != 0) {
    return MakeFileError("write", partial_index_path_, errno);
  }
  DEED_RETURN_IF_ERROR(RemoveTree(work_directory_ / "parts"));
  return state;
}

Status ExportDirectory::VisitFinishedIndex(const std::function<Status(PlainPart)>& visit) const {
  IndexParser parser(export_id_, visit);
  DEED_RETURN_IF_ERROR(
      ReadFilePieces(index_path_, [&](std::string_view bytes) { return parser.Append(bytes); }));
  return parser.Finish();
}

Status ExportDirectory::CheckFilesExist(const PlainPart& part) const {
  std::error_code error;
  const auto is_stored = [&](const PlainFile& file) {
    return fs::file_size(root_ / part.GetKey(file), error) == file.size;
  };
  if ((part.is_file || fs::is_directory(root_ / part.location, error)) &&
      std::ranges::all_of(part.files, is_stored)) {
    return {};
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "an earlier export has written the part {} to {}, where its files are now "
                   "missing or changed; empty that directory, including {}",
                   QuoteText(part.name), QuoteText(root_.native()), kExportMetadataDirectory);
}

bool ExportDirectory::HasPart(const PlainPart& part) const {
  if (!CheckFilesExist(part).ok() ||
      (!part.is_file && CountFiles(root_ / part.location) != part.files.size())) {
    return false;
  }
  VerifyingSink verifier(part.files);
  const auto append_bytes = [&](std::string_view bytes) { return verifier.Append(bytes); };
  const auto read_file = [&](const PlainFile& file) {
    return verifier.BeginFile(file.path, file.size).ok() &&
           ReadFilePieces(root_ / part.GetKey(file), append_bytes).ok();
  };
  return std::ranges::all_of(part.files, read_file) && verifier.Finish().ok();
}

// The kernel locks a directory for each new entry, so the threads use several.
fs::path ExportDirectory::GetTemporaryPath(const PlainPart& part) const {
  const std::string digest = GetNameDigest(part.name);
  return work_directory_ / "parts" / digest.substr(0, 1) / digest;
}

Result<std::shared_ptr<ExportedPartWriter>> ExportDirectory::CreatePartWriter(PlainPart part) {
  const fs::path temporary_path = GetTemporaryPath(part);
  DEED_RETURN_IF_ERROR(RemoveTree(temporary_path));
  DEED_RETURN_IF_ERROR(
      CreateParentDirectories(part.is_file ? temporary_path : temporary_path / ""));
  return {std::make_shared<PartFileWriter>(temporary_path, std::move(part))};
}

Status ExportDirectory::MovePart(PlainPart& part) const {
  const fs::path temporary_path = GetTemporaryPath(part);
  const std::string escaped_location = GetEscapedLocation(part.name);
  if (part.location != escaped_location) {
    const Status status = MoveWithoutReplacing(temporary_path, root_ / part.location, part.is_file);
    if (status.code() != StatusCode::kInvalidArgument) {
      return status;
    }
    part.location = escaped_location;
  }
  DEED_RETURN_IF_ERROR(RemoveTree(root_ / part.location));  // No other part has this location.
  return MoveWithoutReplacing(temporary_path, root_ / part.location, part.is_file);
}

// One syncfs flushes the device once, where an fsync of each file would do so for every file.
Status ExportDirectory::SyncFileSystem() const {
  return syncfs(fileno(partial_index_.get())) == 0 ? Status() : MakeFileError("sync", root_, errno);
}

Status ExportDirectory::ExtendIndex(std::vector<ExportedPart> parts) {
  if (parts.empty()) {
    return {};
  }
  DEED_RETURN_IF_ERROR(SyncFileSystem());
  part_count_ += parts.size();
  std::string lines;
  for (auto& [part, is_written] : parts) {
    DEED_RETURN_IF_ERROR(is_written ? MovePart(part) : Status());
    lines += FormatIndexLine(part, export_id_);
  }
  DEED_RETURN_IF_ERROR(SyncFileSystem());
  return WriteDurably(partial_index_.get(), partial_index_path_, lines);
}

Status ExportDirectory::FinishIndex() {
  DEED_RETURN_IF_ERROR(WriteDurably(partial_index_.get(), partial_index_path_,
                                    FormatIndexTrailer(part_count_, export_id_)));
  DEED_RETURN_IF_ERROR(RenamePath(partial_index_path_, index_path_));
  is_finished_ = true;
  DEED_RETURN_IF_ERROR(SyncPath(index_path_.parent_path(), fsync));
  return RemoveTree(work_directory_);
}

}  // namespace deed
