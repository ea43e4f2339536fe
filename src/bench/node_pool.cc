#include "bench/node_pool.h"

#include <sys/resource.h>

#include <algorithm>
#include <utility>

#include "base/errors.h"

namespace deed::bench {
namespace {

constexpr size_t kMinConnectionsPerNode = 2;
constexpr size_t kMaxConnectionsPerNode = 4096;
// One thread runs the handshakes with all nodes.
constexpr size_t kMaxHandshakesPerNode = 1;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kProbeTimeout = 2s;

// Running out of descriptors would look like a failure of every node. A node gets most of its load
// from one thread; a quarter of the descriptors remains for the other threads' reads and retries.
size_t GetConnectionLimit(size_t node_count, size_t thread_count) {
  rlimit file_limit{};
  DEED_CHECK(getrlimit(RLIMIT_NOFILE, &file_limit) == 0);
  return std::clamp<size_t>(file_limit.rlim_cur / 4 * 3 / std::max(node_count, thread_count),
                            kMinConnectionsPerNode, kMaxConnectionsPerNode);
}

}  // namespace

Json ParseBody(const HttpResponse& response) {
  return Json::parse(std::string(response.body), nullptr, /*allow_exceptions=*/false);
}

Result<std::unique_ptr<NodePool>> NodePool::Create(EventLoop& loop, const NodeAccess& access,
                                                   size_t thread_count, size_t loaded_node_count) {
  auto pool = std::make_unique<NodePool>(loop);
  pool->token_ = access.token;
  pool->max_connection_count_ =
      GetConnectionLimit(std::min(access.urls.size(), 2 * loaded_node_count), thread_count);
  DEED_ASSIGN_OR_RETURN(auto clients, HttpClient::CreateForOrigins(
                                          loop, access.urls,
                                          {.ca_file = access.ca_file,
                                           .max_connection_count = pool->max_connection_count_,
                                           .max_handshake_count = kMaxHandshakesPerNode}));
  for (std::unique_ptr<HttpClient>& client : clients) {
    pool->nodes_.push_back({std::move(client)});
  }
  return pool;
}

Task<Result<HttpResponse>> NodePool::Send(NodeIndex node, HttpRequestHead head, Cord body,
                                          Duration timeout) {
  if (!token_.empty()) {
    head.headers.emplace_back("Authorization", "Bearer " + token_);
  }
  Node& target = nodes_[std::to_underlying(node)];
  ++target.request_count;
  Result<HttpResponse> response =
      co_await target.client->Send(std::move(head), std::move(body), loop_.GetTime() + timeout);
  --target.request_count;
  if ((!response.ok() || FindHeader(response->headers, "Deed-Degraded")) &&
      !std::exchange(target.is_down, true)) {
    probes_.Spawn(ProbeUntilHealthy(target));
  }
  co_return response;
}

NodeIndex NodePool::SelectNode(NodeIndex preferred) {
  size_t index = std::to_underlying(preferred);
  for (size_t count = 0; count < nodes_.size() && nodes_[index].is_down; ++count) {
    index = (std::to_underlying(preferred) + ++failover_offset_) % nodes_.size();
  }
  return nodes_[index].is_down ? preferred : NodeIndex{index};
}

Task<> NodePool::ProbeUntilHealthy(Node& node) {
  while (node.is_down) {
    co_await Sleep(loop_, kProbeInterval);
    const Result<HttpResponse> response = co_await node.client->Send(
        {.method = "GET", .target = "/healthz"}, {}, loop_.GetTime() + kProbeTimeout);
    node.is_down = !response.ok() || response->status != 200;
  }
}

}  // namespace deed::bench
