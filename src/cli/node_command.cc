#include <unistd.h>

#include <future>
#include <memory>
#include <thread>

#include "base/errors.h"
#include "base/logging.h"
#include "cli/commands.h"
#include "cli/gateway_arguments.h"
#include "cli/node_credentials.h"
#include "cli/node_settings.h"
#include "runtime/allocator.h"
#include "runtime/termination_signals.h"
#include "server/api_server.h"

namespace deed {
namespace {

constexpr std::chrono::seconds kDrainTimeout{10};
// The process may end at any moment without harm, so a stuck shutdown is simply cut off.
constexpr std::chrono::seconds kShutdownTimeout{30};

struct NodeArguments {
  std::string listen_address = "127.0.0.1:9100";
  std::string health_listen_address;
  std::string peer_listen;
  std::string peer_advertise;
  std::string zone;
  std::string cache_directory;
  uint64_t cache_directory_limit_bytes = NodeOptions().cache_directory_limit_bytes;
  CredentialArguments credentials;
  GatewayArguments gateway;
  NodeSettings settings;
  const CLI::App* command = nullptr;
};

Result<ApiServerOptions> GetServerOptions(const NodeArguments& arguments,
                                          const NodeCredentials& credentials,
                                          const MemoryPlan& memory) {
  ApiServerOptions server{.http = {.listen_address = arguments.listen_address},
                          .access = credentials.access,
                          .health_listen_address = arguments.health_listen_address};
  // Leaves half of the node's buffer to publishes, whatever clients have staged.
  server.uploads.max_bytes = memory.buffer_limit_bytes / 2;
  server.uploads.min_counted_bytes = 4096;  // Twice the overhead of a part of ten files.
  server.http.max_connection_count = memory.ScaleDown(server.http.max_connection_count);
  if (credentials.certificate) {
    server.http.tls = arguments.credentials.tls;
  }
  DEED_RETURN_IF_ERROR(ValidateApiServerOptions(server));
  return server;
}

Result<std::unique_ptr<Node>> OpenNode(const CommonOptions& options, const NodeArguments& arguments,
                                       const MemoryPlan& memory,
                                       const TerminationSignals& signals) {
  DEED_ASSIGN_OR_RETURN(NodeOptions node, GetNodeOptions(options, NodeMode::kServer));
  node.creates_missing_pool = true;
  // By default, an outage of the store ends no server.
  if (arguments.command->count("--timeout") == 0 &&
      arguments.command->get_parent()->count("--timeout") == 0) {
    node.open_timeout = std::chrono::milliseconds::max();
  }
  node.peer_listen = arguments.peer_listen;
  node.peer_advertise = arguments.peer_advertise;
  node.zone = arguments.zone;
  node.cache_directory = arguments.cache_directory;
  node.cache_directory_limit_bytes = arguments.cache_directory_limit_bytes;
  node.max_shard_count = arguments.settings.max_shard_count;
  node.split_load = arguments.settings.split_load;
  node.join_delay = arguments.settings.join_delay;
  node.uses_commit_witness = arguments.settings.uses_commit_witness;
  node.slow_request_threshold = arguments.settings.slow_request_threshold;
  node.pool_settings = arguments.settings.pool;
  node.collector = arguments.settings.collector;
  const auto check_retention = [&gateway = arguments.gateway](std::chrono::milliseconds retention) {
    return gateway.listen_address.empty() ? Status() : gateway.CheckReceiptRetention(retention);
  };
  // The node's threads inherit the blocked signals, while this one lets them interrupt a slow open.
  auto opening = std::async(std::launch::async, OpenNodeWithPlan, node, memory, check_retention);
  signals.Unblock();
  opening.wait();
  signals.Block();
  return opening.get();
}

Result<std::unique_ptr<Gateway>> StartGateway(Node& node, const GatewayArguments& arguments,
                                              const ApiServerOptions& api) {
  return Gateway::Start(GetServerHost(node),
                        {.http = {.listen_address = arguments.listen_address,
                                  .max_connection_count = api.http.max_connection_count,
                                  .tls = api.http.tls},
                         .protocol = {.domain = arguments.domain},
                         .access = api.access,
                         .upload_expiry = arguments.upload_expiry});
}

// Replaces `credentials` unless `reloaded` is an error. `gateway` may be null.
void ApplyCredentials(Result<NodeCredentials> reloaded, NodeCredentials& credentials,
                      EventLoop& loop, ApiServer& server, Gateway* gateway) {
  const Status error = reloaded.ok() ? reloaded->reload_error : reloaded.status();
  if (reloaded.ok()) {
    credentials = *std::move(reloaded);
    server.SetCredentials(credentials.access, credentials.certificate);
    if (gateway != nullptr) {
      gateway->SetCredentials(credentials.access, credentials.certificate);
    }
  }
  if (error.ok()) {
    loop.Invoke([&] { loop.Count<"api.reloads">(); });
    return;
  }
  GetLogger().error(
      "cannot reload a file, so the previous credentials stay in use unless they were removed from "
      "it: {}",
      error.message());
  loop.Invoke([&] { loop.Count<"api.failed_reloads">(); });
}

// `gateway` may be null.
void DrainServers(ApiServer& server, Gateway* gateway, std::chrono::milliseconds delay) {
  alarm(static_cast<unsigned>((delay + kShutdownTimeout) / 1s));
  server.ReportUnready();
  std::this_thread::sleep_for(delay);
  auto is_gateway_drained = std::async(
      std::launch::async, [&] { return gateway == nullptr || gateway->Drain(kDrainTimeout); });
  if (!server.Drain(kDrainTimeout) || !is_gateway_drained.get()) {
    GetLogger().warn("cancelling the requests that are still running after {} s",
                     kDrainTimeout.count());
  }
}

Result<ExitCode> RunNode(const CommonOptions& options, const NodeArguments& arguments) {
  if (options.server_id.empty() || !options.node_url.empty()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "node requires --server-id, and takes no --node");
  }
  const TerminationSignals signals;
  TerminationSignals::BlockReloadSignal();
  static_cast<void>(std::signal(SIGPIPE, SIG_IGN));
  const bool has_gateway = !arguments.gateway.listen_address.empty();
  std::optional<GatewayCredentials> generated_key;
  if (has_gateway && arguments.gateway.LacksKey() && arguments.credentials.access_file.empty()) {
    generated_key = GatewayCredentials::Generate();
  }
  const auto load_credentials = [&](const NodeCredentials* previous) {
    return arguments.credentials.Load(options, arguments.gateway, generated_key, previous);
  };
  DEED_ASSIGN_OR_RETURN(NodeCredentials credentials, load_credentials(nullptr));
  DEED_ASSIGN_OR_RETURN(
      const MemoryPlan memory,
      arguments.settings.CreateMemoryPlan(
          arguments.cache_directory.empty() ? 0 : arguments.cache_directory_limit_bytes));
  if (memory.scale < 1 && ReturnFreedMemoryAtOnce != nullptr) {
    ReturnFreedMemoryAtOnce();
  }
  DEED_ASSIGN_OR_RETURN(const auto server_options,
                        GetServerOptions(arguments, credentials, memory));
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Node> node,
                        OpenNode(options, arguments, memory, signals));
  EventLoop& loop = GetServerHost(*node).loop;
  loop.Invoke([&] { loop.SetIoOptions(arguments.settings.io); });
  DEED_ASSIGN_OR_RETURN(const NodeStatus status, node->GetStatus());
  DEED_ASSIGN_OR_RETURN(const auto server, ApiServer::Start(GetServerHost(*node), server_options));
  Json ready = {{"url", server->GetUrl()},
                {"server_id", status.server_id},
                {"peer_address", status.peer_address},
                {"pid", getpid()}};
  if (!arguments.health_listen_address.empty()) {
    ready["health_url"] = server->GetHealthUrl();
  }
  std::unique_ptr<Gateway> gateway;
  if (has_gateway) {
    DEED_ASSIGN_OR_RETURN(gateway, StartGateway(*node, arguments.gateway, server_options));
    ready["s3_url"] = gateway->GetUrl();
  }
  if (generated_key) {  // Nobody knows it until it is printed.
    ready["s3_access_key_id"] = generated_key->access_key_id;
    ready["s3_secret_access_key"] = generated_key->secret_access_key;
  }
  PrintResult(options, ready, FormatJson(ready));

