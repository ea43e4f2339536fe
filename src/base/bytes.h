// Conversions between fixed-size binary values, strings and cords.
#pragma once

#include <absl/strings/cord.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace deed {

// A reference-counted byte sequence. Copies and sub-ranges share memory, also across threads.
using Cord = absl::Cord;

// Debian builds Abseil with its own string_view type, which does not convert implicitly.
inline absl::string_view ToAbslView(std::string_view view) { return {view.data(), view.size()}; }
inline std::string_view ToStdView(absl::string_view view) { return {view.data(), view.size()}; }

template <size_t Size>
std::string_view ViewBytes(const std::array<uint8_t, Size>& bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), Size};
}

// Returns the first `Size` bytes of `view`, padded with zeros.
template <size_t Size>
std::array<uint8_t, Size> CopyBytes(std::string_view view) {
  std::array<uint8_t, Size> bytes{};
  std::copy_n(view.begin(), std::min(Size, view.size()), bytes.begin());
  return bytes;
}

// Returns lowercase hexadecimal.
std::string EncodeHex(std::string_view bytes);

// Returns nullopt unless `text` is an even number of hexadecimal digits.
std::optional<std::string> DecodeHex(std::string_view text);

// Appends the `width` low bytes of `value`, most significant first.
void AppendBigEndian(uint64_t value, size_t width, std::string& output);

// Interprets at most 8 bytes, most significant first.
uint64_t ParseBigEndian(std::string_view bytes);

}  // namespace deed
