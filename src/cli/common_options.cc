#include "cli/common_options.h"

#include <absl/strings/ascii.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/errors.h"
#include "base/names.h"
#include "cli/cluster_file.h"
#include "cli/file_io.h"
#include "server/access_policy.h"
#include "store/store_config.h"

namespace deed {
namespace {

constexpr size_t kMaxTokenBytes = 4096;

Result<std::string> ParseToken(std::string token, std::string_view source) {
  absl::StripAsciiWhitespace(&token);
  DEED_RETURN_IF_ERROR(ValidateSecret(fmt::format("the token in {}", source), token));
  return token;
}

}  // namespace

Result<StoreOptions> GetStoreOptions(const CommonOptions& options) {
  StoreOptions store = options.store;
  if (options.cluster_directory.empty()) {
    return store;
  }
  DEED_ASSIGN_OR_RETURN(const ClusterFile cluster, ReadClusterFile(options.cluster_directory));
  const auto set_default = [](std::string& field, const std::string& value) {
    field = field.empty() ? value : field;
  };
  Environment env = cluster.env;
  set_default(store.pool_url, cluster.pool);
  set_default(store.endpoint, cluster.endpoint);
  set_default(store.region, env["AWS_REGION"]);
  set_default(store.access_key_id, env["AWS_ACCESS_KEY_ID"]);
  set_default(store.secret_access_key, env["AWS_SECRET_ACCESS_KEY"]);
  set_default(store.session_token, env["AWS_SESSION_TOKEN"]);
  set_default(store.ca_file, env["AWS_CA_BUNDLE"]);
  store.accepts_unreadable_lifecycle |= env["DEED_ACCEPT_UNREADABLE_LIFECYCLE"] == "true";
  return store;
}

Result<std::string> ReadTokenFile(const std::string& path) {
  DEED_ASSIGN_OR_RETURN(std::string text, ReadTextFile(path, kMaxTokenBytes));
  return ParseToken(std::move(text), QuoteText(path));
}

Result<std::string> GetToken(const CommonOptions& options) {
  if (!options.token_file.empty()) {
    return ReadTokenFile(options.token_file);
  }
  const std::string text = ReadProcessEnvironment("DEED_TOKEN");
  return text.empty() ? text : ParseToken(text, "DEED_TOKEN");
}

Result<NodeOptions> GetNodeOptions(const CommonOptions& options, NodeMode mode) {
  NodeOptions node{.mode = mode, .server_id = options.server_id, .open_timeout = options.timeout};
  node.creates_missing_pool = options.creates_missing_pool;
  DEED_ASSIGN_OR_RETURN(node.store, GetStoreOptions(options));
  if (node.server_id.empty()) {
    std::array<char, HOST_NAME_MAX + 1> host_name{};
    gethostname(host_name.data(), HOST_NAME_MAX);
    node.server_id = fmt::format("cli-{}-{}", host_name.data(), getpid());
  }
  return node;
}

Result<NodeOptions> GetAdminOptions(const CommonOptions& options) {
  if (!options.node_url.empty()) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "this command accesses the store directly: use --pool or --dir instead of --node");
  }
  return GetNodeOptions(options, NodeMode::kTransient);
}

Result<std::unique_ptr<Admin>> OpenAdmin(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const NodeOptions node, GetAdminOptions(options));
  return Admin::Open(node);
}

}  // namespace deed
