#include "cli/cluster_launcher.h"

#include <algorithm>
#include <array>
#include <chrono>
#include <random>
#include <tuple>
#include <utility>

#include "base/errors.h"
#include "cli/cluster_process.h"
#include "cli/file_io.h"
#include "cli/gateway_arguments.h"
#include "runtime/file_limit.h"
#include "store/store_config.h"

namespace deed {
namespace {

constexpr const char* kAnyLoopbackPort = "127.0.0.1:0";
constexpr const char* kEmulatorAccessKey = "deed-access-key";
constexpr const char* kEmulatorSecretKey = "deed-secret-key";
constexpr std::array kZonalBuckets = {"deed--az1--x-s3", "deed--az2--x-s3", "deed--az3--x-s3"};

void AppendArguments(const std::vector<std::string>& arguments, ClusterProcess& process) {
  process.command.insert(process.command.end(), arguments.begin(), arguments.end());
}

}  // namespace

ClusterLauncher::ClusterLauncher(CommonOptions options, std::filesystem::path directory,
                                 ClusterPlan plan)
    : options_(std::move(options)), directory_(std::move(directory)), plan_(std::move(plan)) {}

Result<ClusterFile> ClusterLauncher::Launch() {
  if (Status status = StartAll(); !status.ok()) {
    std::ignore = StopCluster(cluster_);
    return status;
  }
  return cluster_;
}

Status ClusterLauncher::StartAll() {
  std::error_code error;
  executable_ = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) {
    return MakeFileError("read", "/proc/self/exe", error.value());
  }
  RaiseOpenFileLimit();  // Each node has three reserved ports.
  std::random_device random;
  cluster_.env[kClusterIdVariable] = fmt::format("{:08x}{:08x}", random(), random());
  DEED_RETURN_IF_ERROR(options_.store.endpoint.empty() ? StartEmulator() : RecordStore());
  const GatewayCredentials gateway = GatewayCredentials::Generate();
  cluster_.env[kGatewayAccessKeyVariable] = gateway.access_key_id;
  cluster_.env[kGatewaySecretVariable] = gateway.secret_access_key;
  for (size_t index = 0; index < plan_.node_count; ++index) {
    DEED_ASSIGN_OR_RETURN(cluster_.nodes.emplace_back(), DescribeNode(index));
  }
  if (plan_.has_zonal_logs) {
    DEED_RETURN_IF_ERROR(EnableZonalLogs());
  }
  // The first node creates the pool, so that the others need not probe the store.
  DEED_RETURN_IF_ERROR(StartNodes(std::span(cluster_.nodes).first(1)));
  DEED_RETURN_IF_ERROR(StartNodes(std::span(cluster_.nodes).subspan(1)));
  return WriteClusterFile(directory_, cluster_);
}

Status ClusterLauncher::StartEmulator() {
  StoreOptions store = options_.store;
  store.pool_url = store.pool_url.empty() ? "s3://deed/pool" : store.pool_url;
  store.access_key_id = kEmulatorAccessKey;
  store.secret_access_key = kEmulatorSecretKey;
  // The caller's own AWS configuration has no bearing on the emulator.
  DEED_ASSIGN_OR_RETURN(const StoreConfig config,
                        ResolveStoreConfig(store, [](const char*) { return std::string(); }));
  ClusterProcess& emulator = cluster_.emulator.emplace();
  emulator.command = {executable_.parent_path() / "deed-emulator", "--bucket", config.bucket};
  DEED_RETURN_IF_ERROR(AppendListenOption("--listen", emulator));
  AppendArguments(plan_.emulator_arguments, emulator);
  for (const char* bucket :
       std::span(kZonalBuckets).first(plan_.has_zonal_logs ? kZonalBuckets.size() : 0)) {
    AppendArguments({"--bucket", bucket}, emulator);
  }
  emulator.env = cluster_.env;
  DEED_RETURN_IF_ERROR(StartProcess(emulator, GetLogPath(emulator)));
  DEED_ASSIGN_OR_RETURN(const Json ready, WaitUntilReady(emulator));
  store.endpoint = GetString(ready, "endpoint");
  store.region = config.region;
  options_.store = store;
  return RecordStore();
}

