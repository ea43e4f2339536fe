#include "attempt/reader.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "attempt/corruption_detector.h"
#include "attempt/requests.h"
#include "attempt/slot_router.h"
#include "attempt/store_controller.h"
#include "attempt/transfer_set.h"
#include "format/zonal_keys.h"
#include "runtime/backoff.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Sends a request, and more copies while no reply arrives and none of them makes progress.
class HedgedRead {
 public:
  HedgedRead(PoolAccess& pool, const GetRequest& request, RequestContext context)
      : pool_(pool), request_(request), context_(std::move(context)) {}
  HedgedRead(const HedgedRead&) = delete;
  HedgedRead& operator=(const HedgedRead&) = delete;

  // Returns the first reply that is no transient error, or the error of the last copy in flight.
  Task<Result<GetReply>> Run(std::optional<TimePoint> first_try_time) {
    if (!context_.permit) {
      DEED_CO_ASSIGN_OR_RETURN(
          context_.permit, co_await gate_->Acquire(context_.deadline, first_try_time, is_large_));
    }
    const TimePoint start_time = runtime_.GetTime();
    primary_.Spawn(SendCopy(*std::exchange(context_.permit, std::nullopt)));
    co_await reply_.RunUntilReady(SendHedges());
    Result<GetReply> result = co_await reply_.Take();
    const bool is_answered = !IsTransient(result.code());
    if (is_answered && request_.traffic_class == TrafficClass::kControl) {
      controller_.RecordControlDelay(runtime_.GetTime() - start_time);
    }
    if (is_answered) {
      controller_.budget().RecordAnswer(result.ok() ? result->body.size() : 0);
      // The wait for an outage to end is not the store's latency.
      policy_.latency.Record(
          std::min(runtime_.GetTime() - start_time, schedule_.initial_delay() + reply_latency_),
          result.ok() ? result->body.size() : 0);
    }
    co_return result;
  }

 private:
  // Returns at the deadline.
  Task<bool> SendHedges() {
    TimePoint send_time = runtime_.GetTime();
    while (true) {
      const Duration delay = schedule_.TakeDelay();
      for (TimePoint time = runtime_.GetTime() + delay; time > runtime_.GetTime();
           time = transfers_.GetStallTime(delay)) {
        co_await SleepUntil(time);
      }
      if (runtime_.GetTime() >= context_.deadline) {
        co_return false;
      }
      std::optional<Permit> permit = co_await AcquireHedgePermit(send_time);
      if (permit) {
        runtime_.Count<"attempt.hedged_reads">();
        if (hedges_.size() >= HedgeSchedule::kMaxCopiesInFlight) {
          hedges_.CancelAll();  // After an outage, a new request succeeds before these time out.
        }
        send_time = runtime_.GetTime();
        hedges_.Spawn(SendCopy(*std::move(permit)));
      }
    }
  }

  Task<std::optional<Permit>> AcquireHedgePermit(TimePoint send_time) {
    if (!schedule_.IsOverdue(runtime_.GetTime() - send_time) || transfers_.MayWaitForLink()) {
      if (!CanHedgeHelp(pool_) && !std::exchange(has_skipped_hedge_, true)) {
        co_return std::nullopt;
      }
      // The length of a suffix is only an upper bound, and most objects are far shorter.
      const bool has_known_size =
          size_bytes_ > kDefaultMetadataBytes && request_.range && request_.range->offset;
      const bool can_hedge = gate_->TryStartHedge(send_time) &&
                             controller_.budget().TrySpend(has_known_size ? size_bytes_ : 0);
      co_return can_hedge ? std::optional(gate_->Borrow(is_large_)) : std::nullopt;
    }
    const bool is_overtaken = co_await gate_->WaitUntilCopyCanHelp(send_time, context_.deadline);
    if (runtime_.GetTime() >= context_.deadline ||
        transfers_.GetStallTime(schedule_.initial_delay()) > runtime_.GetTime()) {
      co_return std::nullopt;
    }
    if (is_overtaken) {
      schedule_.RecordLoss();
    }
    Result<Permit> permit = co_await gate_->Acquire(context_.deadline, send_time, is_large_);
    co_return permit.ok() ? std::optional(*std::move(permit)) : std::nullopt;
  }

  Task<> SendCopy(Permit permit) {
    const TimePoint start_time = runtime_.GetTime();
    GetRequest copy = request_;
    copy.traffic_class = SelectTrafficClass(copy.traffic_class, context_);
    copy.progress = transfers_.AddCopy();
    Result<GetReply> reply =
        co_await SendGet(pool_, std::move(copy), std::move(permit), context_.deadline);
    if (!reply_.IsReady() &&
        (!IsTransient(reply.code()) || primary_.size() + hedges_.size() == 1)) {
      reply_latency_ = runtime_.GetTime() - start_time;
      reply_.Set(std::move(reply));
    }
  }

