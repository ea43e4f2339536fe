#pragma once

#include <string>

#include "server/access_policy.h"

namespace deed {

// Adds the tokens and gateway keys of the TOML file at `path` to `policy`; see docs/access.md.
Status ReadAccessFile(const std::string& path, AccessPolicy& policy);

}  // namespace deed
