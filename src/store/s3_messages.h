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

// Returns the value of Content-MD5, or nullopt if OpenSSL lacks MD5, as it does in FIPS mode.
std::optional<std::string> ComputeContentMd5(const Cord& body);

// Returns the precondition and checksum headers.
HttpHeaders BuildPutHeaders(const PutRequest& request, std::optional<std::string> content_md5);
Result<VersionToken> ParsePutResponse(const HttpResponse& response);
// Returns what ObjectStore::RejectsWrongChecksum specifies.
Result<bool> ParseWrongChecksumResponse(const HttpResponse& response);

std::string FormatRangeHeader(const ByteRange& range);
Result<GetReply> ParseGetResponse(const std::optional<ByteRange>& range, HttpResponse response);
// Returns the reply to a `range` that got 416, or an error if `object_size` does not exclude it.
Result<GetReply> CreateEmptyRangeReply(const ByteRange& range, std::optional<uint64_t> object_size);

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
