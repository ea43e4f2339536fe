// The entry point of the library: a node embedded in the calling process.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "deed/changes.h"
#include "deed/collector_status.h"
#include "deed/member_status.h"
#include "deed/operation_id.h"
#include "deed/options.h"
#include "deed/part.h"
#include "deed/part_writer.h"
#include "deed/resolves.h"
#include "deed/status.h"
#include "deed/transaction.h"
#include "deed/view.h"

namespace deed {

struct PartRequest {
  std::string namespace_name;
  std::string name;
  // Selects this version, even if it was replaced. Default: the current version.
  std::optional<std::string> version = {};
  std::chrono::milliseconds timeout = kDefaultTimeout;
  // The revision of a listing or a view: selects the version of that instant. Excludes `version`.
  std::string revision = {};
  // An Outcome::revision, or any other revision of the namespace. The answer is then from that
  // revision or a later one, need not be current, and usually takes no store request.
  std::string min_revision = {};
};

struct OperationRequest {
  std::string home_namespace;
  OperationId operation_id;
  std::chrono::milliseconds timeout = kDefaultTimeout;
  // See Transaction::min_try_time_ms. An abort of a derived id needs it, unless `operation_id`
  // carries it or is that of the first try. A wait ignores it.
  std::optional<uint64_t> min_try_time_ms = {};
  // From GetFirstName or Outcome::first_name. Without it, the answer for an id that was reused may
  // be the outcome of the other operation. With it, that is a kOperationIdReused error.
  std::optional<std::string> first_name = {};
};

// A rate to which a node limits itself because the store answers SlowDown.
struct StoreLimit {
  std::string kind;  // "reads", "writes" or "deletes".
  double requests_per_second =
      0;  // A deleted key counts as one request, and a large write as less.
  // "fair_share", or "minimum" if the store throttles more than that share would explain.
  std::string reason;
};

// What limits the rate of a node's requests, if anything does.
struct AdmissionStatus {
  // Empty without a limit. "cpu": the node's thread. "log": the unproven bytes of its log.
  // "leader": the credits from another node.
  std::string reason = {};
  uint64_t requests_per_second =
      0;                        // The limit: what the node executes or forwards. 0 without one.
  uint64_t queue_delay_ms = 0;  // The time for which requests wait for the node's thread.
  uint64_t queued_request_count = 0;  // Those that wait for the thread or for credits.
};

// The share of a namespace that one node leads.
struct NamespaceUsage {
  uint64_t part_count = 0;
  uint64_t dropped_part_count = 0;  // Those that a drop has not released yet.
  uint64_t size_bytes = 0;          // Of the files of both kinds, before deduplication.
};

struct NodeStatus {
  std::string server_id;
  std::string pool_id;
  std::string log_id;  // Empty while the node has no open log.
  std::string peer_address;
  uint64_t epoch = 0;
  std::vector<std::string> led_namespaces;
  uint64_t pending_operation_count = 0;
  uint64_t oldest_pending_operation_age_ms = 0;
  // The segments whose authorship is not proven yet, even if their callers have timed out.
  uint64_t unresolved_segment_count = 0;
  uint64_t oldest_unresolved_segment_age_ms = 0;
  uint64_t buffered_bytes = 0;  // The part of NodeOptions::buffer_limit_bytes that is in use.
  // Event counts since the node opened, such as "attempt.committed_by_read_back".
  std::map<std::string, uint64_t> counters;
  // Not empty once the node has found that its pool or its store is unsafe. It then acknowledges,
  // answers and deletes nothing.
  std::string stop_reason = {};
  // Not empty while the node is far slower than its peers. It then leads no namespace, and callers
  // that have another node should use that one.
  std::string degraded_reason = {};
  std::vector<StoreLimit> store_limits = {};
  std::string store_error = {};  // Not empty while a store request keeps failing.
  AdmissionStatus admission = {};
  uint64_t cached_bytes = 0;  // The part of NodeOptions::cache_limit_bytes that is in use.
  // True if the store has denied the node's newest read or its newest write.
  bool is_store_access_denied = false;
  std::map<std::string, NamespaceUsage> usage_by_namespace = {};
  // The limits that are in effect; see NodeOptions::memory_limit_bytes.
  uint64_t memory_limit_bytes = 0;
  uint64_t buffer_limit_bytes = 0;
  uint64_t cache_limit_bytes = 0;
  uint64_t catalog_limit_bytes = 0;
};

// Receives consecutive pieces of a file. An error stops the read and becomes its result.
using ByteSink = std::function<Status(std::string_view)>;
// The same for several files. The range has the path, offset and length of the piece.
using FilePieceSink = std::function<Status(const FileRange&, std::string_view)>;

// All methods are thread-safe. Each asynchronous method has a blocking counterpart. In a child
// process that fork() created after Open, every call fails with kInvalidArgument.
class Node {
 public:
  // Opens the pool. Unless the mode is kReadOnly, creates a missing pool after a probe has shown
  // that the store enforces conditional writes.
  static Result<std::unique_ptr<Node>> Open(const NodeOptions& options);

