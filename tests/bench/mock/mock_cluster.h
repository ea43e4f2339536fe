// Loopback servers that answer the reference workload's calls from one in-memory map.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>
#include <memory>
#include <mutex>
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

  using Namespace = absl::btree_map<std::string, Part>;

  Task<> Handle(HttpExchange& exchange, std::string server_id);
  std::optional<HttpResponse> Route(Request& request);
  std::optional<HttpResponse> Submit(const Request& request, const Json& mutations);
  std::string FindRefusalReason(const Json& mutation);
  void Apply(const Request& request, const Json& mutation, Json& bound_parts);
  HttpResponse Abort(const Request& request);
  HttpResponse List(const Request& request);
  HttpResponse Read(const Request& request);
  static Json EncodePart(const std::string& name, const Part& part);

  const MockOptions options_;
  std::mutex mutex_;
  std::map<std::string, Namespace> namespaces_;
  absl::flat_hash_map<std::string, Cord> uploads_;
  absl::flat_hash_map<std::string, HttpResponse> receipts_;
  uint64_t id_count_ = 0;
  uint64_t operation_count_ = 0;
  std::vector<std::unique_ptr<HttpServer>> servers_;
};

}  // namespace deed::bench
