#include "library/embedded_node.h"

#include <openssl/crypto.h>
#include <sys/random.h>

#include <ctime>
#include <filesystem>
#include <tuple>

#include "base/errors.h"
#include "library/blocking_part_writer.h"
#include "library/cgroup_memory.h"
#include "library/option_checks.h"
#include "library/peer_addresses.h"
#include "library/thread_timing.h"
#include "net/tls_peer_transport.h"
#include "pool/pool_setup.h"
#include "pool/server_detection.h"
#include "routing/writes/operation_validation.h"
#include "store/s3_store.h"

namespace deed {
namespace {

constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kCloseTimeout = 5s;
// For opening and for closing. A slower disk delays neither.
constexpr Duration kDiskCacheTimeout = 2s;
constexpr Duration kSecretReadTimeout = 10s;
// Rounds, and the polling for their epochs, cost store requests even on an idle node.
constexpr std::chrono::milliseconds kMinCollectorInterval = 100ms;

// OpenSSL would free its state at exit, before the destructor of a global Node and while the
// threads of a leaked one run. Only the first call of OpenSSL in the process can prevent that.
[[gnu::constructor(101)]] void DisableOpenSslCleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

// A short retention period asks for prompt erasure, so it also shortens the life of cached blocks.
BlockCacheOptions GetCacheOptions(const NodeOptions& options) {
  return {options.cache_limit_bytes,
          std::min<Duration>(options.collector.retention, BlockCacheOptions().max_age)};
}

// A pool that has replaced this one at its location has its own secret, which must not be adopted.
Task<Result<std::string>> ReadOwnSecret(PoolAccess& pool) {
  const TimePoint deadline = pool.runtime.GetTime() + kSecretReadTimeout;
  DEED_CO_ASSIGN_OR_RETURN(std::string secret, co_await ReadSecret(pool, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await CheckPoolExists(pool, deadline));
  co_return secret;
}

}  // namespace

namespace {

Result<std::unique_ptr<Node>> StartNode(NodeOptions options, const MemoryPlan& plan,
                                        StoreCheckTime check_time,
                                        const RetentionCheck& retention_check = nullptr) {
  options.memory_limit_bytes = plan.memory_limit_bytes;
  options.buffer_limit_bytes = plan.buffer_limit_bytes;
  options.cache_limit_bytes = plan.cache_limit_bytes;
  options.catalog_limit_bytes = plan.catalog_limit_bytes;
  DEED_RETURN_IF_ERROR(CheckThreadMayBlock());
  DEED_RETURN_IF_ERROR(CheckOptions(options));
  DEED_ASSIGN_OR_RETURN(std::unique_ptr<EventLoop> loop, EventLoop::Create());
  auto node = std::make_unique<EmbeddedNode>(std::move(loop));
  DEED_RETURN_IF_ERROR(node->Start(options, plan, check_time, retention_check));
  return std::unique_ptr<Node>(std::move(node));
}

Result<std::unique_ptr<Node>> PlanAndStartNode(const NodeOptions& options,
                                               StoreCheckTime check_time) {
  DEED_RETURN_IF_ERROR(CheckOptions(options));
  // The host program needs memory too.
  const auto available_bytes =
      ReadCgroupMemoryLimit().transform([](uint64_t size) { return size / 2; });
  DEED_ASSIGN_OR_RETURN(const MemoryPlan plan,
                        PlanMemory(MemorySettings::FromOptions(options), available_bytes));
  return StartNode(options, plan, check_time);
}

}  // namespace

Result<std::unique_ptr<Node>> Node::Open(const NodeOptions& options) {
  return PlanAndStartNode(options, StoreCheckTime::kAtOpen);
}

Result<std::unique_ptr<Node>> OpenNodeForReads(const NodeOptions& options) {
  return PlanAndStartNode(options, StoreCheckTime::kBeforeFirstWrite);
}

Result<std::unique_ptr<Node>> OpenNodeWithPlan(NodeOptions options, const MemoryPlan& plan,
                                               const RetentionCheck& check) {
  return StartNode(std::move(options), plan, StoreCheckTime::kAtOpen, check);
}

ServerHost GetServerHost(Node& node) { return dynamic_cast<EmbeddedNode&>(node).GetServerHost(); }

EmbeddedNode::EmbeddedNode(std::unique_ptr<EventLoop> loop)
    : calls_(
          loop->Invoke([&] { return std::make_shared<CallRunner>(*loop, loop->CreateHandle()); })),
      loop_(std::move(loop)) {}

EmbeddedNode::~EmbeddedNode() {
  if (IsInherited()) {
    // The node lives on in the parent process, which shares its sockets.
    std::ignore = components_.release();
    std::ignore = loop_.release();
    calls_->handle()->Dispatch([leaked_calls = calls_] {});
    return;
  }
  DEED_CHECK(!is_node_thread);
  loop_->RunBlocking([this] { return CloseComponents(); });
}

Status EmbeddedNode::Start(const NodeOptions& options, const MemoryPlan& plan,
                           StoreCheckTime check_time, const RetentionCheck& retention_check) {
  const TimePoint deadline = GetDeadlineAfter(options.open_timeout);
  return loop_->RunBlocking(
      [&] { return OpenComponents(options, plan, check_time, retention_check, deadline); });
}

Task<Status> EmbeddedNode::OpenComponents(NodeOptions options, MemoryPlan plan,
                                          StoreCheckTime check_time, RetentionCheck retention_check,
                                          TimePoint deadline) {
  is_node_thread = true;
  options.collector.interval = std::max(options.collector.interval, kMinCollectorInterval);
  options.collector.erasure_period =
      std::max(options.collector.erasure_period, options.collector.interval);
  DEED_CO_ASSIGN_OR_RETURN(auto store, CreateS3Store(*loop_, options.store));
  components_ = std::make_unique<LibraryComponents>(*loop_, std::move(store), options.store, plan);
  LibraryComponents& node = *components_;
  DEED_CO_ASSIGN_OR_RETURN(OpenedPool opened,
                           co_await OpenPool(node.pool, options, deadline, check_time));
  if (retention_check) {
    DEED_CO_RETURN_IF_ERROR(
        retention_check(std::chrono::milliseconds(opened.settings.receipt_retention_ms())));
  }
  if (options.mode == NodeMode::kServer && options.yields_to_servers) {
    DEED_CO_ASSIGN_OR_RETURN(
        const bool has_server,
        co_await HasDedicatedServer(node.pool, opened.settings.member_shard_count(),
                                    deadline + opened.probe_transfer_time));
    options.mode = has_server ? NodeMode::kTransient : NodeMode::kServer;
  }
  if (options.mode != NodeMode::kReadOnly) {
    DEED_CO_ASSIGN_OR_RETURN(const PeerAddresses addresses, SelectPeerAddresses(options));
    const TlsPeerOptions peer_options{.listen_address = addresses.listen,
                                      .advertise_address = addresses.advertise,
                                      .secret = std::move(opened.peer_secret),
                                      .read_secret = [&node] { return ReadOwnSecret(node.pool); }};
    DEED_CO_ASSIGN_OR_RETURN(node.transport, CreateTlsPeerTransport(*loop_, peer_options));
  }
  NodeTuning tuning{
      .placement = {.get_thread_cpu_time = GetThreadCpuTime, .time_fixed_work = TimeFixedWork}};
  plan.ApplyToTuning(tuning);
  node.core =
      std::make_unique<NodeCore>(node.pool, node.transport.get(), opened.settings, options, tuning);
  if (options.mode != NodeMode::kReadOnly) {
    node.reader.SetDamagedBlobs(node.core->GetReferenceSource().GetDamagedBlobs());
  }
  ServiceOptions service_options{options.mode, options.buffer_limit_bytes,
                                 EncoderOptions::ForPool(opened.settings),
                                 GetCacheOptions(options)};
  service_options.max_overdraft_bytes = plan.max_overdraft_bytes;
  service_options.part_cache_bytes = plan.ScaleDown(service_options.part_cache_bytes);
  node.service = std::make_unique<NodeService>(node.pool, *node.core, node.reader, calls_->handle(),
                                               service_options);
  node.clients =
      std::make_unique<ClientRegistry>(*loop_, node.service->account()->budget, node.pool.cpu_load);
  node.monitor =
      std::make_unique<RequestMonitor>(*loop_, node.core->GetRequestStatistics(), options);
  DEED_CO_RETURN_IF_ERROR(co_await node.core->Start(deadline + opened.probe_transfer_time));
  if (!options.cache_directory.empty()) {
    // The program may change its working directory.
    std::error_code error;
    const std::string directory = std::filesystem::absolute(options.cache_directory, error);
    co_await node.service->OpenDiskCache(error ? options.cache_directory : directory,
                                         options.cache_directory_limit_bytes,
                                         loop_->GetTime() + kDiskCacheTimeout);
  }
  co_return Status();
}

Task<> EmbeddedNode::CloseComponents() {
  co_await calls_->CancelCalls();
  if (components_ && components_->service) {
    service().CloseWriters();
    co_await components_->core->HandOverNamespaces(loop_->GetTime() + kHandoverTimeout);
    co_await components_->core->Close(loop_->GetTime() + kCloseTimeout);
    co_await service().CloseDiskCache(loop_->GetTime() + kDiskCacheTimeout);
  }
  co_await calls_->FinishCalls(*loop_, kCloseTimeout);
  components_.reset();
  calls_->handle()->Detach();
}

OperationId EmbeddedNode::CreateOperationId() {
  if (!IsInherited()) {
    return service().CreateOperationId();
  }
  // The node's generator would repeat the ids of the parent process.
  std::array<uint8_t, 16> random_bytes{};
  DEED_CHECK(getentropy(random_bytes.data(), random_bytes.size()) == 0);
  return OperationId::Create(loop_->GetWallTimeMs(), random_bytes);
}

std::unique_ptr<PartWriter> EmbeddedNode::CreatePartWriter(std::chrono::milliseconds timeout) {
  return CreateBlockingPartWriter(service().CreatePartWriter(service().account()), calls_, timeout);
}

void EmbeddedNode::CommitAsync(Transaction transaction, Callback<Outcome> callback) {
  calls_->StartCall(std::move(callback), [this, transaction = std::move(transaction)]() mutable {
    return RunCommit(std::move(transaction));
  });
}

Task<Result<Outcome>> EmbeddedNode::RunCommit(Transaction transaction) {
  DEED_CO_RETURN_IF_ERROR(CheckStatedSequences(transaction.mutations, kMaxSequence));
  RequestTrace trace;
  trace.kind = CallKind::kWrite;
  trace.principal = transaction.principal;
  trace.start_time = loop_->GetTime();
  Result<Outcome> outcome = co_await service().Commit(std::move(transaction), &trace);
  trace.transferred_bytes = trace.upload_bytes;
  trace.is_failed = outcome.ok() && outcome->kind == OutcomeKind::kUnresolved;
  if (outcome.ok()) {
    trace.operation_id = outcome->operation_id;
  }
  monitor().RecordLibraryCall(trace, "Commit");
  if (outcome.ok() && trace.upload_bytes > 0) {
    monitor().metrics().RecordPublish(trace.response_time - trace.start_time);
  }
  co_return outcome;
}

void EmbeddedNode::WaitForOperationAsync(OperationRequest request, Callback<Outcome> callback) {
  calls_->StartCall(std::move(callback), [this, request = std::move(request)] {
    return service().WaitForOperation(request);
  });
}

void EmbeddedNode::AbortOperationAsync(OperationRequest request, Callback<Outcome> callback) {
  calls_->StartCall(std::move(callback), [this, request = std::move(request)] {
    return service().AbortOperation(request);
  });
}

void EmbeddedNode::ResolveAsync(PartRequest request, Callback<Part> callback) {
  calls_->StartCall(std::move(callback), [this, request = std::move(request)] {
    return monitor().MeasureResolve("Resolve", request.namespace_name, service().Resolve(request));
  });
}

void EmbeddedNode::ListPartsAsync(std::string namespace_name, ListOptions options,
                                  std::chrono::milliseconds timeout, Callback<PartPage> callback) {
  calls_->StartCall(std::move(callback),
                    [this, namespace_name = std::move(namespace_name), options = std::move(options),
                     deadline = GetDeadlineAfter(timeout)]() -> Task<Result<PartPage>> {
                      MemoryReservation memory(service().account());
                      co_return co_await monitor().MeasureRead(
                          "ListParts", namespace_name,
                          service().ListParts(namespace_name, options, memory, deadline));
                    });
}

void EmbeddedNode::ResolvePartsAsync(ResolveRequest request, Callback<ResolvedParts> callback) {
  calls_->StartCall(std::move(callback),
                    [this, request = std::move(request)]() mutable -> Task<Result<ResolvedParts>> {
                      MemoryReservation memory(service().account());
                      std::string namespace_name = request.namespace_name;
                      co_return co_await monitor().MeasureResolve(
                          "ResolveParts", std::move(namespace_name),
                          service().ResolveParts(std::move(request), memory));
                    });
}

void EmbeddedNode::ReadChangesAsync(ChangeRequest request, Callback<ChangePage> callback) {
  calls_->StartCall(std::move(callback),
                    [this, request = std::move(request)]() mutable -> Task<Result<ChangePage>> {
                      MemoryReservation memory(service().account());
                      co_return co_await service().ReadChanges(std::move(request), memory);
                    });
}

void EmbeddedNode::ListNamespacesAsync(ListOptions options, std::chrono::milliseconds timeout,
                                       Callback<NamespacePage> callback) {
  calls_->StartCall(std::move(callback),
                    [this, options = std::move(options),
                     deadline = GetDeadlineAfter(timeout)]() -> Task<Result<NamespacePage>> {
                      MemoryReservation memory(service().account());
                      co_return co_await service().ListNamespaces(options, memory, deadline);
                    });
}

void EmbeddedNode::ListMembersAsync(std::chrono::milliseconds timeout,
                                    Callback<std::vector<MemberStatus>> callback) {
  calls_->StartCall(std::move(callback), [this, deadline = GetDeadlineAfter(timeout)] {
    return service().ListMembers(deadline);
  });
}

void EmbeddedNode::GetCollectorStatusAsync(std::chrono::milliseconds timeout,
                                           Callback<CollectorStatus> callback) {
  calls_->StartCall(std::move(callback), [this, deadline = GetDeadlineAfter(timeout)] {
    return service().GetCollectorStatus(deadline);
  });
}

void EmbeddedNode::GetMetricsAsync(Callback<std::string> callback) {
  calls_->StartCall(std::move(callback), [this]() -> Task<Result<std::string>> {
    co_return co_await monitor().metrics().Scrape(service(), /*gauges=*/std::nullopt);
  });
}

void EmbeddedNode::GetStatusAsync(Callback<NodeStatus> callback) {
  calls_->StartCall(std::move(callback),
                    [this]() -> Task<Result<NodeStatus>> { co_return service().GetStatus(); });
}

}  // namespace deed
