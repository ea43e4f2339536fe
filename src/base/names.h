// Validation of the names that users supply.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "deed/status.h"

namespace deed {

bool IsValidUtf8(std::string_view text);

// Requires 1 to `max_bytes` bytes of UTF-8 without NUL. The error message names `field`.
Status ValidateName(std::string_view field, std::string_view value, size_t max_bytes);

// Requires a valid name that is a relative path with no empty, `.` or `..` component.
Status ValidateFilePath(std::string_view path);

// Returns `text` in double quotes, escaped and shortened for an error message or a log line.
std::string QuoteText(std::string_view text);

// Returns true for a namespace that deedstore itself writes, such as that of a backup's state.
inline bool IsInternalNamespace(std::string_view name) { return name.starts_with(".deed-"); }

// Has an empty part, its *marker*, with the name of each deleted namespace (S144).
inline constexpr const char* kDeletionNamespace = ".deed-deleted";

// The import markers' namespace sorts after that of the parts, which so is the home of each import
// (S13). The second one starts with the greatest code point, for names that are not ASCII.
inline constexpr std::array<std::string_view, 2> kMarkerNamespaces = {"~deed-import",
                                                                      "\U0010FFFF~deed-import"};

inline bool IsMarkerNamespace(std::string_view name) {
  return name == kMarkerNamespaces[0] || name == kMarkerNamespaces[1];
}

}  // namespace deed
