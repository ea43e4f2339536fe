#include "routing/submitter.h"

#include <algorithm>
#include <utility>

#include "base/names.h"
#include "catalog/queries.h"
#include "data/staged_upload.h"
#include "format/shard_name.h"
#include "format/size_limits.h"
#include "routing/id_claims.h"
#include "routing/outcome_decoding.h"
#include "routing/outcome_fanout.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Returns false for a claim (S48).
bool IsPlainAbort(const pb::Receipt& receipt) {
  return receipt.refusal() == pb::Receipt::ABORTED && receipt.mutation_digest() == 0;
}

bool HasSeveralHomes(const pb::ShardMap& map, const pb::Operation& operation) {
  return GetShardNumbers(map, GetGenerationOfId(map, operation.operation_id())).size() > 1;
}

void AttachContent(const StagedContent& staged, pb::Mutation& mutation, Cord& payload) {
  *mutation.mutable_content() = staged.content;
  for (pb::Span& span : *mutation.mutable_content()->mutable_spans()) {
    if (span.object_id().empty()) {
      span.set_offset(span.offset() + payload.size());
    }
  }
  payload.Append(staged.inline_bytes);
}

SubmittedUploads::OperationKey CreateOperationKey(const std::string& home, const OperationId& id,
                                                  const pb::Operation& operation) {
  return {home, std::string(ViewBytes(id.bytes)), operation.mutation_digest(),
          operation.content_digest()};
}

// Only the adoption of an unloaded shard waits: a takeover, a new shard and the search for a
// remote leader add no state to the fleet's memory.
Task<Status> WaitForSpaceIfUnloaded(Runtime& runtime, WokenShards& woken_shards,
                                    BindingCache& bindings, ShardId shard, TimePoint deadline) {
  if ((co_await woken_shards.WaitForSpace(runtime.GetTime())).ok()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding, co_await bindings.Read(shard, deadline));
  if (!IsUnloaded(binding.value)) {
    co_return Status();
  }
  co_return co_await woken_shards.WaitForSpace(deadline);
}

}  // namespace

Submitter::Submitter(PoolAccess& pool, const pb::Pool& settings, const NodeIdentity& identity,
                     OwnLog& own_log, EpochTracker& epochs, HoldTable& holds, PeerClient& peers,
                     LeaderDirectory& directory, Executor& executor, ReferenceSource& references,
                     AdmissionController& admission, Router& router, ShardMapCache& maps,
                     ShardedReader& reader, WokenShards& woken_shards)
    : pool_(pool),
      settings_(settings),
      identity_(identity),
      own_log_(own_log),
      epochs_(epochs),
      holds_(holds),
      peers_(peers),
      directory_(directory),
      executor_(executor),
      admission_(admission),
      router_(router),
      maps_(maps),
      reader_(reader),
      woken_shards_(woken_shards),
      packs_(pool, references) {}

OperationId Submitter::CreateOperationId() {
  return OperationId::Create(std::max(runtime_.GetWallTimeMs(), min_timestamp_ms_.load()),
                             runtime_.GenerateBytes<16>());
}