Status ClusterLauncher::RecordStore() {
  DEED_ASSIGN_OR_RETURN(const StoreConfig config, ResolveStoreConfig(options_.store));
  cluster_.pool = config.GetPoolUrl();
  cluster_.endpoint = config.endpoint;
  cluster_.env.insert({{"DEED_POOL", cluster_.pool},
                       {"AWS_ENDPOINT_URL", config.endpoint},
                       {"AWS_REGION", config.region}});
  // The nodes inherit any other source with the environment, and refresh it themselves.
  if (const auto* keys = std::get_if<Credentials>(&config.credentials)) {
    cluster_.env.insert({{"AWS_ACCESS_KEY_ID", keys->access_key_id},
                         {"AWS_SECRET_ACCESS_KEY", keys->secret_access_key},
                         {"AWS_SESSION_TOKEN", keys->session_token},
                         {"AWS_EC2_METADATA_DISABLED", "true"}});
  }
  if (!config.ca_file.empty()) {
    cluster_.env["AWS_CA_BUNDLE"] = config.ca_file;
  }
  if (config.accepts_unreadable_lifecycle) {
    cluster_.env["DEED_ACCEPT_UNREADABLE_LIFECYCLE"] = "true";
  }
  return {};
}

// It precedes the nodes, so that their first logs are zonal.
Status ClusterLauncher::EnableZonalLogs() const {
  NodeOptions options{.store = options_.store,
                      .mode = NodeMode::kTransient,
                      .server_id = "cluster-up",
                      .peer_listen = kAnyLoopbackPort,
                      .pool_settings = plan_.pool_settings};
  DEED_RETURN_IF_ERROR(Node::Open(options).status());  // Creates the pool.
  DEED_ASSIGN_OR_RETURN(const std::unique_ptr<Admin> admin, Admin::Open(options));
  return admin->EnableZonalLogs({kZonalBuckets.begin(), kZonalBuckets.end()});
}

Status ClusterLauncher::AppendListenOption(const std::string& option, ClusterProcess& process) {
  DEED_ASSIGN_OR_RETURN(PortReservation port, PortReservation::Create());
  AppendArguments({option, port.GetAddress()}, process);
  ports_.push_back(std::move(port));
  return {};
}

Result<ClusterProcess> ClusterLauncher::DescribeNode(size_t index) {
  ClusterProcess node{.server_id = fmt::format("server-{}", index), .env = cluster_.env};
  node.command = {executable_, "node", "--server-id", node.server_id};
  AppendArguments({"--pool", cluster_.pool, "--endpoint", cluster_.endpoint}, node);
  // A local cluster has gateways whether or not they are used.
  for (const char* option : {"--listen", "--peer-listen", "--s3-listen"}) {
    DEED_RETURN_IF_ERROR(AppendListenOption(option, node));
  }
  AppendArguments({"--s3-allow-short-retention"}, node);
  AppendArguments(plan_.node_arguments, node);
  if (cluster_.emulator) {
    // The suffix is the client name by which the emulator's faults can select this node.
    node.env["AWS_ACCESS_KEY_ID"] = fmt::format("{}.{}", kEmulatorAccessKey, node.server_id);
  }
  return node;
}

Status ClusterLauncher::StartNodes(std::span<ClusterProcess> nodes) {
  for (ClusterProcess& node : nodes) {
    DEED_RETURN_IF_ERROR(StartProcess(node, GetLogPath(node)));
  }
  for (ClusterProcess& node : nodes) {
    DEED_ASSIGN_OR_RETURN(const Json ready, WaitUntilReady(node));
    node.url = GetString(ready, "url");
    node.s3_url = GetString(ready, "s3_url");
  }
  return {};
}

Result<Json> ClusterLauncher::WaitUntilReady(const ClusterProcess& process) {
  // A node that cannot open the pool exits at its own timeout, and its message says why.
  const auto deadline = std::chrono::steady_clock::now() + options_.timeout + kDefaultTimeout;
  do {
    DEED_ASSIGN_OR_RETURN(std::optional<Json> ready, PollReadyLine(process, GetLogPath(process)));
    if (ready) {
      return *std::move(ready);
    }
    if (signals_.WaitFor(std::chrono::milliseconds(5))) {
      return MakeError(StatusCode::kUnavailable, "interrupted by a signal");
    }
  } while (std::chrono::steady_clock::now() < deadline);
  return MakeError(StatusCode::kUnavailable, "a process is not ready after the timeout; see {}",
                   GetLogPath(process).native());
}

std::filesystem::path ClusterLauncher::GetLogPath(const ClusterProcess& process) const {
  return directory_ / "logs" /
         ((process.server_id.empty() ? "emulator" : process.server_id) + ".log");
}

Result<size_t> StopCluster(const ClusterFile& cluster) {
  const Result<size_t> node_count = StopProcesses(cluster.nodes);
  size_t emulator_count = 0;
  if (cluster.emulator) {
    DEED_ASSIGN_OR_RETURN(emulator_count, StopProcesses({&*cluster.emulator, 1}));
  }
  DEED_RETURN_IF_ERROR(node_count.status());
  return *node_count + emulator_count;
}

}  // namespace deed
