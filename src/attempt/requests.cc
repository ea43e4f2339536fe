#include "attempt/requests.h"

#include "attempt/store_controller.h"
#include "runtime/backoff.h"

namespace deed {
namespace {

constexpr int kMinRepeatedErrorCount = 3;
constexpr Duration kInitialRetryDelay = 2ms;
constexpr int kMaxDoublingCount = 8;

bool IsAnswer(StatusCode code) {
  return code == StatusCode::kOk || code == StatusCode::kMissingObject ||
         code == StatusCode::kPreconditionFailed;
}

bool HasHttpStatus(const Status& reply, int http_status) {
  const auto* error = reply.GetDetail<StoreError>();
  return error != nullptr && error->http_status == http_status;
}

void RecordAuthorization(PoolAccess& pool, bool is_write, const Status& reply) {
  if (IsAnswer(reply.code()) || reply.code() == StatusCode::kPermissionDenied) {
    pool.controller->RecordAuthorization(is_write, reply);
  }
}

void EndSlot(PoolAccess& pool, WindowSlot& slot, const Status& reply, size_t size_bytes,
             TimePoint deadline) {
  if (IsAnswer(reply.code())) {
    slot.RecordAnswer(IsLargeTransfer(size_bytes));
  } else if (pool.runtime.GetTime() < deadline) {  // A timeout is a cancellation.
    slot.RecordError();
  }
}

}  // namespace

Task<Result<Permit>> AcquirePermit(PoolAccess& pool, RequestLimiter& limiter,
                                   RequestContext& context, TrafficClass traffic_class,
                                   std::optional<TimePoint> first_try_time) {
  if (std::optional<Permit> permit = std::exchange(context.permit, std::nullopt)) {
    co_return *std::move(permit);
  }
  co_return co_await limiter.Acquire(GetPriority(pool, context, traffic_class), context.deadline,
                                     pool.request_cost, first_try_time);
}

bool CanHedgeHelp(PoolAccess& pool) {
  const TimePoint now = pool.runtime.GetTime();
  return !pool.cpu_load->IsScarce(now) && !pool.controller->link().HasStandingQueue(now);
}

bool MayBeThrottling(const Status& reply) {
  return reply.code() == StatusCode::kUnavailable && HasHttpStatus(reply, 503);
}

void RecordReply(RequestLimiter& limiter, double cost, const Status& reply) {
  if (HasHttpStatus(reply, 409)) {
    return;  // The store has not executed the request, so it may still have an outage.
  }
  const StatusCode code = reply.code();
  if (IsAnswer(code) || code == StatusCode::kOverloaded) {
    limiter.RecordReply(cost, IsAnswer(code) ? 0 : 1);
  } else if (MayBeThrottling(reply)) {
    limiter.RecordAmbiguousReply();
  }
}

void RecordReadReply(PoolAccess& pool, WindowSlot& slot, const Status& reply, size_t size_bytes,
                     TimePoint deadline) {
  if (IsAnswer(reply.code()) || reply.code() == StatusCode::kOverloaded || MayBeThrottling(reply)) {
    pool.controller->read_windows().RecordAdmission(slot.gate(), !IsAnswer(reply.code()));
  }
  EndSlot(pool, slot, reply, size_bytes, deadline);
}

Task<Result<GetReply>> SendGet(PoolAccess& pool, GetRequest request, Permit permit,
                               TimePoint deadline) {
  const TimePoint start_time = pool.runtime.GetTime();
  if (request.progress != nullptr && request.download_progress != nullptr) {
    request.download_progress->AddTransmission(request.progress);
  }
  // The periodic reads of registers and slots are no progress of a load.
  const bool is_load =
      request.traffic_class == TrafficClass::kBulk ||
      (request.traffic_class == TrafficClass::kControl && ObjectId::ParseKey(request.key));
  DownloadMonitor::Download download(pool.controller->downloads(),
                                     is_load ? request.progress : nullptr);
  Result<GetReply> reply = co_await pool.store.Get(std::move(request), deadline);
  if (reply.ok()) {
    download.RecordCompletion();
  }
  RecordReadReply(pool, permit.slot(), reply.status(), reply.ok() ? reply->body.size() : 0,
                  deadline);
  RecordAuthorization(pool, /*is_write=*/false, reply.status());
  if (IsAnswer(reply.code())) {
    pool.controller->link().RecordRead(pool.runtime.GetTime(), pool.runtime.GetTime() - start_time,
                                       reply.ok() ? reply->body.size() : 0);
  }
  if (reply.ok() && reply->store_time_ms) {
    pool.clocks.RecordStoreTime(*reply->store_time_ms, start_time);
  }
  co_return reply;
}

Task<Result<VersionToken>> SendPut(PoolAccess& pool, PutRequest request, Permit permit,
                                   WindowGate& gate, bool is_key_idle, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(pool.guard->CheckWritable(request.key));
  RequestLimiter& limiter = permit.limiter();
  const size_t size = request.body.size();
  const double cost = permit.cost() * pool.controller->UpdateWriteCost(size);
  limiter.Refund(permit.cost() - cost);
  if (request.progress != nullptr && request.upload_progress != nullptr) {
    request.upload_progress->AddTransmission(request.progress);
  }
  const TimePoint start_time = pool.runtime.GetTime();
  WindowSlot slot = gate.TakeSlot(IsLargeTransfer(size));
  Result<VersionToken> reply = co_await pool.store.Put(std::move(request), deadline);
  EndSlot(pool, slot, reply.status(), size, deadline);
  RecordAuthorization(pool, /*is_write=*/true, reply.status());
  if (is_key_idle) {
    RecordReply(limiter, cost, reply.status());
  }
  if (reply.ok()) {
    pool.controller->link().RecordWrite(pool.runtime.GetTime(), pool.runtime.GetTime() - start_time,
                                        size);
  } else if (GetStoreErrorKind(reply.status()) == StoreErrorKind::kBodyTooLarge) {
    pool.controller->RecordRejectedBody(size);
  }
  co_return reply;
}

void RetrySchedule::RecordError(const Status& error) {
  is_throttled_ = error.code() == StatusCode::kOverloaded;
  if (++error_count_ >= kMinRepeatedErrorCount && !IsAnswer(error.code())) {
    pool_.controller->RecordRepeatedError(error);
  }
}

Task<bool> RetrySchedule::Wait(TimePoint deadline) {
  const Duration delay =
      kInitialRetryDelay * (1 << std::clamp(error_count_ - 1, 0, kMaxDoublingCount));
  // A throttled request may have met a limit on its key, which the limiter does not know.
  co_return co_await Backoff(pool_.runtime,
                             is_throttled_ ? std::min<Duration>(4 * delay, 400ms) : delay)
      .Wait(deadline);
}

Task<bool> RetrySchedule::WaitAfter(Status error, TimePoint deadline) {
  const bool is_shed = error.GetDetail<ShedRequest>() != nullptr;
  if (!IsTransient(error.code()) || is_shed || pool_.runtime.GetTime() >= deadline) {
    co_return false;
  }
  RecordError(error);
  co_return co_await Wait(deadline);
}

}  // namespace deed
