#include "net/http_message.h"

#include <absl/strings/match.h>

namespace deed {

std::optional<std::string_view> FindHeader(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [header_name, value] : headers) {
    if (absl::EqualsIgnoreCase(header_name, ToAbslView(name))) {
      return value;
    }
  }
  return std::nullopt;
}

}  // namespace deed
