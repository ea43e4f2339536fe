#include "node/executor.h"

#include <algorithm>
#include <utility>

#include "catalog/planner.h"
#include "catalog/queries.h"
#include "node/operation_encoding.h"

namespace deed {
namespace {

Record PlanRecord(const PeerRequest& request, const PlannerInput& input) {
  Record record{PlanOperation(request.message.execute(), input)};
  if (record.changes.back().header.receipt().refusal() == pb::Receipt::NONE) {
    record.payload = request.payload;
  }
  return record;
}

bool IsLarge(const pb::Operation& operation, const PlannerInput& input) {
  return CountAffectedParts(operation, input) > static_cast<size_t>(input.max_parts_per_change);
}

// Returns true if `operation` is small, ready, and independent of the leader's large record.
bool CanAppendDuringPlanning(Preparation& preparation, const pb::Operation& operation) {
  const auto can_append = [&](const std::string& name) {
    return preparation.leader.CanAppend(name);
  };
  return can_append(preparation.input.home) &&
         std::ranges::all_of(preparation.mutated_names, can_append) &&
         preparation.CollectNamespaces(operation) && !IsLarge(operation, preparation.input);
}

}  // namespace

Executor::Executor(NodeContext& context, OwnLog& own_log, EpochTracker& epochs, PeerClient& peers,
                   LeaderDirectory& directory, NamespaceReader& reader)
    : context_(context), own_log_(own_log), preparer_(context, epochs, peers, directory, reader) {}

Task<pb::Reply> Executor::Serve(const PeerRequest& request, TimePoint deadline) {
  RequiredProof proof;
  pb::Reply reply = co_await ServeUnproven(request, deadline, proof);
  const Status status = proof.IsNeeded() ? co_await proof.Wait() : Status();
  co_return status.ok() ? std::move(reply) : MakeErrorReply(status);
}

Task<pb::Reply> Executor::ServeUnproven(const PeerRequest& request, TimePoint deadline,
                                        RequiredProof& proof) {
  deadline = std::min(deadline, context_.runtime.GetTime() + kMaxTryDuration);
  const pb::Request& message = request.message;
  const LedNamespacePointer led = own_log_.Find(message.namespace_name());
  if (led == nullptr) {
    co_return MakeReply(pb::Reply::NOT_LEADER);
  }
  const LeaderPointer leader = own_log_.GetLeader();
  if (message.has_execute()) {
    co_return co_await Execute(leader, request, deadline, proof);
  }
  if (message.has_list() || message.has_find_operation_id()) {
    co_return co_await leader->Query(led, message, deadline);
  }
  Status status;
  if (message.has_release_term() && message.release_term() == led->term) {
    status = co_await leader->Release(led, deadline);
  }
  pb::Reply reply = status.ok() ? MakeReply(pb::Reply::OK) : MakeErrorReply(status);
  reply.set_gather_rank(context_.GetGatherRank());
  co_return reply;
}

Task<pb::Reply> Executor::Execute(LeaderPointer leader, const PeerRequest& request,
                                  TimePoint deadline, RequiredProof& proof) {
  const pb::Operation& operation = request.message.execute();
  const std::string& home_name = request.message.namespace_name();
  Preparation preparation(*leader, operation);
  preparation.input.home = home_name;
  preparation.input.max_parts_per_change = context_.tuning.max_parts_per_change;
  if (preparation.mutated_names.size() > 1) {
    context_.cross_namespace_tries.Increment(context_.runtime.GetTime());
  }
  bool is_appended = false;
  const auto require_proof = [&](const LedNamespace& home, const pb::Reply& reply) {
    proof = {leader, leader->GetOutcomePosition(home, reply), deadline};
  };
  // Every check is repeated after each suspension, and none lies between them and the append.
  while (true) {
    if (leader->is_busy() && !CanAppendDuringPlanning(preparation, operation)) {
      if (const Status status = co_await leader->WaitUntilIdle(deadline); !status.ok()) {
        co_return MakeErrorReply(status);
      }
    }
    const LedNamespacePointer home = leader->Find(home_name);
    if (home == nullptr) {
      co_return MakeReply(pb::Reply::NOT_LEADER);
    }
    // S13, S16: the receipt comes first.
    pb::Reply reply = FindOutcome(home->state, operation);
    if (is_appended && reply.code() == pb::Reply::BELOW_HORIZON) {
      // On a first try, that reply would mean that the operation was not executed.
      co_return MakeErrorReply(MakeError(StatusCode::kUnavailable, "the receipt has expired"));
    }
    if (reply.code() != pb::Reply::NO_RECEIPT) {
      context_.runtime.Count<"node.operations_repeated">(is_appended ? 0 : 1);
      require_proof(*home, reply);
      co_return reply;
    }
    if (operation.has_pin() && operation.pin() < leader->min_epoch()) {
      reply = MakeReply(pb::Reply::STALE_PIN);
      reply.set_min_epoch(leader->min_epoch());
      co_return reply;
    }
    if (leader->writer().IsOverloaded()) {
      context_.runtime.Count<"node.log_overloads">();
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
    Status status = co_await preparer_.ReadCopiedParts(preparation, operation, deadline);
    if (status.ok()) {
      status = co_await preparer_.GatherNamespaces(preparation, deadline);
    }
    if (!status.ok()) {
      co_return MakeErrorReply(status);
    }
  }
}

std::optional<pb::Receipt> Executor::AppendOperation(Preparation& preparation,
                                                     const PeerRequest& request) {
  PlannerInput& input = preparation.input;
  input.time_ms = context_.retention_clock.CreateTimestampMs();
  Leader& leader = preparation.leader;
  if (!IsLarge(request.message.execute(), input)) {
    return leader.AppendOperation(PlanRecord(request, input));
  }
  std::vector<LedNamespacePointer> frozen;
  for (const auto& [name, source] : input.namespaces) {
    frozen.push_back(leader.Find(name));
  }
  leader.StartLargeAppend(std::move(frozen),
                          [request, input] { return PlanRecord(request, input); });
  return std::nullopt;
}

}  // namespace deed
