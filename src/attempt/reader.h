// Reads that retry transient errors until a deadline, and hedge slow requests.
#pragma once

#include <functional>
#include <string>

#include "attempt/pool_access.h"
#include "base/errors.h"
#include "format/envelope.h"
#include "runtime/task.h"

namespace deed {

// Returns a reply that `verify` accepts, from a request sent during this call. If `verify` returns
// kCorrupt, the read is repeated until several replies are identical, since the reply and not the
// object may be damaged. Errors name the key.
Task<Result<GetReply>> ReadVerified(PoolAccess& pool, GetRequest request,
                                    std::function<Status(const GetReply&)> verify,
                                    RequestContext context);

struct ObjectMetadata {
  Trailer trailer;
  std::string metadata;
  VersionToken token;
  uint64_t payload_size = 0;
  uint64_t modified_time_ms = 0;  // See GetReply.
  std::optional<uint64_t> store_time_ms = std::nullopt;
};

inline constexpr size_t kDefaultMetadataBytes = size_t{32} << 10;

// Waits for the memory of a read of `size_bytes`. An error ends the read.
using MemoryAdmission = std::function<Task<Status>(size_t size_bytes)>;

// Reads the trailer and the metadata of an object, with one request if they fit in
// `expected_bytes`. If `admit` is set, it precedes each larger request.
Task<Result<ObjectMetadata>> ReadMetadata(PoolAccess& pool, std::string key, RequestContext context,
                                          size_t expected_bytes = kDefaultMetadataBytes,
                                          MemoryAdmission admit = nullptr);

// Fails with kCorrupt unless `object` has `kind` and its metadata parses as `message`.
Status ParseMetadata(const std::string& key, const ObjectMetadata& object, ObjectKind kind,
                     google::protobuf::MessageLite& message);

// Reads the metadata of a write-once object of `kind`.
template <typename Message>
Task<Result<Message>> ReadMessage(PoolAccess& pool, std::string key, ObjectKind kind,
                                  TimePoint deadline,
                                  size_t expected_bytes = kDefaultMetadataBytes) {
  DEED_CO_ASSIGN_OR_RETURN(const ObjectMetadata object,
                           co_await ReadMetadata(pool, key, deadline, expected_bytes));
  Message message;
  DEED_CO_RETURN_IF_ERROR(ParseMetadata(key, object, kind, message));
  co_return message;
}

// Lists one page.
Task<Result<ListReply>> ListPage(PoolAccess& pool, ListRequest request, TimePoint deadline);

}  // namespace deed
