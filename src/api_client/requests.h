// The requests of the HTTP API, for any transport. replies.h decodes their replies.
#pragma once

#include <chrono>
#include <string_view>

#include "deed/node.h"
#include "net/http_message.h"

namespace deed {

// The body of these two is a tar archive. `put.upload` is not used.
HttpRequestHead CreatePublishRequest(const Put& put, const OperationId& operation_id);
HttpRequestHead CreateUploadRequest(std::string_view namespace_name);

HttpRequestHead CreateReleaseRequest(std::string_view namespace_name, std::string_view upload_id);
// The body is {"mutations": [...]}.
HttpRequestHead CreateTransactionRequest(const OperationId& operation_id);
HttpRequestHead CreateWaitRequest(const OperationRequest& operation);
HttpRequestHead CreateAbortRequest(const OperationRequest& operation);

HttpRequestHead CreateResolveRequest(const PartRequest& part);
// `range.length` must be positive.
HttpRequestHead CreateFileRequest(const PartRequest& part, const FileRange& range);
HttpRequestHead CreateArchiveRequest(const PartRequest& part, std::string_view start_after = "");
// See server/batch_read_json.h for the body.
HttpRequestHead CreateBatchReadRequest(std::string_view namespace_name);
HttpRequestHead CreateListPartsRequest(std::string_view namespace_name, const ListOptions& options);
HttpRequestHead CreateResolvePartsRequest(const ResolveRequest& request);
std::string EncodeResolvePartsBody(const ResolveRequest& request);
HttpRequestHead CreateChangesRequest(const ChangeRequest& request);
HttpRequestHead CreatePropertiesRequest(std::string_view namespace_name);
HttpRequestHead CreateListNamespacesRequest(const ListOptions& options);

HttpRequestHead CreateOpenViewRequest(const OpenViewRequest& view);
HttpRequestHead CreateRenewViewRequest(const ViewRequest& view);
HttpRequestHead CreateReleaseViewRequest(const ViewRequest& view);
HttpRequestHead CreateListViewsRequest(std::string_view namespace_name);
// The body is from EncodeRestoreBody.
HttpRequestHead CreateRestoreRequest(std::string_view namespace_name, const OperationId& call_id);

inline HttpRequestHead CreateStatusRequest() { return {"GET", "/v1/status", {}}; }
inline HttpRequestHead CreateFleetRequest() { return {"GET", "/v1/fleet", {}}; }
inline HttpRequestHead CreateTopRequest() { return {"GET", "/v1/top", {}}; }
inline HttpRequestHead CreateHealthRequest() { return {"GET", "/healthz", {}}; }

void AddTimeout(std::chrono::milliseconds timeout, HttpRequestHead& head);
// Adds nothing if `token` is empty.
void AddBearerToken(std::string_view token, HttpRequestHead& head);

}  // namespace deed
