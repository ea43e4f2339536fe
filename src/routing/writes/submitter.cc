#include "routing/writes/submitter.h"

#include <algorithm>
#include <utility>

#include "attempt/store_controller.h"
#include "data/staged_upload.h"
#include "format/shard_name.h"
#include "format/size_limits.h"
#include "routing/outcomes/outcome_decoding.h"
#include "routing/writes/upload_digests.h"

namespace deed {
namespace {

void AttachContent(const StagedContent& staged, pb::Mutation& mutation, Cord& payload) {
  *mutation.mutable_content() = staged.content;
  for (pb::Span& span : *mutation.mutable_content()->mutable_spans()) {
    if (span.object_id().empty()) {
      span.set_offset(span.offset() + payload.size());
    }
  }
  payload.Append(staged.inline_bytes);
}

// Returns true if the home has committed or refused the operation by its mutations.
bool IsExecuted(const pb::Reply& reply) {
  return reply.code() == pb::Reply::OK && reply.receipt().has_slot() &&
         reply.receipt().refusal() != pb::Receipt::ABORTED;
}

// Returns those of `unwritten_names` that `operation` has not written, by its `reply`.
std::set<std::string> SelectUnwrittenNames(std::set<std::string> unwritten_names,
                                           const pb::Operation& operation, const pb::Reply& reply) {
  if (IsExecuted(reply) && reply.receipt().refusal() == pb::Receipt::NONE &&
      reply.receipt().mutation_digest() == operation.mutation_digest()) {
    for (const pb::Mutation& mutation : operation.mutations()) {
      unwritten_names.erase(mutation.target_namespace());
    }
    for (const std::string& name : GetNamespacesWithNewProperties(operation)) {
      unwritten_names.erase(name);
    }
  }
  return unwritten_names;
}

void MarkDiscardedUploads(const std::vector<Upload>& uploads, const pb::Operation& operation) {
  for (int index = 0; index < operation.mutations_size(); ++index) {
    if (uploads[index] != nullptr && !operation.mutations(index).has_content()) {
      uploads[index]->MarkLost();
    }
  }
}

}  // namespace

Submitter::Submitter(PoolAccess& pool, const pb::Pool& settings, const NodeIdentity& identity,
                     EpochTracker& epochs, HoldTable& holds, AdmissionController& admission,
                     Router& router, ShardMapCache& maps, ShardedReader& reader,
                     OperationSender& sender)
    : pool_(pool),
      settings_(settings),
      identity_(identity),
      admission_(admission),
      router_(router),
      maps_(maps),
      reader_(reader),
      sender_(sender),
      submitted_uploads_(runtime_, epochs, holds, reader) {}

OperationId Submitter::CreateOperationId() {
  return OperationId::Create(std::max(pool_.clocks.GetIdTimeMs(), min_timestamp_ms_.load()),
                             runtime_.GenerateBytes<16>());
}

Task<Result<Outcome>> Submitter::Submit(EncodedTransaction transaction, OperationId& id,
                                        bool may_replace_id, TimePoint deadline) {
  DEED_CHECK(!transaction.operation.mutations().empty());
  Call call{transaction.home, transaction.uploads, id, deadline};
  PeerRequest& request = call.submission.request;
  const pb::Operation& operation = *request.message.mutable_execute() =
      std::move(transaction.operation);
  request.caller = transaction.caller;
  call.submission.trace = transaction.trace;
  call.submission.is_background = transaction.is_background;
  AddIdentity(call, may_replace_id);
  if (const Status status = co_await AttachUploads(call.submission, call.uploads, deadline);
      !status.ok()) {
    submitted_uploads_.RecordSubmission(call.uploads, call.CreateKey());
    co_return MakeUnresolvedOutcome(id, call.home, pool_.controller->AddRepeatedError(status));
  }
  if (operation.ByteSizeLong() + request.payload.size() > kMaxOperationBytes) {
    co_return MakeError(
        StatusCode::kTooLarge,
        "the manifests and small files of the transaction exceed the limit of {} bytes",
        kMaxOperationBytes);
  }
  if (!id.PermitsHome(call.home)) {
    co_return co_await RejectIdOfOtherHome(call);
  }
  call.has_blobs = !call.submission.holds.empty();
  const auto tracked_payload = admission_.TrackPayload(call.home, request.payload.size());
  request.message.set_payload_bytes(request.payload.size());
  request.message.set_offered_load(
      static_cast<float>(admission_.RecordArrival(call.home, GetDivisibleLoad(request, id))));

  Result<pb::Reply> reply = co_await SendToHome(call);
  if (reply.ok() && !IsExecuted(*reply)) {
    reply = co_await SettleUnexecuted(call, *std::move(reply), may_replace_id);
  }
  if (!reply.ok()) {
    const Status error = AddStoreError(reply.status(), call.submission.leader_store_error);
    co_return MakeUnresolvedOutcome(id, call.home, pool_.controller->AddRepeatedError(error));
  }
  co_return ConvertReply(call, *reply);
}

void Submitter::AddIdentity(Call& call, bool may_replace_id) {
  pb::Request& message = call.submission.request.message;
  message.set_namespace_name(call.home);
  pb::Operation& operation = *message.mutable_execute();
  operation.set_owner(identity_.server_id);
  if (operation.principal().empty()) {
    operation.set_principal("node:" + identity_.server_id);
  }
  call.SetId(may_replace_id ? call.id.AlignWith(call.home, call.GetFirstName()) : call.id);
}

Task<Status> Submitter::AttachUploads(Submission& submission, const std::vector<Upload>& uploads,
                                      TimePoint deadline) {
  pb::Operation& operation = *submission.request.message.mutable_execute();
  const TracedStageTimer<"operation.upload"> timer(runtime_, submission.trace);
  // One upload can be named many times, so stop copying once Submit is certain to reject the size.
  size_t manifest_bytes = 0;
  for (int index = 0; index < operation.mutations_size() && manifest_bytes <= kMaxOperationBytes;
       ++index) {
    if (uploads[index] == nullptr) {
      continue;
    }
    // A failed upload stays unresolved: a refusal would hide its cause and prevent a retry.
    DEED_CO_ASSIGN_OR_RETURN(const StagedContent* staged,
                             co_await uploads[index]->WaitForContent(deadline));
    AttachContent(*staged, *operation.mutable_mutations(index), submission.request.payload);
    if (submission.trace != nullptr) {
      submission.trace->upload_bytes += staged->content.size();
    }
    manifest_bytes += operation.mutations(index).content().ByteSizeLong();
    for (const std::unique_ptr<Hold>& hold : staged->holds) {
      submission.holds.push_back(hold.get());
    }
  }
  operation.set_content_digest(ComputeContentDigest(operation));
  AddUploadContentDigests(operation);
  co_return Status();
}

Task<Result<pb::Reply>> Submitter::SendToHome(Call& call) {
  const pb::Operation& operation = call.operation();
  if (call.has_blobs) {
    submitted_uploads_.RecordSubmission(call.uploads, call.CreateKey());
  }
  IdClaims claims({runtime_, maps_, sender_, reader_}, call.home, operation,
                  GetMutatedNamespaces(operation));
  const auto run_try = [&] { return RunTry(call, claims); };
  Result<pb::Reply> reply = co_await router_.RepeatUntilAnswered(
      std::ref(run_try), Backoff(runtime_, 1ms, 250ms), call.deadline);
  if (reply.ok() && !claims.unwritten_names().empty()) {
    co_await unwritten_markers_.CreateMarkers(
        SelectUnwrittenNames(claims.unwritten_names(), operation, *reply), call.deadline);
  }
  co_return reply;
}

Task<Result<pb::Reply>> Submitter::RunTry(Call& call, IdClaims& claims) {
  if (!claims.AreComplete()) {
    DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::Reply> denial,
                             co_await claims.Acquire(call.deadline));
    if (denial) {
      ++call.submission.try_count;
      co_return co_await claims.AnswerDeniedOperation(*std::move(denial), call.deadline);
    }
  }
  if (const pb::ShardMap& map = maps_.Get(call.home); !map.generations().empty()) {
    pb::Request& message = call.submission.request.message;
    message.set_namespace_name(
        GetShardName(call.home, GetHomeShard(map, call.home, call.operation())));
    message.set_generation(GetCurrentGeneration(map));
  }
  Result<pb::Reply> reply = co_await sender_.SendOnce(call.submission, call.deadline);
  if (reply.ok()) {
    claims.ObserveHomeReply(*reply);
  }
  if (!reply.ok() || reply->code() == pb::Reply::OK || reply->code() == pb::Reply::BELOW_HORIZON) {
    co_return reply;
  }
  runtime_.Count<"node.resubmissions">();
  co_return MakeError(StatusCode::kUnavailable, "the leader answered {}",
                      pb::Reply::Code_Name(reply->code()));
}

