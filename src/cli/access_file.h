#pragma once

#include <string>

#include "server/access_policy.h"

namespace deed {

// Adds the tokens and gateway keys of the TOML file at `path` to `policy`; see docs/access.md.
Status ReadAccessFile(const std::string& path, AccessPolicy& policy);

// For a file that ReadAccessFile rejects. Removes the credentials whose secret the file no longer
// has from `previous`, and gives the others the scope of their entry, if that is valid. A file that
// cannot be read, or that is no TOML and has none of the secrets, may be half written, and changes
// nothing.
void ApplyRevocations(const std::string& path, AccessPolicy& previous);

}  // namespace deed
