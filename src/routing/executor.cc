#include "routing/executor.h"

#include <algorithm>
#include <utility>

#include "catalog/planner.h"
#include "catalog/queries.h"
#include "routing/operation_encoding.h"

namespace deed {
namespace {

constexpr uint64_t kMaxTryDurationMs = 20'000;

Record CreateRecord(const PeerRequest& request, std::vector<Change> changes) {
  Record record{std::move(changes)};
  if (record.changes.back().header.receipt().refusal() == pb::Receipt::NONE) {
    record.payload = request.payload;
  }
  return record;
}

// Releases `input.namespaces`.
std::optional<std::vector<Change>> PlanIfSmall(const pb::Operation& operation,
                                               PlannerInput& input) {
  std::optional<std::vector<Change>> changes = PlanSmallOperation(operation, input);
  input.namespaces.clear();
  return changes;
}

// Returns true if `operation` is small, ready, and independent of the leader's large record.
bool CanAppendDuringPlanning(Preparation& preparation, const pb::Operation& operation) {
  const auto can_append = [&](const std::string& name) {
    return preparation.session.CanAppend(ShardId(name));
  };
  return can_append(preparation.input.home) &&
         std::ranges::all_of(preparation.mutated_names, can_append) &&
         preparation.CollectNamespaces(operation) &&
         PlanIfSmall(operation, preparation.input).has_value();
}

}  // namespace

std::optional<CreditClaim> GetCreditClaim(const PeerRequest& request) {
  return ClassifyRequest(request.message).transform([&](FlowKey flow) {
    return CreditClaim{std::move(flow), request.message.used_credit_count()};
  });
}

Executor::Executor(Runtime& runtime, OwnLog& own_log, RetentionClock& retention,
                   PlacementPolicy& placement, OperationPreparer& preparer, OutcomeFinder& outcomes,
                   AdmissionController& admission)
    : runtime_(runtime),
      own_log_(own_log),
      retention_(retention),
      placement_(placement),
      preparer_(preparer),
      outcomes_(outcomes),
      admission_(admission) {}

TimePoint Executor::GetTryDeadline(uint64_t timeout_ms) const {
  return runtime_.GetTime() + std::chrono::milliseconds(std::min(timeout_ms, kMaxTryDurationMs));
}

Task<pb::Reply> Executor::Serve(const PeerRequest& request, TimePoint deadline) {
  RequiredProof proof;
  pb::Reply reply =
      co_await ServeUnproven(request, std::min(deadline, GetTryDeadline()), proof, nullptr);
  const Status status = proof.IsNeeded() ? co_await proof.Wait() : Status();
  proof.AddAttemptId(reply);
  if (!status.ok()) {
    reply = MakeErrorReply(status);
  }
  if (const std::optional<CreditClaim> claim = GetCreditClaim(request)) {
    *reply.mutable_grant() = GrantCredits(*claim);
  }
  co_return reply;
}

pb::Grant Executor::GrantCredits(const CreditClaim& claim) {
  return admission_.GrantCredits(claim.flow, claim.used_count, GetLogFraction());
}

double Executor::GetLogFraction() const {
  const SessionPointer session = own_log_.GetSession();
  return session == nullptr ? 0
                            : static_cast<double>(session->writer().unproven_bytes()) /
                                  static_cast<double>(session->tuning().log.max_unproven_bytes);
}

Task<pb::Reply> Executor::ServeUnproven(const PeerRequest& request, TimePoint deadline,
                                        RequiredProof& proof, PartPointer* resolved_part) {
  const pb::Request& message = request.message;
  if (const std::optional<FlowKey> flow = ClassifyRequest(message);
      flow && !admission_.TryStartAsLeader(*flow, GetLogFraction())) {
    const Status status = co_await admission_.WaitAsLeader(*flow, request.payload.size(), deadline);
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
  const ShardLeaderPointer shard = own_log_.Find(ShardId(message.namespace_name()));
  if (shard == nullptr) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  const SessionPointer session = own_log_.GetSession();
  if (message.has_execute()) {
    placement_.traffic().RecordOperation(shard->id(), message.caller().id(),
                                         request.payload.size());
    co_return co_await Execute(session, request, deadline, proof);
  }
  if (message.has_find_operation_id()) {
    co_return co_await outcomes_.QueryLeader(session, message, deadline);
  }
  if (message.has_resolve() || message.has_list()) {
    co_return co_await session->Query(shard, message, deadline, resolved_part);
  }
  Status status;
  if (message.has_release_term() && message.release_term() == shard->term()) {
    status = co_await session->Release(shard, deadline, message.successor_address());
  }
  pb::Reply reply = status.ok() ? MakeReply(pb::Reply::OK) : MakeErrorReply(status);
  reply.set_colocation_rank(placement_.GetColocationRank(runtime_.GetTime()));
  co_return reply;
}

Task<pb::Reply> Executor::Execute(SessionPointer session, const PeerRequest& request,
                                  TimePoint deadline, RequiredProof& proof) {
  const pb::Operation& operation = request.message.execute();
  const ShardId home_id(request.message.namespace_name());
  Preparation preparation(*session, operation);
  preparation.input.home = home_id.namespace_name();
  preparation.input.max_parts_per_change = session->tuning().max_parts_per_change;
  if (preparation.mutated_names.size() > 1) {
    placement_.RecordCrossShardTry(runtime_.GetTime());
  }
  OutcomeSearch search(operation);
  bool is_appended = false;
  const auto require_proof = [&](const ShardLeader& home, const pb::Reply& reply) {
    proof = RequiredProof::ForOutcome(session, home, reply, deadline);
  };
  // Every check is repeated after each suspension, and none lies between them and the append.
  while (true) {
    if (session->is_busy() && !CanAppendDuringPlanning(preparation, operation)) {
      if (const Status status = co_await session->WaitUntilIdle(deadline); !status.ok()) {
        co_return MakeErrorReply(status);
      }
    }
    const ShardLeaderPointer home = session->Find(home_id);
    if (home == nullptr) {
      co_return MakeReply(pb::Reply::NOT_LEADER);
    }
    // S13, S16: the receipt comes first.
    std::optional<pb::Reply> outcome = outcomes_.FindBeforeExecution(*session, *home, search);
    if (!outcome) {
      const Status status = co_await outcomes_.ReadMissingState(*session, home, search, deadline);
      if (!status.ok()) {
        co_return MakeErrorReply(status);
      }
      continue;
    }
    pb::Reply reply = *std::move(outcome);
    if (is_appended && reply.code() == pb::Reply::BELOW_HORIZON) {
      // On a first try, that reply would mean that the operation was not executed.
      co_return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the receipt has expired"));
    }
    if (reply.code() != pb::Reply::NO_RECEIPT) {
      runtime_.Count<"node.operations_repeated">(is_appended ? 0 : 1);
      require_proof(*home, reply);
      co_return reply;
    }
    if (operation.has_pin() && operation.pin() < session->min_epoch()) {
      reply = MakeReply(pb::Reply::STALE_PIN);
      reply.set_min_epoch(session->min_epoch());
      co_return reply;
    }
    if (const size_t max_bytes = session->tuning().log.max_operation_bytes;
        max_bytes != SIZE_MAX && request.payload.size() + operation.ByteSizeLong() > max_bytes) {
      co_return MakeReply(pb::Reply::NEEDS_PACK);
    }
    if (session->writer().IsOverloaded()) {
      runtime_.Count<"node.log_overloads">();
      co_return MakeErrorReply(MakeError(StatusCode::kOverloaded, "the leader's log is full"));
    }
    if (preparation.CollectNamespaces(operation)) {
      if (std::optional<pb::Receipt> receipt = AppendOperation(preparation, request)) {
        reply.set_code(pb::Reply::OK);
        *reply.mutable_receipt() = *std::move(receipt);
        require_proof(*home, reply);
        co_return reply;
      }
      is_appended = true;
      continue;  // To the receipt.
    }
    Status status = co_await preparation.LoadUsedNames(operation, deadline);
    if (status.ok()) {
      status = co_await preparer_.ReadCopiedParts(preparation, operation, deadline);
    }
    if (status.ok()) {
      status = co_await preparer_.ColocateNamespaces(preparation, deadline);
    }
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
}

std::optional<pb::Receipt> Executor::AppendOperation(Preparation& preparation,
                                                     const PeerRequest& request) {
  PlannerInput& input = preparation.input;
  input.time_ms = retention_.CreateTimestampMs();
  LogSession& session = preparation.session;
  if (std::optional<std::vector<Change>> changes = PlanIfSmall(request.message.execute(), input)) {
    return session.AppendOperation(CreateRecord(request, *std::move(changes)));
  }
  DEED_CHECK(preparation.CollectNamespaces(request.message.execute()));
  std::set<ShardId> frozen;
  for (const auto& [name, source] : input.namespaces) {
    frozen.emplace(name);
  }
  // The worker releases its views before the record is appended.
  session.StartLargeAppend(std::move(frozen), [request, input]() mutable {
    return CreateRecord(request,
                        PlanOperation(request.message.execute(), std::exchange(input, {})));
  });
  input.namespaces.clear();
  return std::nullopt;
}

}  // namespace deed
