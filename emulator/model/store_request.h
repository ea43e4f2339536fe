// One request to the store model, and its reply.
#pragma once

#include <array>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "emulator/model/object_table.h"
#include "runtime/runtime.h"
#include "store/object_store.h"

namespace deed {

enum class StoreMethod { kPut, kGet, kHead, kList, kDelete };

// Indexed by StoreMethod.
inline constexpr std::array<std::string_view, 5> kStoreMethodNames{"PUT", "GET", "HEAD", "LIST",
                                                                   "DELETE"};

inline bool IsWrite(StoreMethod method) {
  return method == StoreMethod::kPut || method == StoreMethod::kDelete;
}

struct StoreRequest {
  StoreMethod method = StoreMethod::kGet;
  std::shared_ptr<ObjectTable> table;
  std::string client;
  // The key of a PUT, GET or HEAD, the prefix of a LIST, or the keys of a DELETE. Never empty.
  std::vector<std::string> keys;
  // When the first byte arrived. The latency counts from then.
  TimePoint arrival_time;

  StoredObject object;             // PUT.
  WriteCondition condition;        // PUT.
  bool is_body_uploaded = true;    // PUT: false for a copy inside the store.
  std::optional<ByteRange> range;  // GET and HEAD.
  ListQuery list_query;            // LIST.
};

enum class StoreOutcome {
  kOk,
  kNoSuchKey,           // 404
  kConflict,            // 409
  kPreconditionFailed,  // 412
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
  ListPage page;
  std::vector<std::string> undeleted_keys;
  // When set, the caller must run StoreModel::ApplyLate, whatever happens to the sender.
  std::optional<TimePoint> late_apply_time;
};

}  // namespace deed
