#include "attempt/replacement.h"

#include <algorithm>

#include "attempt/reader.h"
#include "attempt/requests.h"
#include "attempt/resolver.h"

namespace deed {

Task<Result<std::optional<VersionToken>>> ReadVersionToken(PoolAccess& pool, std::string key,
                                                           TimePoint deadline) {
  PoolAccess standard = pool;  // ReplaceObject writes only there, also for a zonal slot.
  standard.slot_router = nullptr;
  // A ranged read of an empty object returns no token.
  Result<GetReply> reply = co_await ReadVerified(
      standard, {.key = std::move(key)}, [](const GetReply&) { return Status(); }, deadline);
  if (reply.code() == StatusCode::kMissingObject) {
    co_return std::optional<VersionToken>();
  }
  DEED_CO_RETURN_IF_ERROR(reply.status());
  co_return std::optional(std::move(reply->token));
}

Task<Status> ReplaceObject(PoolAccess& pool, std::string key, std::optional<VersionToken> token,
                           ObjectBody body, TimePoint deadline) {
  const TrafficClass traffic_class =
      body.payload.empty() ? TrafficClass::kControl : TrafficClass::kBulk;
  Attempt attempt = Attempt::Create(key, std::move(body), pool.CreateAttemptId(), traffic_class);
  attempt.request.if_match = token;
  RetrySchedule retries(pool);
  while (true) {
    // ResolveAttempt would take the damaged object for a conflict.
    attempt.request.progress =
        std::make_shared<TransferProgress>(pool.runtime.GetTime(), kInactivityTimeout);
    const Result<VersionToken> reply = co_await TransmitAttempt(pool, attempt, deadline);
    if (reply.code() == StatusCode::kPreconditionFailed) {
      DEED_CO_ASSIGN_OR_RETURN(const std::optional<VersionToken> stored_token,
                               co_await ReadVersionToken(pool, key, deadline));
      if (stored_token != token) {
        co_return Status();
      }
    } else if (!IsTransient(reply.code())) {
      co_return reply.status();
    }
    retries.RecordError(reply.status());
    if (!co_await retries.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable, "timeout while replacing {}: {}", key,
                          reply.status().message());
    }
  }
}

Task<Status> RestoreObject(PoolAccess& pool, std::string key, ObjectBody body, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(std::optional<VersionToken> token,
                           co_await ReadVersionToken(pool, key, deadline));
  co_return co_await ReplaceObject(pool, std::move(key), std::move(token), std::move(body),
                                   deadline);
}

// The lost revision is unknown, but no register is overwritten once per microsecond. A wrong clock
// can only stop the processes that saw a higher revision (S27).
ObjectBody EncodeRepairedRegister(PoolAccess& pool, uint64_t revision, std::string value) {
  pb::Register contents;
  contents.set_revision(std::max(revision + 1, pool.runtime.GetWallTimeMs() * 1000));
  contents.set_pool_id(pool.guard->pool_id());
  contents.set_value(std::move(value));
  return {ObjectKind::kRegister, contents.SerializeAsString()};
}

}  // namespace deed
