// What the S3 server protocol needs from the storage behind it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "deed/status.h"
#include "net/http_server.h"
#include "runtime/task.h"
#include "store/object_store.h"

namespace deed {

// An authenticated request. The bucket and the key are decoded; a key is valid UTF-8.
struct S3Request {
  HttpExchange& exchange;
  TimePoint arrival_time;
  std::string access_key_id;
  std::string bucket;
  std::string key;
};

class S3BodyStream {
 public:
  virtual ~S3BodyStream() = default;

  // Returns the next bytes, or an empty Cord at the end. A request body is verified only once its
  // end has been returned, so nothing may be committed before that.
  virtual Task<Result<Cord>> ReadPiece() = 0;
};

struct S3BucketInfo {
  std::string name;
  bool is_versioned = false;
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
};

struct S3ListedObject {
  std::string key;
  S3ObjectInfo info;
};

struct S3ListPage {
  std::vector<S3ListedObject> objects;
  std::vector<std::string> common_prefixes;
  std::optional<std::string> next_start_after;  // Unset on the last page.
};

struct S3Part {
  uint64_t number = 0;
  S3ObjectInfo info;
};

// Methods are called concurrently from all server threads, each on the loop of its request's
// exchange. They return errors from MakeS3Error, or any other Status (see DescribeS3Error).
class S3Backend {
 public:
  virtual ~S3Backend() = default;

  virtual std::optional<std::string> FindSecretKey(std::string_view access_key_id) = 0;

  virtual Task<Result<std::vector<S3BucketInfo>>> ListBuckets(const S3Request& request) = 0;
  virtual Task<Result<S3BucketInfo>> GetBucket(const S3Request& request) = 0;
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
  // Returns all parts in ascending order.
  virtual Task<Result<std::vector<S3Part>>> ListParts(const S3Request& request,
                                                      std::string upload_id) = 0;
  // `parts` is a subsequence of a result of ListParts. Fails with kInvalidPart if one has changed.
  virtual Task<Result<S3ObjectInfo>> CompleteUpload(const S3Request& request, std::string upload_id,
                                                    std::vector<S3Part> parts,
                                                    S3WriteCondition condition) = 0;
  virtual Task<Status> AbortUpload(const S3Request& request, std::string upload_id) = 0;
};

}  // namespace deed
