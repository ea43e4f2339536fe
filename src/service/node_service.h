// The one interface through which the library, the HTTP API, the S3 gateway and the simulator use a
// node. See journal/one-event-loop.md.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "data/part_reader.h"
#include "deed/node.h"
#include "format/shards.pb.h"
#include "node/commit_options.h"
#include "peer/fair_queue.h"
#include "service/async_part_writer.h"
#include "service/part_cache.h"
#include "service/read_stream.h"
#include "service/restore.h"

namespace deed {

class Caller;
class DiskCache;
class RequestTrace;
namespace pb {
class RequestReport;
}

// What happens to an operation whose caller receives kUnresolved.
enum class UnresolvedPolicy : uint8_t {
  kKeep,  // The caller can retry, wait or abort with the id.
  kAbort,
};

struct ServiceOptions {
  NodeMode mode = NodeMode::kServer;
  uint64_t buffer_limit_bytes = 0;
  EncoderOptions encoder;
  BlockCacheOptions cache = {};
  uint64_t max_overdraft_bytes = UINT64_MAX;  // See MemoryBudget.
  uint64_t part_cache_bytes = PartCache::kDefaultMaxBytes;
};

// Adds the data paths and the memory budget to a NodeCore. The methods without a comment are those
// of deed::Node. Use it on the runtime's thread, unless a method states otherwise, and destroy its
// Tasks and streams first. Writers, uploads and reservations may outlive it.
class NodeService {
 public:
  // `pool`, `core` and `reader` must outlive the service. `handle` refers to the runtime of `pool`.
  NodeService(PoolAccess& pool, NodeCore& core, ExtentReader& reader,
              const std::shared_ptr<RuntimeHandle>& handle, const ServiceOptions& options);
  NodeService(const NodeService&) = delete;
  NodeService& operator=(const NodeService&) = delete;
  ~NodeService();

  Runtime& runtime() const { return pool_.runtime; }
  const WallClocks& clocks() const { return pool_.clocks; }
  TimePoint GetDeadline(std::chrono::milliseconds timeout) const;
  // For memory that depends on no remote client. Thread-safe.
  const std::shared_ptr<MemoryAccount>& account() const { return account_; }

  // See NodeCore::StartLeaving.
  void StartLeaving();

  // Fails the writers, and the commits that wait for unfinished transfers.
  void CloseWriters() { staging_area_->Close(); }

  // Makes reads and uploads use a disk cache in `directory`. Waits for its index until `deadline`.
  Task<> OpenDiskCache(std::string directory, uint64_t limit_bytes, TimePoint deadline);
  // Writes its queue, and unlocks its directory.
  Task<> CloseDiskCache(TimePoint deadline);

  // These two are thread-safe.
  OperationId CreateOperationId();
  AsyncPartWriter CreatePartWriter(std::shared_ptr<MemoryAccount> account) const;

  // A server calls this before it reads the body of a request. It waits while the node or the
  // namespace has a backlog. Fails with kOverloaded at `deadline`, or if `has_caller_left`.
  Task<Status> AdmitRequest(FlowKey key, TimePoint deadline, std::function<bool()> has_caller_left);

  // For a caller that cannot keep the uploads of `transaction` for another try. Waits for them
  // while they make progress within `transaction.timeout`, and returns the timeout that remains for
  // Commit.
  Task<Result<std::chrono::milliseconds>> WaitForUploads(const Transaction& transaction,
                                                         RequestTrace* trace = nullptr);
  Task<Result<Outcome>> Commit(Transaction transaction, RequestTrace* trace = nullptr);
  // S92. Sends the operation only while `caller` waits, and fails with kUnavailable when it leaves.
  // The operation is then aborted in the background, so a retry needs another id. `caller` may be
  // null.
  Task<Result<Outcome>> CommitForCaller(Transaction transaction, Caller* caller,
                                        UnresolvedPolicy policy, RequestTrace* trace = nullptr,
                                        CommitOptions options = {});
  Task<Result<Outcome>> WaitForOperation(OperationRequest request);
  Task<Result<Outcome>> AbortOperation(OperationRequest request);
  Task<Result<Outcome>> AbortInHome(OperationRequest request);
  Task<Result<bool>> IsUploadCommitted(std::weak_ptr<StagedUpload> upload);

  // The result is the caller's memory.
  Task<Result<Part>> Resolve(PartRequest request);
  // For a part that the node holds on behalf of a client. A large one counts toward the budget.
  Task<Result<SharedPart>> ResolveShared(PartRequest request,
                                         std::shared_ptr<MemoryAccount> account);
  // Returns a recent result of ResolveShared, or null.
  SharedPart FindCachedPart(const PartCache::Key& key, std::shared_ptr<MemoryAccount> account);
  // The same for the version that a name probably has; see PartCache::FindOnlyVersion.
  SharedPart GuessCurrentPart(const std::string& namespace_name, const std::string& name);

