// Loopback servers that answer the reference workload's calls from shared in-memory maps.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <string>
#include <vector>

#include "net/http_server.h"
#include "net/url.h"
#include "server/json.h"

namespace deed::bench {

struct MockOptions {
  size_t node_count = 3;
  Duration latency{0};
  // Legal behaviour. The first try of every n-th operation is applied, and its connection reset.
  uint64_t lost_reply_period = 0;
  bool ignores_submits = false;  // Answers them as unresolved.
  bool ignores_aborts = false;
  // Defects.
  bool forgets_receipts = false;
  bool corrupts_reads = false;
  bool discards_bytes = false;
};

class MockCluster {
 public:
  explicit MockCluster(MockOptions options);

  std::vector<std::string> GetUrls() const;

 private:
  struct Part {
    std::string version;
    std::string owner;
    std::string operation_id;
    std::string manifest_id;
    Cord tar;
  };

  struct Request {
    std::string server_id;
    std::string method;
    RequestTarget target;
    std::string operation_id;
    Cord body;
  };

  // The reference workload's transactions stay within one namespace.
  struct Namespace {
    std::mutex mutex;
    absl::btree_map<std::string, Part> parts;
    absl::flat_hash_map<std::string, Cord> uploads;
    absl::flat_hash_map<std::string, HttpResponse> receipts;
  };

  Task<> Handle(HttpExchange& exchange, std::string server_id);
  std::optional<HttpResponse> Route(Request& request);
  std::optional<HttpResponse> Submit(const Request& request, const Json& mutations);
  Namespace& GetNamespace(const std::string& name);
  static std::string FindRefusalReason(const Namespace& state, const Json& mutation);
  void Apply(Namespace& state, const Request& request, const Json& mutation, Json& bound_parts);
  HttpResponse Abort(Namespace& state, const Request& request) const;
  static HttpResponse List(const Namespace& state, const Request& request);
  HttpResponse Read(const Namespace& state, const Request& request) const;
  static Json EncodePart(const std::string& name, const Part& part);

  const MockOptions options_;
  std::shared_mutex namespaces_mutex_;
  std::map<std::string, Namespace> namespaces_;
  std::atomic<uint64_t> id_count_ = 0;
  std::atomic<uint64_t> operation_count_ = 0;
  std::vector<std::unique_ptr<HttpServer>> servers_;
};

}  // namespace deed::bench
