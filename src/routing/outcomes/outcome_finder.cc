#include "routing/outcomes/outcome_finder.h"

#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "catalog/horizon.h"
#include "catalog/queries.h"
#include "catalog/shard_control.h"

namespace deed {
namespace {

pb::Operation CreateLookup(const pb::Request& request) {
  pb::Operation operation;
  operation.set_operation_id(request.find_operation_id());
  return operation;
}

}  // namespace

RequiredProof OutcomeFinder::CreateProof(const SessionPointer& session,
                                         const ShardLeaderPointer& home, const pb::Reply& reply,
                                         TimePoint deadline) {
  RequiredProof proof = RequiredProof::ForOutcome(session, *home, reply, deadline);
  if (const std::optional<uint64_t> try_id = home->control().FindDecidedTry(reply.receipt())) {
    proof.resolution = resolver_.StartCompletion(session, home, *try_id);
  }
  return proof;
}

Task<pb::Reply> OutcomeFinder::QueryLeader(SessionPointer session, const pb::Request& request,
                                           TimePoint deadline) {
  const pb::Operation operation = CreateLookup(request);
  OutcomeSearch search(operation);
  while (const ShardLeaderPointer shard = session->Find(ShardId(request.namespace_name()))) {
    shard->control().RecordDecisions(request);
    Status status;
    if (!session->CanAppend(shard->id())) {
      status = co_await session->WaitUntilIdle(deadline);  // The state may be inside a record.
    } else if (auto redirection = shard->control().InterceptRead(request, shard->state())) {
      co_return *std::move(redirection);
    } else if (std::optional<pb::Reply> reply = search.FindOutcome(shard->state())) {
      const RequiredProof proof = CreateProof(session, shard, *reply, deadline);
      status = co_await proof.Wait();
      proof.AddAttemptId(*reply);
      co_return status.ok() ? *std::move(reply) : MakeErrorReply(status);
    } else {
      status = co_await ReadMissingState(*session, shard, search, deadline);
    }
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  co_return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the leader of {} has changed",
                                     QuoteText(request.namespace_name())));
}

Task<Result<pb::Reply>> OutcomeFinder::QueryLoader(ReplicaLoader& loader,
                                                   CatalogReader& catalog_reader,
                                                   const pb::Request& request, TimePoint deadline) {
  const pb::Operation operation = CreateLookup(request);
  OutcomeSearch search(operation);
  while (true) {
    if (std::optional<pb::Reply> reply = search.FindOutcome(loader.state())) {
      const ShardControl control(request.namespace_name(), loader.state());
      if (const std::optional<uint64_t> try_id = control.FindDecidedTry(reply->receipt())) {
        reply->mutable_shard()->set_decided_try_id(*try_id);
        *reply->mutable_shard()->mutable_decided_shards() =
            control.decisions().at(*try_id).shards();
      }
      co_return *std::move(reply);
    }
    DEED_CO_RETURN_IF_ERROR(co_await reader_.ReadPendingRuns(search, deadline));
    const Status status = co_await catalog_reader.ReadMissingBlocks(search.blocks(), deadline);
    if (!status.ok() && status.code() != StatusCode::kMissingObject) {
      co_return status;
    }
    DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(deadline));
  }
}

std::optional<pb::Reply> OutcomeFinder::FindBeforeExecution(LogSession& session,
                                                            const ShardLeader& home,
                                                            OutcomeSearch& search) {
  const pb::Horizon& horizon = home.state().horizon();
  if (horizon.service_times_ms().empty() && horizon.revoked_horizon_ms() <= horizon.horizon_ms()) {
    return search.FindOutcome(home.state());
  }
  const uint64_t now_ms = pool_.clocks.GetMaxTimeMs();
  const uint64_t start_time_ms = now_ms - (pool_.runtime.GetTime() - start_time_) / 1ms;
  if (std::optional<pb::Horizon> lowered = RevokeFutureHorizon(horizon, now_ms, start_time_ms)) {
    GetLogger().warn("lowering the receipt horizon of namespace {}, which is {} ms in the future",
                     QuoteText(home.namespace_name()), horizon.horizon_ms() - now_ms);
    Change change = home.CreateChange();
    *change.header.mutable_horizon() = *std::move(lowered);
    session.Append({.changes = {std::move(change)}});
  }
  std::optional<pb::Reply> reply = search.FindOutcome(home.state());
  if (reply && reply->code() == pb::Reply::NO_RECEIPT &&
      IsFromRevokedClock(horizon, search.id().GetTimestampMs(), now_ms)) {
    reply->set_code(pb::Reply::BELOW_HORIZON);
    reply->set_horizon_ms(horizon.revoked_horizon_ms());
  }
  return reply;
}

Task<Status> OutcomeFinder::ReadMissingState(LogSession& session, ShardLeaderPointer home,
                                             OutcomeSearch& search, TimePoint deadline) {
  if (!search.blocks().is_complete()) {
    co_return co_await session.ReadMissingBlocks(*home, search.blocks(), deadline);
  }
  DEED_CO_RETURN_IF_ERROR(co_await reader_.ReadPendingRuns(search, deadline));
  // A successor may have removed the run.
  co_return search.has_missing_run() ? co_await session.head().ProveOpen(deadline) : Status();
}

}  // namespace deed
