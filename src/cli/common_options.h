// The options that every command accepts.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "deed/admin.h"
#include "deed/node.h"
#include "deed/options.h"
#include "deed/status.h"

namespace deed {

struct CommonOptions {
  StoreOptions store;             // --pool, --endpoint, --region. Read it with GetStoreOptions.
  std::string cluster_directory;  // --dir
  std::string node_url;           // --node
  std::string node_ca_file;       // --node-ca-file
  std::string token_file;         // --token-file. Read it with GetToken.
  std::string server_id;          // --server-id
  std::chrono::milliseconds timeout = kDefaultTimeout;
  bool is_json = false;
  // Set by a command, not by a flag. With a mistyped --pool, most commands would otherwise succeed
  // on a new, empty pool.
  bool creates_missing_pool = false;
};

// Returns the store options of the flags, completed from cluster.json if --dir is given. The
// library completes the rest from the environment.
Result<StoreOptions> GetStoreOptions(const CommonOptions& options);

// Returns the token in the file at `path`, without surrounding whitespace.
Result<std::string> ReadTokenFile(const std::string& path);

// Returns the bearer token from --token-file or DEED_TOKEN, or an empty string if there is none.
Result<std::string> GetToken(const CommonOptions& options);

// Returns the options of a node embedded in this process. Without --server-id, the server id is
// unique to the process, because a node takes over from others with its id.
Result<NodeOptions> GetNodeOptions(const CommonOptions& options, NodeMode mode);

// Both fail with --node, because these commands access the store directly.
Result<NodeOptions> GetAdminOptions(const CommonOptions& options);
Result<std::unique_ptr<Admin>> OpenAdmin(const CommonOptions& options);

}  // namespace deed
