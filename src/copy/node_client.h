#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "copy/file_batch.h"
#include "copy/retries.h"
#include "deed/transaction.h"
#include "deed/view.h"
#include "runtime/runtime_link.h"

namespace deed {

namespace pb {
class DropFence;
class Properties;
}  // namespace pb

class NodeCore;
class NodeService;
struct PoolViewsRequest;
struct ShardDrops;

struct PoolDescription {
  std::string id;
  uint64_t chunk_bytes = 0;
  Status stop_status = {};  // An error once the node has stopped for good.
};

// The calls that a backup, an import or an export makes on a node of its process. These protocols
// have a runtime of their own, since a backup uses two nodes, each of which can saturate a thread.
class NodeClient {
 public:
  // The target of `link` is the node's runtime. `timeout` applies to each call. The node must
  // outlive the Tasks.
  NodeClient(RuntimeLink link, NodeService& service, NodeCore& core,
             std::chrono::milliseconds timeout)
      : link_(std::move(link)), service_(&service), core_(&core), timeout_(timeout) {}

  // The runtime of the caller.
  Runtime& runtime() const { return link_.caller_runtime(); }
  std::chrono::milliseconds timeout() const { return timeout_; }

  OperationId CreateOperationId() const;
  Task<PoolDescription> DescribePool() const;

  // See deed::RunWithRetries.
  template <typename CreateTry>
  auto RunWithRetries(CreateTry create_try) const {
    return deed::RunWithRetries(runtime(), timeout_, std::move(create_try));
  }

  // The methods of this group make one try, for a caller that repeats several calls together.
  Task<Result<Part>> Resolve(std::string namespace_name, std::string name,
                             std::optional<std::string> version) const;
  // Returns nullopt if the name is absent.
  Task<Result<std::optional<Part>>> TryFindPart(std::string namespace_name, std::string name) const;
  Task<Result<PartPage>> ListParts(std::string namespace_name, ListOptions options) const;
  // The timeout restarts while the uploads make progress. An unresolved outcome is a transient
  // error. See NodeCore::Commit for `fence`.
  Task<Result<Outcome>> TryCommit(std::vector<Mutation> mutations,
                                  std::optional<OperationId> operation_id = std::nullopt,
                                  std::shared_ptr<const pb::DropFence> fence = nullptr) const;
  // Passes every file of `part` to `consumers`.
  Task<Status> StreamPart(const Part& part, std::vector<BatchConsumer> consumers) const;
  Task<Result<View>> OpenView(std::string namespace_name, std::chrono::milliseconds lease) const;
  Task<Result<View>> RenewView(std::string namespace_name, std::string view_id) const;
  Task<Result<bool>> ReleaseView(std::string namespace_name, std::string view_id) const;
  Task<Result<ViewList>> ListViews(std::string namespace_name) const;
  Task<Result<std::vector<View>>> OpenPoolViews(const PoolViewsRequest& request) const;

  // The methods of this group repeat a call after a transient error.
  // Includes the deleted ones.
  Task<Result<std::vector<std::string>>> ListNamespaces(std::string prefix) const;
  // Visits the parts of one instant in name order, until `visit` fails.
  Task<Status> VisitParts(std::string namespace_name, ListOptions options,
                          std::function<Status(PartInfo)> visit) const;
  // Returns nullopt if `options` select no part.
  Task<Result<std::optional<PartInfo>>> FindFirstPart(std::string namespace_name,
                                                      ListOptions options) const;
  Task<Result<std::optional<Part>>> FindPart(std::string namespace_name, std::string name) const;
  // Returns nullopt if the namespace has none.
  Task<Result<std::optional<VersionedProperties>>> FindProperties(std::string namespace_name) const;
  // An empty `revision` selects the current state. Any other must be that of an open view.
  Task<Result<bool>> ReadIsDeleted(std::string namespace_name, std::string revision) const;
  // Also for a namespace that is deleted or has no properties.
  Task<Result<pb::Properties>> ReadStoredProperties(std::string namespace_name) const;
  Task<Result<ShardDrops>> ReadDrops(std::string namespace_name) const;
  // Returns no bytes if the name is absent.
  Task<Result<std::string>> ReadFileOrEmpty(std::string namespace_name, std::string name,
                                            std::string path) const;
  // All tries have the same operation id.
  Task<Result<Outcome>> Commit(std::vector<Mutation> mutations,
                               std::optional<OperationId> operation_id = std::nullopt) const;

 private:
  friend class PartUploader;

  RuntimeLink link_;
  NodeService* service_;
  NodeCore* core_;
  std::chrono::milliseconds timeout_;
};

}  // namespace deed
