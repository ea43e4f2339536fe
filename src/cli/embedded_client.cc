#include <algorithm>
#include <chrono>
#include <future>
#include <map>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "cli/client.h"
#include "cli/part_stream.h"
#include "cli/upload_commit.h"
#include "library/memory_plan.h"
#include "library/server_host.h"
#include "server/json_encoding.h"
#include "server/part_writer_sink.h"
#include "server/top_encoding.h"
#include "server/transaction_json.h"
#include "server/view_json.h"
#include "service/node_service.h"

namespace deed {
namespace {

// A read waits this long for the store to accept a write, and then does without a leader.
constexpr std::chrono::milliseconds kMaxWritableOpenTimeout{5000};

template <typename T>
Result<Json> Encode(const Result<T>& result) {
  DEED_RETURN_IF_ERROR(result.status());
  return EncodeResult(*result);
}

class EmbeddedClient final : public Client {
 public:
  EmbeddedClient(std::unique_ptr<Node> node, NodeMode mode, std::chrono::milliseconds timeout)
      : node_(std::move(node)), mode_(mode), timeout_(timeout) {}

  Result<std::string> Stage(const std::string& /*namespace_name*/, const LocalPart& part) override {
    const std::unique_ptr<PartWriter> writer = node_->CreatePartWriter(timeout_);
    PartWriterSink sink(*writer);
    DEED_RETURN_IF_ERROR(ReadLocalPart(part, sink));
    std::string upload_id = fmt::format("embedded-{}", uploads_.size());
    DEED_ASSIGN_OR_RETURN(uploads_[upload_id], writer->Finish());
    return upload_id;
  }

  OperationId CreateOperationId() override { return node_->CreateOperationId(); }

  Result<Json> Commit(const Json& transaction, const OperationRequest& operation) override {
    const auto find_upload = [this](const std::string& upload_id) { return uploads_[upload_id]; };
    DEED_ASSIGN_OR_RETURN(auto mutations, DecodeMutations(transaction, find_upload));
    return Encode(
        CommitAfterUploads(*node_, {std::move(mutations), operation.operation_id, timeout_}));
  }

  Result<Json> WaitForOperation(const OperationRequest& request) override {
    return Encode(node_->WaitForOperation(request));
  }

  Result<Json> AbortOperation(const OperationRequest& request) override {
    return Encode(node_->AbortOperation(request));
  }

  Result<Json> Resolve(const PartRequest& request) override {
    return Encode(node_->Resolve(request));
  }

  Result<Json> ListParts(const std::string& namespace_name, const ListOptions& options) override {
    return Encode(node_->ListParts(namespace_name, options, timeout_));
  }

  Result<Json> ResolveParts(const ResolveRequest& request) override {
    return Encode(node_->ResolveParts(request));
  }

  Result<Json> ReadChanges(const ChangeRequest& request) override {
    return Encode(node_->ReadChanges(request));
  }

  Result<Json> ListNamespaces(const ListOptions& options) override {
    return Encode(node_->ListNamespaces(options, timeout_));
  }

  Result<Json> GetStatus() override { return Encode(node_->GetStatus()); }

  Result<Json> GetFleet() override {
    DEED_ASSIGN_OR_RETURN(const auto members, node_->ListMembers(timeout_));
    DEED_ASSIGN_OR_RETURN(const CollectorStatus collector, node_->GetCollectorStatus(timeout_));
    Json fleet = EncodeFleet(members, collector);
    if (mode_ == NodeMode::kReadOnly) {
      for (Json& member : fleet["members"]) {
        member["reachable"] = nullptr;  // No member was asked.
      }
    }
    return fleet;
  }

  Result<Json> GetTop() override {
    const ServerHost host = GetServerHost(*node_);
    return Encode(host.loop.RunBlocking(
        [&] { return host.service.SumRequestReports(host.service.GetDeadline(timeout_)); }));
  }

  Result<Json> OpenView(const OpenViewRequest& request) override {
    return Encode(node_->OpenView(request));
  }

  Result<Json> RenewView(const ViewRequest& request) override {
    return Encode(node_->RenewView(request));
  }

  Result<Json> ReleaseView(const ViewRequest& request) override {
    DEED_ASSIGN_OR_RETURN(const bool was_open, node_->ReleaseView(request));
    return EncodeRelease(request, was_open);
  }