Task<Result<Outcome>> Submitter::Submit(EncodedTransaction transaction, OperationId& id,
                                        bool may_replace_id, TimePoint deadline) {
  std::string home = transaction.home;  // An abort may continue in another namespace.
  Submission submission{.home = ShardId(home)};
  submission.request.message.set_namespace_name(home);
  pb::Operation& operation = *submission.request.message.mutable_execute();
  operation = std::move(transaction.operation);
  operation.set_owner(identity_.server_id);
  submission.request.caller = transaction.caller;
  if (may_replace_id) {
    AlignIdWithHome(home, operation, id);
  }
  if (const Status status = co_await AttachUploads(submission, transaction.uploads, deadline);
      !status.ok()) {
    submitted_uploads_.RecordSubmission(transaction.uploads,
                                        CreateOperationKey(home, id, operation));
    co_return MakeUnresolvedOutcome(id, home, pool_.controller->AddRepeatedError(status));
  }
  const bool has_blobs = !submission.holds.empty();
  if (operation.ByteSizeLong() + submission.request.payload.size() > kMaxOperationBytes) {
    co_return MakeError(
        StatusCode::kTooLarge,
        "the manifests and small files of the transaction exceed the limit of {} bytes",
        kMaxOperationBytes);
  }
  const auto tracked_payload =
      admission_.TrackPayload(transaction.home, submission.request.payload.size());
  submission.request.message.set_offered_load(static_cast<float>(admission_.demand().RecordArrival(
      home, GetDivisibleLoad(submission.request, id), runtime_.GetTime())));
  while (true) {
    operation.set_operation_id(std::string(ViewBytes(id.bytes)));
    if (has_blobs) {
      submitted_uploads_.RecordSubmission(transaction.uploads,
                                          CreateOperationKey(home, id, operation));
    }
    const bool is_abort = operation.mutations().empty();
    Result<pb::Reply> reply = co_await (is_abort ? AbortInAllHomes(home, operation, deadline)
                                                 : SendUntilAnswered(submission, deadline));
    // S45: the home's refusal is one of several, and a wait or an abort reports that of the first.
    if (!is_abort && reply.ok() && IsPlainAbort(reply->receipt()) &&
        HasSeveralHomes(maps_.Get(home), operation)) {
      reply = co_await AbortInAllHomes(home, operation, deadline);
    }
    if (is_abort && reply.ok()) {  // S48
      DEED_CO_ASSIGN_OR_RETURN(std::optional<std::string> other_home,
                               FindOtherHome(maps_, home, *reply));
      if (other_home) {
        home = *std::move(other_home);
        continue;
      }
    }
    // Only an operation whose id may be known elsewhere can have earlier parts.
    const bool is_only_copy = may_replace_id && submission.try_count == 1;
    if (reply.ok() && !reply->receipt().has_slot() && !is_only_copy) {
      reply = co_await reader_.AddLiveParts(home, operation, *std::move(reply), deadline);
    }
    if (!reply.ok()) {
      const Status error = AddStoreError(reply.status(), submission.leader_store_error);
      co_return MakeUnresolvedOutcome(id, home, pool_.controller->AddRepeatedError(error));
    }
    if (reply->code() == pb::Reply::BELOW_HORIZON) {
      runtime_.Count<"node.operations_below_horizon">();
      if (has_blobs && submission.try_count == 1) {  // This call's only try was not executed.
        submitted_uploads_.RemoveSubmission(transaction.uploads,
                                            CreateOperationKey(home, id, operation));
      }
      // An id at the horizon itself would fall below it with the horizon's next step. An id that is
      // ahead of both clocks would spread a wrong horizon to other namespaces.
      min_timestamp_ms_ = std::max(min_timestamp_ms_.load(),
                                   std::min(reply->horizon_ms() + settings_.receipt_retention_ms(),
                                            pool_.clocks.GetMaxTimeMs()));
      // The only copy of the operation was not executed, and nobody else knows its id.
      if (is_only_copy) {
        id = CreateOperationId();
        id = OperationId::Create(std::max(id.GetTimestampMs(), reply->horizon_ms()), id.bytes);
        AlignIdWithHome(home, operation, id);
        submission.claimed_namespaces.clear();
        continue;
      }
    }
    if (!MatchesDigests(reply->receipt(), operation.mutation_digest(),
                        operation.content_digest())) {
      submitted_uploads_.RecordFinalOutcome(
          transaction.uploads, CreateOperationKey(home, id, operation), /*is_committed=*/false);
      co_return MakeError(StatusCode::kOperationIdReused,
                          "operation id {} was already used with other mutations or content",
                          id.ToString());
    }
    Outcome outcome = DecodeOutcome(id, home, *reply);
    if (has_blobs && outcome.kind != OutcomeKind::kUnresolved) {
      submitted_uploads_.RecordFinalOutcome(transaction.uploads,
                                            CreateOperationKey(home, id, operation),
                                            outcome.kind == OutcomeKind::kCommitted);
    }
    if (outcome.reason == Reason::kUploadLost && !submission.content_error.ok()) {
      outcome.message = submission.content_error.message();
    }
    co_return outcome;
  }
}

Task<Status> Submitter::AttachUploads(Submission& submission, const std::vector<Upload>& uploads,
                                      TimePoint deadline) {
  pb::Operation& operation = *submission.request.message.mutable_execute();
  const StageTimer<"operation.upload"> timer(runtime_);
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
    manifest_bytes += operation.mutations(index).content().ByteSizeLong();
    for (const std::unique_ptr<Hold>& hold : staged->holds) {
      submission.holds.push_back(hold.get());
    }
  }
  if (!operation.mutations().empty()) {
    operation.set_content_digest(ComputeContentDigest(operation));
  }
  co_return Status();
}

