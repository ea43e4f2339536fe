#pragma once

namespace deed {

// Sends spdlog's messages to standard error, each as one logfmt line:
//   time=2025-01-02T03:04:05.678Z level=warning message="text, escaped as in JSON"
void InstallLogger();

}  // namespace deed
