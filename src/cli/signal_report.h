#pragma once

#include <string>

namespace deed {

// Makes SIGHUP, SIGINT, SIGQUIT and SIGTERM end the process even if it is process 1 of a container,
// for which the kernel discards every signal that has no handler.
void InstallTerminationHandlers();

// From now on, those signals print `description` to standard error before they end the process, and
// a write to a closed pipe fails instead of ending it. Each call replaces the description. Call it
// only from the main thread.
void SetSignalReport(const std::string& description);

}  // namespace deed
