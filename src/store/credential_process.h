#pragma once

#include <stop_token>
#include <string>

#include "deed/status.h"

namespace deed {

// Runs `command` with /bin/sh and returns its standard output. Blocks, and kills the shell after a
// timeout or on `cancellation`. Errors omit the command and its output, which may hold secrets.
Result<std::string> RunCredentialProcess(std::string command, const std::stop_token& cancellation);

}  // namespace deed