// Changes nothing if the upload fails.
Task<Status> Submitter::PackPayload(Submission& submission, TimePoint deadline, bool is_required) {
  const StageTimer<"operation.pack"> timer(runtime_);
  Cord& payload = submission.request.payload;
  DEED_CO_ASSIGN_OR_RETURN(
      const PackWriter::Location location,
      co_await (is_required ? packs_.StorePayloadAlone(payload, deadline)
                            : packs_.StorePayload(submission.home, payload, deadline)));
  runtime_.Count<"node.payloads_packed">();
  auto& mutations = *submission.request.message.mutable_execute()->mutable_mutations();
  submission.packed.emplace(location.pack, std::exchange(payload, {}), mutations);
  for (pb::Mutation& mutation : mutations) {
    for (int index = 0; index < mutation.content().spans_size(); ++index) {
      if (pb::Span& span = *mutation.mutable_content()->mutable_spans(index);
          span.object_id().empty()) {
        span.set_object_id(location.pack->id.encoded());
        span.set_offset(location.offset + span.offset());
        span.set_object_size(location.pack_size);
      }
    }
  }
  submission.holds.push_back(location.pack->hold.get());
  co_return Status();
}

// The leader's store limits the size of a body. A rejected pack, unlike a segment, blocks nothing.
Task<Status> Submitter::ShrinkRequest(Submission& submission, TimePoint deadline) {
  Status status(
      StatusCode::kMisconfigured,
      "the leader's store limits the size of a body, and the operation's manifests exceed it");
  if (!submission.request.payload.empty()) {
    status = co_await PackPayload(submission, deadline, /*is_required=*/true);
    if (GetStoreErrorKind(status) != StoreErrorKind::kBodyTooLarge) {
      co_return status;
    }
  }
  if (!submission.content_error.ok()) {
    co_return status;
  }
  submission.content_error = status;
  DiscardContent(submission);
  co_return Status();
}

// S13: an earlier copy may have committed, so only the home can refuse the operation.
void Submitter::DiscardContent(Submission& submission) {
  pb::Operation& operation = *submission.request.message.mutable_execute();
  for (pb::Mutation& mutation : *operation.mutable_mutations()) {
    mutation.clear_content();
  }
  operation.clear_pin();
  submission.request.payload.Clear();
  submission.holds.clear();
}

Task<Status> Submitter::PinReferences(Submission& submission, TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR((co_await own_log_.WaitForSession(deadline)).status());
  pb::Operation& operation = *submission.request.message.mutable_execute();
  const Epoch pin = epochs_.epoch();
  const Status status = co_await holds_.Renew(submission.holds, pin, deadline);
  if (status.ok()) {
    operation.set_pin(pin);
  }
  if (status.code() != StatusCode::kNotFound) {
    co_return status;
  }
  if (submission.packed) {
    // The lost hold may be the pack's, whose bytes are still here.
    submission.request.payload = std::move(submission.packed->payload);
    *operation.mutable_mutations() = std::move(submission.packed->mutations);
    operation.clear_pin();
    submission.holds.pop_back();
    submission.packed.reset();
    co_return Status(StatusCode::kUnavailable, status.message());
  }
  DiscardContent(submission);
  co_return Status();
}

// Returns an OK or BELOW_HORIZON reply.
Task<Result<pb::Reply>> Submitter::AbortInAllHomes(const std::string& home,
                                                   const pb::Operation& operation,
                                                   TimePoint deadline) {
  const auto abort = [this, &operation, deadline](std::string shard_name, uint32_t generation) {
    Submission submission{.home = ShardId(shard_name)};
    pb::Request& message = submission.request.message;
    message.set_namespace_name(std::move(shard_name));
    message.set_generation(generation);
    message.mutable_execute()->set_operation_id(operation.operation_id());
    message.mutable_execute()->set_owner(operation.owner());
    if (operation.has_min_try_time_ms()) {
      message.mutable_execute()->set_min_try_time_ms(operation.min_try_time_ms());
    }
    return SendAbort(std::move(submission), deadline);
  };
  return AskPossibleHomes(runtime_, maps_, home, operation.operation_id(), abort, deadline);
}

