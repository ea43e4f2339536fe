// The implementation of deed::Node: a NodeCore and its data paths on one EventLoop.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <utility>

#include "base/errors.h"
#include "data/extent_reader.h"
#include "data/uploader.h"
#include "deed/node.h"
#include "library/node_thread.h"
#include "library/staging_area.h"
#include "node/node_core.h"
#include "runtime/event_loop.h"

namespace deed {

// The objects that belong to the node's thread.
struct LibraryComponents {
  LibraryComponents(EventLoop& loop, std::unique_ptr<ObjectStore> object_store)
      : store(std::move(object_store)), pool{loop, *store}, reader(pool) {}

  std::unique_ptr<ObjectStore> store;
  PoolAccess pool;
  ExtentReader reader;
  std::unique_ptr<PeerTransport> transport;  // Null in kReadOnly mode.
  std::unique_ptr<NodeCore> core;
  std::unique_ptr<Uploader> uploader;
};

// Calls a Callback exactly once: with kUnavailable if it is destroyed without a result.
template <typename T>
class Completion {
 public:
  explicit Completion(Callback<T> callback) : callback_(std::move(callback)) {}
  Completion(Completion&& other) noexcept : callback_(std::exchange(other.callback_, nullptr)) {}
  Completion& operator=(Completion&&) = delete;
  ~Completion() {
    if (callback_) {
      Complete(MakeClosedError());
    }
  }

  void Complete(Result<T> result) {
    if (const Callback<T> callback = std::exchange(callback_, nullptr)) {
      callback(std::move(result));
    }
  }

 private:
  Callback<T> callback_;
};

class EmbeddedNode final : public Node {
 public:
  explicit EmbeddedNode(NodeMode mode) : mode_(mode) {}
  ~EmbeddedNode() override;

  // Called once, before any other method.
  Status Start(const NodeOptions& options);

  OperationId CreateOperationId() override;
  std::unique_ptr<PartWriter> CreatePartWriter(std::chrono::milliseconds timeout) override;
  void CommitAsync(Transaction transaction, Callback<Outcome> callback) override;
  void WaitForOperationAsync(OperationRequest request, Callback<Outcome> callback) override;
  void AbortOperationAsync(OperationRequest request, Callback<Outcome> callback) override;
  void ResolveAsync(PartRequest request, Callback<Part> callback) override;
  void ListPartsAsync(std::string namespace_name, ListOptions options,
                      std::chrono::milliseconds timeout, Callback<PartPage> callback) override;
  void ListNamespacesAsync(ListOptions options, std::chrono::milliseconds timeout,
                           Callback<NamespacePage> callback) override;
  void ReadAsync(const Part& part, std::vector<FileRange> ranges, std::chrono::milliseconds timeout,
                 Callback<std::vector<std::string>> callback) override;
  void GetStatusAsync(Callback<NodeStatus> callback) override;
  void ListMembersAsync(std::chrono::milliseconds timeout,
                        Callback<std::vector<MemberStatus>> callback) override;
  void GetCollectorStatusAsync(std::chrono::milliseconds timeout,
                               Callback<CollectorStatus> callback) override;

  // See library/upload_manifest.h.
  void GetManifestIdAsync(Upload upload, TimePoint deadline, Callback<std::string> callback);

  // Runs the Task that `create_task(LibraryComponents&)` returns on the node's thread, and blocks
  // until it ends. The node must not be destroyed meanwhile.
  template <typename CreateTask>
  auto RunBlocking(CreateTask create_task)
      -> decltype(create_task(std::declval<LibraryComponents&>()).await_resume()) {
    DEED_RETURN_IF_ERROR(CheckThreadMayBlock());
    return loop_.RunBlocking([&] { return create_task(*components_); });
  }

 private:
  // Calls `create_task(LibraryComponents&)` on the node's thread, and passes the result of its
  // Task<Result<T>> to `callback`. `create_task` lives as long as that Task. Shutdown cancels the
  // Task, unless T is Outcome: NodeCore::Close ends those calls with their operation ids.
  template <typename T, typename CreateTask>
  void StartCall(Callback<T> callback, CreateTask create_task) {
    Completion<T> completion(std::move(callback));
    if (is_closing_) {
      return;
    }
    loop_.Post(
        [this, completion = std::move(completion), create_task = std::move(create_task)]() mutable {
          if (!is_closing_) {
            TaskScope& scope = std::is_same_v<T, Outcome> ? operations_ : cancellable_calls_;
            scope.Spawn(RunCall(std::move(completion), std::move(create_task)));
          }
        });
  }

  template <typename T, typename CreateTask>
  Task<> RunCall(Completion<T> completion, CreateTask create_task) {
    Result<T> result = co_await create_task(*components_);
    completion.Complete(std::move(result));
  }

  Task<Status> OpenComponents(NodeOptions options, TimePoint deadline);
  Task<> CloseComponents();

  const NodeMode mode_;
  std::atomic<bool> is_closing_ = false;  // Set on the node's thread.
  std::shared_ptr<StagingArea> staging_area_;
  std::unique_ptr<LibraryComponents> components_;
  EventLoop loop_;
  // Empty by the time they are destroyed.
  TaskScope operations_{loop_};
  TaskScope cancellable_calls_{loop_};
};

}  // namespace deed
