// What the S3 server protocol needs from the storage behind it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/errors.h"
#include "deed/status.h"
#include "net/http_server.h"
#include "runtime/task.h"
#include "s3_server/s3_error.h"
#include "store/object_store.h"

namespace deed {

inline constexpr uint64_t kMaxS3PartNumber = 10'000;

// An authenticated request. The bucket and the key are decoded; a key is valid UTF-8.
struct S3Request {
  HttpExchange& exchange;
  TimePoint arrival_time;
  std::string access_key_id;
  std::string bucket;
  std::string key;
  // When the client signed this try, by its own clock. Unset for a presigned URL.
  std::optional<uint64_t> signing_time_ms = {};
  // The request was read in path style, but its Host may be BUCKET.DOMAIN for another domain than
  // the server's. The client would then mean a key by `bucket`.
  bool has_unknown_domain = false;
  std::string secret_key = {};  // That of `access_key_id` when the signature was verified.
  // True for GetObject, PutObject, UploadPart and UploadPartCopy.
  bool transfers_content = false;
};

class S3BodyStream {
 public:
  virtual ~S3BodyStream() = default;

  // Returns the next bytes, or an empty Cord at the end. A request body is verified only once its
  // end has been returned, so nothing may be committed before that.
  virtual Task<Result<Cord>> ReadPiece() = 0;

  // Sends the last result of ReadPiece. A stream may send only the start of `piece`, and return the
  // rest again. Returns the number of sent bytes.
  virtual Task<Result<uint64_t>> WritePiece(HttpExchange& exchange, Cord piece) {
    const uint64_t size = piece.size();
    DEED_CO_RETURN_IF_ERROR(co_await exchange.WriteBody(std::move(piece)));
    co_return size;
  }

  virtual std::optional<uint64_t> GetDeclaredSize() const { return std::nullopt; }

  // Returns the x-amz-checksum-* headers and trailers that matched, once the end has been returned.
  virtual HttpHeaders GetVerifiedChecksums() const { return {}; }
};

struct S3BucketInfo {
  std::string name;
  bool is_versioned = false;
  uint64_t creation_time_ms = 0;
};

struct S3ObjectInfo {
  uint64_t size = 0;
  std::string etag;  // Without quotes, as everywhere in this interface.
  uint64_t modified_time_ms = 0;
  HttpHeaders metadata;  // Content-Type, x-amz-meta-* and the like, with lowercase names.
};

struct S3Object {
  S3ObjectInfo info;
  uint64_t offset = 0;  // The requested range, limited to the object.
  uint64_t length = 0;
  std::unique_ptr<S3BodyStream> body;
  HttpHeaders checksums =
      {};  // The x-amz-checksum-* of the whole object, if the backend keeps them.
};

// A failed condition is kPreconditionFailed, or kNoSuchKey for `if_match` on a missing key.
struct S3WriteCondition {
  bool requires_absence = false;
  std::optional<std::string> if_match;
};

struct S3CopySource {
  std::string bucket;
  std::string key;
  std::optional<std::string> if_match;
};

struct S3ListQuery {
  std::string prefix;
  std::string delimiter;
  std::string start_after;  // Keys and common prefixes up to this one are omitted.
  size_t max_entry_count = 0;
  std::string revision =
      {};  // Of the previous page. The backend lists that instant if it still can.
};

struct S3ListedObject {
  std::string key;
  S3ObjectInfo info;
};

struct S3ListPage {
  std::vector<S3ListedObject> objects;
  std::vector<std::string> common_prefixes;
  std::optional<std::string> next_start_after;  // Unset on the last page.
  std::string revision = {};  // Identifies the page's instant, in URL-safe text; may be empty.
};

struct S3Part {
  uint64_t number = 0;
  S3ObjectInfo info;
  HttpHeaders checksums = {};  // The verified checksums of its body, if the backend keeps them.
};

// A part as CompleteMultipartUpload names it.
struct S3PartReference {
  uint64_t number = 0;
  std::string etag;
  HttpHeaders checksums = {};  // As stated, by the name of the x-amz-checksum-* header.
};

struct S3UploadInfo {
  std::string key;
  std::string upload_id;
  uint64_t creation_time_ms = 0;
};

struct S3UploadQuery {
  std::string prefix;
  // Omits the uploads up to this one; without an id, all uploads of this key too.
  std::string start_after_key;
  std::string start_after_upload_id;
  size_t max_count = 0;  // Positive.
};

struct S3UploadPage {
  std::vector<S3UploadInfo> uploads;  // In the order of key and id.
  bool is_truncated = false;
};

Status MakeNoSuchBucketError(const std::string& bucket);
Status MakeInvalidPartError(uint64_t part_number);

// Returns the entries of `uploaded_parts`, which ascend, that `references` names. Fails if one is
// missing or has another ETag, or if any but the last is too small.
Result<std::vector<S3Part>> SelectParts(const std::vector<S3PartReference>& references,
                                        const std::vector<S3Part>& uploaded_parts);

// The result of a write needs only its ETag and time.
//
// Methods are called concurrently from all server threads, each on the loop of its request's
// exchange. They return errors from MakeS3Error, or any other Status (see DescribeS3Error).
class S3Backend {
 public:
  virtual ~S3Backend() = default;

