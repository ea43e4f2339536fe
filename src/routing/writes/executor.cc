#include "routing/writes/executor.h"

#include <algorithm>
#include <utility>

#include "catalog/planner.h"
#include "catalog/queries.h"
#include "format/shard_name.h"
#include "leader/part_expirer.h"
#include "routing/writes/operation_encoding.h"
#include "sharding/participant.h"
#include "sharding/transaction_plan.h"

namespace deed {
namespace {

constexpr uint64_t kMaxTryDurationMs = 20'000;
// These bytes cost a leader's thread about as much as the rest of an operation does.
constexpr double kBytesPerLoadUnit = 16 << 10;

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

// Returns true if the operation is small, ready, and independent of the leader's large record.
bool CanAppendDuringPlanning(Preparation& preparation, TimePoint now) {
  const auto can_append = [&](const std::string& name) {
    return preparation.session->CanAppend(ShardId(name));
  };
  return preparation.session->CanAppend(preparation.home_id) &&
         preparation.session->Find(preparation.home_id) != nullptr &&
         (preparation.transaction != nullptr ||
          (std::ranges::all_of(preparation.locked_names, can_append) &&
           preparation.CollectNamespaces(now) == Preparation::Need::kNothing &&
           PlanIfSmall(preparation.operation, preparation.input).has_value()));
}

// After a split, the old home still answers the ids of its backlog. Without the map, their callers
// would queue their new operations behind it.
void AddNewerMap(const pb::ShardMap& map, const pb::Request& request, pb::Reply& reply) {
  if (GetCurrentGeneration(map) > request.generation()) {
    *reply.mutable_shard()->mutable_map() = map;
  }
}

// S143: a leader that has just adopted a shard has not removed its due parts yet.
Task<Status> RemoveDuePartsOfOperation(Preparation& preparation, TimePoint deadline) {
  LogSession& session = *preparation.session;
  for (const std::string& name : preparation.locked_names) {
    const ShardLeaderPointer shard =
        session.Find(name == preparation.input.home ? preparation.home_id : ShardId(name));
    if (shard != nullptr && MayHaveDueParts(session, *shard)) {
      const pb::ShardRequest::Lock lock = GetNamespaceLock(preparation.operation, name);
      DEED_CO_RETURN_IF_ERROR(
          (co_await RemoveDueParts(session, shard, lock.scope(), deadline)).status());
    }
  }
  co_return Status();
}

pb::Reply MakeStalePinReply(Epoch min_epoch) {
  pb::Reply reply = MakeReply(pb::Reply::STALE_PIN);
  reply.set_min_epoch(min_epoch);
  return reply;
}

}  // namespace

// The receipts of derived ids stay in the root, so a split would not relieve it of those.
double GetDivisibleLoad(const PeerRequest& request, const OperationId& id) {
  const auto size_bytes = static_cast<double>(request.message.payload_bytes());
  return id.GetKeyDigest() ? 0 : std::max(1.0, size_bytes / kBytesPerLoadUnit);
}

std::optional<CreditClaim> GetCreditClaim(const PeerRequest& request) {
  return ClassifyRequest(request.message).transform([&](FlowKey flow) {
    return CreditClaim{std::move(flow), request.message.used_credit_count()};
  });
}

Executor::Executor(Runtime& runtime, OwnLog& own_log, RetentionClock& retention,
                   PlacementPolicy& placement, OperationPreparer& preparer, OutcomeFinder& outcomes,
                   AdmissionController& admission, const Resharder& resharder)
    : runtime_(runtime),
      own_log_(own_log),
      retention_(retention),
      placement_(placement),
      preparer_(preparer),
      outcomes_(outcomes),
      admission_(admission),
      resharder_(resharder) {}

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
  pb::Grant grant = admission_.GrantCredits(claim.flow, claim.used_count, GetLogFraction());
  // The requests of the split must not queue in the network behind the callers' payloads.
  if (const ShardLeaderPointer shard = own_log_.Find(ShardId(claim.flow.namespace_name));
      shard != nullptr && resharder_.IsSplitUrgent(*shard) &&
      claim.flow.kind != RequestKind::kRead) {
    grant.set_reason(pb::Grant::NETWORK);
    grant.set_credit_count(1);
  }
  return grant;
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
  // After a CHECK_CALLER, the try has passed the queue already, and may hold locks.
  if (const std::optional<FlowKey> flow = ClassifyRequest(message);
      flow && message.caller_fence().check_count() == 0 &&
      !admission_.TryStartAsLeader(*flow, GetLogFraction())) {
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
  if (message.has_execute() || message.shard().has_prepare()) {
    placement_.traffic().RecordOperation(shard->id(), message.caller().id(),
                                         request.payload.size());
  }
  if (message.has_execute()) {
    shard->load().RecordReport(message, runtime_.GetRawTime());
    pb::Reply reply = co_await Execute(session, request, deadline, proof);
    // Without a payload to pack, the caller would give up, though the store may accept more now.
    if (reply.code() == pb::Reply::NEEDS_PACK && request.payload.empty()) {
      const Result<bool> is_raised =
          co_await session->size_limit().TryRaise(message.execute().ByteSizeLong(), deadline);
      if (!is_raised.ok()) {
        co_return MakeErrorReply(is_raised.status());
      }
      if (*is_raised) {
        reply = co_await Execute(session, request, deadline, proof);
      }
    }
    co_return reply;
  }
  if (message.has_find_operation_id()) {
    co_return co_await outcomes_.QueryLeader(session, message, deadline);
  }
  if (message.has_shard()) {
    co_return co_await ServeShardRequest(runtime_, retention_, own_log_, shard, request, deadline);
  }
  if (message.has_resolve() || message.has_lookup() || message.has_list() || message.has_cut() ||
      message.has_history() || message.has_view_query() || message.has_find_live_parts()) {
    co_return co_await session->Query(shard, message, deadline, resolved_part);
  }
  Status status;
  if (message.has_release_term()) {
    if (message.release_term() != shard->term()) {  // S10: OK lets the caller bind the next term.
      co_return MakeReply(pb::Reply::NOT_LEADER);
    }
    status = co_await session->Release(shard, deadline, message.successor_address());
  }
  co_return status.ok() ? MakeReply(pb::Reply::OK) : MakeErrorReply(status);
}

Task<pb::Reply> Executor::Execute(SessionPointer session, const PeerRequest& request,
                                  TimePoint deadline, RequiredProof& proof) {
  Execution execution{
      {std::move(session), request.message}, OutcomeSearch(request.message.execute()), deadline};
  Preparation& preparation = execution.preparation;
  LogSession& log = *preparation.session;
  if (request.message.has_caller_fence()) {
    caller_fences_.ResumeHold(execution.fence.emplace(request.message.caller_fence()), preparation);
    if (preparation.transaction != nullptr) {  // It had all its locks during the sender's check.
      execution.fence.reset();
    }
  }
  // Every check is repeated after each suspension, and none lies between them and the append.
  Status status;
  while (status.ok()) {
    if (log.is_busy() && !CanAppendDuringPlanning(preparation, runtime_.GetTime())) {
      status = co_await log.WaitUntilIdle(deadline);
      continue;
    }
    const ShardLeaderPointer home = log.Find(preparation.home_id);
    const DistributedTransaction* transaction = preparation.transaction.get();
    // S41. A split may be waiting for the locks of the transaction.
    if (transaction != nullptr &&
        (home != transaction->commit_try().home() || home->control().IsResharding())) {
      co_return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the home shard has changed"));
    }
    if (home == nullptr) {
      co_return MakeReply(pb::Reply::NOT_LEADER);
    }
    if (home->control().IsResharding()) {  // S45
      status = co_await WaitForReshard(home, request, deadline);
      continue;
    }
    if (!home->control().IsPlain() && !home->control().IsHomeOf(request.message)) {
      co_return home->control().MakeWrongShardReply();
    }
    // S13, S16: the receipt comes first.
    std::optional<pb::Reply> reply = outcomes_.FindBeforeExecution(log, *home, execution.search);
    if (!reply) {
      status = co_await outcomes_.ReadMissingState(log, home, execution.search, deadline);
      continue;
    }
    if (reply->code() == pb::Reply::NO_RECEIPT && transaction == nullptr &&
        log.IsFlushBehind(*home)) {
      status = co_await log.WaitForFlush(deadline);
      continue;
    }
    if (reply->code() == pb::Reply::NO_RECEIPT && !log.expiring_shards().empty() &&
        !std::exchange(execution.has_expired_parts, true)) {
      status = co_await RemoveDuePartsOfOperation(preparation, deadline);
      continue;
    }
    reply = reply->code() == pb::Reply::NO_RECEIPT ? TryAppend(execution, *home, request)
                                                   : RepeatOutcome(execution, *std::move(reply));
    if (reply) {
      if (reply->code() == pb::Reply::OK || reply->code() == pb::Reply::BELOW_HORIZON) {
        proof = outcomes_.CreateProof(preparation.session, home, *reply, deadline);
        reply->set_is_namespace_unwritten(home->control().IsSoleShard() &&
                                          home->state().last_index() == 0);
        AddNewerMap(home->control().map(), request.message, *reply);
      }
      co_return *std::move(reply);
    }
    if (execution.need != Preparation::Need::kNothing) {
      preparation.input.time_ms = retention_.CreateTimestampMs();
      status = co_await preparer_.Satisfy(preparation, execution.need, request, deadline);
    }
  }
  const Epoch required_epoch = preparation.transaction == nullptr
                                   ? 0
                                   : preparation.transaction->commit_try().required_epoch();
  co_return required_epoch > 0 ? MakeStalePinReply(required_epoch) : MakeErrorReply(status);
}

// The waiting requests queue again. If all of them started at once, the steps of their tries would
// delay each other until their callers time out.
Task<Status> Executor::WaitForReshard(ShardLeaderPointer home, const PeerRequest& request,
                                      TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await preparer_.WaitForUnlock(home, deadline));
  const std::optional<FlowKey> flow = ClassifyRequest(request.message);
  if (!flow || home->control().IsResharding()) {
    co_return Status();
  }
  co_return co_await admission_.WaitAsLeader(*flow, request.payload.size(), deadline);
}

