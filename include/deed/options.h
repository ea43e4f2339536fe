#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace deed {

inline constexpr std::chrono::milliseconds kDefaultTimeout{30'000};

enum class AddressingStyle {
  kAutomatic,  // Path style with an explicit endpoint, virtual-host style on AWS.
  kPath,
  kVirtualHost,
};

// Locates a pool. An empty field takes its value from the usual AWS variables and files.
struct StoreOptions {
  std::string pool_url;  // s3://BUCKET/PREFIX; default: DEED_POOL.
  std::string endpoint;  // http(s)://HOST[:PORT]; default: AWS_ENDPOINT_URL, then AWS S3.
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;
  std::string ca_file;  // PEM trust anchors; default: AWS_CA_BUNDLE, then the system's.
  AddressingStyle addressing_style = AddressingStyle::kAutomatic;
  // "AES256", "aws:kms" or "aws:kms:dsse"; default: DEED_SSE, then the bucket's own setting.
  std::string server_side_encryption = {};
  std::string kms_key_id = {};  // Needs one of the latter two; default: DEED_SSE_KMS_KEY_ID.
  // Lets a writer start although the store denies it the bucket's lifecycle rules, one of which
  // might delete live objects. DEED_ACCEPT_UNREADABLE_LIFECYCLE=true also sets it.
  bool accepts_unreadable_lifecycle = false;
};

// Fixed when the pool is created. A node that opens an existing pool uses the stored settings.
struct PoolSettings {
  // Smaller files share a segment or a pack. Zero stores every file as blobs.
  uint64_t pack_threshold_bytes = uint64_t{1} << 20;
  // Other files are cut into chunks of this size, which are deduplicated across the pool.
  uint64_t chunk_bytes = uint64_t{8} << 20;
  uint32_t member_shard_count = 16;
  // Healthy service time for which an operation's outcome can be retrieved.
  std::chrono::milliseconds receipt_retention = std::chrono::hours(24);
};

struct CollectorOptions {
  bool is_enabled = true;
  // Time between the starts of two rounds. A value below 100 ms is raised to 100 ms.
  std::chrono::milliseconds interval = std::chrono::seconds(30);
  // Time for which a replaced version stays readable; at most 3,650 days. This and `undo_period`
  // are only the initial values of a pool, which Admin::ChangeSettings changes. Node::Open fails
  // with kMisconfigured if the pool was configured with a shorter one. See docs/configuration.md.
  std::chrono::milliseconds retention = std::chrono::minutes(8);
  // The longest time for which this node's parts keep removed bytes and names in an object that
  // they share with them. A live small part is copied at most once per period for this. A value
  // below `interval` is raised to it.
  std::chrono::milliseconds erasure_period = std::chrono::hours(24);
  // Time for which the parts of a drop stay stored, so that Node::Restore can bring them back; at
  // most 3,650 days. With zero, a drop is permanent unless its namespace has its own period.
  std::chrono::milliseconds undo_period = std::chrono::hours(24);
};

enum class NodeMode {
  // A long-running node: leads namespaces and runs the collector.
  kServer,
  // A short-lived process: opens a log only when it must lead a namespace or upload large files.
  kTransient,
  // Reads from the store alone. Needs no route to any node, and write access only to the zonal
  // buckets of a pool with zonal logs.
  kReadOnly,
};

struct NodeOptions {
  StoreOptions store;
  NodeMode mode = NodeMode::kServer;
  // The owner of the parts that this node binds. A server that starts takes over from earlier
  // processes with the same id. Required except in kReadOnly mode.
  std::string server_id;
  // HOST:PORT on which other nodes forward operations. Port 0 selects a free port. Default: a free
  // port on the address through which this machine reaches the store if that address is private,
  // and otherwise on loopback.
  std::string peer_listen;
  // HOST[:PORT] that other nodes dial. Default: `peer_listen`. For a wildcard address, it is the
  // address through which this machine reaches the store, or the host name instead of loopback.
  std::string peer_advertise;
  // Bound on the memory of all requests: uploads, pending operations, reads and listings.
  uint64_t buffer_limit_bytes = uint64_t{448} << 20;
  // Bound on Node::Open.
  std::chrono::milliseconds open_timeout = kDefaultTimeout;
  PoolSettings pool_settings;
  CollectorOptions collector;
  // If false, or in kReadOnly mode, Node::Open fails with kMisconfigured if the pool is missing.
  bool creates_missing_pool = true;
  // The availability zone of this machine. Traffic between zones is counted separately.
  std::string zone = {};
  // If false, Node::Open fails with kMisconfigured instead of upgrading the pool's format. A node
  // in kReadOnly mode needs no upgrade.
  bool upgrades_pool = true;
  // The most shards into which this server splits a busy namespace that it leads, from 1 to 256.
  // With 1, it splits none.
  uint32_t max_shard_count = 256;
  // With 0, it splits a namespace that saturates its thread or link, if the namespace's requests
  // would gain. Otherwise it splits above this load (docs/shards.md), and each shard gets a third.
  uint32_t split_load = 0;
  // It joins the shards of a namespace that has needed at most half of them for this time.
  std::chrono::milliseconds join_delay = std::chrono::minutes(5);
  // Bound on the cache of verified file blocks. It shares up to seven eighths of
  // `buffer_limit_bytes` with the requests, and shrinks when they need those. Zero disables it.
  uint64_t cache_limit_bytes = uint64_t{256} << 20;
  // Bound on the memory for the parts of the namespaces that the node leads or reads from the
  // store: the recent ones, and a cache of the others (docs/catalog.md). At least 16 KiB.
  uint64_t catalog_limit_bytes = uint64_t{256} << 20;
  // If true, another server confirms the node's commits and reads. If false, a second request to
  // the store does, which takes longer but tolerates more faults at once. See docs/protocol.md.
  bool uses_commit_witness = true;
  // If set, the blocks that the node reads and writes are also cached in this directory, across
  // restarts. One node at a time uses it. See docs/operations.md.
  std::string cache_directory = {};
  // Bound on the files in `cache_directory`. At least 16 MiB.
  uint64_t cache_directory_limit_bytes = uint64_t{10} << 30;
  // A server logs the calls that take longer, with their stages. Zero logs none.
  std::chrono::milliseconds slow_request_threshold = std::chrono::seconds(1);
  // Bound on the node's resident memory, at least 256 MiB; docs/operations.md (Memory) lists what
  // it does not cover. Every budget follows from it, and so does each of the buffer, cache and
  // catalog limits that has its default value. Default: half of the limit of the process's cgroup,
  // and at most 2 GiB, at which those three have their defaults.
  uint64_t memory_limit_bytes = 0;
  // For a process that needs no other server, but should not take over their namespaces. In kServer
  // mode, it opens as kTransient if a server without this option runs. It provides the pool's
  // initial periods only if it creates the pool.
  bool yields_to_servers = false;
};

}  // namespace deed
