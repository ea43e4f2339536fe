#include "server/tar/tar_writer.h"

#include <archive.h>
#include <archive_entry.h>

#include <memory>
#include <utility>

#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

// A longer path is stored in an extra entry before the file's header.
constexpr size_t kMaxHeaderPathBytes = 100;

}  // namespace

TarWriter::TarWriter() : archive_(archive_write_new()) {
  archive_write_set_format_gnutar(archive_);
  archive_write_set_bytes_per_block(archive_, 0);
  const auto append_output = [](archive*, void* context, const void* bytes, size_t size) {
    auto* writer = static_cast<TarWriter*>(context);
    if (writer->is_abandoned_) {
      return la_ssize_t{-1};
    }
    writer->output_.append(static_cast<const char*>(bytes), size);
    return static_cast<la_ssize_t>(size);
  };
  DEED_CHECK(archive_write_open(archive_, this, nullptr, append_output, nullptr) == ARCHIVE_OK);
}

TarWriter::~TarWriter() {
  // libarchive pads an unfinished file to its declared size unless the output fails.
  is_abandoned_ = true;
  archive_write_free(archive_);
}

Status TarWriter::BeginFile(std::string_view path, uint64_t size) {
  DEED_RETURN_IF_ERROR(CheckFileComplete());
  const std::unique_ptr<archive_entry, decltype(&archive_entry_free)> entry(archive_entry_new(),
                                                                            archive_entry_free);
  archive_entry_set_pathname(entry.get(), std::string(path).c_str());
  archive_entry_set_size(entry.get(), static_cast<la_int64_t>(size));
  archive_entry_set_mode(entry.get(), AE_IFREG | 0644);
  if (archive_write_header(archive_, entry.get()) != ARCHIVE_OK) {
    return MakeError(StatusCode::kInvalidArgument, "cannot encode a tar header for {}",
                     QuoteText(path));
  }
  remaining_file_bytes_ = size;
  return {};
}

Status TarWriter::Append(std::string_view bytes) {
  if (bytes.size() > remaining_file_bytes_) {
    return MakeError(StatusCode::kInvalidArgument, "a file is longer than its declared size");
  }
  remaining_file_bytes_ -= bytes.size();
  DEED_CHECK(
      std::cmp_equal(archive_write_data(archive_, bytes.data(), bytes.size()), bytes.size()));
  return {};
}

Status TarWriter::Finish() {
  DEED_RETURN_IF_ERROR(CheckFileComplete());
  DEED_CHECK(archive_write_close(archive_) == ARCHIVE_OK);
  return {};
}

std::string TarWriter::TakeOutput() { return std::exchange(output_, {}); }

Status TarWriter::CheckFileComplete() const {
  if (remaining_file_bytes_ > 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a file is {} bytes shorter than its declared size", remaining_file_bytes_);
  }
  return {};
}

uint64_t GetTarSize(std::span<const FileInfo> files) {
  uint64_t size = 2 * kTarBlockBytes;
  for (const FileInfo& file : files) {
    if (file.path.size() > kMaxHeaderPathBytes) {
      size += kTarBlockBytes + RoundUpToTarBlock(file.path.size() + 1);
    }
    size += kTarBlockBytes + RoundUpToTarBlock(file.size);
  }
  return size;
}

}  // namespace deed
