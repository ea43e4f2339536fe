#include "cli/cluster_file.h"

#include <sys/stat.h>

#include <cerrno>

#include "base/errors.h"
#include "base/names.h"
#include "cli/file_io.h"
#include "server/json.h"

namespace deed {
namespace {

// Throws Json::exception for a missing or mistyped field.
ClusterFile DecodeClusterFile(const Json& json) {
  ClusterFile cluster{.pool = json.at("pool"),
                      .endpoint = json.at("endpoint"),
                      .env = json.at("env").get<Environment>()};
  if (json.contains("emulator_pid")) {
    cluster.emulator = {.url = cluster.endpoint,
                        .pid = json.at("emulator_pid"),
                        .command = json.at("emulator_command"),
                        .env = cluster.env};
  }
  for (const Json& node : json.at("nodes")) {
    cluster.nodes.push_back({.server_id = node.at("server_id"),
                             .url = node.at("url"),
                             .s3_url = node.value("s3_url", ""),
                             .pid = node.value("pid", 0),
                             .command = node.value("command", std::vector<std::string>()),
                             .env = node.value("env", cluster.env)});
  }
  return cluster;
}

Json EncodeClusterFile(const ClusterFile& cluster) {
  Json json = {{"pool", cluster.pool}, {"endpoint", cluster.endpoint}, {"env", cluster.env}};
  if (cluster.emulator) {
    json["emulator_pid"] = cluster.emulator->pid;
    json["emulator_command"] = cluster.emulator->command;
  }
  json["nodes"] = Json::array();
  for (const ClusterProcess& node : cluster.nodes) {
    json["nodes"].push_back({{"server_id", node.server_id},
                             {"url", node.url},
                             {"s3_url", node.s3_url},
                             {"pid", node.pid},
                             {"command", node.command},
                             {"env", node.env}});
  }
  return json;
}

}  // namespace

std::filesystem::path GetClusterFilePath(const std::filesystem::path& directory) {
  return directory / "cluster.json";
}

Result<ClusterFile> ReadClusterFile(const std::filesystem::path& directory) {
  const std::filesystem::path path = GetClusterFilePath(directory);
  DEED_ASSIGN_OR_RETURN(const std::string text, ReadTextFile(path, kMaxJsonBytes));
  try {
    return DecodeClusterFile(Json::parse(text));
  } catch (const Json::exception& error) {
    return MakeError(StatusCode::kInvalidArgument, "{} is malformed: {}", QuoteText(path.native()),
                     error.what());
  }
}

Status WriteClusterFile(const std::filesystem::path& directory, const ClusterFile& cluster) {
  const std::filesystem::path path = GetClusterFilePath(directory);
  const std::filesystem::path temporary_path = path.native() + ".tmp";
  const std::string text =
      EncodeClusterFile(cluster).dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
  const mode_t previous_mask = umask(S_IRWXG | S_IRWXO);
  const Result<FileHandle> file = OpenFile(temporary_path, "we");
  umask(previous_mask);
  DEED_RETURN_IF_ERROR(file.status());
  DEED_RETURN_IF_ERROR(WriteBytes(file->get(), temporary_path, text));
  if (std::fflush(file->get()) != 0 || std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeFileError("write", path, errno);
  }
  return {};
}

}  // namespace deed
