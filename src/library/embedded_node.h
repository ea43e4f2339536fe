// The implementation of deed::Node: a NodeService on an EventLoop of its own.
#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <new>
#include <optional>
#include <span>
#include <utility>

#include "base/errors.h"
#include "deed/node.h"
#include "library/call_runner.h"
#include "library/memory_plan.h"
#include "library/request_monitor.h"
#include "library/server_host.h"
#include "library/zonal_clients.h"
#include "node/node_core.h"
#include "pool/pool_setup.h"
#include "runtime/event_loop.h"
#include "service/node_service.h"

namespace deed {

// The objects that belong to the node's thread.
struct LibraryComponents {
  LibraryComponents(EventLoop& loop, std::unique_ptr<ObjectStore> object_store,
                    const StoreOptions& options, const MemoryPlan& plan)
      : store(std::move(object_store)),
        pool{loop, *store},
        zonal(pool, CreateZonalClientFactory(loop, options)),
        reader(pool, ExtentReader::kDefaultMaxSmallReplyBytes, std::min(plan.scale, 1.0)) {}

  std::unique_ptr<ObjectStore> store;
  PoolAccess pool;
  ZonalStore zonal;
  ExtentReader reader;
  std::unique_ptr<PeerTransport> transport;  // Null in kReadOnly mode.
  std::unique_ptr<NodeCore> core;
  std::unique_ptr<NodeService> service;
  std::unique_ptr<ClientRegistry> clients;
  std::unique_ptr<RequestMonitor> monitor;
};

class EmbeddedNode final : public Node {
 public:
  explicit EmbeddedNode(std::unique_ptr<EventLoop> loop);
  ~EmbeddedNode() override;

  // The destructor waits for the node's thread, and running calls use the whole object. So on the
  // thread of a node, this hands both the destructor and the deallocation to a detached thread.
  static void operator delete(EmbeddedNode* node, std::destroying_delete_t tag);
  // NOLINTNEXTLINE(misc-new-delete-overloads): the counterpart is the global operator new.
  static void operator delete(void* memory) { ::operator delete(memory); }

  // Called once, before any other method.
  Status Start(const NodeOptions& options, const MemoryPlan& plan, StoreCheckTime check_time,
               const RetentionCheck& retention_check);

  OperationId CreateOperationId() override;
  std::unique_ptr<PartWriter> CreatePartWriter(std::chrono::milliseconds timeout) override;
  void CommitAsync(Transaction transaction, Callback<Outcome> callback) override;
  void WaitForOperationAsync(OperationRequest request, Callback<Outcome> callback) override;
  void AbortOperationAsync(OperationRequest request, Callback<Outcome> callback) override;
  void ResolveAsync(PartRequest request, Callback<Part> callback) override;
  void ListPartsAsync(std::string namespace_name, ListOptions options,
                      std::chrono::milliseconds timeout, Callback<PartPage> callback) override;
  void ResolvePartsAsync(ResolveRequest request, Callback<ResolvedParts> callback) override;
  void ReadChangesAsync(ChangeRequest request, Callback<ChangePage> callback) override;
  void ListNamespacesAsync(ListOptions options, std::chrono::milliseconds timeout,
                           Callback<NamespacePage> callback) override;
  void OpenViewAsync(OpenViewRequest request, Callback<View> callback) override;
  void RenewViewAsync(ViewRequest request, Callback<View> callback) override;
  void ReleaseViewAsync(ViewRequest request, Callback<bool> callback) override;
  void GetPropertiesAsync(std::string namespace_name, std::chrono::milliseconds timeout,
                          Callback<VersionedProperties> callback) override;
  void ListViewsAsync(std::string namespace_name, std::chrono::milliseconds timeout,
                      Callback<ViewList> callback) override;
  void RestoreAsync(RestoreRequest request, Callback<RestoreReport> callback) override;
  void ReadAsync(const Part& part, std::vector<FileRange> ranges, std::chrono::milliseconds timeout,
                 Callback<std::vector<std::string>> callback) override;
  Result<std::vector<std::string>> Read(const Part& part, std::vector<FileRange> ranges,
                                        std::chrono::milliseconds timeout) override;
  void ReadPartsAsync(const std::vector<PartRanges>& parts, std::chrono::milliseconds timeout,
                      Callback<PartContents> callback) override;
  Result<PartContents> ReadParts(const std::vector<PartRanges>& parts,
                                 std::chrono::milliseconds timeout) override;
  Status ReadStream(const Part& part, const FileRange& range, const ByteSink& sink,
                    std::chrono::milliseconds timeout) override;
  Status StreamFiles(const Part& part, const std::vector<std::string>& paths,
                     const FilePieceSink& sink, std::chrono::milliseconds timeout) override;
  void GetStatusAsync(Callback<NodeStatus> callback) override;
  void GetMetricsAsync(Callback<std::string> callback) override;
  void ListMembersAsync(std::chrono::milliseconds timeout,
                        Callback<std::vector<MemberStatus>> callback) override;
  void GetCollectorStatusAsync(std::chrono::milliseconds timeout,
                               Callback<CollectorStatus> callback) override;

  // Runs the Task that `create_task(LibraryComponents&)` returns on the node's thread, and blocks
  // until it ends. The node must not be destroyed meanwhile.
  template <typename CreateTask>
  auto RunBlocking(CreateTask create_task)
      -> decltype(create_task(std::declval<LibraryComponents&>()).await_resume()) {
    DEED_RETURN_IF_ERROR(CheckThreadMayBlock());
    if (IsInherited()) {
      return MakeInheritedError();
    }
    return loop_->RunBlocking([&] { return create_task(*components_); });
  }

  ServerHost GetServerHost() { return {*loop_, service(), *components_->clients, monitor()}; }

 private:
  Task<Result<Outcome>> RunCommit(Transaction transaction);
  NodeService& service() { return *components_->service; }
  RequestMonitor& monitor() { return *components_->monitor; }
  bool IsInherited() const { return calls_->handle()->IsInherited(); }

  Task<Status> OpenComponents(NodeOptions options, MemoryPlan plan, StoreCheckTime check_time,
                              RetentionCheck retention_check, TimePoint deadline);
  Task<> CloseComponents();
  // Returns nullopt unless the calling thread may read, and the cache has every range.
  std::optional<PartContents> CopyCachedParts(std::span<const PartRanges> parts);
  // Streams `files` from `first_offset` of the first one.
  Status StreamToSink(const PartVersion& version, std::vector<FileInfo> files,
                      uint64_t first_offset, const FilePieceSink& sink,
                      std::chrono::milliseconds timeout);

  std::shared_ptr<CallRunner> calls_;
  std::unique_ptr<LibraryComponents> components_;
  std::unique_ptr<EventLoop> loop_;
};

}  // namespace deed
