#include "server/tar/plain_tar.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <numeric>
#include <optional>

#include "base/names.h"
#include "server/tar/tar_writer.h"

namespace deed {
namespace {

using std::string_view_literals::operator""sv;

constexpr size_t kTypicalFileCount = 12;

struct Field {
  std::string_view Read(std::string_view header) const { return header.substr(offset, size); }

  size_t offset;
  size_t size;
};

constexpr Field kName{0, 100};
constexpr Field kMode{100, 8};
constexpr Field kUserId{108, 8};
constexpr Field kGroupId{116, 8};
constexpr Field kSize{124, 12};
constexpr Field kTime{136, 12};
constexpr Field kChecksum{148, 8};
constexpr Field kTypeAndLink{156, 2};
constexpr Field kMagic{257, 8};
constexpr Field kDeviceMajor{329, 8};
constexpr Field kDeviceMinor{337, 8};
// The path prefix of ustar, or the sparse map of GNU tar.
constexpr Field kExtensions{345, 167};

struct PlainFile {
  std::string_view path;
  std::string_view content;
};

bool IsAllZero(std::string_view bytes) {
  return bytes.empty() || (bytes.front() == '\0' && bytes.starts_with(bytes.substr(1)));
}

// Accepts octal digits that are followed by at least one NUL or space. No digits mean 0.
std::optional<uint64_t> ParseOctal(std::string_view field) {
  uint64_t value = 0;
  const std::string_view padding(std::from_chars(field.begin(), field.end(), value, 8).ptr,
                                 field.end());
  const bool is_valid = !padding.empty() && std::ranges::all_of(padding, [](char character) {
    return character == '\0' || character == ' ';
  });
  return is_valid ? std::optional(value) : std::nullopt;
}

uint32_t SumBytes(std::string_view bytes) {
  return std::accumulate(bytes.begin(), bytes.end(), 0U,
                         [](uint32_t sum, uint8_t byte) { return sum + byte; });
}

bool IsPlainHeader(std::string_view header) {
  const std::string_view magic = kMagic.Read(header);
  const std::string_view checksum = kChecksum.Read(header);
  return kTypeAndLink.Read(header) == "0\0"sv &&
         (magic == "ustar  \0"sv || magic == "ustar\00000"sv) &&
         IsAllZero(kExtensions.Read(header)) &&
         ParseOctal(checksum) == SumBytes(header) - SumBytes(checksum) + kChecksum.size * ' ' &&
         // libarchive takes a file type from the mode, if it has one.
         ParseOctal(kMode.Read(header)).value_or(UINT64_MAX) <= 07777 &&
         std::ranges::all_of(
             std::array{kUserId, kGroupId, kTime, kDeviceMajor, kDeviceMinor},
             [header](Field field) { return ParseOctal(field.Read(header)).has_value(); });
}

class PlainTarReader final : public TarReader {
 public:
  // Returns false if `archive` needs libarchive.
  bool Parse(std::string_view archive) {
    while (archive.size() >= kTarBlockBytes && archive.front() != '\0') {
      const std::string_view header = archive.substr(0, kTarBlockBytes);
      archive.remove_prefix(kTarBlockBytes);
      const std::string_view path = kName.Read(header).substr(0, header.find('\0'));
      const std::optional<uint64_t> size = ParseOctal(kSize.Read(header));
      if (!IsPlainHeader(header) || !size || RoundUpToTarBlock(*size) > archive.size() ||
          !ValidateFilePath(path).ok()) {
        return false;
      }
      files_.push_back({path, archive.substr(0, *size)});
      archive.remove_prefix(RoundUpToTarBlock(*size));
    }
    return archive.size() >= 2 * kTarBlockBytes && archive.size() % kTarBlockBytes == 0 &&
           IsAllZero(archive);
  }

  Result<FileEvent> ReadEvent() override {
    if (event_index_ == 2 * files_.size()) {
      return FileEvent{FileEvent::Kind::kEnd};
    }
    const PlainFile& file = files_[event_index_ / 2];
    return event_index_++ % 2 == 0
               ? FileEvent{FileEvent::Kind::kBeginFile, file.path, file.content.size()}
               : FileEvent{.bytes = file.content};
  }

 private:
  absl::InlinedVector<PlainFile, kTypicalFileCount> files_;
  size_t event_index_ = 0;  // Each file has two events.
};

}  // namespace

std::unique_ptr<TarReader> TryCreatePlainTarReader(std::string_view archive) {
  auto reader = std::make_unique<PlainTarReader>();
  return reader->Parse(archive) ? std::move(reader) : nullptr;
}

}  // namespace deed
