// status and probe.
#include <absl/time/time.h>
#include <fmt/core.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "cli/client.h"
#include "cli/cluster_file.h"
#include "cli/commands.h"
#include "server/error_encoding.h"

namespace deed {
namespace {

// A log that was sealed belongs to a process that has exited, which is no fault.
bool IsUnhealthy(const Json& member) {
  return GetString(member, "log_state") == "open" && GetString(member, "mode") == "server" &&
         (member.value("reachable", Json()) == false || member.value("stalled", Json()) == true ||
          member.value("degraded", Json()) == true);
}

std::string DescribeReachability(const Json& member) {
  const Json is_reachable = member.value("reachable", Json());
  if (GetString(member, "log_state") != "open" || is_reachable.is_null()) {
    return "-";
  }
  for (const char* state : {"stalled", "degraded", "leaving"}) {
    if (member.value(state, Json()) == true) {
      return fmt::format("yes, {}", state);
    }
  }
  return is_reachable == true ? "yes" : "no";
}

std::string FormatMemberTable(const Json& members) {
  std::vector<std::vector<std::string>> rows = {
      {"SERVER", "ADDRESS", "LOG", "REACHABLE", "NAMESPACES", "EPOCH", "PENDING"}};
  for (const Json& member : members) {
    const auto format_field = [&](const char* key) {
      return FormatValue(member.value(key, Json("-")));
    };
    rows.push_back({format_field("server_id"), format_field("peer_address"),
                    format_field("log_state"), DescribeReachability(member),
                    format_field("led_namespace_count"), format_field("epoch"),
                    format_field("pending_operation_count")});
  }
  return FormatTable(rows);
}

std::string FormatBottlenecks(const Json& members) {
  std::string text;
  for (const Json& member : members) {
    const std::string server_id = FormatValue(GetString(member, "server_id"));
    for (const std::string state : {"unreachable", "degraded"}) {
      if (const std::string reason = GetString(member, state + "_reason"); !reason.empty()) {
        text += fmt::format("{}: {}: {}\n", state, server_id, FormatValue(reason));
      }
    }
    for (const Json& limit : member.value("limits", Json::array())) {
      text += fmt::format("limit: {}: {} at {} requests/s\n", server_id,
                          FormatValue(GetString(limit, "resource")),
                          FormatValue(limit.value("requests_per_second", Json())));
    }
  }
  return text;
}

std::string FormatChanges(const Json& changes) {
  constexpr size_t kMaxLineCount = 10;
  const size_t omitted_count = changes.size() - std::min(changes.size(), kMaxLineCount);
  std::string text =
      omitted_count > 0 ? fmt::format("--json shows {} earlier changes\n", omitted_count) : "";
  for (size_t index = omitted_count; index < changes.size(); ++index) {
    const Json& change = changes[index];
    const auto format_field = [&](const char* key) { return FormatValue(GetString(change, key)); };
    const absl::Time time = absl::FromUnixMillis(change.value("time_ms", int64_t{0}));
    text += fmt::format("{} {} of {} {}: {}\n",
                        absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", time, absl::UTCTimeZone()),
                        format_field("kind"), format_field("namespace"),
                        format_field("description"), format_field("reason"));
  }
  return text;
}

// `deed gc status` has the details.
std::string FormatCollector(Json collector) {
  const std::string blocker = GetString(collector, "blocker");
  const char* state = collector["paused"] == true ? "paused" : "active";
  return fmt::format("collector: {}, round {}, backlog of {} objects{}\n",
                     collector["stopped"] == true ? "stopped" : state,
                     FormatValue(collector["committed_round"]),
                     FormatValue(collector["backlog_object_count"]),
                     blocker.empty() ? "" : "; " + FormatValue(blocker));
}

// Returns the status of each node of the local cluster, or the error that it gave.
Result<Json> GetClusterNodes(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const ClusterFile cluster, ReadClusterFile(options.cluster_directory));
  Json nodes = Json::array();
  for (const ClusterProcess& node : cluster.nodes) {
    CommonOptions node_options = options;
    node_options.node_url = node.url;
    DEED_ASSIGN_OR_RETURN(const auto client, CreateRemoteClient(node_options));
    const Result<Json> status = client->GetStatus();
    nodes.push_back(status.ok() ? *status : EncodeError(status.status()));
    nodes.back().update({{"server_id", node.server_id}, {"url", node.url}});
  }
  return nodes;
}

Result<ExitCode> PrintStatus(const CommonOptions& options) {
  const bool is_remote = !options.node_url.empty();
  DEED_ASSIGN_OR_RETURN(const auto client, CreateReadClient(options));
  DEED_ASSIGN_OR_RETURN(Json status, client->GetStatus());
  DEED_ASSIGN_OR_RETURN(Json fleet, client->GetFleet());
  const Json pool = {{"pool_id", status["pool_id"]}};
  std::string text = FormatFields(pool) + FormatMemberTable(fleet["members"]) +
                     FormatBottlenecks(fleet["members"]) + FormatCollector(fleet["collector"]) +
                     FormatChanges(fleet.value("placement_changes", Json::array()));
  bool is_healthy = std::ranges::none_of(fleet["members"], IsUnhealthy);
  Json result = is_remote ? status : pool;
  result.update(fleet);
  if (!is_remote && !options.cluster_directory.empty()) {
    DEED_ASSIGN_OR_RETURN(result["nodes"], GetClusterNodes(options));
    Json summary = Json::array();
    for (const Json& node : result["nodes"]) {
      summary.push_back(
          Json::array({node["server_id"], node["url"], node.value("message", Json("ready"))}));
      is_healthy = is_healthy && !node.contains("error");
    }
    text += FormatFields({{"nodes", summary}});
  }
  PrintResult(options, result, text);
  return is_healthy ? ExitCode::kSuccess : ExitCode::kFailure;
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
  program.AddCommand("status", "Show the pool's members and its collector", PrintStatus);
  program.AddCommand("probe", "Check that the store enforces conditional writes", ProbePoolStore);
}

}  // namespace deed
