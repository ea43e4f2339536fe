#include "copy/node_client.h"

#include <memory>

#include "base/errors.h"
#include "catalog/drop_history.h"
#include "deed/limits.h"
#include "node/node_components.h"
#include "node/pool_views.h"
#include "service/node_service.h"

namespace deed {
namespace {

// It belongs to the node's thread. The plan of `stream` refers to `files`.
struct PartStream {
  PartVersion version;
  std::vector<FileInfo> files;
  std::unique_ptr<ReadStream> stream;
};

struct StreamedBatch {
  FileBatch batch;
  bool is_last = false;
};

// The batch is the caller's memory. A reservation that it kept while it waits for the memory of a
// writer could cause a deadlock.
Task<Result<StreamedBatch>> ReadNextBatch(NodeService& service, PartStream& part,
                                          std::chrono::milliseconds timeout) {
  if (part.stream == nullptr) {
    part.stream =
        service.OpenReadStream(part.version, ReadPlan(part.files), service.account(), timeout);
  }
  DEED_CO_ASSIGN_OR_RETURN(ReadResult result, co_await part.stream->ReadNext());
  FileBatch batch{.size_bytes = result.batch.size};
  for (size_t index = 0; index < result.contents.size(); ++index) {
    FileRange& range = result.batch.ranges[index];
    batch.pieces.push_back({std::move(range.path), result.batch.file_sizes[index], range.offset,
                            Cord(std::move(result.contents[index]))});
  }
  co_return StreamedBatch{std::move(batch), part.stream->IsDone()};
}

Task<Result<PartPage>> ListPartPage(NodeService& service, std::string namespace_name,
                                    ListOptions options, std::chrono::milliseconds timeout) {
  MemoryReservation memory(service.account());
  co_return co_await service.ListParts(std::move(namespace_name), std::move(options), memory,
                                       service.GetDeadline(timeout));
}

Task<Result<NamespacePage>> ListNamespacePage(NodeService& service, ListOptions options,
                                              std::chrono::milliseconds timeout) {
  MemoryReservation memory(service.account());
  co_return co_await service.ListNamespaces(std::move(options), memory,
                                            service.GetDeadline(timeout));
}

Task<Result<Outcome>> CommitAfterUploads(NodeService& service, NodeCore& core,
                                         Transaction transaction,
                                         std::shared_ptr<const pb::DropFence> fence) {
  DEED_CO_ASSIGN_OR_RETURN(transaction.timeout, co_await service.WaitForUploads(transaction));
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await core.Commit(std::move(transaction),
                                                                 /*caller=*/nullptr, fence.get()));
  if (outcome.kind != OutcomeKind::kUnresolved) {
    co_return outcome;
  }
  co_return MakeError(
      outcome.reason == Reason::kOverloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
      "operation {} is unresolved: {}", outcome.operation_id.ToString(), outcome.message);
}

}  // namespace

OperationId NodeClient::CreateOperationId() const { return service_->CreateOperationId(); }

Task<PoolDescription> NodeClient::DescribePool() const {
  return link_.Run([core = core_]() -> Task<PoolDescription> {
    co_return PoolDescription{core->GetStatus().pool_id, core->components().settings.chunk_bytes(),
                              core->components().pool.guard->status()};
  });
}

Task<Result<Part>> NodeClient::Resolve(std::string namespace_name, std::string name,
                                       std::optional<std::string> version) const {
  return link_.Run(std::bind_front(
      &NodeService::Resolve, service_,
      PartRequest{std::move(namespace_name), std::move(name), std::move(version), timeout_}));
}

Task<Result<std::optional<Part>>> NodeClient::TryFindPart(std::string namespace_name,
                                                          std::string name) const {
  Result<Part> part = co_await Resolve(std::move(namespace_name), std::move(name), std::nullopt);
  if (part.code() == StatusCode::kNotFound) {
    co_return std::optional<Part>();
  }
  DEED_CO_RETURN_IF_ERROR(part.status());
  co_return std::optional(*std::move(part));
}

