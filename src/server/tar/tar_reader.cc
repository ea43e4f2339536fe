#include "server/tar/tar_reader.h"

#include <archive.h>
#include <archive_entry.h>

#include <algorithm>
#include <array>
#include <clocale>
#include <memory>

#include "base/errors.h"
#include "base/names.h"
#include "server/tar/tar_writer.h"

namespace deed {
namespace {

constexpr std::array<char, size_t{64} << 10> kZeroArray{};
constexpr std::string_view kZeros(kZeroArray.data(), kZeroArray.size());

// Selects the C locale on this thread. In any other, libarchive converts and normalizes the paths
// of pax entries; in this one it warns about a non-ASCII path and keeps its bytes.
class ScopedCLocale {
 public:
  ScopedCLocale() : previous_(uselocale(GetCLocale())) {}
  ScopedCLocale(const ScopedCLocale&) = delete;
  ScopedCLocale& operator=(const ScopedCLocale&) = delete;
  ~ScopedCLocale() { uselocale(previous_); }

 private:
  static locale_t GetCLocale() {
    static const locale_t kLocale = newlocale(LC_ALL_MASK, "C", nullptr);
    return kLocale;
  }

  locale_t previous_;
};

std::string_view RemoveTrailingZeros(std::string_view bytes) {
  while (bytes.ends_with(kZeros.substr(0, kTarBlockBytes))) {
    bytes.remove_suffix(kTarBlockBytes);
  }
  return bytes.substr(0, bytes.find_last_not_of('\0') + 1);
}

std::string_view GetRelativePath(archive_entry* entry) {
  const char* stored_path = archive_entry_pathname(entry);
  std::string_view path = stored_path == nullptr ? "" : stored_path;
  while (path.starts_with("./")) {
    path.remove_prefix(2);
  }
  return path;
}

Status ValidateDirectoryPath(std::string_view path) {
  if (path.size() > 1 && path.ends_with('/')) {
    path.remove_suffix(1);
  }
  return path.empty() || path == "." ? Status() : ValidateFilePath(path);
}

class LibarchiveTarReader final : public TarReader {
 public:
  explicit LibarchiveTarReader(ByteSource source) : source_(std::move(source)) {}

  Result<FileEvent> ReadEvent() override { return (this->*next_step_)(); }

 private:
  Result<FileEvent> OpenArchive() {
    archive_read_support_format_tar(archive_.get());
    if (archive_read_open(archive_.get(), this, nullptr, ReadInput, nullptr) != ARCHIVE_OK) {
      return DescribeFailure("is truncated, compressed or in another format");
    }
    next_step_ = &LibarchiveTarReader::ReadHeader;
    return ReadHeader();
  }

  Result<FileEvent> ReadHeader() {
    const ScopedCLocale locale;
    archive_entry* entry = nullptr;
    const int code = archive_read_next_header(archive_.get(), &entry);
    if (code == ARCHIVE_EOF) {
      next_step_ = &LibarchiveTarReader::CheckEndMarker;
      return CheckEndMarker();
    }
    const bool is_unconverted_name =
        code == ARCHIVE_WARN && GetLibraryMessage().contains("can't be converted");
    if (code != ARCHIVE_OK && !is_unconverted_name) {
      return DescribeFailure("has a truncated or damaged header");
    }
    return BeginEntry(entry);
  }

  static la_ssize_t ReadInput(archive* /*archive*/, void* context, const void** buffer) {
    auto* reader = static_cast<LibarchiveTarReader*>(context);
    const std::string_view bytes = reader->PullBytes();
    *buffer = bytes.data();
    return reader->source_status_.ok() ? static_cast<la_ssize_t>(bytes.size()) : -1;
  }

  std::string_view PullBytes() {
    const Result<std::string_view> bytes = is_at_end_ ? std::string_view() : source_();
    if (!bytes.ok() || bytes->empty()) {
      source_status_ = is_at_end_ ? source_status_ : bytes.status();
      is_at_end_ = true;
      return {};
    }
    if (const size_t size = RemoveTrailingZeros(*bytes).size(); size > 0) {
      nonzero_end_offset_ = input_size_ + size;
    }
    input_size_ += bytes->size();
    return *bytes;
  }

  Result<FileEvent> BeginEntry(archive_entry* entry) {
    const std::string_view path = GetRelativePath(entry);
    const auto type = archive_entry_filetype(entry);
    if (type == AE_IFDIR) {
      DEED_RETURN_IF_ERROR(ValidateDirectoryPath(path));
      return FileEvent();
    }
    const bool is_link = type == AE_IFLNK || archive_entry_hardlink(entry) != nullptr;
    if (is_link || type != AE_IFREG) {
      return MakeError(StatusCode::kInvalidArgument,
                       "tar entry {} is a {}; a part holds only regular files", QuoteText(path),
                       is_link ? "link" : "device or special file");
    }
    DEED_RETURN_IF_ERROR(ValidateFilePath(path));
    file_ = {.path = path, .size = static_cast<uint64_t>(archive_entry_size(entry))};
    next_step_ = &LibarchiveTarReader::ReadContent;
    return FileEvent{FileEvent::Kind::kBeginFile, path, file_.size};
  }

