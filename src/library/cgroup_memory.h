#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace deed {

// Returns the least memory limit of the process's cgroup and its visible ancestors, in version 1 or
// 2, or nullopt if none is readable. `root_directory` precedes /proc and /sys.
std::optional<uint64_t> ReadCgroupMemoryLimit(const std::string& root_directory = "");

}  // namespace deed