Task<Result<PartPage>> NodeClient::ListParts(std::string namespace_name,
                                             ListOptions options) const {
  return link_.Run(std::bind_front(ListPartPage, std::ref(*service_), std::move(namespace_name),
                                   std::move(options), timeout_));
}

Task<Result<Outcome>> NodeClient::TryCommit(std::vector<Mutation> mutations,
                                            std::optional<OperationId> operation_id,
                                            std::shared_ptr<const pb::DropFence> fence) const {
  return link_.Run(
      [service = service_, core = core_, fence = std::move(fence),
       transaction = Transaction{std::move(mutations), operation_id, timeout_}]() mutable {
        return CommitAfterUploads(*service, *core, std::move(transaction), fence);
      });
}

Task<Status> NodeClient::StreamPart(const Part& part, std::vector<BatchConsumer> consumers) const {
  const auto stream = link_.MakeSharedOnTarget<PartStream>(PartVersion::Of(part), part.files);
  for (bool is_last = false; !is_last;) {
    DEED_CO_ASSIGN_OR_RETURN(StreamedBatch next,
                             co_await link_.Run([service = service_, stream, timeout = timeout_] {
                               return ReadNextBatch(*service, *stream, timeout);
                             }));
    is_last = next.is_last;
    DEED_CO_RETURN_IF_ERROR(co_await DistributeBatch(runtime(), consumers, std::move(next.batch)));
  }
  co_return Status();
}

Task<Result<View>> NodeClient::OpenView(std::string namespace_name,
                                        std::chrono::milliseconds lease) const {
  return link_.Run(std::bind_front(&NodeService::OpenView, service_,
                                   OpenViewRequest{std::move(namespace_name), lease, timeout_}));
}

Task<Result<View>> NodeClient::RenewView(std::string namespace_name, std::string view_id) const {
  return link_.Run(
      std::bind_front(&NodeService::RenewView, service_,
                      ViewRequest{std::move(namespace_name), std::move(view_id), timeout_}));
}

Task<Result<bool>> NodeClient::ReleaseView(std::string namespace_name, std::string view_id) const {
  return link_.Run(
      std::bind_front(&NodeService::ReleaseView, service_,
                      ViewRequest{std::move(namespace_name), std::move(view_id), timeout_}));
}

Task<Result<ViewList>> NodeClient::ListViews(std::string namespace_name) const {
  return link_.Run([service = service_, name = std::move(namespace_name), timeout = timeout_] {
    return service->ListViews(name, service->GetDeadline(timeout));
  });
}

Task<Result<std::vector<View>>> NodeClient::OpenPoolViews(const PoolViewsRequest& request) const {
  return link_.Run(std::bind_front(deed::OpenPoolViews, std::ref(*core_), request));
}

Task<Result<std::vector<std::string>>> NodeClient::ListNamespaces(std::string prefix) const {
  std::vector<std::string> names;
  ListOptions options{.prefix = std::move(prefix), .limit = kMaxListLimit, .include_deleted = true};
  const auto list_page = [&] {
    return link_.Run(std::bind_front(ListNamespacePage, std::ref(*service_), options, timeout_));
  };
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page, co_await RunWithRetries(list_page));
    names.insert(names.end(), page.namespace_names.begin(), page.namespace_names.end());
    options.start_after = names.empty() ? "" : names.back();
    is_truncated = page.is_truncated;
  }
  co_return names;
}

Task<Status> NodeClient::VisitParts(std::string namespace_name, ListOptions options,
                                    std::function<Status(PartInfo)> visit) const {
  options.limit = kMaxListLimit;
  const auto list_page = [&] { return ListParts(namespace_name, options); };
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(PartPage page, co_await RunWithRetries(list_page));
    for (PartInfo& info : page.parts) {
      options.start_after = info.name;
      DEED_CO_RETURN_IF_ERROR(visit(std::move(info)));
    }
    options.revision = page.revision;
    is_truncated = page.is_truncated;
  }
  co_return Status();
}