  // Hands the node's namespaces to other servers and seals its log, within a bounded time.
  // Mutations that are still pending then complete as kUnresolved, and pending reads with
  // kUnavailable.
  virtual ~Node() = default;

  // Returns a plain id. Prefer the aligned ids of the overloads; see OperationId::AlignWith.
  virtual OperationId CreateOperationId() = 0;
  OperationId CreateOperationId(std::string_view home_namespace, std::string_view first_name);
  OperationId CreateOperationId(const std::vector<Mutation>& mutations);

  // `timeout` bounds each wait of the writer for buffer space.
  virtual std::unique_ptr<PartWriter> CreatePartWriter(
      std::chrono::milliseconds timeout = kDefaultTimeout) = 0;

  // An error means that the request itself is wrong and that this call changed nothing. Every
  // failure of the store or a peer is a kUnresolved outcome.
  virtual void CommitAsync(Transaction transaction, Callback<Outcome> callback) = 0;
  Result<Outcome> Commit(Transaction transaction);

  // Waits for the outcome of an operation that was submitted on any node.
  virtual void WaitForOperationAsync(OperationRequest request, Callback<Outcome> callback) = 0;
  Result<Outcome> WaitForOperation(OperationRequest request);

  // Refuses the operation unless it has an outcome, and returns its final outcome.
  virtual void AbortOperationAsync(OperationRequest request, Callback<Outcome> callback) = 0;
  Result<Outcome> AbortOperation(OperationRequest request);

  // Linearizable unless it has a `min_revision`. kNotFound is proven absence; kExpired is a version
  // that is no longer retained.
  virtual void ResolveAsync(PartRequest request, Callback<Part> callback) = 0;
  Result<Part> Resolve(PartRequest request);

  // Like a Resolve of each name, with one request to a leader for 256 of them. The results need not
  // be of one instant; for that, pass the revision of a listing. Any error fails the call.
  virtual void ResolvePartsAsync(ResolveRequest request, Callback<ResolvedParts> callback) = 0;
  Result<ResolvedParts> ResolveParts(ResolveRequest request);

  // Linearizable unless it has a `min_revision`.
  virtual void ListPartsAsync(std::string namespace_name, ListOptions options,
                              std::chrono::milliseconds timeout, Callback<PartPage> callback) = 0;
  Result<PartPage> ListParts(std::string namespace_name, ListOptions options = {},
                             std::chrono::milliseconds timeout = kDefaultTimeout);

  // Returns the next transactions after a revision, and waits for the first. After kExpired, list
  // the parts again, and continue from the revision of that listing.
  virtual void ReadChangesAsync(ChangeRequest request, Callback<ChangePage> callback) = 0;
  Result<ChangePage> ReadChanges(ChangeRequest request);

  // Linearizable. kNotFound proves that the namespace has no properties, or is deleted.
  virtual void GetPropertiesAsync(std::string namespace_name, std::chrono::milliseconds timeout,
                                  Callback<VersionedProperties> callback) = 0;
  Result<VersionedProperties> GetProperties(std::string namespace_name,
                                            std::chrono::milliseconds timeout = kDefaultTimeout);

  // Lists every namespace that was ever written and is not deleted, including the empty ones.
  virtual void ListNamespacesAsync(ListOptions options, std::chrono::milliseconds timeout,
                                   Callback<NamespacePage> callback) = 0;
  Result<NamespacePage> ListNamespaces(ListOptions options = {},
                                       std::chrono::milliseconds timeout = kDefaultTimeout);

