#include "base/bytes.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <boost/endian/conversion.hpp>

namespace deed {

std::string EncodeHex(std::string_view bytes) { return absl::BytesToHexString(ToAbslView(bytes)); }

std::optional<std::string> DecodeHex(std::string_view text) {
  if (text.size() % 2 != 0 || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return std::nullopt;
  }
  return absl::HexStringToBytes(ToAbslView(text));
}

void AppendBigEndian(uint64_t value, size_t width, std::string& output) {
  std::array<uint8_t, sizeof(value)> bytes{};
  boost::endian::store_big_u64(bytes.data(), value);
  output += ViewBytes(bytes).substr(bytes.size() - width);
}

uint64_t ParseBigEndian(std::string_view bytes) {
  uint64_t value = 0;
  for (const char byte : bytes) {
    value = (value << 8) | static_cast<uint8_t>(byte);
  }
  return value;
}

}  // namespace deed