  // Asks for the version that a name probably has, and waits for no proof. Fails if there is no
  // guess, or if the node has no capacity for a read that may be useless.
  Task<Result<Part>> GuessPart(PartRequest request);

  // These resize `memory` to the result's size before they decode it.
  Task<Result<ResolvedParts>> ResolveParts(ResolveRequest request, MemoryReservation& memory);
  Task<Result<ChangePage>> ReadChanges(ChangeRequest request, MemoryReservation& memory);

  // These first resize `memory` to the largest possible page.
  Task<Result<PartPage>> ListParts(std::string namespace_name, ListOptions options,
                                   MemoryReservation& memory, TimePoint deadline);
  Task<Result<VersionedProperties>> GetProperties(std::string namespace_name, TimePoint deadline);
  Task<Result<NamespacePage>> ListNamespaces(ListOptions options, MemoryReservation& memory,
                                             TimePoint deadline);

  // The result has no version if the namespace has never had properties.
  Task<Result<pb::Properties>> ReadStoredProperties(std::string namespace_name, TimePoint deadline);
  // Returns false if only keys of the S3 gateway have changed the namespace since `revision`, which
  // was current at `time_ms` or later.
  Task<Result<bool>> MayHaveNativeChange(std::string namespace_name, std::string revision,
                                         uint64_t time_ms, TimePoint deadline);
  // See ViewClient::OpenView for `reader_principal`.
  Task<Result<View>> OpenViewForCaller(OpenViewRequest request, std::string reader_principal);
  Task<Result<View>> OpenView(OpenViewRequest request);
  Task<Result<View>> RenewView(ViewRequest request);
  Task<Result<bool>> ReleaseView(ViewRequest request);
  Task<Result<ViewList>> ListViews(std::string namespace_name, TimePoint deadline);
  // See RestoreParts.
  Task<Result<RestoreProgress>> Restore(RestoreRequest request, TimePoint stop_time,
                                        SourceAccess source_access = SourceAccess::kWrite);

  // The result is the caller's memory.
  Task<Result<std::vector<std::string>>> Read(PartVersion part, std::vector<FileRange> ranges,
                                              TimePoint deadline);
  // Returns the ranges of all parts in one list. It first resizes `memory` to their size.
  Task<Result<std::vector<std::string>>> ReadParts(std::vector<VersionRanges> parts,
                                                   MemoryReservation& memory, TimePoint deadline);
  // Returns nullopt unless the call is valid and the cache has every range. Thread-safe.
  std::optional<PartContents> CopyCachedParts(std::span<const PartRanges> parts) const;
  // `timeout` bounds the time without progress while a batch waits for memory or is transferred.
  std::unique_ptr<ReadStream> OpenReadStream(PartVersion part, ReadPlan plan,
                                             std::shared_ptr<MemoryAccount> account,
                                             std::chrono::milliseconds timeout);

  NodeStatus GetStatus() const;
  bool IsDegraded() const;
  std::chrono::milliseconds GetReceiptRetention() const;
  // Returns the least time for which the revision of a listing stays valid.
  std::chrono::milliseconds GetCollectorRetention() const;
  uint64_t GetPoolCreationTimeMs() const;
  Task<Result<std::vector<MemberStatus>>> ListMembers(TimePoint deadline);
  Task<Result<pb::RequestReport>> SumRequestReports(TimePoint deadline);
  Task<Result<CollectorStatus>> GetCollectorStatus(TimePoint deadline);

 private:
  // Reads the files of `part`, and stages them again.
  Task<Result<Upload>> StageCopy(const Part& part, std::chrono::milliseconds timeout);
  Task<Status> ReservePage(const ListOptions& options, MemoryReservation& memory,
                           TimePoint deadline) const;
  Task<> AbortAbandonedOperation(OperationRequest request);
  PartResolver CreateResolver();
  Task<> ExpireBlocksAfterErasures();
  // The caller has reserved the memory.
  Task<Result<std::vector<std::string>>> ReadReserved(PartVersion part,
                                                      std::vector<FileRange> ranges,
                                                      TimePoint deadline);

  PoolAccess& pool_;
  NodeCore& core_;
  ExtentReader& reader_;
  const NodeMode mode_;
  const std::shared_ptr<RuntimeHandle> handle_;
  const std::shared_ptr<MemoryAccount> account_;
  Uploader uploader_;
  const std::shared_ptr<StagingArea> staging_area_;
  PartCache parts_;
  size_t total_window_size_ = 0;
  std::shared_ptr<BlockCache> blocks_;     // Null if the cache is disabled.
  std::unique_ptr<DiskCache> disk_cache_;  // Likewise.
  TaskScope cache_tasks_{pool_.runtime};
  TaskScope abort_tasks_{pool_.runtime};
};

}  // namespace deed
