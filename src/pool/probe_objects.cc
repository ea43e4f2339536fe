#include "pool/probe_objects.h"

#include <algorithm>
#include <iterator>

#include "attempt/deleter.h"
#include "attempt/reader.h"
#include "base/errors.h"

namespace deed {

Status MakeStoreDefect(std::string_view check, std::string_view observation) {
  return MakeError(StatusCode::kMisconfigured,
                   "the store is unsafe for a pool: the check \"{}\" failed because {}", check,
                   observation)
      .WithDetail(StoreDefect());
}

Status MakeUnusableStoreError(std::string_view check, std::string_view observation) {
  return MakeError(StatusCode::kMisconfigured,
                   "the store is unusable for a pool: the check \"{}\" failed because {}", check,
                   observation);
}

Status DescribeUndecidedCheck(std::string_view check, const Status& error) {
  if (!IsTransient(error.code()) && error.code() != StatusCode::kCorrupt) {
    return error;
  }
  return MakeError(StatusCode::kUnavailable, "the store check \"{}\" could not be evaluated: {}",
                   check, error.message());
}

Task<Result<StoredRevision>> CreateProbeRegister(PoolAccess& pool, std::string key,
                                                 TimePoint deadline) {
  auto [revision, attempt] = PrepareOverwrite(pool, std::move(key), {}, "");
  const AttemptOutcome outcome = co_await ResolveAttempt(pool, std::move(attempt), deadline);
  if (const auto* unresolved = std::get_if<Unresolved>(&outcome)) {
    co_return unresolved->cause;
  }
  const auto* committed = std::get_if<Committed>(&outcome);
  if (committed == nullptr || !committed->token) {
    co_return MakeStoreDefect(kReadAfterWriteCheck, "a key with one writer holds a foreign object");
  }
  revision.token = committed->token;
  co_return std::move(revision);
}

Task<Result<ProbeObservation>> ReadProbeObject(PoolAccess& pool, GetRequest request,
                                               TimePoint deadline) {
  ProbeObservation stored;
  const auto decode = [&](const GetReply& reply) -> Status {
    DEED_ASSIGN_OR_RETURN(const Trailer trailer, DecodeTrailer(reply.body));
    stored = {trailer.attempt_id, reply.token};
    return {};
  };
  const Result<GetReply> reply = co_await ReadVerified(pool, std::move(request), decode, deadline);
  if (!reply.ok() && reply.code() != StatusCode::kMissingObject) {
    co_return reply.status();
  }
  co_return stored;
}

Task<Status> DeleteProbeKeys(PoolAccess& pool, LogId owner) {
  const TimePoint deadline = pool.runtime.GetTime() + kBestEffortTimeout;
  ListRequest request{.prefix = "probe/" + owner.ToString()};
  DEED_CO_ASSIGN_OR_RETURN(const ListReply page,
                           co_await ListPage(pool, std::move(request), deadline));
  std::vector<std::string> keys;
  std::ranges::transform(page.objects, std::back_inserter(keys), &ListedObject::key);
  co_return keys.empty() ? Status()
                         : (co_await DeleteKeys(pool, std::move(keys), deadline)).status();
}

ProbeObjects::ProbeObjects(PoolAccess& pool, std::optional<LogId> owner)
    : pool_(pool),
      key_prefix_(
          fmt::format("probe/{}", owner.value_or(LogId{pool.CreateUniqueId()}).ToString())) {
  key_prefix_ += fmt::format("{:016x}/", pool.CreateUniqueId());
}

std::string ProbeObjects::CreateKey() {
  return keys_.emplace_back(fmt::format("{}{}", key_prefix_, keys_.size()));
}

Task<Status> ProbeObjects::DeleteAll() {
  const auto failures =
      co_await DeleteKeys(pool_, keys_, pool_.runtime.GetTime() + kBestEffortTimeout);
  const Status status =
      failures.ok() && !failures->empty() ? failures->front().error : failures.status();
  if (!status.ok()) {
    pool_.runtime.Count<"probe.failed_cleanups">();
  }
  co_return status;
}

}  // namespace deed
