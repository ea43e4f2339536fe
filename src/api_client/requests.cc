#include "api_client/requests.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <string>

#include "net/url.h"
#include "s3_server/object_headers.h"
#include "server/json.h"

namespace deed {
namespace {

std::string FormatPath(std::string_view namespace_name, std::string_view collection) {
  return fmt::format("/v1/namespaces/{}/{}", PercentEncode(namespace_name), collection);
}

std::string FormatPath(std::string_view namespace_name, std::string_view collection,
                       std::string_view name) {
  return FormatPath(namespace_name, collection) + '/' + PercentEncode(name);
}

void AddParameter(std::string_view name, std::string_view value, HttpRequestHead& head) {
  head.target +=
      fmt::format("{}{}={}", head.target.contains('?') ? '&' : '?', name, PercentEncode(value));
}

HttpRequestHead CreateReadRequest(const PartRequest& part, const std::string& suffix) {
  HttpRequestHead head{"GET", FormatPath(part.namespace_name, "parts", part.name) + suffix, {}};
  if (part.version) {
    AddParameter("version", *part.version, head);
  } else if (!part.revision.empty()) {  // A download continues with the version of its first reply.
    AddParameter("revision", part.revision, head);
  }
  if (!part.min_revision.empty()) {
    AddParameter("min_revision", part.min_revision, head);
  }
  return head;
}

HttpRequestHead CreateListRequest(const std::string& path, const ListOptions& options) {
  HttpRequestHead head{"GET", path, {}};
  AddParameter("prefix", options.prefix, head);
  AddParameter("start_after", options.start_after, head);
  AddParameter("limit", fmt::to_string(options.limit), head);
  if (!options.delimiter.empty()) {
    AddParameter("delimiter", options.delimiter, head);
  }
  if (!options.page_token.empty()) {
    AddParameter("page_token", options.page_token, head);
  }
  if (!options.revision.empty()) {
    AddParameter("revision", options.revision, head);
  }
  if (!options.min_revision.empty()) {
    AddParameter("min_revision", options.min_revision, head);
  }
  if (options.include_deleted) {
    AddParameter("include_deleted", "true", head);
  }
  if (options.include_attributes) {
    AddParameter("include_attributes", "true", head);
  }
  return head;
}

HttpRequestHead CreateOperationRequest(std::string method, const OperationRequest& operation) {
  HttpRequestHead head{
      std::move(method),
      FormatPath(operation.home_namespace, "operations", operation.operation_id.ToString()),
      {}};
  if (operation.first_name) {
    AddParameter("first_name", *operation.first_name, head);
  }
  return head;
}

}  // namespace

HttpRequestHead CreatePublishRequest(const Put& put, const OperationId& operation_id) {
  HttpRequestHead head{"PUT",
                       FormatPath(put.namespace_name, "parts", put.name),
                       {{"Idempotency-Key", operation_id.ToString()}}};
  if (put.overwrite) {
    AddParameter("overwrite", "true", head);
  }
  if (put.is_background) {
    AddParameter("background", "true", head);
  }
  if (put.if_version) {
    head.headers.emplace_back("If-Match", QuoteEtag(*put.if_version));
  }
  return head;
}

HttpRequestHead CreateUploadRequest(std::string_view namespace_name) {
  return {"POST", FormatPath(namespace_name, "uploads"), {}};
}

HttpRequestHead CreateReleaseRequest(std::string_view namespace_name, std::string_view upload_id) {
  return {"DELETE", FormatPath(namespace_name, "uploads", upload_id), {}};
}

HttpRequestHead CreateTransactionRequest(const OperationId& operation_id) {
  return {"POST", "/v1/transactions", {{"Idempotency-Key", operation_id.ToString()}}};
}

HttpRequestHead CreateWaitRequest(const OperationRequest& operation) {
  return CreateOperationRequest("GET", operation);
}

HttpRequestHead CreateAbortRequest(const OperationRequest& operation) {
  return CreateOperationRequest("DELETE", operation);
}

HttpRequestHead CreateResolveRequest(const PartRequest& part) {
  return CreateReadRequest(part, "");
}

HttpRequestHead CreateFileRequest(const PartRequest& part, const FileRange& range) {
  HttpRequestHead head = CreateReadRequest(part, "/files/" + PercentEncode(range.path));
  const uint64_t last_offset =
      range.offset +
      std::min(range.length - 1, std::numeric_limits<uint64_t>::max() - range.offset);
  head.headers.emplace_back("Range", fmt::format("bytes={}-{}", range.offset, last_offset));
  return head;
}

HttpRequestHead CreateArchiveRequest(const PartRequest& part, std::string_view start_after) {
  HttpRequestHead head = CreateReadRequest(part, "/archive");
  if (!start_after.empty()) {
    AddParameter("start_after", start_after, head);
  }
  return head;
}

HttpRequestHead CreateBatchReadRequest(std::string_view namespace_name) {
  return {"POST", FormatPath(namespace_name, "reads"), {}};
}

HttpRequestHead CreateListPartsRequest(std::string_view namespace_name,
                                       const ListOptions& options) {
  return CreateListRequest(FormatPath(namespace_name, "parts"), options);
}

HttpRequestHead CreateResolvePartsRequest(const ResolveRequest& request) {
  HttpRequestHead head{"POST", FormatPath(request.namespace_name, "resolves"), {}};
  if (!request.revision.empty()) {
    AddParameter("revision", request.revision, head);
  }
  if (!request.min_revision.empty()) {
    AddParameter("min_revision", request.min_revision, head);
  }
  return head;
}

std::string EncodeResolvePartsBody(const ResolveRequest& request) {
  Json body = {{"parts", Json::array()}};
  for (const auto& [name, version] : request.parts) {
    body["parts"].push_back({{"name", name}, {"version", version ? Json(*version) : Json()}});
  }
  return FormatJson(body);
}

HttpRequestHead CreateChangesRequest(const ChangeRequest& request) {
  HttpRequestHead head{
      "GET", FormatPath(request.namespace_name, request.reads_log ? "log" : "changes"), {}};
  if (!request.after.empty()) {
    AddParameter("after", request.after, head);
  }
  if (request.include_attributes) {
    AddParameter("include_attributes", "true", head);
  }
  return head;
}

HttpRequestHead CreatePropertiesRequest(std::string_view namespace_name) {
  return {"GET", FormatPath(namespace_name, "properties"), {}};
}

HttpRequestHead CreateListNamespacesRequest(const ListOptions& options) {
  return CreateListRequest("/v1/namespaces", options);
}

HttpRequestHead CreateOpenViewRequest(const OpenViewRequest& view) {
  HttpRequestHead head{"POST", FormatPath(view.namespace_name, "views"), {}};
  AddParameter("lease_ms", fmt::to_string(view.lease.count()), head);
  return head;
}

HttpRequestHead CreateRenewViewRequest(const ViewRequest& view) {
  return {"POST", FormatPath(view.namespace_name, "views", view.view_id), {}};
}

HttpRequestHead CreateReleaseViewRequest(const ViewRequest& view) {
  return {"DELETE", FormatPath(view.namespace_name, "views", view.view_id), {}};
}

HttpRequestHead CreateListViewsRequest(std::string_view namespace_name) {
  return {"GET", FormatPath(namespace_name, "views"), {}};
}

HttpRequestHead CreateRestoreRequest(std::string_view namespace_name, const OperationId& call_id) {
  return {
      "POST", FormatPath(namespace_name, "restores"), {{"Idempotency-Key", call_id.ToString()}}};
}

void AddTimeout(std::chrono::milliseconds timeout, HttpRequestHead& head) {
  AddParameter("timeout_ms", fmt::to_string(timeout.count()), head);
}

void AddBearerToken(std::string_view token, HttpRequestHead& head) {
  if (!token.empty()) {
    head.headers.emplace_back("Authorization", fmt::format("Bearer {}", token));
  }
}

}  // namespace deed
