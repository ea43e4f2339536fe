#pragma once

#include <optional>
#include <string>

#include "gateway/invocation.h"
#include "service/node_service.h"
#include "sim/cluster/sim_node.h"

namespace deed::sim {

// One try of a PutObject.
struct ObjectPut {
  std::string bucket;
  std::string key;
  std::string content;
  bool requires_absence = false;  // If-None-Match: *
  std::optional<Invocation> invocation;
};

// The gateway's write path, without HTTP, on a started SimNode. Destroy it just before that node.
class SimGateway {
 public:
  explicit SimGateway(SimNode& node);
  // Cancels the Tasks of the node, as its crash does.
  ~SimGateway();

  SimNode& node() { return node_; }

  // Runs on the node's runtime. An error stands for a 503.
  Task<Result<Outcome>> PutObject(ObjectPut put, std::chrono::milliseconds timeout);

 private:
  SimNode& node_;
  ExtentReader reader_;
  NodeService service_;
  RetryTable retries_;
};

}  // namespace deed::sim
