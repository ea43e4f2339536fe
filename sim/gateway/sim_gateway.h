#pragma once

#include <memory>
#include <optional>
#include <string>

#include "gateway/invocation.h"
#include "runtime/caller.h"
#include "service/node_service.h"
#include "sim/cluster/sim_node.h"

namespace deed::sim {

// The connection of a client. Like a socket, it shows its end to a paused node once that resumes.
class SimCaller final : public Caller {
 public:
  void Disconnect() { has_left_.Set(true); }

  Task<bool> IsWaiting() override { co_return !has_left_.IsReady(); }
  Task<> WaitForDeparture() override { co_await has_left_.Wait(); }

 private:
  Future<bool> has_left_;
};

// One try of a PutObject, a CopyObject or a DeleteObject.
struct WriteTry {
  std::string bucket;
  std::string key;
  std::string content;            // Empty for a DeleteObject.
  bool requires_absence = false;  // If-None-Match: *
  std::optional<Invocation> invocation = {};
  std::optional<BoundName> copy_source = {};  // Its version is x-amz-copy-source-if-match.
  std::shared_ptr<Caller> caller = {};
};

// The gateway's write path, without HTTP, on a started SimNode. Destroy it just before that node.
class SimGateway {
 public:
  explicit SimGateway(SimNode& node);
  // Cancels the Tasks of the node, as its crash does.
  ~SimGateway();

  SimNode& node() { return node_; }
  NodeService& service() { return service_; }

  // Runs on the node's runtime. An error stands for a 503.
  Task<Result<Outcome>> WriteObject(WriteTry write, std::chrono::milliseconds timeout);

 private:
  Task<Result<Mutation>> CreateMutation(const WriteTry& write, std::chrono::milliseconds timeout);

  SimNode& node_;
  ExtentReader reader_;
  NodeService service_;
  RetryTable retries_;
};

}  // namespace deed::sim