  // Keeps the current revision of a namespace listable, and its versions readable, until the view
  // is released, expires or is erased. Linearizable. It takes one write for each shard, whatever
  // the size of the namespace.
  virtual void OpenViewAsync(OpenViewRequest request, Callback<View> callback) = 0;
  Result<View> OpenView(OpenViewRequest request);

  // Restarts the lease. Fails with kExpired if the view has ended.
  virtual void RenewViewAsync(ViewRequest request, Callback<View> callback) = 0;
  Result<View> RenewView(ViewRequest request);

  // Returns false if the view had ended already.
  virtual void ReleaseViewAsync(ViewRequest request, Callback<bool> callback) = 0;
  Result<bool> ReleaseView(ViewRequest request);

  virtual void ListViewsAsync(std::string namespace_name, std::chrono::milliseconds timeout,
                              Callback<ViewList> callback) = 0;
  Result<ViewList> ListViews(std::string namespace_name,
                             std::chrono::milliseconds timeout = kDefaultTimeout);

  // Fails with kExpired if the state is no longer retained, and with kNotFound for an unknown
  // operation.
  virtual void RestoreAsync(RestoreRequest request, Callback<RestoreReport> callback) = 0;
  Result<RestoreReport> Restore(RestoreRequest request);

  // Returns the verified bytes of each range. Adjacent ranges share store requests. Fails with
  // kNotFound for a path that the part lacks, and with kExpired after the retention period.
  // The blocking method copies wholly cached ranges on the calling thread.
  virtual void ReadAsync(const Part& part, std::vector<FileRange> ranges,
                         std::chrono::milliseconds timeout,
                         Callback<std::vector<std::string>> callback) = 0;
  virtual Result<std::vector<std::string>> Read(
      const Part& part, std::vector<FileRange> ranges,
      std::chrono::milliseconds timeout = kDefaultTimeout) = 0;

  // Like Read for many parts, of any namespaces. Ranges in one stored object share requests, so
  // small parts take far fewer than one each. An error of any part fails the call.
  virtual void ReadPartsAsync(const std::vector<PartRanges>& parts,
                              std::chrono::milliseconds timeout,
                              Callback<PartContents> callback) = 0;
  virtual Result<PartContents> ReadParts(const std::vector<PartRanges>& parts,
                                         std::chrono::milliseconds timeout = kDefaultTimeout) = 0;

  // Streams a range of any size to `sink` on the calling thread, with bounded read-ahead.
  // `timeout` bounds each piece.
  virtual Status ReadStream(const Part& part, const FileRange& range, const ByteSink& sink,
                            std::chrono::milliseconds timeout = kDefaultTimeout) = 0;

  // Like ReadStream for the whole files at `paths`, in that order, and reads ahead across them.
  // Each file starts with a piece at offset 0, which is empty for an empty file.
  virtual Status StreamFiles(const Part& part, const std::vector<std::string>& paths,
                             const FilePieceSink& sink,
                             std::chrono::milliseconds timeout = kDefaultTimeout) = 0;

  virtual void GetStatusAsync(Callback<NodeStatus> callback) = 0;
  Result<NodeStatus> GetStatus();

  // Returns the metrics of docs/operations.md in the text format of Prometheus. It omits those of
  // the collector if the store does not answer within 2 s.
  virtual void GetMetricsAsync(Callback<std::string> callback) = 0;
  Result<std::string> GetMetrics();

  // Reads the registered logs from the store, and asks their writers. Sorted by server id.
  virtual void ListMembersAsync(std::chrono::milliseconds timeout,
                                Callback<std::vector<MemberStatus>> callback) = 0;
  Result<std::vector<MemberStatus>> ListMembers(
      std::chrono::milliseconds timeout = kDefaultTimeout);

  // Reads the state of the pool's collector from the store.
  virtual void GetCollectorStatusAsync(std::chrono::milliseconds timeout,
                                       Callback<CollectorStatus> callback) = 0;
  Result<CollectorStatus> GetCollectorStatus(std::chrono::milliseconds timeout = kDefaultTimeout);
};

// Checks that the store enforces create-if-absent and overwrite-if-version-matches, also when
// writers race. Fails with kMisconfigured, naming the failed check, if it does not. Returns a
// description of each check that passed.
Result<std::vector<std::string>> ProbeStore(const StoreOptions& options,
                                            std::chrono::milliseconds timeout = kDefaultTimeout);

}  // namespace deed
