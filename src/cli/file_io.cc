#include "cli/file_io.h"

#include <cerrno>
#include <system_error>

#include "base/errors.h"
#include "base/names.h"

namespace deed {

namespace {

StatusCode GetFileErrorCode(int error_number) {
  switch (error_number) {
    case ENOENT:
    case ENOTDIR:
    case EISDIR:
    case EEXIST:
    case ENOTEMPTY:
    case ENAMETOOLONG:
    case ELOOP:
      return StatusCode::kInvalidArgument;
    case EACCES:
    case EPERM:
    case EROFS:
      return StatusCode::kPermissionDenied;
    default:
      return StatusCode::kUnavailable;
  }
}

}  // namespace

Status MakeFileError(std::string_view action, const std::filesystem::path& path, int error_number) {
  return MakeError(GetFileErrorCode(error_number), "cannot {} {}: {}", action,
                   QuoteText(path.native()), std::generic_category().message(error_number));
}

Status MakeFileTypeError(const std::filesystem::path& path, bool is_link) {
  return MakeError(StatusCode::kInvalidArgument, "{} is a {}; a part holds only regular files",
                   QuoteText(path.native()), is_link ? "link" : "device or special file");
}

Result<FileHandle> OpenFile(const std::filesystem::path& path, const char* mode) {
  FileHandle file(std::fopen(path.c_str(), mode), std::fclose);
  if (file == nullptr) {
    return MakeFileError("open", path, errno);
  }
  return file;
}

Status CloseFile(FileHandle& file, const std::filesystem::path& path) {
  if (file != nullptr && std::fclose(file.release()) != 0) {
    return MakeFileError("write", path, errno);
  }
  return {};
}

Status CreateParentDirectories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  return error ? MakeFileError("create", path.parent_path(), error.value()) : Status();
}

Status SyncPath(const std::filesystem::path& path, int (*sync_descriptor)(int)) {
  DEED_ASSIGN_OR_RETURN(const FileHandle file, OpenFile(path, "re"));
  return sync_descriptor(fileno(file.get())) == 0 ? Status() : MakeFileError("sync", path, errno);
}

Status ReadFilePieces(const std::filesystem::path& path, const ByteSink& sink) {
  constexpr size_t kPieceBytes = size_t{256} << 10;
  DEED_ASSIGN_OR_RETURN(const FileHandle file, OpenFile(path, "rbe"));
  const auto buffer = std::make_unique_for_overwrite<std::array<char, kPieceBytes>>();
  while (std::feof(file.get()) == 0) {
    const size_t size = std::fread(buffer->data(), 1, buffer->size(), file.get());
    if (std::ferror(file.get()) != 0) {
      return MakeFileError("read", path, errno);
    }
    DEED_RETURN_IF_ERROR(sink({buffer->data(), size}));
  }
  return {};
}

Result<std::string> ReadTextFile(const std::filesystem::path& path, size_t max_bytes) {
  std::string text;
  DEED_RETURN_IF_ERROR(ReadFilePieces(path, [&](std::string_view piece) {
    text += piece;
    return text.size() <= max_bytes
               ? Status()
               : MakeError(StatusCode::kTooLarge, "{} exceeds the limit of {} bytes",
                           QuoteText(path.native()), max_bytes);
  }));
  constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";
  return text.starts_with(kByteOrderMark) ? text.substr(kByteOrderMark.size()) : text;
}

Status WriteBytes(std::FILE* file, const std::filesystem::path& path, std::string_view bytes) {
  if (!bytes.empty() && std::fwrite(bytes.data(), 1, bytes.size(), file) != bytes.size()) {
    return MakeFileError("write", path, errno);
  }
  return {};
}

}  // namespace deed
