#include "cli/local_part.h"

#include <algorithm>
#include <iterator>
#include <system_error>

#include "base/errors.h"
#include "base/names.h"
#include "cli/file_io.h"
#include "cli/progress.h"
#include "deed/limits.h"
#include "runtime/hash.h"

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
      return MakeFileTypeError(entry.path(), type == fs::file_type::symlink);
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

Result<LocalPart> ListDirectory(const fs::path& directory) {
  try {
    return ListFiles(directory);
  } catch (const fs::filesystem_error& error) {
    return MakeFileError("read", error.path1().empty() ? directory : error.path1(),
                         error.code().value());
  }
}

Status MakeChangeError(const fs::path& path) {
  return MakeError(StatusCode::kInvalidArgument, "{} changed during the upload",
                   QuoteText(path.native()));
}

Status CheckUnchanged(const LocalPart& part) {
  DEED_ASSIGN_OR_RETURN(const LocalPart current, ListDirectory(part.directory));
  decltype(LocalPart::modification_times) differences;
  std::ranges::set_symmetric_difference(part.modification_times, current.modification_times,
                                        std::inserter(differences, differences.end()));
  if (differences.empty()) {
    return {};
  }
  return MakeChangeError(part.directory / differences.begin()->first);
}

}  // namespace

Result<LocalPart> ScanDirectory(const fs::path& directory) {
  DEED_ASSIGN_OR_RETURN(LocalPart part, ListDirectory(directory));
  for (const FileInfo& file : part.files) {
    uint32_t& checksum = part.checksums.emplace_back(0);
    DEED_RETURN_IF_ERROR(ReadFilePieces(directory / file.path, [&](std::string_view piece) {
      checksum = ComputeCrc32c(piece, checksum);
      return Status();
    }));
  }
  return part;
}

Status ReadLocalPart(const LocalPart& part, FileSink& sink) {
  uint64_t total_bytes = 0;
  for (const FileInfo& file : part.files) {
    total_bytes += file.size;
  }
  TransferDisplay progress("uploading", total_bytes);
  std::vector<uint32_t> checksums;
  for (const FileInfo& file : part.files) {
    uint32_t& checksum = checksums.emplace_back(0);
    const fs::path path = part.directory / file.path;
    const auto describe_change = [&] {
      return MakeError(StatusCode::kInvalidArgument, "the size of {} changed during the upload",
                       QuoteText(path.native()));
    };
    DEED_RETURN_IF_ERROR(sink.BeginFile(file.path, file.size));
    uint64_t size = 0;
    DEED_RETURN_IF_ERROR(ReadFilePieces(path, [&](std::string_view piece) {
      size += piece.size();
      checksum = ComputeCrc32c(piece, checksum);
      progress.AddBytes(piece.size());
      return size <= file.size ? sink.Append(piece) : describe_change();
    }));
    if (size != file.size) {
      return describe_change();
    }
  }
  DEED_RETURN_IF_ERROR(CheckUnchanged(part));
  for (size_t index = 0; index < checksums.size(); ++index) {
    if (checksums[index] != part.checksums[index]) {
      return MakeChangeError(part.directory / part.files[index].path);
    }
  }
  return {};
}

}  // namespace deed