  PoolAccess& pool_;
  const GetRequest& request_;
  RequestContext context_;
  Runtime& runtime_ = pool_.runtime;
  StoreController& controller_ = *pool_.controller;
  const std::shared_ptr<WindowGate> gate_ = controller_.read_windows().SelectGate(
      request_.key, GetPriority(pool_, context_, request_.traffic_class));
  RequestPolicy& policy_ = pool_.GetReadPolicy(request_.traffic_class);
  const size_t size_bytes_ = request_.range ? request_.range->length : 0;
  const bool is_large_ = IsLargeTransfer(size_bytes_);
  HedgeSchedule schedule_{policy_.latency.GetHedgeDelay(size_bytes_)};
  TransferSet transfers_{pool_, request_.traffic_class, size_bytes_};
  Future<Result<GetReply>> reply_;
  Duration reply_latency_{};
  bool has_skipped_hedge_ = false;
  TaskScope primary_{runtime_};  // The first copy, which gets its full timeout.
  TaskScope hedges_{runtime_};
};

Task<Result<GetReply>> SendHedged(PoolAccess& pool, const GetRequest& request,
                                  RequestContext context,
                                  std::optional<TimePoint> first_try_time = std::nullopt) {
  HedgedRead read(pool, request, std::move(context));
  co_return co_await read.Run(first_try_time);
}

// Reads `range`, which is longer than a reply may be, with several requests.
Task<Result<GetReply>> ReadInPieces(PoolAccess& pool, const GetRequest& request, ByteRange range,
                                    RequestContext context) {
  constexpr size_t kConcurrentPieceCount = 16;
  const uint64_t piece_bytes = pool.store.GetMaxReplyBytes();
  GetRequest first_request = request;
  first_request.range = {range.offset, piece_bytes};
  DEED_CO_ASSIGN_OR_RETURN(GetReply reply,
                           co_await SendHedged(pool, first_request, context.CreateChild()));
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
    DEED_CO_ASSIGN_OR_RETURN(GetReply piece,
                             co_await ReadVerified(
                                 pool, std::move(piece_request),
                                 [](const GetReply&) { return Status(); }, context.CreateChild()));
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

Task<Result<GetReply>> ReadOnce(PoolAccess& pool, const GetRequest& request, RequestContext context,
                                std::optional<TimePoint> first_try_time) {
  return request.range && request.range->length > pool.store.GetMaxReplyBytes()
             ? ReadInPieces(pool, request, *request.range, std::move(context))
             : SendHedged(pool, request, std::move(context), first_try_time);
}

}  // namespace

Task<Result<GetReply>> ReadVerified(PoolAccess& pool, GetRequest request,
                                    std::function<Status(const GetReply&)> verify,
                                    RequestContext context) {
  if (pool.slot_router != nullptr && IsZonalSlotKey(request.key)) {
    co_return co_await pool.slot_router->ReadVerified(std::move(request), std::move(verify),
                                                      context.deadline);
  }
  RetrySchedule retries(pool);
  // The store is available, and long delays would turn `corrupt` into a timeout.
  Backoff corruption_backoff(pool.runtime, 2ms, 50ms);
  CorruptionDetector corruption;
  while (true) {
    DEED_CO_RETURN_IF_ERROR(pool.guard->status());
    Result<GetReply> reply =
        co_await ReadOnce(pool, request, context.CreateChild(), retries.GetFirstTryTime());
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
        !co_await (reply.ok() ? corruption_backoff.Wait(context.deadline)
                              : retries.WaitAfter(status, context.deadline))) {
      co_return status;
    }
  }
}

Task<Result<ObjectMetadata>> ReadMetadata(PoolAccess& pool, std::string key, RequestContext context,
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
    DEED_CO_ASSIGN_OR_RETURN(GetReply reply, co_await ReadVerified(pool, std::move(request), decode,
                                                                   context.CreateChild()));
    if (required_bytes <= reply.body.size()) {
      object.token = std::move(reply.token);
      object.payload_size = reply.object_size - required_bytes;
      object.modified_time_ms = reply.modified_time_ms;
      object.store_time_ms = reply.store_time_ms;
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
  SlotRouter* const router = pool.slot_router;
  if (router != nullptr && router->IsOwnToken(request.continuation_token)) {
    co_return co_await router->ListPage(std::move(request), deadline);
  }
  const auto list = [&](TimePoint request_deadline) -> Task<Result<ListReply>> {
    const std::shared_ptr<WindowGate> gate = pool.controller->read_windows().SelectGate(
        request.prefix, pool.GetDefaultPriority(TrafficClass::kControl));
    const TimePoint start_time = pool.runtime.GetTime();
    // A page takes far longer than a small object.
    DEED_CO_ASSIGN_OR_RETURN(Permit permit,
                             co_await gate->Acquire(deadline, std::nullopt, /*is_large=*/true));
    request_deadline = std::min(deadline, request_deadline + (pool.runtime.GetTime() - start_time));
    Result<ListReply> page = co_await pool.store.List(request, request_deadline);
    RecordReadReply(pool, permit.slot(), page.status(), 0, request_deadline);
    co_return page;
  };
  DEED_CO_ASSIGN_OR_RETURN(ListReply page, co_await SendWithRetries(pool, deadline, list));
  if (router != nullptr && page.continuation_token.empty()) {
    DEED_CO_ASSIGN_OR_RETURN(page.continuation_token,
                             co_await router->GetFirstToken(request.prefix, deadline));
  }
  co_return page;
}

}  // namespace deed