pb::Reply Executor::RepeatOutcome(const Execution& execution, pb::Reply reply) {
  if (execution.is_appended && reply.code() == pb::Reply::BELOW_HORIZON) {
    // On a first try, that reply would mean that the operation was not executed.
    return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the receipt has expired"));
  }
  runtime_.Count<"node.operations_repeated">(execution.is_appended ? 0 : 1);
  return reply;
}

std::optional<pb::Reply> Executor::TryAppend(Execution& execution, ShardLeader& home,
                                             const PeerRequest& request) {
  Preparation& preparation = execution.preparation;
  const pb::Operation& operation = preparation.operation;
  LogSession& session = *preparation.session;
  std::optional<pb::Receipt> receipt;
  if (preparation.transaction != nullptr) {  // Its references are in the intents.
    if (execution.fence) {                   // S92
      return caller_fences_.HoldTransaction(*execution.fence, preparation, execution.deadline);
    }
    receipt = session.AppendOperation(preparation.transaction->Decide());
  } else if (operation.has_pin() && operation.pin() < session.min_epoch()) {
    return MakeStalePinReply(session.min_epoch());
  } else if (const size_t max_bytes = session.size_limit().max_bytes();
             max_bytes != SIZE_MAX &&
             request.payload.size() + operation.ByteSizeLong() > max_bytes) {
    return MakeReply(pb::Reply::NEEDS_PACK);
  } else if (session.writer().IsOverloaded()) {
    runtime_.Count<"node.log_overloads">();
    return MakeErrorReply(MakeError(StatusCode::kOverloaded, "the leader's log is full"));
  } else {
    execution.need = preparation.CollectNamespaces(runtime_.GetTime());
    if (execution.need != Preparation::Need::kNothing) {
      return std::nullopt;
    }
    if (execution.fence) {  // S92
      if (auto reply =
              caller_fences_.CheckFence(*execution.fence, preparation, execution.deadline)) {
        return reply;
      }
    }
    preparation.input.prior_index = home.FindNamespaceIndex();
    receipt = AppendOperation(preparation, request);
    // The worker of a large record has the blocks.
    if (!receipt && session.CanAppend(home.id())) {
      preparation.input.prior_index.reset();  // The next try may follow a split.
      execution.need = Preparation::Need::kBlocks;
      return std::nullopt;
    }
    CallerFences::RecordOperation(preparation);
  }
  home.load().RecordOperation(request.message, execution.search.id(),
                              GetDivisibleLoad(request, execution.search.id()));
  if (!receipt) {
    execution.is_appended = true;
    return std::nullopt;
  }
  pb::Reply reply = MakeReply(pb::Reply::OK);
  *reply.mutable_receipt() = *std::move(receipt);
  if (execution.fence) {
    *reply.mutable_caller_fence() = CallerFences::CreateFence(preparation);
  }
  return reply;
}

