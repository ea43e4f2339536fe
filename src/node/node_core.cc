#include "node/node_core.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "attempt/store_controller.h"
#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/properties.h"
#include "catalog/queries.h"
#include "deed/limits.h"
#include "feed/version_finder.h"
#include "format/shard_name.h"
#include "gc/erasure.h"
#include "leader/part_expirer.h"
#include "node/deleted_namespaces.h"
#include "node/node_components.h"
#include "placement/expiry_handover.h"
#include "placement/fleet.h"
#include "pool/namespace_listing.h"
#include "pool/old_logs.h"
#include "pool/pool_upgrade.h"
#include "repack/repacker.h"
#include "routing/claims/id_claims.h"
#include "routing/outcomes/outcome_decoding.h"
#include "routing/writes/upload_digests.h"
#include "runtime/combinators.h"
#include "runtime/timeout.h"
#include "unload/unloader.h"
#include "unload/waker.h"

namespace deed {
namespace {

constexpr uint64_t kMaxPendingOperationCount = 65'536;
constexpr size_t kMaxWakesInFlight = 32;
constexpr Duration kEarlyHandoverTimeout = 10s;
// Even a wait with a timeout of zero gets one lookup.
constexpr std::chrono::milliseconds kMinLookupTimeout = 2s;

Task<Result<size_t>> WakeRetainingShards(NodeComponents& node, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<ShardId> shards,
                           co_await ListRetainingShards(node.pool, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      node.runtime, shards.size(), kMaxWakesInFlight,
      [&](size_t index) { return node.views.WakeShard(shards[index], deadline); }));
  co_return shards.size();
}

// `has_instant` is set if another option of the call selects a revision.
Result<MinPositions> DecodeMinRevision(const NodeComponents& node,
                                       const std::string& namespace_name,
                                       const std::string& min_revision, bool has_instant) {
  if (min_revision.empty()) {
    return MinPositions();
  }
  if (has_instant) {
    return MakeError(StatusCode::kInvalidArgument, "min_revision excludes revision and page_token");
  }
  return TokenCodec(node.settings.pool_id(), namespace_name).DecodeMinRevision(min_revision);
}

Task<Result<PartPage>> ListAtMinRevision(NodeComponents& node, std::string namespace_name,
                                         ListOptions options, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(
      MinPositions bounds,
      DecodeMinRevision(node, namespace_name, options.min_revision,
                        !options.revision.empty() || !options.page_token.empty()));
  DEED_CO_ASSIGN_OR_RETURN(
      const std::optional<pb::ShardPosition> position,
      co_await node.resolver.FindPosition(namespace_name, std::move(bounds), deadline));
  if (position) {
    pb::RevisionToken revision;
    *revision.add_shards()->mutable_position() = *position;
    ListOptions at_position = options;
    at_position.revision =
        TokenCodec(node.settings.pool_id(), namespace_name).EncodeRevision(revision);
    Result<PartPage> page =
        co_await node.follower_lister.ListPage(namespace_name, std::move(at_position), deadline);
    if (page.code() != StatusCode::kExpired) {  // A deposed leader may have stated an old position.
      co_return page;
    }
  }
  co_return co_await node.follower_lister.ListPage(namespace_name, std::move(options), deadline);
}

Task<Result<ResolvedParts>> ResolveAtRevision(NodeComponents& node, ResolveRequest request,
                                              TimePoint deadline, MemoryReservation* memory) {
  DEED_CO_ASSIGN_OR_RETURN(
      const auto versions,
      co_await FindVersions(node.runtime, node.follower_lister, request, deadline));
  ResolveRequest present{request.namespace_name, {}, request.timeout};
  std::vector<size_t> indexes;
  for (size_t index = 0; index < versions.size(); ++index) {
    if (versions[index]) {
      present.parts.push_back({request.parts[index].name, versions[index]});
      indexes.push_back(index);
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(
      ResolvedParts found,
      co_await node.resolver.ResolveParts(std::move(present), /*bounds=*/{}, deadline, memory));
  ResolvedParts parts(versions.size());
  for (size_t index = 0; index < found.size(); ++index) {
    parts[indexes[index]] = std::move(found[index]);
  }
  co_return parts;
}

NodeTuning ApplyOptionsToTuning(const NodeOptions& options, NodeTuning tuning) {
  CatalogTuning& catalog = tuning.leader.catalog;
  catalog.flush_bytes = std::min<size_t>(catalog.flush_bytes, options.catalog_limit_bytes / 8);
  catalog.max_resident_bytes =
      std::min<size_t>(catalog.max_resident_bytes, options.catalog_limit_bytes / 4);
  catalog.cache_bytes = std::min<size_t>(catalog.cache_bytes, options.catalog_limit_bytes / 4 * 3);
  tuning.leader.log.uses_commit_witness = options.uses_commit_witness;
  tuning.placement.max_state_bytes = options.buffer_limit_bytes / 2;
  return tuning;
}

Status ValidateNamespace(const std::string& name) {
  return ValidateName("namespace", name, kMaxNamespaceBytes);
}

Status ValidateSelector(const PartSelector& selector) {
  DEED_RETURN_IF_ERROR(ValidateName("name", selector.name, kMaxPartNameBytes));
  return selector.version ? ValidateName("version", *selector.version, kMaxVersionBytes) : Status();
}

Status ValidateListOptions(const ListOptions& options) {
  if (options.limit == 0 || options.limit > kMaxListLimit) {
    return MakeError(StatusCode::kInvalidArgument, "limit is {}; it must be 1 to {}", options.limit,
                     kMaxListLimit);
  }
  return {};
}

Task<Status> CheckConfiguredPeriods(NodeComponents& node, TimePoint deadline) {
  const InitialPeriods periods(node.options.collector);
  if (node.options.mode == NodeMode::kReadOnly || !periods.IsAnyConfigured()) {
    co_return Status();
  }
  if (node.epochs.polled_state() == nullptr) {
    if (const Status status = co_await node.epochs.Refresh(deadline); !status.ok()) {
      co_return IgnoreDamage(node.pool, status);  // A repair needs a node.
    }
  }
  co_return periods.CheckConfiguration(*node.epochs.polled_state());
}

Task<LogId> FindOldLog(NodeComponents& node, TimePoint deadline, std::string address) {
  PeerRequest request;
  request.message.set_describe_node(true);
  const Result<pb::Reply> reply = co_await node.peers.Call(std::move(address), request, deadline);
  const bool is_old = reply.ok() && !node.verifier.CheckVersion(reply->callee()).ok();
  co_return LogId{is_old ? reply->report().log_id() : 0};
}

Status ValidateOperationRequest(const OperationRequest& request) {
  DEED_RETURN_IF_ERROR(ValidateNamespace(request.home_namespace));
  const std::string first_name = request.first_name.value_or("");
  return first_name.empty() ? Status() : ValidateName("first_name", first_name, kMaxPartNameBytes);
}

// Only an unresolved outcome is followed by a wait or an abort.
Result<Outcome> AddFirstName(Result<Outcome> outcome, std::optional<std::string> first_name) {
  if (outcome.ok() && outcome->kind == OutcomeKind::kUnresolved) {
    outcome->first_name = std::move(first_name);
  }
  return outcome;
}

}  // namespace

NodeCore::NodeCore(PoolAccess& pool, PeerTransport* transport, pb::Pool settings,
                   const NodeOptions& options, NodeTuning tuning)
    : components_(new NodeComponents{pool, transport, std::move(settings), options,
                                     ApplyOptionsToTuning(options, tuning)}) {
  components_->peer_service.SetFollowHandler(
      [this](const pb::Request& request, TimePoint deadline) {
        return request.has_follow() ? components_->streams.ServeFollow(request, deadline)
                                    : components_->cuts.ServeFindCut(request, deadline);
      });
  if (transport != nullptr) {
    transport->SetHandler(
        [this](Cord request) { return components_->peer_service.ServePeer(std::move(request)); });
  }
}

NodeCore::~NodeCore() {
  if (components_->transport != nullptr) {
    components_->transport->SetHandler(nullptr);
  }
}

Task<Status> NodeCore::Start(TimePoint deadline) {
  const NodeOptions& options = components_->options;
  if (options.mode != NodeMode::kReadOnly) {
    DEED_CO_RETURN_IF_ERROR(ValidateName("server id", options.server_id, kMaxServerIdBytes));
    components_->receipt_maintainer.Start();
    components_->own_log.StartCatalogMaintenance(components_->references);
    components_->intent_resolver.Start();
  }
  if (!options.zone.empty()) {
    DEED_CO_RETURN_IF_ERROR(ValidateName("zone", options.zone, kMaxServerIdBytes));
  }
  if (options.mode != NodeMode::kReadOnly && !components_->pool.guard->is_upgraded()) {
    const TimePoint start_time = components_->runtime.GetTime();
    const Status status = co_await UpgradePool(
        components_->pool, components_->settings, options.mode,
        std::bind_front(FindOldLog, std::ref(*components_), deadline), deadline);
    if (!status.ok()) {
      co_return AddContext(status, "cannot upgrade the pool");
    }
    // The upgrade has a timeout for each step, so its duration does not count.
    deadline = components_->runtime.GetTime() +
               std::min<Duration>(deadline - start_time, ClampTimeout(options.open_timeout));
  }
  if (options.mode != NodeMode::kReadOnly) {
    components_->store_monitor.Spawn(
        MonitorStoreSafety(components_->pool, components_->tuning.store_monitor));
  }
  if (options.mode == NodeMode::kServer) {
    DEED_CO_RETURN_IF_ERROR((co_await components_->own_log.WaitForSession(deadline)).status());
  }
  DEED_CO_RETURN_IF_ERROR(co_await CheckConfiguredPeriods(*components_, deadline));
  if (options.mode == NodeMode::kServer) {
    co_await components_->placement_service.Start();
    components_->resharding.Spawn(components_->cut_publisher.Run());
  }
  if (options.mode == NodeMode::kServer && options.collector.is_enabled) {
    components_->collector = components_->CreateCollector();
    components_->collector->Start();
  }
  if (options.mode != NodeMode::kReadOnly) {
    NodeComponents& node = *components_;
    node.resharding.Spawn(node.resharder.Run());
    node.resharding.Spawn(ExpireParts(node.pool, node.own_log));
    if (options.mode != NodeMode::kServer) {
      node.resharding.Spawn(HandOverExpiringShards(node.pool, node.settings.member_shard_count(),
                                                   node.identity, node.own_log, node.peers));
    }
    RepackTuning tuning = node.tuning.repack;
    tuning.saves_space = node.collector != nullptr;
    node.repacker.Spawn(RunRepacker(node.pool, tuning, options.collector, node.own_log, node.epochs,
                                    node.holds, node.references));
    node.repacker.Spawn(node.submitter.submitted_uploads().Run());
    node.unloader.Spawn(
        RunUnloader({node.pool, node.settings, node.own_log, node.epochs, node.holds,
                     node.references, node.receipt_maintainer, node.woken_shards},
                    node.tuning.unload, tuning));
    if (options.mode == NodeMode::kServer) {
      node.unloader.Spawn(
          RunWaker(node.pool, node.collector_host, node.settings.receipt_retention_ms()));
    }
  }
  co_return Status();
}

void NodeCore::StartLeaving() {
  NodeComponents& node = *components_;
  if (node.options.mode == NodeMode::kServer && !node.placement.is_leaving()) {
    node.collector = nullptr;
    node.placement.StartLeaving();
    node.placement_service.early_handover.Spawn(
        node.placement_service.balancer.Evacuate(node.runtime.GetTime() + kEarlyHandoverTimeout));
  }
}

Task<> NodeCore::HandOverNamespaces(TimePoint deadline) {
  components_->collector = nullptr;  // It would adopt namespaces.
  components_->unloader.CancelAll();
  components_->resharding.CancelAll();
  components_->placement.StartLeaving();
  if (components_->options.mode == NodeMode::kServer) {
    co_await components_->placement_service.early_handover.Join(0, deadline);
    co_await components_->placement_service.balancer.Evacuate(deadline);
  }
}

std::chrono::milliseconds NodeCore::GetRetention() const {
  return components_->retention.GetRetention();
}

Task<Result<ShardDrops>> NodeCore::ReadDrops(std::string namespace_name, TimePoint deadline) {
  return RunUntilClosed(components_->revisions.ReadDrops(std::move(namespace_name), deadline));
}

Task<Result<bool>> NodeCore::HasReference(PartRequest request) {
  DEED_CO_ASSIGN_OR_RETURN(
      const PartPointer part,
      co_await RunUntilClosed(components_->sharded_reader.ResolveReferenced(
          request.namespace_name, request.name, request.version, GetDeadline(request.timeout))));
  co_return part != nullptr;
}

Task<Result<std::vector<MemberStatus>>> NodeCore::ListMembers(TimePoint deadline) {
  co_return co_await RunUntilClosed(components_->fleet.DescribeMembers(deadline));
}

Task<Result<pb::RequestReport>> NodeCore::SumRequestReports(TimePoint deadline) {
  co_return co_await RunUntilClosed(components_->fleet.SumRequestReports(deadline));
}

RequestStatistics& NodeCore::GetRequestStatistics() { return components_->request_statistics; }

Task<> NodeCore::Close(TimePoint deadline) {
  components_->collector = nullptr;
  components_->placement.StartLeaving();
  components_->placement_service.tasks.CancelAll();
  components_->placement_service.early_handover.CancelAll();
  components_->repacker.CancelAll();
  components_->unloader.CancelAll();
  components_->resharding.CancelAll();
  const TimePoint now = components_->runtime.GetTime();
  co_await components_->intent_resolver.Finish(now + (deadline - now) / 4);
  co_await StartPendingTtls(components_->own_log, now + (deadline - now) / 2);
  if (NodeComponents& node = *components_; node.identity.mode == NodeMode::kTransient) {
    co_await HandOverShardsWithTtls(node.pool, node.settings.member_shard_count(), node.identity,
                                    node.own_log, node.peers, now + (deadline - now) / 2);
  }

  co_await components_->receipt_maintainer.Finish(deadline);
  components_->store_monitor.CancelAll();
  TaskScope cleanup(components_->runtime);
  cleanup.Spawn(components_->conditions.DeleteKey(deadline));
  co_await components_->own_log.Close(deadline);
  co_await cleanup.Join();
  components_->followers.Stop();
  components_->resolver.Stop();
  components_->streams.Stop();
  is_closed_.Set(true);
}

OperationId NodeCore::CreateOperationId() { return components_->submitter.CreateOperationId(); }

Task<Status> NodeCore::AdmitRequest(FlowKey key, TimePoint deadline,
                                    std::function<bool()> has_caller_left) {
  return components_->admission.AdmitClientRequest(std::move(key), deadline,
                                                   std::move(has_caller_left));
}

Task<Result<Outcome>> NodeCore::Commit(Transaction transaction, Caller* caller,
                                       const pb::DropFence* drop_fence, RequestTrace* trace,
                                       CommitOptions options) {
  DEED_CO_ASSIGN_OR_RETURN(EncodedTransaction encoded, EncodeTransaction(transaction.mutations));
  encoded.caller = caller;
  encoded.trace = trace;
  encoded.operation.set_clears_clone_ttls(options.clears_clone_ttls);
  encoded.operation.set_requires_undeleted_sources(options.requires_undeleted_sources);
  encoded.operation.set_kept_attribute_key(options.kept_attribute_key);
  SetUploadIdDigests(options.upload_ids, encoded.operation);
  if (!transaction.principal.empty()) {
    DEED_CO_RETURN_IF_ERROR(ValidateName("principal", transaction.principal, kMaxPrincipalBytes));
    encoded.operation.set_principal(std::move(transaction.principal));
  }
  if (trace != nullptr && trace->namespace_name.empty()) {
    trace->namespace_name = encoded.home;
  }
  if (drop_fence != nullptr) {
    *encoded.operation.mutable_drop_fence() = *drop_fence;
  }
  transaction.mutations = std::vector<Mutation>();  // Frees them while they are in the CPU's cache.
  if (transaction.min_try_time_ms) {
    encoded.operation.set_min_try_time_ms(*transaction.min_try_time_ms);
  }
  const std::optional<OperationId>& given_id = transaction.operation_id;
  OperationId id = given_id ? *given_id : CreateOperationId();
  const std::string home = encoded.home;
  std::string first_name(FindFirstName(encoded.operation, home));
  co_return AddFirstName(
      co_await RunSubmission(components_->submitter.Submit(std::move(encoded), id, !given_id,
                                                           GetDeadline(transaction.timeout)),
                             id, home),
      std::move(first_name));
}

Task<Result<Outcome>> NodeCore::WaitForOperation(OperationRequest request) {
  DEED_CO_RETURN_IF_ERROR(ValidateOperationRequest(request));
  Result<Outcome> outcome = co_await RunUntilClosed(components_->outcome_client.WaitForOutcome(
      request, GetDeadline(request.timeout),
      GetDeadline(std::max(request.timeout, kMinLookupTimeout))));
  if (!outcome.ok() && outcome.code() != StatusCode::kInvalidArgument &&
      outcome.code() != StatusCode::kOperationIdReused) {
    outcome = MakeUnresolvedOutcome(request.operation_id, request.home_namespace, outcome.status());
  }
  co_return AddFirstName(std::move(outcome), std::move(request.first_name));
}

Task<Result<Outcome>> NodeCore::AbortOperation(OperationRequest request) {
  return SubmitAbort(std::move(request), /*is_home=*/false);
}

Task<Result<Outcome>> NodeCore::AbortInHome(OperationRequest request) {
  return SubmitAbort(std::move(request), /*is_home=*/true);
}

Task<Result<Outcome>> NodeCore::SubmitAbort(OperationRequest request, bool is_home) {
  DEED_CO_RETURN_IF_ERROR(ValidateOperationRequest(request));
  Result<Outcome> outcome = co_await RunSubmission(
      components_->outcome_client.AbortOperation(request, is_home, GetDeadline(request.timeout)),
      request.operation_id, request.home_namespace);
  co_return AddFirstName(std::move(outcome), std::move(request.first_name));
}

Task<Result<bool>> NodeCore::IsUploadCommitted(std::weak_ptr<StagedUpload> upload) {
  return RunUntilClosed(components_->submitter.submitted_uploads().IsCommitted(std::move(upload)));
}

Task<Status> NodeCore::ClaimRestoreKey(OperationRequest request) {
  DEED_CO_RETURN_IF_ERROR(CheckWritable(request.home_namespace));
  NodeComponents& node = *components_;
  const auto claim = [&]() -> Task<Result<bool>> {
    DEED_CO_RETURN_IF_ERROR(co_await deed::ClaimRestoreKey(
        {node.runtime, node.shard_maps, node.sender, node.sharded_reader}, request.home_namespace,
        request.operation_id, GetDeadline(request.timeout)));
    co_return true;
  };
  co_return (co_await RunUntilClosed(claim())).status();
}

Task<Result<Part>> NodeCore::Resolve(PartRequest request, bool needs_reference) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(request.namespace_name));
  PartSelector selector{request.name, request.version};
  DEED_CO_RETURN_IF_ERROR(ValidateSelector(selector));
  DEED_CO_ASSIGN_OR_RETURN(MinPositions bounds,
                           DecodeMinRevision(*components_, request.namespace_name,
                                             request.min_revision, !request.revision.empty()));
  const TimePoint deadline = GetDeadline(request.timeout);
  if (!request.revision.empty()) {
    const ResolveRequest query{
        request.namespace_name, {selector}, request.timeout, request.revision};
    DEED_CO_ASSIGN_OR_RETURN(
        const auto versions,
        co_await RunUntilClosed(
            FindVersions(components_->runtime, components_->follower_lister, query, deadline)));
    if (!versions.front()) {
      co_return MakeError(StatusCode::kNotFound,
                          "part {} does not exist in that revision of namespace {}",
                          QuoteText(request.name), QuoteText(request.namespace_name));
    }
    selector.version = request.version = versions.front();
  }
  Task<Result<PartPointer>> resolve =
      needs_reference ? components_->sharded_reader.ResolveReferenced(
                            request.namespace_name, request.name, request.version, deadline)
                      : components_->resolver.Resolve(request.namespace_name, std::move(selector),
                                                      std::move(bounds), deadline);
  DEED_CO_ASSIGN_OR_RETURN(const PartPointer part, co_await RunUntilClosed(std::move(resolve)));
  if (part == nullptr) {
    co_return MakeError(StatusCode::kNotFound, "part {}{} does not exist in namespace {}",
                        QuoteText(request.name),
                        request.version ? " with version " + QuoteText(*request.version) : "",
                        QuoteText(request.namespace_name));
  }
  co_return components_->part_decoder.Decode(request.namespace_name, *part);
}

