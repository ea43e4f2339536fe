#pragma once

#include <spdlog/logger.h>

namespace deed {

inline constexpr const char* kLoggerName = "deed";

// Returns the logger that was registered with spdlog as kLoggerName before the first call, or else
// registers one that writes logfmt lines to standard error. spdlog's default logger belongs to the
// host program.
spdlog::logger& GetLogger();

}  // namespace deed
