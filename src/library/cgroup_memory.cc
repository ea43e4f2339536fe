#include "library/cgroup_memory.h"

#include <algorithm>
#include <fstream>
#include <initializer_list>

namespace deed {
namespace {

// A container may have its own cgroup mounted at the top, so a missing directory is skipped.
void ApplyCgroupLimits(const std::string& mount_directory, std::string cgroup_path,
                       std::initializer_list<const char*> file_names, uint64_t& limit_bytes) {
  while (true) {
    for (const char* file_name : file_names) {
      if (uint64_t size = 0;
          std::ifstream(mount_directory + cgroup_path + '/' + file_name) >> size) {
        limit_bytes = std::min(limit_bytes, size);  // Not for "max".
      }
    }
    const size_t separator_offset = cgroup_path.rfind('/');
    if (separator_offset == std::string::npos) {
      return;
    }
    cgroup_path.resize(separator_offset);
  }
}

// In version 1, this also covers the ancestors that a container cannot see.
void ApplyHierarchicalLimit(const std::string& directory, uint64_t& limit_bytes) {
  std::ifstream statistics(directory + "/memory.stat");
  std::string name;
  for (uint64_t value = 0; statistics >> name >> value;) {
    if (name == "hierarchical_memory_limit") {
      limit_bytes = std::min(limit_bytes, value);
    }
  }
}

}  // namespace

std::optional<uint64_t> ReadCgroupMemoryLimit(const std::string& root_directory) {
  constexpr uint64_t kUnlimitedBytes = uint64_t{1}
                                       << 60;  // Version 1 has a greater value for none.
  const std::string mount_directory = root_directory + "/sys/fs/cgroup";
  uint64_t limit_bytes = kUnlimitedBytes;
  std::ifstream memberships(root_directory + "/proc/self/cgroup");
  // Each line is ID:CONTROLLERS:PATH, and version 2 has no controllers.
  for (std::string id, controllers, path; std::getline(memberships, id, ':') &&
                                          std::getline(memberships, controllers, ':') &&
                                          std::getline(memberships, path);) {
    if (controllers.empty()) {
      ApplyCgroupLimits(mount_directory, path, {"memory.max", "memory.high"}, limit_bytes);
    } else if (controllers == "memory") {
      ApplyCgroupLimits(mount_directory + "/memory", path, {"memory.limit_in_bytes"}, limit_bytes);
      ApplyHierarchicalLimit(mount_directory + "/memory", limit_bytes);
    }
  }
  return limit_bytes < kUnlimitedBytes ? std::optional(limit_bytes) : std::nullopt;
}

}  // namespace deed
