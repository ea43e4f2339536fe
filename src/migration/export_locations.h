// The paths of the parts within an export.
#pragma once

#include <string>

#include "copy/plain_part.h"

namespace deed {

// The root of a new file system has it.
inline constexpr const char* kRecoveryDirectory = "lost+found";

// Returns true if `name` is a path within an export that file systems accept.
bool IsValidLocation(const std::string& name);

// Returns a valid file name that identifies `name`.
std::string GetNameDigest(const std::string& name);
// Returns the location of a part whose name cannot be its location.
std::string GetEscapedLocation(const std::string& name);

// Gives `part` its name as its location if `is_name_usable` is set and file systems accept the
// paths of its files. Otherwise its location is escaped. Requires that `is_file` is set correctly.
void AssignLocations(bool is_name_usable, PlainPart& part);

}  // namespace deed