std::optional<pb::Receipt> Executor::AppendOperation(Preparation& preparation,
                                                     const PeerRequest& request) {
  PlannerInput& input = preparation.input;
  LogSession& session = *preparation.session;
  input.time_ms = session.CreateCommitTimeMs(input.namespaces);
  if (std::optional<std::vector<Change>> changes = PlanIfSmall(request.message.execute(), input)) {
    LinkPartners(*changes, preparation.operation.operation_id(),
                 [&](const std::string& name) -> const PartnerTable& {
                   return session.shards().at(ShardId(name))->state().partners();
                 });
    return session.AppendOperation(CreateRecord(request, *std::move(changes)));
  }
  if (!input.blocks->is_complete()) {
    return std::nullopt;
  }
  input.blocks->DetachCache();
  DEED_CHECK(preparation.CollectNamespaces(runtime_.GetTime()) == Preparation::Need::kNothing);
  std::set<ShardId> frozen;
  std::map<std::string, PartnerTable> partners;
  for (const auto& [name, view] : input.namespaces) {
    const ShardId& id = *frozen.emplace(GetShardName(name, view.shard_number)).first;
    partners[id.namespace_name()] = session.shards().at(id)->state().partners();
  }
  // The worker releases its views before the record is appended.
  session.StartLargeAppend(std::move(frozen), [request, input, partners]() mutable {
    const pb::Operation& operation = request.message.execute();
    std::vector<Change> changes = PlanOperation(operation, std::exchange(input, {}));
    if (changes.empty()) {
      return Record();
    }
    LinkPartners(changes, operation.operation_id(),
                 [&](const std::string& name) -> const PartnerTable& { return partners.at(name); });
    return CreateRecord(request, std::move(changes));
  });
  input.namespaces.clear();
  return std::nullopt;
}

}  // namespace deed
