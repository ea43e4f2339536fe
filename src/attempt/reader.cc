#include "attempt/reader.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "attempt/corruption_detector.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Sends `request`, and a second copy if the first is slow. Returns the first reply.
Task<Result<GetReply>> SendHedged(PoolAccess& pool, const GetRequest& request, TimePoint deadline) {
  Runtime& runtime = pool.runtime;
  RequestPolicy& policy = pool.GetReadPolicy(request.traffic_class);
  const size_t size = request.range ? request.range->length : 0;
  const TimePoint start_time = runtime.GetTime();
  deadline = std::min(deadline, start_time + GetRequestTimeout(size));

  TaskScope scope(runtime);
  const Future<Result<GetReply>> reply = SpawnFuture(scope, pool.store.Get(request, deadline));
  policy.retry_budget.RecordFirstTransmission();
  if (!co_await reply.Wait(start_time + policy.latency.GetHedgeDelay(size)) &&
      runtime.GetTime() < deadline && policy.retry_budget.TryWithdraw()) {
    runtime.Count<"attempt.hedged_reads">();
    scope.Spawn(SetFuture(pool.store.Get(request, deadline), reply));
  }
  Result<GetReply> result = co_await reply.Take();
  if (!IsTransient(result.code())) {
    policy.latency.Record(runtime.GetTime() - start_time, result.ok() ? result->body.size() : 0);
  }
  if (result.ok() && result->store_time_ms) {
    pool.clocks.RecordStoreTime(*result->store_time_ms);
  }
  co_return result;
}

// Reads `range`, which is longer than a reply may be, with several requests.
Task<Result<GetReply>> ReadInPieces(PoolAccess& pool, const GetRequest& request, ByteRange range,
                                    TimePoint deadline) {
  constexpr size_t kConcurrentPieceCount = 16;
  const uint64_t piece_bytes = pool.store.GetMaxReplyBytes();
  GetRequest first_request = request;
  first_request.range = {range.offset, piece_bytes};
  DEED_CO_ASSIGN_OR_RETURN(GetReply reply, co_await SendHedged(pool, first_request, deadline));
  const uint64_t size = reply.object_size;
  const uint64_t length = std::min(range.length, size - std::min(size, range.offset.value_or(0)));
  const uint64_t unread_bytes = length - std::min(length, piece_bytes);
  // The first request for a suffix has read its end.
  const uint64_t unread_offset = range.offset ? *range.offset + piece_bytes : size - length;
  std::vector<Cord> pieces((unread_bytes + piece_bytes - 1) / piece_bytes);
  const auto read_piece = [&](size_t index) -> Task<Status> {
    pool.runtime.Count<"attempt.read_pieces">();
    GetRequest piece_request = request;
    const uint64_t start = index * piece_bytes;
    piece_request.range = {unread_offset + start, std::min(piece_bytes, unread_bytes - start)};
    DEED_CO_ASSIGN_OR_RETURN(
        GetReply piece,
        co_await ReadVerified(
            pool, std::move(piece_request), [](const GetReply&) { return Status(); }, deadline));
    if (piece.token != reply.token) {
      co_return MakeError(StatusCode::kUnavailable, "{} changed while it was read", request.key);
    }
    pieces[index] = std::move(piece.body);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(pool.runtime, pieces.size(), kConcurrentPieceCount, read_piece));
  pieces.insert(range.offset ? pieces.begin() : pieces.end(), std::exchange(reply.body, {}));
  for (Cord& piece : pieces) {
    reply.body.Append(std::move(piece));
  }
  co_return reply;
}

Task<Result<GetReply>> ReadOnce(PoolAccess& pool, const GetRequest& request, TimePoint deadline) {
  return request.range && request.range->length > pool.store.GetMaxReplyBytes()
             ? ReadInPieces(pool, request, *request.range, deadline)
             : SendHedged(pool, request, deadline);
}

}  // namespace

Task<Result<GetReply>> ReadVerified(PoolAccess& pool, GetRequest request,
                                    std::function<Status(const GetReply&)> verify,
                                    TimePoint deadline) {
  Backoff backoff(pool.runtime, 2ms);
  // The store is available, and long delays would turn `corrupt` into a timeout.
  Backoff corruption_backoff(pool.runtime, 2ms, 50ms);
  CorruptionDetector corruption;
  while (true) {
    DEED_CO_RETURN_IF_ERROR(pool.guard->status());
    Result<GetReply> reply = co_await ReadOnce(pool, request, deadline);
    Status status = reply.ok() ? verify(*reply) : reply.status();
    if (status.ok()) {
      co_return reply;
    }
    if (reply.ok()) {
      status = AddContext(status, request.key);
    }
    if (reply.ok() && status.code() == StatusCode::kCorrupt &&
        !corruption.RecordCorruptReply(reply->body)) {
      pool.runtime.Count<"attempt.corrupt_reads">();
      status = {StatusCode::kUnavailable, status.message()};
    }
    if (!IsTransient(status.code()) ||
        !co_await (reply.ok() ? corruption_backoff : backoff).Wait(deadline)) {
      co_return status;
    }
  }
}

Task<Result<ObjectMetadata>> ReadMetadata(PoolAccess& pool, std::string key, TimePoint deadline,
                                          size_t expected_bytes, MemoryAdmission admit) {
  ObjectMetadata object;
  size_t required_bytes = std::max(expected_bytes, kTrailerBytes);
  const auto decode = [&](const GetReply& reply) -> Status {
    DEED_ASSIGN_OR_RETURN(object.trailer, DecodeTrailer(reply.body));
    required_bytes = object.trailer.metadata_size + kTrailerBytes;
    if (required_bytes <= reply.body.size() || required_bytes > reply.object_size) {
      DEED_ASSIGN_OR_RETURN(object.metadata, DecodeMetadata(reply.body, object.trailer));
    }
    return {};
  };
  // A register can grow between two reads, so even the second read may be too short.
  while (true) {
    GetRequest request{.key = key, .range = ByteRange{.length = required_bytes}};
    DEED_CO_ASSIGN_OR_RETURN(GetReply reply,
                             co_await ReadVerified(pool, std::move(request), decode, deadline));
    if (required_bytes <= reply.body.size()) {
      object.token = std::move(reply.token);
      object.payload_size = reply.object_size - required_bytes;
      co_return object;
    }
    if (admit) {
      DEED_CO_RETURN_IF_ERROR(co_await admit(required_bytes));
    }
  }
}

Status ParseMetadata(const std::string& key, const ObjectMetadata& object, ObjectKind kind,
                     google::protobuf::MessageLite& message) {
  if (object.trailer.kind != kind) {
    return MakeError(StatusCode::kCorrupt, "{}: corrupt object: its kind is {} instead of {}", key,
                     std::to_underlying(object.trailer.kind), std::to_underlying(kind));
  }
  const Status status = ParseMessage(object.metadata, message);
  return status.ok() ? status : AddContext(status, key);
}

Task<Result<ListReply>> ListPage(PoolAccess& pool, ListRequest request, TimePoint deadline) {
  Backoff backoff(pool.runtime);
  while (true) {
    Result<ListReply> page = co_await pool.store.List(
        request, std::min(deadline, pool.runtime.GetTime() + GetRequestTimeout(0)));
    if (!IsTransient(page.code()) || !co_await backoff.Wait(deadline)) {
      co_return page;
    }
  }
}

}  // namespace deed
