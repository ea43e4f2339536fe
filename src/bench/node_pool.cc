#include "bench/node_pool.h"

#include <utility>

#include "base/errors.h"

namespace deed::bench {
namespace {

constexpr size_t kMaxConnectionsPerNode = 4096;
constexpr Duration kProbeInterval = 100ms;
constexpr Duration kProbeTimeout = 2s;

}  // namespace

Json ParseBody(const HttpResponse& response) {
  return Json::parse(std::string(response.body), nullptr, /*allow_exceptions=*/false);
}

Result<std::unique_ptr<NodePool>> NodePool::Create(EventLoop& loop,
                                                   const std::vector<std::string>& urls,
                                                   const std::string& token) {
  auto pool = std::make_unique<NodePool>(loop);
  pool->token_ = token;
  for (const std::string& url : urls) {
    DEED_ASSIGN_OR_RETURN(
        pool->nodes_.emplace_back().client,
        HttpClient::Create(loop,
                           {.base_url = url, .max_connection_count = kMaxConnectionsPerNode}));
  }
  return pool;
}

Task<Result<HttpResponse>> NodePool::Send(NodeIndex node, HttpRequestHead head, Cord body,
                                          Duration timeout) {
  if (!token_.empty()) {
    head.headers.emplace_back("Authorization", "Bearer " + token_);
  }
  Node& target = nodes_[std::to_underlying(node)];
  Result<HttpResponse> response =
      co_await target.client->Send(std::move(head), std::move(body), loop_.GetTime() + timeout);
  if (!response.ok() && !std::exchange(target.is_down, true)) {
    probes_.Spawn(ProbeUntilHealthy(target));
  }
  co_return response;
}

NodeIndex NodePool::SelectNode(NodeIndex preferred) const {
  NodeIndex node = preferred;
  for (size_t count = 0; count < nodes_.size() && nodes_[std::to_underlying(node)].is_down;
       ++count) {
    node = GetNextNode(node);
  }
  return node;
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