Task<Result<Part>> NodeCore::GuessPart(PartRequest request) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(request.namespace_name));
  DEED_CO_RETURN_IF_ERROR(ValidateSelector({request.name}));
  DEED_CO_ASSIGN_OR_RETURN(
      const PartPointer part,
      co_await RunUntilClosed(components_->resolver.GuessPart(request.namespace_name, request.name,
                                                              GetDeadline(request.timeout))));
  if (part == nullptr) {
    co_return MakeError(StatusCode::kNotFound, "part {} has no probable version",
                        QuoteText(request.name));
  }
  co_return components_->part_decoder.Decode(request.namespace_name, *part);
}

Task<Result<ResolvedParts>> NodeCore::ResolveParts(ResolveRequest request,
                                                   MemoryReservation* memory) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(request.namespace_name));
  if (request.parts.size() > kMaxResolvedPartCount) {
    co_return MakeError(StatusCode::kTooLarge, "the resolve has {} parts; the limit is {}",
                        request.parts.size(), kMaxResolvedPartCount);
  }
  for (size_t index = 0; index < request.parts.size(); ++index) {
    if (const Status status = ValidateSelector(request.parts[index]); !status.ok()) {
      co_return AddContext(status, fmt::format("parts[{}]", index));
    }
  }
  const TimePoint deadline = GetDeadline(request.timeout);
  DEED_CO_ASSIGN_OR_RETURN(MinPositions bounds,
                           DecodeMinRevision(*components_, request.namespace_name,
                                             request.min_revision, !request.revision.empty()));
  co_return co_await RunUntilClosed(
      request.revision.empty()
          ? components_->resolver.ResolveParts(std::move(request), std::move(bounds), deadline,
                                               memory)
          : ResolveAtRevision(*components_, std::move(request), deadline, memory));
}