  while (signals.WaitForReload()) {
    ApplyCredentials(load_credentials(&credentials), credentials, loop, *server, gateway.get());
  }
  signals.Unblock();
  loop.Post([&service = GetServerHost(*node).service] { service.StartLeaving(); });
  DrainServers(*server, gateway.get(), arguments.settings.shutdown_delay);
  return ExitCode::kSuccess;  // The node's destructor hands over the remaining namespaces.
}

}  // namespace

void AddNodeCommand(Program& program) {
  const auto arguments = std::make_shared<NodeArguments>();
  CLI::App& command = program.AddCommand(
      "node", "Run a node with the HTTP API",
      [arguments](const CommonOptions& options) { return RunNode(options, *arguments); });
  arguments->command = &command;
  command.get_option("--timeout")->description("Bound on opening the pool")->default_str("none");
  AddTextOption(command, "--listen", arguments->listen_address, "HOST:PORT",
                "API address; port 0 is any free port")
      ->capture_default_str();
  AddTextOption(command, "--health-listen", arguments->health_listen_address, "HOST:PORT",
                "Further address for /healthz, which accepts connections during an overload");
  AddTextOption(command, "--peer-listen", arguments->peer_listen, "HOST:PORT",
                "Address for other nodes (default: the private address that leads to the store, "
                "else loopback)");
  AddTextOption(command, "--peer-advertise", arguments->peer_advertise, "HOST[:PORT]",
                "Address that other nodes dial");
  AddTextOption(command, "--zone", arguments->zone, "NAME", "Availability zone of this machine");
  CLI::Option* cache_directory = AddTextOption(
      command, "--cache-directory", arguments->cache_directory, "DIR",
      "Directory for a persistent cache of the blocks that the node reads and writes");
  AddBytesOption(command, "--cache-directory-limit", arguments->cache_directory_limit_bytes,
                 "Bound on the files in --cache-directory")
      ->needs(cache_directory);
  arguments->credentials.AddOptions(command);
  arguments->gateway.AddOptions(command);
  arguments->settings.AddOptions(command);
}

}  // namespace deed
