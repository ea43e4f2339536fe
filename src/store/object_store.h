// The object store as protocol code sees it. Keys are relative to the pool.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/bytes.h"
#include "deed/status.h"
#include "runtime/runtime.h"
#include "runtime/task.h"
#include "runtime/transfer_progress.h"
#include "store/store_error.h"

namespace deed {

// Each class has its own connections, so that neither bulk transfers nor the reads of takeovers can
// stall a log. Callers use the first two; src/attempt sends the requests of Priority::kLog as kLog.
enum class TrafficClass { kControl, kBulk, kLog };

// The store's name for one content of a key (an ETag). It says nothing about authorship.
struct VersionToken {
  bool operator==(const VersionToken&) const = default;

  std::string value;
};

// Every write is conditional.
struct PutRequest {
  std::string key;
  Cord body;
  // Overwrite-if-version-matches when set, create-if-absent otherwise.
  std::optional<VersionToken> if_match;
  TrafficClass traffic_class = TrafficClass::kControl;
  // The CRC32C of `body`, if the caller has it. Otherwise each transmission computes it.
  std::optional<uint32_t> body_crc32c = std::nullopt;
  // If set, the store records the transfer in it, and ends a request that stalls before its
  // deadline. Each transmission needs its own.
  std::shared_ptr<TransferProgress> progress = nullptr;
  // If set, src/attempt adds the `progress` of each transmission to it.
  std::shared_ptr<UploadProgress> upload_progress = nullptr;
  // If set, a success reply stores its time in it. See GetReply::store_time_ms.
  std::shared_ptr<std::optional<uint64_t>> store_time_ms = nullptr;
};

// `length` is positive. A range that extends past the object is shortened.
struct ByteRange {
  // When unset, the range is the last `length` bytes.
  std::optional<uint64_t> offset;
  uint64_t length = 0;
};

struct GetRequest {
  std::string key;
  std::optional<ByteRange> range;
  TrafficClass traffic_class = TrafficClass::kControl;
  std::shared_ptr<TransferProgress> progress = nullptr;  // As in PutRequest.
  bool returns_headers = false;
  std::shared_ptr<BodyProgress> download_progress = nullptr;  // Like PutRequest::upload_progress.
};

struct GetReply {
  Cord body;           // Empty if the range starts at or after the end of the object.
  VersionToken token;  // May be empty in that case.
  uint64_t object_size = 0;
  std::optional<uint64_t> store_time_ms = std::nullopt;  // Its wall clock, rounded down.
  bool is_range_ignored = false;  // The store sent the whole object, of which `body` is a part.
  std::vector<std::pair<std::string, std::string>> headers = {};  // See `returns_headers`.
  uint64_t modified_time_ms = 0;  // Like `store_time_ms`, or 0. Only for a read of a suffix.
};

struct ListRequest {
  std::string prefix;
  std::string start_after;
  std::string continuation_token;  // From the previous page; empty for the first.
  bool returns_tokens = false;
  std::shared_ptr<TransferProgress> progress = nullptr;  // As in PutRequest.
  bool waits_for_zonal_buckets = false;  // A slow one is skipped only at the deadline.
};

struct ListedObject {
  std::string key;
  uint64_t size = 0;
  // These are empty unless `returns_tokens` is set.
  VersionToken token = {};
  std::string modification_time = {};  // The store's text.
};

// A page may be short or empty although more pages follow.
struct ListReply {
  std::vector<ListedObject> objects;
  std::string continuation_token;   // Empty on the last page.
  bool skips_zonal_bucket = false;  // The rest of a bucket that may have objects is omitted.
};

struct DeleteFailure {
  std::string key;
  Status error;
};

struct LifecycleRule {
  std::string id;
  std::string key_prefix;  // Empty if the rule covers the whole pool.
  std::string action;      // For messages.
  // If set, the rule keeps the objects readable, except in the case that this describes.
  std::string risk = {};
};

// The checksums by which a store can reject a body that was damaged in transit.
enum class BodyChecksum { kCrc32c, kMd5 };

inline constexpr size_t kMaxKeysPerDelete = 1000;
inline constexpr uint64_t kMaxGetBytes = uint64_t{1} << 30;

// Each call sends its request at most once, and ends by `deadline`. A write that failed, timed out
// or was cancelled may still be applied at any later time.
//
// Errors: kMissingObject only for a GET of a key that does not exist in an existing bucket;
// kPreconditionFailed for a PUT answered with 412, 409 or 404 NoSuchKey; kOverloaded for
// throttling; kPermissionDenied; kMisconfigured for a missing bucket, a wrong region, a rejected
// certificate, a body that is too large, or an invalid or unimplemented request; kUnavailable for
// the rest. The error of a request has a StoreError as its detail.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Only src/attempt calls this.
  virtual Task<Result<VersionToken>> Put(PutRequest request, TimePoint deadline) = 0;

  virtual Task<Result<GetReply>> Get(GetRequest request, TimePoint deadline) = 0;

  // Returns the largest body that Get can return. ReadVerified splits a longer range.
  virtual uint64_t GetMaxReplyBytes() const { return kMaxGetBytes; }

  virtual Task<Result<ListReply>> List(ListRequest request, TimePoint deadline) = 0;

  // Deletes 1 to kMaxKeysPerDelete keys. A missing key is no failure.
  virtual Task<Result<std::vector<DeleteFailure>>> Delete(std::vector<std::string> keys,
                                                          TimePoint deadline) = 0;

  // Returns true if the bucket keeps noncurrent versions or delete markers of deleted objects.
  virtual Task<Result<bool>> IsVersioningEnabled(TimePoint deadline) = 0;

  // Returns the bucket's lifecycle rules that expire, archive or endanger objects of the pool.
  virtual Task<Result<std::vector<LifecycleRule>>> ListDestructiveRules(TimePoint deadline) = 0;

  // Creates the new `key` with a body that does not match `checksum`, and returns true if the store
  // rejects that. Later writes omit the MD5 if the CRC32C suffices. The default is for a store in
  // this process, to which no body is in transit.
  virtual Task<Result<bool>> RejectsWrongChecksum(BodyChecksum /*checksum*/, std::string /*key*/,
                                                  TimePoint /*deadline*/) {
    co_return true;
  }
};

}  // namespace deed
