// DIR/cluster.json, the description of a local cluster.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "deed/status.h"

namespace deed {

using Environment = std::map<std::string, std::string>;

// Running `command` with `env` added to the environment restarts the process on the same ports.
struct ClusterProcess {
  std::string server_id;  // Empty for the emulator.
  std::string url;
  std::string s3_url;
  int pid = 0;
  std::vector<std::string> command;
  Environment env;
};

struct ClusterFile {
  std::string pool;
  std::string endpoint;
  Environment env;
  std::optional<ClusterProcess> emulator;
  std::vector<ClusterProcess> nodes;
};

std::filesystem::path GetClusterFilePath(const std::filesystem::path& directory);

Result<ClusterFile> ReadClusterFile(const std::filesystem::path& directory);

// Replaces the file atomically. Only its owner can read it, because it holds credentials.
Status WriteClusterFile(const std::filesystem::path& directory, const ClusterFile& cluster);

}  // namespace deed
