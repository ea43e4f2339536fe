// The headers and bodies of S3 requests and responses. No I/O.
//
// Each Parse function accepts any response, and fails with kUnavailable if a success response is
// malformed or does not answer the request.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "net/http_message.h"
#include "store/credentials.h"
#include "store/object_store.h"

namespace deed {

// Returns the precondition and checksum headers.
HttpHeaders BuildPutHeaders(const PutRequest& request);
Result<VersionToken> ParsePutResponse(const HttpResponse& response);

std::string FormatRangeHeader(const ByteRange& range);
Result<GetReply> ParseGetResponse(const std::optional<ByteRange>& range, HttpResponse response);

// In the functions below, `key_prefix` is the pool's, and is added to and removed from each key.

std::string BuildListQuery(std::string_view key_prefix, const ListRequest& request);
Result<ListReply> ParseListResponse(std::string_view key_prefix, const ListRequest& request,
                                    const HttpResponse& response);

std::string BuildDeleteBody(std::string_view key_prefix, const std::vector<std::string>& keys);
HttpHeaders BuildDeleteHeaders(std::string_view body);
Result<std::vector<DeleteFailure>> ParseDeleteResponse(std::string_view key_prefix,
                                                       const std::vector<std::string>& keys,
                                                       const HttpResponse& response);

Result<bool> ParseVersioningResponse(const HttpResponse& response);

Result<Credentials> ParseSessionResponse(const HttpResponse& response);

// Returns the rules that ObjectStore::ListDestructiveRules specifies.
Result<std::vector<LifecycleRule>> ParseLifecycleResponse(std::string_view key_prefix,
                                                          const HttpResponse& response);

}  // namespace deed