  virtual std::optional<std::string> FindSecretKey(std::string_view access_key_id) = 0;

  // If true, a bucket whose name ends with --x-s3 follows s3_server/directory_buckets.h.
  virtual bool SupportsDirectoryBuckets() const { return false; }

  // Runs before any other method receives `bucket`, also as the source of a copy.
  virtual Status CheckBucket(const std::string& /*bucket*/) { return {}; }
  // Follows each CheckBucket. Fails unless the request's key may read, or change, `bucket`.
  virtual Status CheckAccess(const S3Request& /*request*/, const std::string& /*bucket*/,
                             bool /*is_write*/) {
    return {};
  }

  // Receives the result of each request, also of one that was not authenticated.
  virtual void RecordResult(const HttpRequestHead& /*head*/, const Status& /*status*/) {}

  // Runs after the authentication, before the body is read. An error rejects the request.
  virtual Task<Status> AdmitRequest(const S3Request& /*request*/) { co_return Status(); }

  // Runs after a request has not found an upload or the source of a copy. If it returns true, the
  // answer is kNoSuchBucket instead.
  virtual Task<bool> IsBucketAbsent(const S3Request& /*request*/, std::string /*bucket*/) {
    co_return false;
  }

  virtual Task<Result<std::vector<S3BucketInfo>>> ListBuckets(const S3Request& request) = 0;
  virtual Task<Result<S3BucketInfo>> GetBucket(const S3Request& request) = 0;
  // Check the name of a new bucket with ValidateBucketName.
  virtual Task<Status> CreateBucket(const S3Request& request) = 0;
  virtual Task<Status> DeleteBucket(const S3Request& request) = 0;

  virtual Task<Result<S3ObjectInfo>> PutObject(const S3Request& request, S3BodyStream& body,
                                               HttpHeaders metadata,
                                               S3WriteCondition condition) = 0;

  // Also serves HEAD, for which the body is not read. The length of `range` may be zero.
  virtual Task<Result<S3Object>> GetObject(const S3Request& request,
                                           std::optional<ByteRange> range) = 0;

  // Keeps the source's metadata if `metadata` is unset.
  virtual Task<Result<S3ObjectInfo>> CopyObject(const S3Request& request, S3CopySource source,
                                                std::optional<HttpHeaders> metadata,
                                                S3WriteCondition condition) = 0;

  // `keys` has 1 to kMaxKeysPerDelete entries. A missing key is no failure.
  virtual Task<Result<std::vector<DeleteFailure>>> DeleteObjects(const S3Request& request,
                                                                 std::vector<std::string> keys) = 0;

  virtual Task<Result<S3ListPage>> ListObjects(const S3Request& request, S3ListQuery query) = 0;

  // Returns the upload id. The methods below fail with kNoSuchUpload for an id of another key.
  virtual Task<Result<std::string>> CreateUpload(const S3Request& request,
                                                 HttpHeaders metadata) = 0;
  virtual Task<Result<S3ObjectInfo>> UploadPart(const S3Request& request, std::string upload_id,
                                                uint64_t part_number, S3BodyStream& body) = 0;
  // Called before an UploadPartCopy is answered with a client error. Returns the part if an earlier
  // try of the request has copied it, and otherwise ensures that none will.
  virtual Task<Result<std::optional<S3ObjectInfo>>> ResolveEarlierPartCopy(
      const S3Request& /*request*/, std::string /*upload_id*/) {
    co_return std::optional<S3ObjectInfo>();
  }
  // Returns the content of a part that ListParts has returned.
  virtual Task<Result<std::unique_ptr<S3BodyStream>>> OpenPart(const S3Request& request,
                                                               std::string upload_id,
                                                               S3PartReference part) = 0;
  // Returns all parts in ascending order.
  virtual Task<Result<std::vector<S3Part>>> ListParts(const S3Request& request,
                                                      std::string upload_id) = 0;
  // Called before a CompleteMultipartUpload is refused because of its parts. Returns true if
  // another try of the request has committed, and otherwise ensures that no earlier one will.
  virtual Task<Result<bool>> ResolveEarlierCompletion(const S3Request& /*request*/) {
    co_return false;
  }
  // `references` is not empty, and its numbers ascend. Check it with SelectParts.
  virtual Task<Result<S3ObjectInfo>> CompleteUpload(const S3Request& request, std::string upload_id,
                                                    std::vector<S3PartReference> references,
                                                    S3WriteCondition condition) = 0;
  virtual Task<Status> AbortUpload(const S3Request& request, std::string upload_id) = 0;

  virtual Task<Result<S3UploadPage>> ListUploads(const S3Request& /*request*/,
                                                 S3UploadQuery /*query*/) {
    co_return MakeS3Error(S3ErrorCode::kNotImplemented, "ListMultipartUploads is not supported");
  }
};

}  // namespace deed
