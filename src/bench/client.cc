#include "bench/client.h"

#include <bit>
#include <tuple>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "bench/workload.h"
#include "history/enum_names.h"
#include "net/url.h"
#include "runtime/backoff.h"

namespace deed::bench {
namespace {

using history::Mutation;
using history::MutationType;
using history::Outcome;
using history::TryKind;

constexpr size_t kEventsPerBatch = 256;
// On one node. Requests wait for their connection in arrival order, so a backlog would otherwise
// fill the node with the uploads of all its transactions before it sends the first of them.
constexpr uint64_t kMaxStagedUploadCount = 2048;
constexpr size_t kMaxLoggedErrors = 5;
// A node that answers but resolves nothing may be cut off from the store.
constexpr int kTriesPerNode = 3;
// Lets the node's own timeout answer first.
constexpr Duration kResponseSlack = 1s;

bool IsOnProperties(const Mutation& mutation) {
  return mutation.namespace_name.ends_with(history::kPropertyNamespaceSuffix);
}

std::string GetTableName(const Mutation& mutation) {
  return mutation.namespace_name.substr(
      0, mutation.namespace_name.find(history::kPropertyNamespaceSuffix));
}

bool IsPublish(const Operation& operation) {
  return operation.mutations.size() == 1 && operation.mutations[0].type == MutationType::kPut &&
         !IsOnProperties(operation.mutations[0]);
}

// A drop or a snapshot refers to no part, so the other fields are empty.
Json EncodeMutation(const Mutation& mutation) {
  Json json = {{"type", history::kMutationTypeNames[std::to_underlying(mutation.type)]},
               {"namespace", mutation.namespace_name}};
  for (const auto& [key, value] :
       {std::pair("name", &mutation.name), std::pair("to_namespace", &mutation.to_namespace),
        std::pair("to_name", &mutation.to_name)}) {
    if (!value->empty()) {
      json[key] = *value;
    }
  }
  if (mutation.if_version) {
    json["if_version"] = *mutation.if_version;
  }
  return json;
}

Json EncodePropertyMutation(const Mutation& mutation, std::string_view delimiter) {
  if (mutation.type == MutationType::kRequire) {
    return {{"type", "require_properties"},
            {"namespace", GetTableName(mutation)},
            {"if_version", mutation.if_version.value_or("")}};
  }
  return {{"type", "set_properties"},
          {"namespace", GetTableName(mutation)},
          {"attributes", {{kSchemaName, std::string(kSchemaBytes, 's')}}},
          {"shard_key_delimiter", delimiter},
          {"overwrite", mutation.is_overwrite}};
}

Cord EncodeTransaction(const Operation& operation, const std::vector<std::string>& upload_ids,
                       std::string_view delimiter) {
  Json mutations = Json::array();
  for (const Mutation& mutation : operation.mutations) {
    mutations.push_back(IsOnProperties(mutation) ? EncodePropertyMutation(mutation, delimiter)
                                                 : EncodeMutation(mutation));
  }
  for (size_t index = 0; index < upload_ids.size(); ++index) {
    mutations[index]["upload_id"] = upload_ids[index];
  }
  if (operation.is_background) {
    mutations[0]["background"] = true;
  }
  if (!operation.removed_paths.empty()) {
    mutations[0]["remove_paths"] = operation.removed_paths;
  }
  return Cord(R"({"mutations":)" + mutations.dump() + "}");
}

HttpRequestHead CreatePublishHead(const Operation& operation) {
  const Mutation& put = operation.mutations[0];
  HttpRequestHead head{.method = "PUT",
                       .target = GetNamespacePath(put.namespace_name) + "/parts/" +
                                 PercentEncode(put.name) +
                                 (put.is_overwrite ? "?overwrite=true" : "")};
  if (operation.is_background) {
    head.target += put.is_overwrite ? "&background=true" : "?background=true";
  }
  if (put.if_version) {
    head.headers.emplace_back("If-Match", '"' + *put.if_version + '"');
  }
  return head;
}

// Returns the least namespace that the operation mutates.
std::string GetHome(const Operation& operation) {
  std::vector<std::string> namespaces;
  for (const Mutation& mutation : operation.mutations) {
    if (mutation.type != MutationType::kClone && mutation.type != MutationType::kSnapshot) {
      namespaces.push_back(GetTableName(mutation));
    }
    if (!mutation.to_namespace.empty()) {
      namespaces.push_back(mutation.to_namespace);
    }
  }
  return std::ranges::min(namespaces);
}

// See deed::GetFirstName.
std::string GetFirstName(const Operation& operation) {
  const std::string home = GetHome(operation);
  for (const Mutation& mutation : operation.mutations) {
    const bool is_copy =
        mutation.type == MutationType::kClone || mutation.type == MutationType::kSnapshot;
    const bool is_in_home = GetTableName(mutation) == home;
    if ((is_copy || mutation.type == MutationType::kRename) &&
        (mutation.to_namespace.empty() ? is_in_home : mutation.to_namespace == home)) {
      return mutation.to_name;
    }
    if (is_in_home && !is_copy &&
        !(IsOnProperties(mutation) && mutation.type == MutationType::kRequire)) {
      return IsOnProperties(mutation) ? "" : mutation.name;
    }
  }
  return "";
}

// Returns false unless `response` is one of the three outcomes of this operation.
bool DecodeOutcome(const HttpResponse& response, history::OperationTry& call) {
  if (response.status == 503 || response.status == 504) {
    return true;
  }
  const Json body = ParseBody(response);
  if (GetString(body, "operation_id") != call.operation_id.ToString()) {
    return false;
  }
  const std::string outcome = GetString(body, "outcome");
  if (response.status == 412 && outcome == "refused") {
    call.outcome = Outcome::kRefused;
    call.reason = GetString(body, "reason");
  } else if (response.status == 200 && outcome == "committed" && body.contains("parts")) {
    call.outcome = Outcome::kCommitted;
    for (const Json& part : body["parts"]) {
      call.versions.push_back(GetString(part, "version"));
    }
  }
  return call.outcome != Outcome::kUnresolved;
}

}  // namespace

struct Client::PendingOperation {
  Operation operation;
  OperationId id;
  std::vector<std::string> upload_ids;              // On `operation.node`.
  std::optional<Semaphore::Permit> staging_permit;  // For all its uploads on that node.
  // The uploads on the nodes of earlier tries.
  std::vector<std::pair<NodeIndex, std::string>> abandoned_uploads;
  OperationResult result;
  bool is_rejected = false;  // A node's answer was no outcome, so a retry is pointless.
};

std::string GetNamespacePath(std::string_view namespace_name) {
  return "/v1/namespaces/" + PercentEncode(namespace_name);
}

Client::Client(EventLoop& loop, std::unique_ptr<NodePool> nodes, const ClientContext& context)
    : loop_(loop),
      nodes_(std::move(nodes)),
      context_(context),
      statistics_(context.schedule),
      id_random_(std::bit_cast<uint64_t>(loop.GenerateBytes<8>())) {}

Task<OperationResult> Client::Execute(Operation operation) {
  const auto id_bytes =
      std::bit_cast<std::array<uint8_t, 16>>(std::array{id_random_(), id_random_()});
  PendingOperation pending{.operation = std::move(operation),
                           .id = OperationId::Create(loop_.GetWallTimeMs(), id_bytes)};
  if (id_random_.DrawBoolIfEnabled(context_.aligned_id_fraction)) {
    pending.id = pending.id.AlignWith(GetHome(pending.operation), GetFirstName(pending.operation));
  }
  Backoff backoff(loop_, 20ms, 1s);
  TryKind kind = TryKind::kSubmit;
  for (int try_count = 1;; ++try_count) {
    NodeIndex& node = pending.operation.node;
    const NodeIndex selected =
        nodes_->SelectNode(try_count % (kTriesPerNode + 1) == 0 ? nodes_->GetNextNode(node) : node);
    if (const NodeIndex previous = std::exchange(node, selected); previous != selected) {
      pending.staging_permit.reset();
      for (std::string& upload_id : std::exchange(pending.upload_ids, {})) {
        if (context_.manages_uploads) {
          pending.abandoned_uploads.emplace_back(previous, std::move(upload_id));
        }
      }
    }
    if (kind != TryKind::kSubmit || co_await StageUploads(pending)) {
      co_await RunTry(pending, kind);
    }
    if (pending.result.outcome != Outcome::kUnresolved) {
      // Any earlier, a delayed try would find no upload, and so refuse the operation.
      for (const auto& [staging_node, upload_id] : pending.abandoned_uploads) {
        release_tasks_.Spawn(ReleaseUpload(staging_node, GetHome(pending.operation), upload_id));
      }
      co_return std::move(pending.result);
    }
    if (pending.is_rejected || !co_await backoff.Wait(context_.schedule.settle_end)) {
      statistics_.Count(Counter::kUnresolved);
      co_return {};
    }
    statistics_.Count(Counter::kRetry);
    if (loop_.GetTime() >= context_.schedule.abort_start) {
      kind = kind == TryKind::kSubmit ? TryKind::kWait : TryKind::kAbort;
    }
  }
}

// Returns true if the operation's current node has all uploads that it needs.
Task<bool> Client::StageUploads(PendingOperation& pending) {
  const Operation& operation = pending.operation;
  if (IsPublish(operation) || operation.archives.empty()) {
    co_return true;
  }
  if (context_.manages_uploads && !pending.staging_permit) {
    Semaphore& staged_uploads =
        staged_uploads_.try_emplace(operation.node, kMaxStagedUploadCount).first->second;
    std::optional<Semaphore::Permit> permit = co_await staged_uploads.Acquire(
        operation.archives.size(), loop_.GetTime() + context_.request_timeout);
    if (!permit) {
      co_return false;
    }
    pending.staging_permit.emplace(*std::move(permit));
  }
  while (pending.upload_ids.size() < operation.archives.size()) {
    const Result<HttpResponse> response = co_await Send(
        operation.node,
        {.method = "POST", .target = GetNamespacePath(GetHome(operation)) + "/uploads"},
        operation.archives[pending.upload_ids.size()]);
    if (!response.ok() || response->status == 503) {
      co_return false;
    }
    std::string upload_id = GetString(ParseBody(*response), "upload_id");
    if (upload_id.empty()) {
      pending.is_rejected = true;
      ReportError(fmt::format("an upload got status {} and body {}", response->status,
                              QuoteText(std::string(response->body))));
      co_return false;
    }
    pending.upload_ids.push_back(std::move(upload_id));
  }
  co_return true;
}

// After a failure, the node displaces the upload once it needs the space.
Task<> Client::ReleaseUpload(NodeIndex node, std::string namespace_name, std::string upload_id) {
  std::ignore = co_await Send(
      node,
      {.method = "DELETE", .target = GetNamespacePath(namespace_name) + "/uploads/" + upload_id});
}

Task<> Client::RunTry(PendingOperation& pending, TryKind kind) {
  const Operation& operation = pending.operation;
  history::OperationTry call{.operation_id = pending.id,
                             .kind = kind,
                             .server_id = context_.server_ids[std::to_underlying(operation.node)]};
  HttpRequestHead head{.method = "POST", .target = "/v1/transactions"};
  Cord body;
  if (kind == TryKind::kSubmit) {
    call.mutations = operation.mutations;
    if (IsPublish(operation)) {
      head = CreatePublishHead(operation);
    }
    body = IsPublish(operation)
               ? operation.archives[0]
               : EncodeTransaction(operation, pending.upload_ids, context_.shard_key_delimiter);
    head.headers.emplace_back("Idempotency-Key", pending.id.ToString());
  } else {
    head.method = kind == TryKind::kWait ? "GET" : "DELETE";
    head.target = GetNamespacePath(GetHome(operation)) + "/operations/" + pending.id.ToString() +
                  "?first_name=" + PercentEncode(GetFirstName(operation));
  }
  call.interval.start_ns = GetHistoryTimeNs();
  const Result<HttpResponse> response =
      co_await Send(operation.node, std::move(head), std::move(body));
  call.interval.end_ns = GetHistoryTimeNs();
  if (response.ok() && !DecodeOutcome(*response, call)) {
    pending.is_rejected = true;
    ReportError(fmt::format("operation {} got status {} and body {}", pending.id.ToString(),
                            response->status, QuoteText(std::string(response->body))));
  }
  if (call.outcome == Outcome::kRefused) {
    statistics_.Count(call.reason == "aborted" ? Counter::kAborted : Counter::kRefused);
  }
  pending.result = {call.outcome, call.reason, call.versions};
  // Several processes share the properties of a table, so no history has all their changes.
  if (GetNamePrefix().empty() || std::erase_if(call.mutations, IsOnProperties) == 0 ||
      !call.mutations.empty()) {
    Record(std::move(call));
  }
}

Task<Result<HttpResponse>> Client::Send(NodeIndex node, HttpRequestHead head, Cord body) {
  head.target += fmt::format("{}timeout_ms={}", head.target.contains('?') ? '&' : '?',
                             context_.request_timeout / 1ms);
  if (nodes_->IsSaturated(node)) {
    statistics_.Count(Counter::kConnectionWait);
  }
  return nodes_->Send(node, std::move(head), std::move(body),
                      context_.request_timeout + kResponseSlack);
}

void Client::ReportError(std::string_view message) {
  statistics_.Count(Counter::kError);
  if (++error_count_ <= kMaxLoggedErrors) {
    GetLogger().error("{}", message);
  }
}

void Client::Record(history::Event event) {
  events_.push_back(std::move(event));
  if (events_.size() == kEventsPerBatch) {
    FlushEvents();
  }
}

void Client::FlushEvents() {
  context_.recorder.AddBatch(std::exchange(events_, {}));
  events_.reserve(kEventsPerBatch);
}

}  // namespace deed::bench
