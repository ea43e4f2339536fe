#include "base/numbers.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/names.h"

namespace deed {
namespace {

template <typename T>
Result<T> ParseInRange(std::string_view text, T min_value, T max_value, std::string_view type) {
  T value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error == std::errc() && end == text.end() && !text.starts_with('-') && value >= min_value &&
      value <= max_value) {
    return value;
  }
  return MakeError(StatusCode::kInvalidArgument, "must be {} in the range {} to {}, not {}", type,
                   min_value, max_value, QuoteText(text));
}

// Returns the base-2 logarithm of the unit's size.
std::optional<size_t> ParseByteUnit(std::string_view text) {
  const std::string unit =
      absl::AsciiStrToLower(ToAbslView(text.substr(text.starts_with(' ') ? 1 : 0)));
  if (text.empty() || unit == "b") {
    return 0;
  }
  constexpr std::string_view kPrefixes = "kmgtpe";
  for (size_t index = 0; index < kPrefixes.size(); ++index) {
    for (const char* suffix : {"", "b", "i", "ib"}) {
      if (unit == kPrefixes[index] + std::string(suffix)) {
        return 10 * (index + 1);
      }
    }
  }
  return std::nullopt;
}

}  // namespace

Result<uint64_t> ParseInteger(std::string_view text, uint64_t min_value, uint64_t max_value) {
  return ParseInRange(text, min_value, max_value, "an integer");
}

Result<double> ParseDecimal(std::string_view text, double min_value, double max_value) {
  return ParseInRange(text, min_value, max_value, "a number");
}

Result<uint64_t> ParseByteCount(std::string_view text, uint64_t min_bytes, uint64_t max_bytes) {
  const size_t digit_count = std::min(text.find_first_not_of("0123456789"), text.size());
  if (const std::optional<size_t> shift = ParseByteUnit(text.substr(digit_count))) {
    const Result<uint64_t> count =
        ParseInteger(text.substr(0, digit_count), 0, max_bytes >> *shift);
    if (count.ok() && (*count << *shift) >= min_bytes) {
      return *count << *shift;
    }
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "must be {} to {} bytes, as a non-negative integer with an optional unit such "
                   "as MiB, not {}",
                   min_bytes, max_bytes, QuoteText(text));
}

}  // namespace deed