Task<Result<PartPage>> NodeCore::ListParts(std::string namespace_name, ListOptions options,
                                           TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(namespace_name));
  DEED_CO_RETURN_IF_ERROR(ValidateListOptions(options));
  if (!options.min_revision.empty()) {
    co_return co_await RunUntilClosed(
        ListAtMinRevision(*components_, std::move(namespace_name), std::move(options), deadline));
  }
  co_return co_await RunUntilClosed(components_->follower_lister.ListPage(
      std::move(namespace_name), std::move(options), deadline));
}

Task<std::optional<Result<PartPage>>> NodeCore::TryListParts(std::string namespace_name,
                                                             ListOptions options,
                                                             TimePoint deadline) {
  return components_->reader.RunUntilLeaderFails(
      namespace_name, ListParts(namespace_name, std::move(options), deadline));
}

Task<Result<ChangePage>> NodeCore::ReadChanges(ChangeRequest request, MemoryReservation* memory) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(request.namespace_name));
  const TimePoint deadline = GetDeadline(request.timeout);
  co_return co_await RunUntilClosed(
      request.reads_log ? components_->audit_log.ReadLog(request, deadline, memory)
                        : components_->change_reader.ReadChanges(request, deadline, memory));
}

Task<Result<NamespacePage>> NodeCore::ListNamespaces(ListOptions options, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(ValidateListOptions(options));
  if (!options.delimiter.empty() || !options.page_token.empty() || !options.revision.empty() ||
      !options.min_revision.empty()) {
    co_return MakeError(StatusCode::kInvalidArgument,
                        "a listing of namespaces takes no delimiter, page_token or revision");
  }
  co_return co_await RunUntilClosed(options.include_deleted
                                        ? ListBoundNamespaces(components_->pool, options, deadline)
                                        : ListUndeletedNamespaces(*components_, options, deadline));
}