Task<Result<std::optional<PartInfo>>> NodeClient::FindFirstPart(std::string namespace_name,
                                                                ListOptions options) const {
  options.limit = 1;
  DEED_CO_ASSIGN_OR_RETURN(const PartPage page, co_await RunWithRetries([&] {
                             return ListParts(namespace_name, options);
                           }));
  co_return page.parts.empty() ? std::nullopt : std::optional(page.parts.front());
}

Task<Result<std::optional<Part>>> NodeClient::FindPart(std::string namespace_name,
                                                       std::string name) const {
  co_return co_await RunWithRetries([&] { return TryFindPart(namespace_name, name); });
}

Task<Result<std::optional<VersionedProperties>>> NodeClient::FindProperties(
    std::string namespace_name) const {
  const auto read = [service = service_, namespace_name, timeout = timeout_] {
    return service->GetProperties(namespace_name, service->GetDeadline(timeout));
  };
  Result<VersionedProperties> properties = co_await RunWithRetries([&] { return link_.Run(read); });
  if (properties.code() == StatusCode::kNotFound) {
    co_return std::optional<VersionedProperties>();
  }
  DEED_CO_RETURN_IF_ERROR(properties.status());
  co_return std::optional(*std::move(properties));
}

Task<Result<bool>> NodeClient::ReadIsDeleted(std::string namespace_name,
                                             std::string revision) const {
  const auto read = [core = core_, namespace_name, revision, timeout = timeout_] {
    NodeComponents& node = core->components();
    const TimePoint deadline = node.runtime.GetTime() + timeout;
    return revision.empty() ? node.sharded_reader.ReadProperties(namespace_name, deadline)
                            : node.revisions.FindProperties(namespace_name, revision, deadline);
  };
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                           co_await RunWithRetries([&] { return link_.Run(read); }));
  co_return properties.is_deleted();
}

Task<Result<pb::Properties>> NodeClient::ReadStoredProperties(std::string namespace_name) const {
  const auto read = [core = core_, namespace_name, timeout = timeout_] {
    NodeComponents& node = core->components();
    return node.sharded_reader.ReadProperties(namespace_name, node.runtime.GetTime() + timeout);
  };
  co_return co_await RunWithRetries([&] { return link_.Run(read); });
}

Task<Result<ShardDrops>> NodeClient::ReadDrops(std::string namespace_name) const {
  const auto read = [core = core_, namespace_name, timeout = timeout_] {
    return core->ReadDrops(namespace_name, core->components().runtime.GetTime() + timeout);
  };
  co_return co_await RunWithRetries([&] { return link_.Run(read); });
}

Task<Result<std::string>> NodeClient::ReadFileOrEmpty(std::string namespace_name, std::string name,
                                                      std::string path) const {
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<Part> part,
                           co_await FindPart(std::move(namespace_name), std::move(name)));
  std::string content;
  const BatchConsumer append_file = [&](SharedFileBatch batch) -> Task<Status> {
    for (const FilePiece& piece : batch->pieces) {
      content += piece.path == path ? std::string(piece.bytes) : "";
    }
    co_return Status();
  };
  const auto read_file = [&]() -> Task<Status> {
    content.clear();
    co_return part ? co_await StreamPart(*part, {append_file}) : Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunWithRetries(read_file));
  co_return content;
}

Task<Result<Outcome>> NodeClient::Commit(std::vector<Mutation> mutations,
                                         std::optional<OperationId> operation_id) const {
  const OperationId id = operation_id.value_or(AlignOperationId(CreateOperationId(), mutations));
  co_return co_await RunWithRetries([&] { return TryCommit(mutations, id); });
}

}  // namespace deed
