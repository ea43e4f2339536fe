#pragma once

#include <string>
#include <string_view>

namespace deed {

// Replaces U+007F to U+009F, U+2028 and U+2029 in the UTF-8 `text` with JSON's escape sequences.
// Terminals interpret them, but the usual escaping covers only the controls below U+0020.
std::string EscapeUnicodeControls(std::string_view text);

}  // namespace deed
