// The replies of the HTTP API. A proxy may replace a reply or alter a request, so each decoder
// verifies that a reply answers its request, and fails with kUnavailable if it does not. A node's
// own error is returned with its code.
#pragma once

#include <array>
#include <string>
#include <string_view>

#include "deed/node.h"
#include "net/http_message.h"
#include "server/json.h"

namespace deed {

// Returns kUnavailable with `description` as the cause.
Status MakeReplyMismatchError(std::string_view description);

// Returns the error for a response that is not the expected result.
Status DecodeErrorReply(const HttpResponse& response);

// Returns the outcome of a request that may have arrived. It is `unresolved` unless the reply
// proves another. An error proves that this try changed nothing.
Result<Json> DecodeOutcomeReply(const Result<HttpResponse>& response,
                                const OperationRequest& operation);

// Returns the upload id.
Result<std::string> DecodeUploadReply(const HttpResponse& response);

Result<Json> DecodeResolveReply(const HttpResponse& response, const PartRequest& part);
Result<Json> DecodeListPartsReply(const HttpResponse& response, const ListOptions& options);
Result<Json> DecodeResolvePartsReply(const HttpResponse& response, const ResolveRequest& request);
Result<Json> DecodeChangesReply(const HttpResponse& response, const ChangeRequest& request);
Result<Json> DecodeListNamespacesReply(const HttpResponse& response, const ListOptions& options);
Result<Json> DecodePropertiesReply(const HttpResponse& response, const std::string& namespace_name);
Result<Json> DecodeStatusReply(const HttpResponse& response);
Result<Json> DecodeFleetReply(const HttpResponse& response);
Result<Json> DecodeTopReply(const HttpResponse& response);

// For an opening, a renewal or a release. The `view_id` of an opening is empty.
Result<Json> DecodeViewReply(const HttpResponse& response, const ViewRequest& view);
Result<Json> DecodeListViewsReply(const HttpResponse& response);

inline constexpr std::array kRestoreCountKeys = {"part_count", "size", "skipped_part_count",
                                                 "copied_part_count", "copied_bytes"};
Result<Json> DecodeRestoreReply(const HttpResponse& response, const RestoreRequest& request);

// Returns the version of a file or an archive. It needs the body only of an error.
Result<std::string> DecodeContentVersion(const HttpResponse& response, const PartRequest& part);

}  // namespace deed
