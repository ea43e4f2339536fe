#include "base/control_characters.h"

#include <fmt/core.h>

#include <boost/locale/utf.hpp>

namespace deed {

std::string EscapeUnicodeControls(std::string_view text) {
  std::string escaped;
  for (const char* next = text.begin(); next != text.end();) {
    const char* const first = next;
    const auto code = boost::locale::utf::utf_traits<char>::decode(next, text.end());
    if ((code >= 0x7f && code <= 0x9f) || code == 0x2028 || code == 0x2029) {
      escaped += fmt::format("\\u{:04x}", static_cast<uint32_t>(code));
    } else {
      escaped.append(first, next);
    }
  }
  return escaped;
}

}  // namespace deed