Task<Result<pb::Properties>> NodeCore::ReadStoredProperties(std::string namespace_name,
                                                            TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(namespace_name));
  co_return co_await RunUntilClosed(
      components_->sharded_reader.ReadProperties(std::move(namespace_name), deadline));
}

Task<Result<VersionedProperties>> NodeCore::GetProperties(std::string namespace_name,
                                                          TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties stored,
                           co_await ReadStoredProperties(namespace_name, deadline));
  if (std::optional<VersionedProperties> properties = DecodeProperties(stored)) {
    co_return *std::move(properties);
  }
  co_return Status(StatusCode::kNotFound, DescribeAbsentProperties(namespace_name, stored));
}

Task<Result<View>> NodeCore::OpenView(OpenViewRequest request, std::string reader_principal) {
  DEED_CO_RETURN_IF_ERROR(CheckWritable(request.namespace_name));
  co_return co_await RunUntilClosed(components_->views.OpenView(
      request, GetDeadline(request.timeout), std::move(reader_principal)));
}

Task<Result<View>> NodeCore::RenewView(ViewRequest request) {
  DEED_CO_RETURN_IF_ERROR(CheckWritable(request.namespace_name));
  co_return co_await RunUntilClosed(
      components_->views.RenewView(request, GetDeadline(request.timeout)));
}

