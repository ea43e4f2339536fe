#include "library/embedded_node.h"

#include "base/errors.h"
#include "base/names.h"
#include "data/part_reader.h"
#include "deed/limits.h"
#include "gc/control.h"
#include "library/buffered_part_writer.h"
#include "net/local_address.h"
#include "net/tls_peer_transport.h"
#include "pool/pool_setup.h"
#include "store/s3_store.h"

namespace deed {
namespace {

constexpr Duration kHandoverTimeout = 10s;
constexpr Duration kCloseTimeout = 5s;
// Rounds, and the polling for their epochs, cost store requests even on an idle node.
constexpr std::chrono::milliseconds kMinCollectorInterval = 100ms;

Status ValidateOptions(const NodeOptions& options) {
  if (options.mode != NodeMode::kReadOnly) {
    DEED_RETURN_IF_ERROR(ValidateName("server_id", options.server_id, kMaxServerIdBytes));
  }
  if (options.buffer_limit_bytes == 0) {
    return MakeError(StatusCode::kInvalidArgument, "buffer_limit_bytes must be positive");
  }
  return {};
}

// Machines that share a store usually share the network that leads to it. Peers authenticate with
// the pool's secret, but a port is still not opened to the Internet unless the user asks for that.
Result<std::string> GetPeerListenAddress(const NodeOptions& options) {
  if (!options.peer_listen.empty()) {
    return options.peer_listen;
  }
  if (const Result<HostPort> advertised = ParseHostPort(options.peer_advertise, 0);
      advertised.ok() && IsLoopbackHost(advertised->host)) {
    return FormatHostPort({.host = advertised->host, .port = 0});
  }
  DEED_ASSIGN_OR_RETURN(const StoreConfig config, ResolveStoreConfig(options.store));
  DEED_ASSIGN_OR_RETURN(const OriginUrl store_url, ParseOriginUrl(config.GetBaseUrl()));
  return FormatHostPort({.host = FindPrivateSourceAddress(store_url.address), .port = 0});
}

}  // namespace

Result<std::unique_ptr<Node>> Node::Open(const NodeOptions& options) {
  DEED_RETURN_IF_ERROR(CheckThreadMayBlock());
  DEED_RETURN_IF_ERROR(ValidateOptions(options));
  auto node = std::make_unique<EmbeddedNode>(options.mode);
  DEED_RETURN_IF_ERROR(node->Start(options));
  return std::unique_ptr<Node>(std::move(node));
}

EmbeddedNode::~EmbeddedNode() {
  DEED_CHECK(!is_node_thread);
  loop_.RunBlocking([this] { return CloseComponents(); });
}

Status EmbeddedNode::Start(const NodeOptions& options) {
  const TimePoint deadline = GetDeadlineAfter(options.open_timeout);
  return loop_.RunBlocking([&] { return OpenComponents(options, deadline); });
}

Task<Status> EmbeddedNode::OpenComponents(NodeOptions options, TimePoint deadline) {
  is_node_thread = true;
  options.collector.interval = std::max(options.collector.interval, kMinCollectorInterval);
  DEED_CO_ASSIGN_OR_RETURN(auto store, CreateS3Store(loop_, options.store));
  components_ = std::make_unique<LibraryComponents>(loop_, std::move(store));
  LibraryComponents& node = *components_;
  DEED_CO_ASSIGN_OR_RETURN(OpenedPool opened, co_await OpenPool(node.pool, options, deadline));
  if (mode_ != NodeMode::kReadOnly) {
    DEED_CO_ASSIGN_OR_RETURN(options.peer_listen, GetPeerListenAddress(options));
    DEED_CO_ASSIGN_OR_RETURN(
        node.transport, CreateTlsPeerTransport(loop_, {.listen_address = options.peer_listen,
                                                       .advertise_address = options.peer_advertise,
                                                       .secret = std::move(opened.peer_secret)}));
  }
  node.core = std::make_unique<NodeCore>(node.pool, node.transport.get(), opened.settings, options);
  node.uploader = std::make_unique<Uploader>(node.pool, node.core->GetReferenceSource());
  if (mode_ != NodeMode::kReadOnly) {
    node.reader.SetDamagedBlobs(node.core->GetReferenceSource().GetDamagedBlobs());
  }
  staging_area_ = std::make_shared<StagingArea>(
      loop_, *node.uploader, EncoderOptions::ForPool(opened.settings), options.buffer_limit_bytes);
  co_return co_await node.core->Start(deadline);
}

Task<> EmbeddedNode::CloseComponents() {
  is_closing_ = true;
  // Lets the loop run the calls that a callback has just posted, before it is told to stop.
  co_await Sleep(loop_, Duration::zero());
  cancellable_calls_.CancelAll();
  if (staging_area_) {
    staging_area_->Close();
    co_await components_->core->HandOverNamespaces(loop_.GetTime() + kHandoverTimeout);
    co_await components_->core->Close(loop_.GetTime() + kCloseTimeout);
    co_await operations_.Join(0, loop_.GetTime() + kCloseTimeout);
    operations_.CancelAll();
    staging_area_->Detach();
  }
  components_.reset();
}

OperationId EmbeddedNode::CreateOperationId() {
  // A callback that the shutdown invokes may run after the core is destroyed.
  return is_closing_ ? OperationId::Create(loop_.GetWallTimeMs(), loop_.GenerateBytes<16>())
                     : components_->core->CreateOperationId();
}

std::unique_ptr<PartWriter> EmbeddedNode::CreatePartWriter(std::chrono::milliseconds timeout) {
  return CreateBufferedPartWriter(
      staging_area_, timeout,
      mode_ == NodeMode::kReadOnly
          ? MakeError(StatusCode::kPermissionDenied, "a node in kReadOnly mode cannot upload")
          : Status());
}

void EmbeddedNode::CommitAsync(Transaction transaction, Callback<Outcome> callback) {
  StartCall(std::move(callback),
            [this, transaction = std::move(transaction)](
                LibraryComponents& node) mutable -> Task<Result<Outcome>> {
              DEED_CO_RETURN_IF_ERROR(CheckUploadOwner(transaction, *staging_area_));
              co_return co_await node.core->Commit(std::move(transaction));
            });
}

void EmbeddedNode::WaitForOperationAsync(OperationRequest request, Callback<Outcome> callback) {
  StartCall(std::move(callback), [request = std::move(request)](LibraryComponents& node) {
    return node.core->WaitForOperation(request);
  });
}

void EmbeddedNode::AbortOperationAsync(OperationRequest request, Callback<Outcome> callback) {
  StartCall(std::move(callback), [request = std::move(request)](LibraryComponents& node) {
    return node.core->AbortOperation(request);
  });
}

void EmbeddedNode::ResolveAsync(PartRequest request, Callback<Part> callback) {
  StartCall(std::move(callback), [request = std::move(request)](LibraryComponents& node) mutable {
    return node.core->Resolve(std::move(request));
  });
}

void EmbeddedNode::ListPartsAsync(std::string namespace_name, ListOptions options,
                                  std::chrono::milliseconds timeout, Callback<PartPage> callback) {
  StartCall(std::move(callback),
            [namespace_name = std::move(namespace_name), options = std::move(options),
             deadline = GetDeadlineAfter(timeout)](LibraryComponents& node) {
              return node.core->ListParts(namespace_name, options, deadline);
            });
}

void EmbeddedNode::ListNamespacesAsync(ListOptions options, std::chrono::milliseconds timeout,
                                       Callback<NamespacePage> callback) {
  StartCall(std::move(callback),
            [options = std::move(options), deadline = GetDeadlineAfter(timeout)](
                LibraryComponents& node) { return node.core->ListNamespaces(options, deadline); });
}

void EmbeddedNode::ReadAsync(const Part& part, std::vector<FileRange> ranges,
                             std::chrono::milliseconds timeout,
                             Callback<std::vector<std::string>> callback) {
  StartCall(std::move(callback),
            [version = PartVersion::Of(part), ranges = std::move(ranges),
             deadline = GetDeadlineAfter(timeout)](LibraryComponents& node) mutable {
              return ReadFileRanges(
                  node.reader,
                  [&node](PartRequest request) { return node.core->Resolve(std::move(request)); },
                  std::move(version), std::move(ranges), deadline);
            });
}

void EmbeddedNode::ListMembersAsync(std::chrono::milliseconds timeout,
                                    Callback<std::vector<MemberStatus>> callback) {
  StartCall(std::move(callback), [deadline = GetDeadlineAfter(timeout)](LibraryComponents& node) {
    return node.core->ListMembers(deadline);
  });
}

void EmbeddedNode::GetCollectorStatusAsync(std::chrono::milliseconds timeout,
                                           Callback<CollectorStatus> callback) {
  StartCall(std::move(callback), [deadline = GetDeadlineAfter(timeout)](LibraryComponents& node) {
    return ReadCollectorStatus(node.pool, deadline);
  });
}

void EmbeddedNode::GetStatusAsync(Callback<NodeStatus> callback) {
  StartCall(std::move(callback), [this](LibraryComponents& node) -> Task<Result<NodeStatus>> {
    NodeStatus status = node.core->GetStatus();
    status.buffered_bytes = staging_area_->budget()->GetReservedBytes();
    co_return status;
  });
}

}  // namespace deed