// S48. Returns nullopt once the id has all claims that the current maps require, and otherwise the
// answer to the operation.
Task<Result<std::optional<pb::Reply>>> Submitter::ClaimId(Submission& submission,
                                                          const std::string& home,
                                                          TimePoint deadline) {
  const pb::Operation& operation = submission.request.message.execute();
  const std::vector<pb::Request> claims =
      CreateClaims(maps_, home, operation, submission.claimed_namespaces);
  if (claims.empty()) {
    co_return std::optional<pb::Reply>();
  }
  std::optional<pb::Reply> denial;
  const auto send = [&](size_t index) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await SendClaim(claims[index], deadline));
    if (IsClaimGranted(claims[index], reply)) {
      submission.claimed_namespaces.emplace(GetNamespaceOfShard(claims[index].namespace_name()));
    } else if (reply.code() != pb::Reply::WRONG_SHARD) {
      denial = std::move(reply);
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, claims.size(), claims.size(), send));
  if (denial) {
    ++submission.try_count;
    DEED_CO_ASSIGN_OR_RETURN(denial, co_await AnswerUnclaimed(home, operation, *denial, deadline));
    co_return denial;
  }
  if (!CreateClaims(maps_, home, operation, submission.claimed_namespaces).empty()) {
    co_return MakeError(StatusCode::kUnavailable, "the shards of a namespace have changed");
  }
  co_return std::optional<pb::Reply>();
}

// The operation must not be executed, but an earlier try may have an outcome.
Task<Result<pb::Reply>> Submitter::AnswerUnclaimed(const std::string& home,
                                                   const pb::Operation& operation,
                                                   pb::Reply claim_reply, TimePoint deadline) {
  if (IsPlainAbort(claim_reply.receipt())) {
    co_return co_await AbortInAllHomes(home, operation, deadline);
  }
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply,
                           co_await reader_.FindOutcome(home, operation.operation_id(), deadline));
  if (claim_reply.receipt().has_slot()) {
    // `claim_reply` has the digest of another operation, but a node before 0.4 may have executed
    // `operation` without claims. An ABORTED receipt with its digest is only its claim in `home`.
    const pb::Receipt& receipt = reply.receipt();
    if (receipt.has_slot() && receipt.refusal() != pb::Receipt::ABORTED &&
        receipt.mutation_digest() == operation.mutation_digest()) {
      co_return reply;
    }
    co_return claim_reply;
  }
  if (reply.receipt().has_slot()) {
    co_return reply;
  }
  if (claim_reply.code() == pb::Reply::OK) {  // A live part has the id, whose receipt has expired.
    const OperationId id{CopyBytes<16>(claim_reply.receipt().operation_id())};
    claim_reply.set_code(pb::Reply::BELOW_HORIZON);
    claim_reply.set_horizon_ms(id.GetTimestampMs() + 1);
    claim_reply.mutable_receipt()->clear_bound_names();
  }
  co_return claim_reply;
}

Task<Status> Submitter::ClaimRestoreKey(std::string namespace_name, OperationId id,
                                        TimePoint deadline) {
  Backoff backoff(runtime_, 1ms, 200ms);
  do {
    const pb::Request claim = CreateRestoreClaim(maps_, namespace_name, id);
    DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply, co_await SendClaim(claim, deadline));
    if (reply.code() == pb::Reply::WRONG_SHARD) {
      continue;
    }
    // Below the horizon, an abort is unresolved (S14), so a caller's slow clock needs no claim.
    if (IsClaimGranted(claim, reply) || !reply.receipt().has_slot()) {
      co_return Status();
    }
    co_return MakeError(
        StatusCode::kOperationIdReused,
        "the key {} of the restore is aborted in namespace {}, or is the id of an operation",
        id.ToString(), QuoteText(namespace_name));
  } while (co_await backoff.Wait(deadline));
  co_return MakeError(StatusCode::kUnavailable, "timeout while the shards of namespace {} change",
                      QuoteText(namespace_name));
}

Task<Result<pb::Reply>> Submitter::SendClaim(pb::Request claim, TimePoint deadline) {
  runtime_.Count<"node.id_claims">();
  Submission submission{.home = ShardId(claim.namespace_name())};
  submission.request.message = std::move(claim);
  return SendAbort(std::move(submission), deadline);
}

Task<Result<pb::Reply>> Submitter::SendAbort(Submission submission, TimePoint deadline) {
  Result<pb::Reply> reply = co_await SendUntilAnswered(submission, deadline);
  co_return reply.ok() ? std::move(reply)
                       : AddStoreError(reply.status(), submission.leader_store_error);
}