Task<Result<bool>> NodeCore::ReleaseView(ViewRequest request) {
  DEED_CO_RETURN_IF_ERROR(CheckWritable(request.namespace_name));
  co_return co_await RunUntilClosed(
      components_->views.ReleaseView(request, GetDeadline(request.timeout)));
}

Task<Result<ViewList>> NodeCore::ListViews(std::string namespace_name, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(namespace_name));
  co_return co_await RunUntilClosed(
      components_->revisions.ListViews(std::move(namespace_name), deadline));
}

Task<Result<RestoreReport>> NodeCore::FindRestorePoint(RestoreRequest request) {
  DEED_CO_RETURN_IF_ERROR(ValidateNamespace(request.namespace_name));
  if (request.time_ms) {
    const WallClocks& clocks = components_->pool.clocks;
    DEED_CO_RETURN_IF_ERROR(clocks.CheckAgreement());
    // A state may be up to a second older than `time_ms`.
    const uint64_t now_ms = std::max(clocks.GetMaxTimeMs(), clocks.GetCorrectedTimeMs());
    if (*request.time_ms > now_ms + 1000) {
      co_return MakeError(StatusCode::kInvalidArgument,
                          "time_ms {} is in the future; the time of this node is {}",
                          *request.time_ms, now_ms);
    }
  }
  co_return co_await RunUntilClosed(
      components_->revisions.FindRestorePoint(request, GetDeadline(request.timeout)));
}

