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

class TarReader {
 public:
  TarReader(const ByteSource& source, FileSink& sink) : source_(source), sink_(sink) {}

  Status ReadArchive() {
    archive_read_support_format_tar(archive_.get());
    if (archive_read_open(archive_.get(), this, nullptr, ReadInput, nullptr) != ARCHIVE_OK) {
      return DescribeFailure("is truncated, compressed or in another format");
    }
    archive_entry* entry = nullptr;
    while (true) {
      const int code = archive_read_next_header(archive_.get(), &entry);
      if (code == ARCHIVE_EOF) {
        return CheckEndMarker();
      }
      const bool is_unconverted_name =
          code == ARCHIVE_WARN && GetLibraryMessage().contains("can't be converted");
      if (code != ARCHIVE_OK && !is_unconverted_name) {
        return DescribeFailure("has a truncated or damaged header");
      }
      DEED_RETURN_IF_ERROR(ReadEntry(entry));
    }
  }

 private:
  static la_ssize_t ReadInput(archive* /*archive*/, void* context, const void** buffer) {
    auto* reader = static_cast<TarReader*>(context);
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

  Status ReadEntry(archive_entry* entry) {
    const std::string_view path = GetRelativePath(entry);
    const auto type = archive_entry_filetype(entry);
    if (type == AE_IFDIR) {
      return ValidateDirectoryPath(path);
    }
    const bool is_link = type == AE_IFLNK || archive_entry_hardlink(entry) != nullptr;
    if (is_link || type != AE_IFREG) {
      return MakeError(StatusCode::kInvalidArgument,
                       "tar entry {} is a {}; a part holds only regular files", QuoteText(path),
                       is_link ? "link" : "device or special file");
    }
    DEED_RETURN_IF_ERROR(ValidateFilePath(path));
    const auto size = static_cast<uint64_t>(archive_entry_size(entry));
    DEED_RETURN_IF_ERROR(sink_.BeginFile(path, size));
    return ReadContent(path, size);
  }

  // The blocks of a sparse entry have gaps, which stand for zeros.
  Status ReadContent(std::string_view path, uint64_t size) {
    uint64_t position = 0;
    while (true) {
      const void* block = nullptr;
      size_t block_size = 0;
      la_int64_t signed_offset = 0;
      const int code = archive_read_data_block(archive_.get(), &block, &block_size, &signed_offset);
      if (code == ARCHIVE_EOF) {
        return AppendZeros(size - position);
      }
      const auto offset = static_cast<uint64_t>(signed_offset);
      if (code != ARCHIVE_OK || offset < position || offset > size || block_size > size - offset) {
        return DescribeFailure(fmt::format("is truncated or damaged in {}", QuoteText(path)));
      }
      DEED_RETURN_IF_ERROR(AppendZeros(offset - position));
      DEED_RETURN_IF_ERROR(sink_.Append({static_cast<const char*>(block), block_size}));
      position = offset + block_size;
    }
  }

  Status AppendZeros(uint64_t count) {
    while (count > 0) {
      const std::string_view zeros = kZeros.substr(0, count);
      DEED_RETURN_IF_ERROR(sink_.Append(zeros));
      count -= zeros.size();
    }
    return {};
  }

  // libarchive reports a clean end also for input that stops between two entries, and ignores
  // whatever follows a zero block. Either would drop files silently.
  Status CheckEndMarker() {
    const auto marker_offset = static_cast<uint64_t>(archive_read_header_position(archive_.get()));
    while (!is_at_end_ && nonzero_end_offset_ <= marker_offset) {
      PullBytes();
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
    return {};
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

  const ByteSource& source_;
  FileSink& sink_;
  Status source_status_;
  bool is_at_end_ = false;
  uint64_t input_size_ = 0;
  uint64_t nonzero_end_offset_ = 0;
  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{archive_read_new(),
                                                                  archive_read_free};
};

}  // namespace

Status ReadTar(const ByteSource& source, FileSink& sink) {
  const ScopedCLocale locale;
  return TarReader(source, sink).ReadArchive();
}

}  // namespace deed