// Returns an OK or BELOW_HORIZON reply, or WRONG_SHARD for an abort.
Task<Result<pb::Reply>> Submitter::SendUntilAnswered(Submission& submission, TimePoint deadline) {
  const auto run_try = [&]() -> Task<Result<pb::Reply>> {
    pb::Request& message = submission.request.message;
    const std::string home(GetNamespaceOfShard(message.namespace_name()));
    const bool is_abort = message.execute().mutations().empty();
    if (!is_abort) {
      DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::Reply> answer,
                               co_await ClaimId(submission, home, deadline));
      if (answer) {
        co_return *std::move(answer);
      }
    }
    if (const pb::ShardMap& map = maps_.Get(home); !is_abort && !map.generations().empty()) {
      message.set_namespace_name(GetShardName(home, GetHomeShard(map, home, message.execute())));
      message.set_generation(GetCurrentGeneration(map));
      submission.home = ShardId(message.namespace_name());
    }
    Result<pb::Reply> reply = co_await SendOnce(submission, deadline);
    if (reply.ok() && reply->has_shard()) {
      maps_.Update(home, reply->shard().map());
      admission_.ResumeClients(home);
    }
    if (reply.ok() && reply->code() == pb::Reply::WRONG_SHARD) {
      runtime_.Count<"shard.redirections">();
      if (is_abort) {
        co_return reply;
      }
    }
    if (reply.ok() &&
        (reply->code() == pb::Reply::OK || reply->code() == pb::Reply::BELOW_HORIZON)) {
      co_return reply;
    }
    Status error = reply.ok() ? GetReplyError(*reply) : reply.status();
    if (error.ok()) {
      if (reply->code() == pb::Reply::NEEDS_PACK) {
        DEED_CO_RETURN_IF_ERROR(co_await ShrinkRequest(submission, deadline));
      }
      if (reply->code() == pb::Reply::STALE_PIN) {
        runtime_.Count<"node.stale_pins">();
        epochs_.Observe(reply->min_epoch());
      }
      error = MakeError(StatusCode::kUnavailable, "the leader answered {}",
                        pb::Reply::Code_Name(reply->code()));
    }
    runtime_.Count<"node.resubmissions">();
    co_return error;
  };
  co_return co_await router_.RepeatUntilAnswered(std::ref(run_try), Backoff(runtime_, 1ms, 250ms),
                                                 deadline);
}

Task<Result<pb::Reply>> Submitter::SendOnce(Submission& submission, TimePoint deadline) {
  if (!submission.holds.empty()) {
    DEED_CO_RETURN_IF_ERROR(co_await PinReferences(submission, deadline));
  }
  const ShardId& home = submission.home;
  while (own_log_.Find(home) == nullptr) {
    const std::optional<Route> route = directory_.FindRoute(home);
    if (!route) {
      const StageTimer<"operation.find_leader"> timer(runtime_);
      DEED_CO_RETURN_IF_ERROR(co_await WaitForSpaceIfUnloaded(
          runtime_, woken_shards_, directory_.bindings(), home, deadline));
      DEED_CO_RETURN_IF_ERROR(
          co_await directory_.Establish(home, LeaderDirectory::Goal::kAnyLeader, deadline));
      woken_shards_.RecordAdoption(own_log_.Find(home));
      continue;
    }
    if (router_.ExceedsInlineLimit(submission.request) &&
        (co_await PackPayload(submission, deadline)).ok()) {
      DEED_CO_RETURN_IF_ERROR(co_await PinReferences(submission, deadline));
      continue;
    }
    ++submission.try_count;
    runtime_.Count<"node.operations_forwarded">();
    const StageTimer<"operation.forward"> timer(runtime_);
    Result<pb::Reply> reply = co_await router_.Forward(*route, submission.request, deadline);
    if (!reply.ok() || reply->code() != pb::Reply::OK) {
      submission.leader_store_error = peers_.GetStoreError(route->address);
    }
    co_return reply;
  }
  ++submission.try_count;
  const auto serve = [&]() -> Task<Result<pb::Reply>> {
    co_return co_await executor_.Serve(submission.request, deadline);
  };
  co_return co_await router_.ServeLocally(submission.request, std::ref(serve), deadline);
}

}  // namespace deed