Task<Result<CollectorRunReport>> NodeCore::RunCollector(CollectorRunOptions options,
                                                        TimePoint deadline) {
  if (components_->options.mode == NodeMode::kReadOnly && !options.is_dry_run) {
    co_return MakeError(StatusCode::kPermissionDenied, "the node is read-only");
  }
  const std::unique_ptr<Collector> actor = components_->CreateCollector();
  const auto run = [&]() -> Task<Result<CollectorRunReport>> {
    if (!options.is_dry_run) {  // The pool may have no server that wakes them.
      co_await WakeDueRetainingShards(components_->pool, components_->collector_host,
                                      components_->settings.receipt_retention_ms(), deadline);
    }
    co_return co_await actor->RunOnce(options, deadline);
  };
  co_return co_await RunUntilClosed(run());
}

Task<Result<CollectorRunReport>> NodeCore::EraseGarbage(std::optional<Duration> retention_override,
                                                        TimePoint deadline,
                                                        ErasureOptions options) {
  if (components_->options.mode == NodeMode::kReadOnly) {
    co_return MakeError(StatusCode::kPermissionDenied, "the node is read-only");
  }
  const std::unique_ptr<Collector> actor = components_->CreateCollector();
  const auto wake_shards = [&] { return WakeRetainingShards(*components_, deadline); };
  co_return co_await RunUntilClosed(
      deed::EraseGarbage(components_->pool, *actor, components_->settings.member_shard_count(),
                         wake_shards, retention_override, std::move(options), deadline));
}

