#pragma once

#include <string>

namespace deed {

// From now on, SIGHUP, SIGINT, SIGQUIT and SIGTERM print `description` to standard error before
// they end the process, and a write to a closed pipe fails instead of ending it. Each call replaces
// the description. Call it only from the main thread.
void SetSignalReport(const std::string& description);

}  // namespace deed
