#pragma once

#include <functional>
#include <memory>
#include <string>

#include "attempt/pool_access.h"
#include "data/reference_source.h"
#include "deed/node.h"
#include "format/control.pb.h"
#include "format/shards.pb.h"
#include "gc/collector.h"
#include "node/commit_options.h"
#include "node/node_tuning.h"
#include "peer/fair_queue.h"
#include "runtime/condition.h"
#include "runtime/peer_transport.h"
#include "runtime/task.h"

namespace deed {

class Caller;
class MemoryReservation;
struct EncodedTransaction;
struct NodeComponents;
struct ShardDrops;
namespace pb {
class DropFence;
class RequestReport;
}  // namespace pb
class RequestStatistics;
class RequestTrace;

// A node on injected interfaces and one thread. The methods are those of deed::Node. Destroying it
// without Close is a crash. Its Tasks and Holds must be destroyed before it.
class NodeCore {
 public:
  // `transport` is null in kReadOnly mode. `pool` and `transport` must outlive the node.
  NodeCore(PoolAccess& pool, PeerTransport* transport, pb::Pool settings,
           const NodeOptions& options, NodeTuning tuning = {});
  ~NodeCore();

  // In kServer mode, opens the node's log and seals those of earlier processes with its server id.
  Task<Status> Start(TimePoint deadline);

  // Starts to hand over the namespaces in the background, for a server that is about to drain its
  // clients. HandOverNamespaces must still follow.
  void StartLeaving();

  // Has other servers adopt this server's namespaces, and refuses theirs from now on. The node
  // still serves its callers. Whatever remains at `deadline` is taken over after Close.
  Task<> HandOverNamespaces(TimePoint deadline);

  // Stops serving, checkpoints and seals the log, so that peers take over without a timeout.
  Task<> Close(TimePoint deadline);

  // Thread-safe if the Runtime's wall clock and random generator are.
  OperationId CreateOperationId();

  // See AdmissionController::AdmitClientRequest.
  Task<Status> AdmitRequest(FlowKey key, TimePoint deadline, std::function<bool()> has_caller_left);

  // If `caller` is set, the operation is sent only while it waits (S92).
  // If it violates `drop_fence`, it is refused without a `mutation_index` (S101). `trace` may be
  // null.
  Task<Result<Outcome>> Commit(Transaction transaction, Caller* caller = nullptr,
                               const pb::DropFence* drop_fence = nullptr,
                               RequestTrace* trace = nullptr, CommitOptions options = {});
  Task<Result<Outcome>> WaitForOperation(OperationRequest request);
  Task<Result<Outcome>> AbortOperation(OperationRequest request);
  // The same, for a caller that certainly names the home. It searches no other namespace.
  Task<Result<Outcome>> AbortInHome(OperationRequest request);
  // See SubmittedUploads::IsCommitted.
  Task<Result<bool>> IsUploadCommitted(std::weak_ptr<StagedUpload> upload);
  // See routing/claims/id_claims.h.
  Task<Status> ClaimRestoreKey(OperationRequest request);
  // With `needs_reference`, a version is not found unless it is current, dropped or retained.
  Task<Result<Part>> Resolve(PartRequest request, bool needs_reference = false);
  // See BatchResolver::GuessPart. Fails with kNotFound if it has no guess.
  Task<Result<Part>> GuessPart(PartRequest request);
  // For `memory`, see BatchResolver::ResolveParts.
  Task<Result<ResolvedParts>> ResolveParts(ResolveRequest request,
                                           MemoryReservation* memory = nullptr);
  Task<Result<PartPage>> ListParts(std::string namespace_name, ListOptions options,
                                   TimePoint deadline);
  // The same, but returns nullopt instead of waiting for the replacement of a leader.
  Task<std::optional<Result<PartPage>>> TryListParts(std::string namespace_name,
                                                     ListOptions options, TimePoint deadline);
  // For `memory`, see ChangeReader::ReadChanges.
  Task<Result<ChangePage>> ReadChanges(ChangeRequest request, MemoryReservation* memory = nullptr);
  Task<Result<VersionedProperties>> GetProperties(std::string namespace_name, TimePoint deadline);
  Task<Result<NamespacePage>> ListNamespaces(ListOptions options, TimePoint deadline);

  // The result has no version if the namespace has never had properties.
  Task<Result<pb::Properties>> ReadStoredProperties(std::string namespace_name, TimePoint deadline);
  // See ViewClient::OpenView for `reader_principal`.
  Task<Result<View>> OpenView(OpenViewRequest request, std::string reader_principal = {});
  Task<Result<View>> RenewView(ViewRequest request);
  Task<Result<bool>> ReleaseView(ViewRequest request);
  Task<Result<ViewList>> ListViews(std::string namespace_name, TimePoint deadline);
  // See RevisionFinder.
  Task<Result<RestoreReport>> FindRestorePoint(RestoreRequest request);
  Task<Result<ShardDrops>> ReadDrops(std::string namespace_name, TimePoint deadline);
  // Returns true if a Clone can select this version: it is bound, dropped or retained (S67).
  Task<Result<bool>> HasReference(PartRequest request);

  Task<Result<std::vector<MemberStatus>>> ListMembers(TimePoint deadline);
  // See Fleet::SumRequestReports.
  Task<Result<pb::RequestReport>> SumRequestReports(TimePoint deadline);
  RequestStatistics& GetRequestStatistics();

  // Runs one more collector actor, besides the background actor of kServer mode.
  Task<Result<CollectorRunReport>> RunCollector(CollectorRunOptions options, TimePoint deadline);
  // See gc/erasure.h.
  Task<Result<CollectorRunReport>> EraseGarbage(std::optional<Duration> retention_override,
                                                TimePoint deadline, ErasureOptions options = {});

  // See EpochTracker::WaitForFinishedErasure. Only a node with a log polls for that.
  Task<> WaitForFinishedErasure();

  // Leaves `buffered_bytes` and `cached_bytes` zero.
  NodeStatus GetStatus() const;

  // A cheap form of NodeStatus::degraded_reason.
  bool IsDegraded() const;

  const NodeOptions& GetOptions() const;
  const pb::Pool& GetPoolSettings() const;
  std::chrono::milliseconds GetRetention() const;
  ReferenceSource& GetReferenceSource();

  // For the other parts of this layer; see node/node_components.h.
  NodeComponents& components() { return *components_; }

 private:
  // Returns the result of `task`, or cancels it and returns kUnavailable when the node closes.
  template <typename T>
  Task<Result<T>> RunUntilClosed(Task<Result<T>> task);

  Task<Result<Outcome>> SubmitAbort(OperationRequest request, bool is_home);
  // Admits and counts an operation or an abort. `submission` may change `id` while it runs.
  Task<Result<Outcome>> RunSubmission(Task<Result<Outcome>> submission, const OperationId& id,
                                      const std::string& home);
  // Fails unless the namespace is valid and the node may write.
  Status CheckWritable(const std::string& namespace_name) const;
  TimePoint GetDeadline(std::chrono::milliseconds timeout) const;

  std::unique_ptr<NodeComponents> components_;
  Future<bool> is_closed_;
};

}  // namespace deed