NodeStatus NodeCore::GetStatus() const {
  const NodeComponents& node = *components_;
  NodeStatus status{.server_id = node.identity.server_id,
                    .pool_id = EncodeHex(node.settings.pool_id()),
                    .peer_address = node.identity.peer_address,
                    .epoch = node.epochs.epoch(),
                    .pending_operation_count = node.pending_operations.size(),
                    .counters = node.runtime.counters().GetAll()};
  status.degraded_reason = node.placement.degradation();
  status.stop_reason = node.pool.guard->status().message();
  status.store_limits = node.pool.controller->DescribeLimits();
  status.store_error = node.pool.controller->GetRepeatedError();
  status.is_store_access_denied = node.pool.controller->IsAccessDenied();
  status.admission = components_->admission.GetStatus();
  status.oldest_pending_operation_age_ms =
      node.pending_operations.GetMaxAge(node.runtime.GetTime()) / 1ms;
  if (const SessionPointer session = components_->own_log.GetSession()) {
    const LogWriter& writer = session->writer();
    status.unresolved_segment_count = writer.GetAppendedPosition() - writer.effective_position();
    status.oldest_unresolved_segment_age_ms = writer.GetStallDuration() / 1ms;
    status.log_id = session->log().ToString();
    for (const auto& [id, shard] : session->shards()) {
      status.led_namespaces.push_back(FormatShardName(id.namespace_name()));
      const PartUsage parts = shard->state().part_table().GetUsage();
      NamespaceUsage& usage =
          status.usage_by_namespace[std::string(GetNamespaceOfShard(id.namespace_name()))];
      usage.part_count += parts.bound_count;
      usage.dropped_part_count += parts.dropped_count + parts.retained_count;
      usage.size_bytes += parts.content_bytes;
    }
  }
  return status;
}

