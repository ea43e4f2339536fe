#include "base/names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <boost/locale/utf.hpp>

#include "base/bytes.h"
#include "base/control_characters.h"
#include "base/errors.h"
#include "deed/limits.h"

namespace deed {

bool IsValidUtf8(std::string_view text) {
  namespace utf = boost::locale::utf;
  for (const auto* position = std::ranges::find_if_not(text, absl::ascii_isascii);
       position != text.end();) {
    const utf::code_point code_point = utf::utf_traits<char>::decode(position, text.end());
    if (code_point == utf::illegal || code_point == utf::incomplete) {
      return false;
    }
  }
  return true;
}

Status ValidateName(std::string_view field, std::string_view value, size_t max_bytes) {
  if (value.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "{} must not be empty", field);
  }
  if (value.size() > max_bytes) {
    return MakeError(StatusCode::kTooLarge, "{} has {} bytes; the limit is {}", field, value.size(),
                     max_bytes);
  }
  if (value.contains('\0') || !IsValidUtf8(value)) {
    return MakeError(StatusCode::kInvalidArgument, "{} {} must be UTF-8 without NUL", field,
                     QuoteText(value));
  }
  return {};
}

Status ValidateFilePath(std::string_view path) {
  DEED_RETURN_IF_ERROR(ValidateName("file path", path, kMaxFilePathBytes));
  for (const absl::string_view component : absl::StrSplit(ToAbslView(path), '/')) {
    if (component.empty() || component == "." || component == "..") {
      return MakeError(StatusCode::kInvalidArgument,
                       "file path {} must be relative, with no empty, '.' or '..' component",
                       QuoteText(path));
    }
  }
  return {};
}

std::string QuoteText(std::string_view text) {
  constexpr size_t kMaxQuotedBytes = 200;
  const std::string_view prefix = text.substr(0, kMaxQuotedBytes);
  const std::string escaped = IsValidUtf8(prefix) ? absl::Utf8SafeCHexEscape(ToAbslView(prefix))
                                                  : absl::CHexEscape(ToAbslView(prefix));
  return absl::StrCat("\"", EscapeUnicodeControls(escaped),
                      prefix.size() < text.size() ? "...\"" : "\"");
}

}  // namespace deed
