// One request to the store model, and its reply.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "emulator/model/object_table.h"
#include "emulator/model/partition_limiter.h"
#include "runtime/runtime.h"
#include "store/directory_bucket.h"
#include "store/object_store.h"

namespace deed {

enum class StoreMethod { kPut, kGet, kHead, kList, kDelete };

// Indexed by StoreMethod.
inline constexpr std::array<std::string_view, 5> kStoreMethodNames{"PUT", "GET", "HEAD", "LIST",
                                                                   "DELETE"};

inline bool IsWrite(StoreMethod method) {
  return method == StoreMethod::kPut || method == StoreMethod::kDelete;
}

enum class PutKind {
  kUpload,
  kCopy,     // The bytes come from inside the store, so they take no transfer time.
  kStaging,  // A step of a multipart upload, which has latency and faults but changes no object.
};

struct StoreRequest {
  uint64_t GetUploadedBytes() const { return put_kind == PutKind::kCopy ? 0 : object.size; }

  StoreMethod method = StoreMethod::kGet;
  std::shared_ptr<ObjectTable> table;
  std::string client;
  // The key of a PUT, GET or HEAD, the prefix of a LIST, or the keys of a DELETE. Never empty.
  std::vector<std::string> keys;
  // When the first byte arrived. The latency counts from then.
  TimePoint arrival_time;
  // The decision of the request limits. StoreModel::Execute sets it unless another process did.
  KeyPermits permits;

  StoredObject object;       // PUT.
  WriteCondition condition;  // PUT.
  PutKind put_kind = PutKind::kUpload;
  std::optional<ByteRange> range;                        // GET and HEAD.
  ListQuery list_query;                                  // LIST.
  std::shared_ptr<TransferProgress> progress = nullptr;  // Only for a client on the same thread.
  // A directory bucket has the `express` latencies, and no request limits.
  std::string bucket = {};
};

enum class StoreOutcome {
  kOk,
  kNoSuchKey,           // 404
  kConflict,            // 409
  kPreconditionFailed,  // 412
  kBodyTooLarge,        // 413
  kInternalError,       // 500
  kServiceUnavailable,  // 503
  kSlowDown,            // 503
  kConnectionReset,
  kTruncatedBody,  // The connection ends after part of the body.
  kNoReply,
};

struct StoreReply {
  StoreOutcome outcome = StoreOutcome::kOk;
  StoredObject object;  // GET and HEAD: `body` is the requested range, `size` the object's.
  uint64_t body_offset = 0;
  ObjectPage page;
  std::vector<std::string> undeleted_keys;
  std::vector<std::string> throttled_keys;  // Of a DELETE that the limits admitted in part.
  // When set, the caller must run StoreModel::ApplyLate, whatever happens to the sender.
  std::optional<TimePoint> late_apply_time;
};

// Pairs the reply's undeleted keys with `error`, and its throttled keys with `throttle_error`.
inline std::vector<DeleteFailure> ListDeleteFailures(const StoreReply& reply, const Status& error,
                                                     const Status& throttle_error) {
  std::vector<DeleteFailure> failures;
  failures.reserve(reply.undeleted_keys.size() + reply.throttled_keys.size());
  for (const std::string& key : reply.undeleted_keys) {
    failures.push_back({key, error});
  }
  for (const std::string& key : reply.throttled_keys) {
    failures.push_back({key, throttle_error});
  }
  return failures;
}

}  // namespace deed