bool NodeCore::IsDegraded() const { return !components_->placement.degradation().empty(); }

Task<> NodeCore::WaitForFinishedErasure() { return components_->epochs.WaitForFinishedErasure(); }

const NodeOptions& NodeCore::GetOptions() const { return components_->options; }

const pb::Pool& NodeCore::GetPoolSettings() const { return components_->settings; }

ReferenceSource& NodeCore::GetReferenceSource() { return components_->references; }

template <typename T>
Task<Result<T>> NodeCore::RunUntilClosed(Task<Result<T>> task) {
  const PoolGuard& guard = *components_->pool.guard;
  DEED_CO_RETURN_IF_ERROR(guard.status());
  if (!is_closed_.IsReady()) {
    if (std::optional<Result<T>> result = co_await is_closed_.RunUntilReady(std::move(task))) {
      DEED_CO_RETURN_IF_ERROR(guard.status());
      if (result->code() == StatusCode::kMissingObject || result->code() == StatusCode::kCorrupt) {
        components_->runtime.Count<"node.corrupt_errors">();
      }
      if (result->code() == StatusCode::kMissingObject) {
        co_return Status(StatusCode::kCorrupt, result->status().message());
      }
      if (!result->ok()) {
        co_return components_->pool.controller->ExplainReadError(result->status());
      }
      co_return *std::move(result);
    }
  }
  co_return MakeError(StatusCode::kUnavailable, "the node is closed");
}

Task<Result<Outcome>> NodeCore::RunSubmission(Task<Result<Outcome>> submission,
                                              const OperationId& id, const std::string& home) {
  Runtime& runtime = components_->runtime;
  if (components_->options.mode == NodeMode::kReadOnly) {
    co_return MakeError(StatusCode::kPermissionDenied, "the node is read-only");
  }
  components_->placement.traffic().RecordSubmission();
  if (components_->pending_operations.size() >= kMaxPendingOperationCount) {
    runtime.Count<"node.operations_unresolved">();
    co_return MakeUnresolvedOutcome(
        id, home,
        MakeError(StatusCode::kOverloaded, "the node has {} pending operations",
                  kMaxPendingOperationCount));
  }
  const auto pending_entry = components_->pending_operations.Add(runtime.GetTime());
  Result<Outcome> outcome = co_await RunUntilClosed(std::move(submission));
  // The error of a stopped process replaces any result, even that of a stored operation.
  if (IsTransient(outcome.code()) || outcome.code() == StatusCode::kCorrupt ||
      (!outcome.ok() && components_->pool.guard->is_stopped())) {
    outcome = MakeUnresolvedOutcome(id, home, outcome.status());
  }
  if (!outcome.ok()) {
    runtime.Count<"node.operations_rejected">();
  } else if (outcome->kind == OutcomeKind::kCommitted) {
    runtime.Count<"node.operations_committed">();
  } else if (outcome->kind == OutcomeKind::kRefused) {
    runtime.Count<"node.operations_refused">();
  } else {
    runtime.Count<"node.operations_unresolved">();
  }
  co_return outcome;
}

Status NodeCore::CheckWritable(const std::string& namespace_name) const {
  return components_->options.mode == NodeMode::kReadOnly
             ? MakeError(StatusCode::kPermissionDenied, "the node is read-only")
             : ValidateNamespace(namespace_name);
}

TimePoint NodeCore::GetDeadline(std::chrono::milliseconds timeout) const {
  return components_->runtime.GetTime() + ClampTimeout(timeout);
}

}  // namespace deed