Result<Outcome> Submitter::ConvertReply(const Call& call, const pb::Reply& reply) {
  const UploadComparison comparison = CompareUploads(call.operation(), reply.receipt());
  if (!call.MatchesReceipt(reply.receipt()) || comparison == UploadComparison::kDifferent) {
    submitted_uploads_.RecordFinalOutcome(call.uploads, call.CreateKey(), /*is_committed=*/false);
    return MakeError(StatusCode::kOperationIdReused,
                     "operation id {} was already used with other mutations or content",
                     call.id.ToString());
  }
  if (comparison == UploadComparison::kUnknown) {
    return MakeUnresolvedOutcome(
        call.id, call.home,
        {StatusCode::kUnavailable,
         "the operation id has committed another upload_id, whose content cannot be compared with "
         "that of an unknown one; stage the files on this node, and repeat the request"});
  }
  Outcome outcome = DecodeOutcome(pool_.guard->pool_id(), call.id, call.home, reply);
  if (call.has_blobs && outcome.kind != OutcomeKind::kUnresolved) {
    submitted_uploads_.RecordFinalOutcome(call.uploads, call.CreateKey(),
                                          outcome.kind == OutcomeKind::kCommitted);
  }
  if (outcome.reason == Reason::kUploadLost) {
    MarkDiscardedUploads(call.uploads, call.operation());
  }
  if (outcome.reason == Reason::kUploadLost && !call.submission.content_error.ok()) {
    outcome.message = call.submission.content_error.message();
  }
  return outcome;
}

}  // namespace deed