  Result<Json> GetProperties(const std::string& namespace_name) override {
    DEED_ASSIGN_OR_RETURN(Json json, Encode(node_->GetProperties(namespace_name, timeout_)));
    json["namespace"] = namespace_name;
    return json;
  }

  Result<Json> ListViews(const std::string& namespace_name) override {
    return Encode(node_->ListViews(namespace_name, timeout_));
  }

  Result<Json> Restore(const RestoreRequest& request) override {
    return Encode(node_->Restore(request));
  }

  Status ReadFile(const PartRequest& request, const FileRange& range,
                  const ByteSink& sink) override {
    DEED_ASSIGN_OR_RETURN(const Part part, node_->Resolve(request));
    return node_->ReadStream(part, range, sink, timeout_);
  }

  Result<std::string> ReadPart(const PartRequest& request, FileSink& sink) override {
    DEED_ASSIGN_OR_RETURN(const Part part, node_->Resolve(request));
    DEED_RETURN_IF_ERROR(StreamPart(*node_, part, sink, timeout_));
    return part.info.version;
  }

  Result<Cord> ReadBatch(const std::string& namespace_name, const BatchRead& read) override {
    std::vector<std::future<Result<Part>>> resolves;
    for (const BatchRead::Entry& entry : read.parts) {
      const auto promise = std::make_shared<std::promise<Result<Part>>>();
      resolves.push_back(promise->get_future());
      node_->ResolveAsync({namespace_name, entry.name, entry.version, timeout_},
                          [promise](Result<Part> part) { promise->set_value(std::move(part)); });
    }
    std::vector<Part> parts(read.parts.size());
    std::vector<PartRanges> ranges;
    for (size_t index = 0; index < parts.size(); ++index) {
      DEED_ASSIGN_OR_RETURN(parts[index], resolves[index].get());
      ranges.push_back({&parts[index], read.GetRanges(index)});
    }
    DEED_ASSIGN_OR_RETURN(PartContents contents, node_->ReadParts(ranges, timeout_));
    Cord bytes;
    for (std::string& content : std::views::join(contents)) {
      bytes.Append(std::move(content));
    }
    return bytes;
  }

 private:
  std::unique_ptr<Node> node_;
  NodeMode mode_;
  std::chrono::milliseconds timeout_;
  std::map<std::string, Upload> uploads_;
};

Result<std::unique_ptr<Client>> OpenClient(const NodeOptions& options,
                                           std::chrono::milliseconds timeout,
                                           decltype(&Node::Open) open_node = Node::Open) {
  DEED_ASSIGN_OR_RETURN(std::unique_ptr<Node> node, open_node(options));
  return std::unique_ptr<Client>(
      std::make_unique<EmbeddedClient>(std::move(node), options.mode, timeout));
}

}  // namespace

Result<std::unique_ptr<Client>> CreateEmbeddedClient(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(const NodeOptions node, GetNodeOptions(options, NodeMode::kTransient));
  return OpenClient(node, options.timeout);
}

// A leader answers from memory, whereas a node in kReadOnly mode loads the whole namespace.
Result<std::unique_ptr<Client>> CreateEmbeddedReadClient(const CommonOptions& options) {
  DEED_ASSIGN_OR_RETURN(NodeOptions node, GetNodeOptions(options, NodeMode::kTransient));
  node.upgrades_pool = false;
  node.peer_listen = "127.0.0.1:0";  // It leads nothing, so no node dials it.
  const auto deadline = std::chrono::steady_clock::now() + options.timeout;
  node.open_timeout = std::min(options.timeout - options.timeout / 2, kMaxWritableOpenTimeout);
  if (Result<std::unique_ptr<Client>> client = OpenClient(node, options.timeout, OpenNodeForReads);
      client.ok()) {
    return client;
  }
  // The store may refuse writes, which an introduction to a leader needs, the bucket policy may
  // hide the peer secret, or the format may be older. Any other cause fails this open too.
  node.mode = NodeMode::kReadOnly;
  node.open_timeout = std::max(node.open_timeout, std::chrono::ceil<std::chrono::milliseconds>(
                                                      deadline - std::chrono::steady_clock::now()));
  return OpenClient(node, options.timeout);
}

}  // namespace deed
