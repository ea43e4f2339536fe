// Validation of the names that users supply.
#pragma once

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

}  // namespace deed
