#pragma once

#include <memory>
#include <string>
#include <vector>

#include "bench/topology.h"
#include "net/http_client.h"
#include "runtime/task_scope.h"
#include "server/json.h"

namespace deed::bench {

// Returns the JSON value of a response, which is discarded() if the body is malformed.
Json ParseBody(const HttpResponse& response);

struct NodeAccess {
  std::vector<std::string> urls;
  std::string token;    // May be empty.
  std::string ca_file;  // Empty selects the system's trust anchors.
};

// The connections of one thread to all nodes, and which of them answer.
class NodePool {
 public:
  // The pools of `thread_count` threads share the limit on open files.
  // Only `loaded_node_count` nodes get more than occasional requests.
  static Result<std::unique_ptr<NodePool>> Create(EventLoop& loop, const NodeAccess& access,
                                                  size_t thread_count, size_t loaded_node_count);

  explicit NodePool(EventLoop& loop) : loop_(loop), probes_(loop) {}

  // A node that does not answer or is degraded counts as down, until it passes a health check.
  Task<Result<HttpResponse>> Send(NodeIndex node, HttpRequestHead head, Cord body,
                                  Duration timeout);

  // Returns `preferred`, unless it is down and another node is not. The calls of a node that is
  // down go to all others in turn, as from a load balancer.
  NodeIndex SelectNode(NodeIndex preferred);

  // Returns true if a request to `node` would have to wait for a connection.
  bool IsSaturated(NodeIndex node) const {
    return nodes_[std::to_underlying(node)].request_count >= max_connection_count_;
  }

  NodeIndex GetNextNode(NodeIndex node) const {
    return NodeIndex{(std::to_underlying(node) + 1) % nodes_.size()};
  }

 private:
  struct Node {
    std::unique_ptr<HttpClient> client;
    size_t request_count = 0;
    bool is_down = false;
  };

  Task<> ProbeUntilHealthy(Node& node);

  EventLoop& loop_;
  std::string token_;
  size_t max_connection_count_ = 0;  // Per node.
  std::vector<Node> nodes_;
  size_t failover_offset_ = 0;
  TaskScope probes_;
};

}  // namespace deed::bench
