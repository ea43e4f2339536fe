// status and probe.
#include <fmt/core.h>

#include <utility>

#include "base/errors.h"
#include "cli/client.h"
#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "server/error_encoding.h"

namespace deed {
namespace {

Result<Json> GetNodeStatus(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const auto client, CreateClient(options, NodeMode::kReadOnly));
  return client->GetStatus();
}

Result<ExitCode> PrintClusterStatus(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const ClusterFile cluster, ReadClusterFile(options.cluster_directory));
  Json result = {{"pool", cluster.pool}, {"endpoint", cluster.endpoint}};
  std::string text = FormatFields(result);
  ExitCode exit_code = ExitCode::kSuccess;
  for (const ClusterProcess& node : cluster.nodes) {
    CommonOptions node_options = options;
    node_options.node_url = node.url;
    const Result<Json> status = GetNodeStatus(node_options);
    Json entry = status.ok() ? *status : EncodeError(status.status());
    text += fmt::format("{}\t{}\t", node.server_id, node.url);
    if (status.ok()) {
      text += fmt::format("epoch {}, {} led namespaces, {} pending operations\n",
                          FormatValue(entry["epoch"]), entry["led_namespaces"].size(),
                          FormatValue(entry["pending_operation_count"]));
    } else {
      text += FormatValue(entry["message"]) + '\n';
      exit_code = ExitCode::kFailure;
    }
    entry.update({{"server_id", node.server_id}, {"url", node.url}});
    result["nodes"].push_back(std::move(entry));
  }
  PrintResult(options, result, text);
  return exit_code;
}

Result<ExitCode> PrintStatus(const CommonOptions& options) {
  if (options.node_url.empty() && !options.cluster_directory.empty()) {
    return PrintClusterStatus(options);
  }
  DEED_ASSIGN_OR_RETURN(const Json status, GetNodeStatus(options));
  Json summary = status;
  summary["counters"] = Json::object();
  const Json counters = status.value("counters", Json::object());
  for (const auto& [event, count] : counters.items()) {
    if (count != 0) {
      summary["counters"][event] = count;
    }
  }
  PrintResult(options, status, FormatFields(summary));
  return ExitCode::kSuccess;
}

Result<ExitCode> ProbePoolStore(const CommonOptions& options) {
  if (!options.node_url.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "probe tests the store directly: use --pool or --dir instead of --node");
  }
  DEED_ASSIGN_OR_RETURN(const StoreOptions store, GetStoreOptions(options));
  DEED_ASSIGN_OR_RETURN(const auto checks, ProbeStore(store, options.timeout));
  const Json result = {{"passed", checks}};
  PrintResult(options, result, FormatFields(result));
  return ExitCode::kSuccess;
}

}  // namespace

void AddStatusCommands(Program& program) {
  program.AddCommand("status", "Show a node, a local cluster or the pool", PrintStatus);
  program.AddCommand("probe", "Check that the store enforces conditional writes", ProbePoolStore);
}

}  // namespace deed