  // The blocks of a sparse entry have gaps, which stand for zeros.
  Result<FileEvent> ReadContent() {
    if (file_.position >= file_.block_offset && file_.block.empty() && !file_.has_last_block) {
      DEED_RETURN_IF_ERROR(ReadBlock());
    }
    const std::string_view bytes = file_.position < file_.block_offset
                                       ? kZeros.substr(0, file_.block_offset - file_.position)
                                       : std::exchange(file_.block, {});
    file_.position += bytes.size();
    if (file_.has_last_block && file_.position == file_.size) {
      next_step_ = &LibarchiveTarReader::ReadHeader;
    }
    return FileEvent{.bytes = bytes};
  }

  Status ReadBlock() {
    const void* block = nullptr;
    size_t block_size = 0;
    la_int64_t signed_offset = 0;
    const int code = archive_read_data_block(archive_.get(), &block, &block_size, &signed_offset);
    if (code == ARCHIVE_EOF) {
      file_.has_last_block = true;
      file_.block_offset = file_.size;
      return {};
    }
    const auto offset = static_cast<uint64_t>(signed_offset);
    if (code != ARCHIVE_OK || offset < file_.position || offset > file_.size ||
        block_size > file_.size - offset) {
      return DescribeFailure(fmt::format("is truncated or damaged in {}", QuoteText(file_.path)));
    }
    file_.block_offset = offset;
    file_.block = {static_cast<const char*>(block), block_size};
    return {};
  }

  // libarchive reports a clean end also for input that stops between two entries, and ignores
  // whatever follows a zero block. Either would drop files silently.
  Result<FileEvent> CheckEndMarker() {
    const auto marker_offset = static_cast<uint64_t>(archive_read_header_position(archive_.get()));
    if (!is_at_end_ && nonzero_end_offset_ <= marker_offset) {
      PullBytes();
      return FileEvent();
    }
    DEED_RETURN_IF_ERROR(source_status_);
    if (nonzero_end_offset_ > marker_offset) {
      return MakeError(StatusCode::kInvalidArgument,
                       "tar archive is truncated after an extended header, or has data after its "
                       "end-of-archive marker (offset {})",
                       marker_offset);
    }
    if (input_size_ < marker_offset + kTarBlockBytes) {
      return MakeError(StatusCode::kInvalidArgument,
                       "tar archive is truncated: no end-of-archive marker at offset {}",
                       marker_offset);
    }
    return FileEvent{FileEvent::Kind::kEnd};
  }

  std::string_view GetLibraryMessage() const {
    const char* message = archive_error_string(archive_.get());
    return message == nullptr ? "" : message;
  }

  Status DescribeFailure(std::string_view problem) const {
    DEED_RETURN_IF_ERROR(source_status_);
    const std::string_view detail = GetLibraryMessage();
    return MakeError(StatusCode::kInvalidArgument, "tar archive {}{}{}", problem,
                     detail.empty() ? "" : ": ", detail);
  }

  struct OpenFile {
    std::string_view path;
    uint64_t size = 0;
    uint64_t position = 0;
    // The next stored bytes. The last block is empty, and lies at the end of the file.
    std::string_view block = {};
    uint64_t block_offset = 0;
    bool has_last_block = false;
  };

  ByteSource source_;
  Result<FileEvent> (LibarchiveTarReader::*next_step_)() = &LibarchiveTarReader::OpenArchive;
  OpenFile file_;
  Status source_status_;
  bool is_at_end_ = false;
  uint64_t input_size_ = 0;
  uint64_t nonzero_end_offset_ = 0;
  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{archive_read_new(),
                                                                  archive_read_free};
};

}  // namespace

std::unique_ptr<TarReader> TarReader::Create(ByteSource source) {
  return std::make_unique<LibarchiveTarReader>(std::move(source));
}

Status ReadTar(const ByteSource& source, FileSink& sink) {
  LibarchiveTarReader reader(std::cref(source));
  return ReadTar(reader, sink);
}

Status ReadTar(TarReader& reader, FileSink& sink) {
  while (true) {
    DEED_ASSIGN_OR_RETURN(const FileEvent event, reader.ReadEvent());
    if (event.kind == FileEvent::Kind::kEnd) {
      return {};
    }
    if (event.kind == FileEvent::Kind::kBeginFile) {
      DEED_RETURN_IF_ERROR(sink.BeginFile(event.bytes, event.file_size));
    } else if (!event.bytes.empty()) {
      DEED_RETURN_IF_ERROR(sink.Append(event.bytes));
    }
  }
}

}  // namespace deed
