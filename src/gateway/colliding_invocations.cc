// The writes of PoolClient for an invocation id that forked processes may share (S80).
//
// The receipt of such an id may be that of another call. So a try is acknowledged only if it has
// executed the operation itself, or if the pool already has the state that it would produce. A
// try is never executed if a commit may be that of its own call, or if the caller may have received
// a refusal as the call's answer.
//
// The first request with an id is executed under that shared id. Its receipt can expire between any
// two steps of a later call, so later requests rely on markers instead:
//
// 1. They bind the reuse marker, and then abort the shared id. No try is executed under it anymore.
// 2. An execution binds the commit marker, which stops all retries.
// 3. A retry binds the retry marker before it gets a final answer, which stops its earlier tries.
//
// A write with a condition on its target is acknowledged only by the try that executes it.
// Otherwise two contenders with equal content would both win.
#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "gateway/object_mapping.h"
#include "gateway/pool_client.h"
#include "gateway/stored_checksums.h"
#include "gateway/unexecuted_writes.h"
#include "gateway/write_markers.h"
#include "routing/writes/operation_encoding.h"
#include "s3_server/authentication.h"

namespace deed {
namespace {

constexpr uint64_t kMaxClockStepMs = uint64_t{2} * kMaxClockSkewMinutes * 60'000;

// Returns true if a try that has overtaken `invocation` can have derived `id`: a retry, also with a
// clock that was corrected meanwhile, or a resend, for which libcurl keeps the signing time.
bool MayBeLaterTry(const OperationId& id, const Invocation& invocation) {
  // If the SDK states no try numbers, any try may be a retry.
  if (!invocation.try_number ||
      id.GetMinTryTimeMs().value_or(0) + kRetryWindowMs <= id.GetTimestampMs()) {
    return id.GetTimestampMs() + kMaxClockStepMs >= invocation.signing_time_ms;
  }
  return invocation.try_number == 1 && id.GetTimestampMs() == invocation.signing_time_ms;
}

WriteMarker CreateMarker(const PoolClient& client, const std::string& home, std::string kind,
                         const Invocation& invocation) {
  return {client, home, {std::move(kind), invocation.key}, MarkerLifetime::kReceiptRetention};
}

// The mutation changes nothing, but gives the receipt of any other try a different digest.
void AppendRandomMutation(Runtime& runtime, const std::string& home,
                          std::vector<Mutation>& mutations) {
  mutations.emplace_back(Remove{.namespace_name = home,
                                .name = EncodeHex(ViewBytes(runtime.GenerateBytes<16>())),
                                .ignore_missing = true});
}

}  // namespace

struct PoolClient::CollidingTry {
  // The conditions on markers follow `mutations` in a transaction.
  bool IsRefusedByMarker(const Outcome& outcome) const {
    return outcome.mutation_index >= mutations.size();
  }

  const Invocation& invocation;
  const std::vector<Mutation>& mutations;
  std::string home;
  WriteMarker reuse_marker;
  WriteMarker commit_marker;
  WriteMarker retry_marker;
  bool has_shared_commit = false;  // A request has committed under the shared id.
  bool is_overtaken = false;       // The shared id may have the outcome of a later try of the call.
};

Task<Result<std::string>> PoolClient::FormatRequestDigests(std::vector<Mutation> mutations) const {
  std::string content_digest;
  if (const auto* put = std::get_if<Put>(&GetObjectMutation(mutations))) {
    DEED_CO_ASSIGN_OR_RETURN(const std::string manifest_id, co_await GetManifestId(put->upload));
    content_digest = ' ' + manifest_id;
  }
  for (Mutation& mutation : mutations) {
    if (auto* put = std::get_if<Put>(&mutation)) {
      put->attributes = RemoveChecksums(std::move(put->attributes));
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(const EncodedTransaction encoded, EncodeTransaction(mutations));
  co_return fmt::format(" {}{}", encoded.operation.mutation_digest(), content_digest);
}

Task<Result<Outcome>> PoolClient::CommitWithCollidingId(
    const Invocation& invocation, const std::vector<Mutation>& mutations) const {
  const std::string home = GetHomeNamespace(mutations);
  CollidingTry request{.invocation = invocation,
                       .mutations = mutations,
                       .home = home,
                       .reuse_marker = CreateMarker(*this, home, "reuse", invocation),
                       .commit_marker = CreateMarker(*this, home, "commit", invocation),
                       .retry_marker = CreateMarker(*this, home, "retry", invocation)};
  if (invocation.MayBeRetry()) {  // A live part may have outlasted its receipt.
    DEED_CO_ASSIGN_OR_RETURN(const auto earlier_id,
                             co_await FindEarlierCommit(invocation, mutations));
    // The receipts that version 0.3 has stored have ids without the digests. This is one lookup.
    const Result<Outcome> older_outcome = co_await service_.WaitForOperation(
        {home, invocation_->DeriveOperationId(0), std::chrono::milliseconds(0)});
    request.has_shared_commit =
        earlier_id || (older_outcome.ok() && older_outcome->kind == OutcomeKind::kCommitted);
  }
  if (!request.has_shared_commit) {
    DEED_CO_ASSIGN_OR_RETURN(std::optional<Outcome> outcome, co_await CommitWithSharedId(request));
    if (outcome) {
      co_return *std::move(outcome);
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await request.reuse_marker.Bind());
  // The abort is not executed, so it needs no earlier receipts.
  Invocation aborted_try = invocation;
  aborted_try.start_time_ms = invocation.signing_time_ms - 1;
  DEED_CO_ASSIGN_OR_RETURN(const Outcome shared_outcome,
                           co_await Abort({request.home, aborted_try.DeriveOperationId(0)}));
  request.has_shared_commit |= shared_outcome.kind == OutcomeKind::kCommitted;
  request.is_overtaken = !IsRetryableRefusal(shared_outcome) &&
                         !request.IsRefusedByMarker(shared_outcome) &&
                         MayBeLaterTry(shared_outcome.operation_id, invocation);
  Task<Result<Outcome>> answer =
      invocation.try_number == 1 ? AnswerFirstTry(request) : AnswerRetry(request);
  co_return co_await answer;
}

// Returns false if the reuse marker is bound. Otherwise ensures that `transaction` is not executed
// after another try has bound it and has aborted the shared id.
Task<Result<bool>> PoolClient::RequireUnusedId(const CollidingTry& request,
                                               Transaction& transaction) const {
  // A conditional write involves the marker namespace anyway.
  if (HasCondition(request.mutations)) {
    co_return co_await request.reuse_marker.RequireNoBindingSince(0, transaction.mutations);
  }
  // A try that binds the marker after this read then ensures that the id has a receipt. The commit
  // finds that receipt, or a higher horizon if it has expired. A condition on the marker would make
  // every write a transaction across namespaces.
  transaction.min_try_time_ms = co_await ReadReceiptHorizon(request.home);
  DEED_CO_ASSIGN_OR_RETURN(const bool is_reused, co_await request.reuse_marker.IsBound());
  co_return !is_reused;
}

// Returns nullopt, without an execution, if another request may have used the id.
Task<Result<std::optional<Outcome>>> PoolClient::CommitWithSharedId(
    const CollidingTry& request) const {
  Transaction transaction{.mutations = request.mutations,
                          .operation_id = request.invocation.DeriveOperationId(0),
                          .timeout = timeout_};
  DEED_CO_ASSIGN_OR_RETURN(const bool is_unused, co_await RequireUnusedId(request, transaction));
  if (!is_unused) {
    co_return std::optional<Outcome>();
  }
  AppendRandomMutation(GetRuntime(), request.home, transaction.mutations);
  Result<Outcome> result = co_await CommitForCaller(std::move(transaction));
  if (result.code() == StatusCode::kOperationIdReused ||
      (result.ok() && result->reason == Reason::kBelowHorizon)) {
    co_return std::optional<Outcome>();
  }
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, RequireFinalOutcome(std::move(result)));
  if (outcome.reason == Reason::kUploadLost) {
    co_return MakeRetryError();
  }
  if (outcome.kind == OutcomeKind::kRefused && HasCondition(request.mutations)) {
    // The refusal may have preceded the condition on the reuse marker. A try that has bound that
    // marker can still be executed, so the refusal is no final answer yet.
    DEED_CO_ASSIGN_OR_RETURN(const bool is_reused, co_await request.reuse_marker.IsBound());
    if (is_reused) {
      co_return std::optional<Outcome>();
    }
  }
  // A commit without evidence is proven by live parts, which have no digest.
  const bool is_executed =
      outcome.evidence && outcome.reason != Reason::kAborted && !request.IsRefusedByMarker(outcome);
  co_return is_executed ? std::optional(std::move(outcome)) : std::nullopt;
}

// A first try whose id was used is another call, unless a later try of its own has overtaken it.
Task<Result<Outcome>> PoolClient::AnswerFirstTry(const CollidingTry& request) const {
  std::vector<Mutation> mutations = request.mutations;
  DEED_CO_ASSIGN_OR_RETURN(const bool may_execute, co_await RequireNoLaterTry(request, mutations));
  if (may_execute) {
    DEED_CO_RETURN_IF_ERROR(request.commit_marker.AppendTo(mutations));
  } else {
    mutations.clear();  // The receipt of the empty operation stops the duplicates of this try.
  }
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Outcome> outcome,
                           co_await CommitWithSigningTime(request, std::move(mutations)));
  if (may_execute && outcome && !request.IsRefusedByMarker(*outcome)) {
    co_return *std::move(outcome);
  }
  DEED_CO_ASSIGN_OR_RETURN(const bool has_commit, co_await request.commit_marker.IsBound());
  if (!has_commit && !request.has_shared_commit) {
    DEED_CO_ASSIGN_OR_RETURN(outcome, co_await FindFailedCondition(*this, request.mutations));
    if (outcome) {
      co_return *std::move(outcome);
    }
  }
  co_return co_await ConfirmEffect(*this, request.mutations);
}

// A retry is executed, or refused, only while no identical request has committed.
Task<Result<Outcome>> PoolClient::AnswerRetry(const CollidingTry& request) const {
  std::vector<Mutation> binding;
  bool has_no_commit = !request.has_shared_commit;
  if (has_no_commit) {
    DEED_CO_ASSIGN_OR_RETURN(has_no_commit,
                             co_await request.commit_marker.RequireNoBindingSince(0, binding));
  }
  if (has_no_commit) {
    DEED_CO_RETURN_IF_ERROR(request.retry_marker.AppendTo(binding));
    DEED_CO_ASSIGN_OR_RETURN(std::optional<Outcome> outcome,
                             co_await ExecuteRetry(request, binding));
    if (outcome && outcome->kind == OutcomeKind::kRefused) {
      // A delayed try of the call may have committed since the refusal.
      DEED_CO_ASSIGN_OR_RETURN(const Outcome marked, co_await CommitWithoutId(std::move(binding)));
      if (marked.kind != OutcomeKind::kCommitted) {
        outcome.reset();
      }
    }
    if (outcome) {
      co_return *std::move(outcome);
    }
  }
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await ConfirmEffect(*this, request.mutations));
  DEED_CO_RETURN_IF_ERROR(co_await request.retry_marker.Bind());
  co_return outcome;
}

// Commits the request together with `binding`. Returns nullopt if another try prevents that.
Task<Result<std::optional<Outcome>>> PoolClient::ExecuteRetry(
    const CollidingTry& request, const std::vector<Mutation>& binding) const {
  std::vector<Mutation> mutations = request.mutations;
  DEED_CO_ASSIGN_OR_RETURN(const bool may_execute, co_await RequireNoLaterTry(request, mutations));
  if (!may_execute) {
    co_return co_await FindFailedCondition(*this, request.mutations);
  }
  mutations.insert(mutations.end(), binding.begin(), binding.end());
  DEED_CO_RETURN_IF_ERROR(request.commit_marker.AppendTo(mutations));
  // The markers permit one commit. The id only requires receipts back to the start of the call.
  Invocation invocation = request.invocation;
  invocation.key = EncodeHex(ViewBytes(GetRuntime().GenerateBytes<16>()));
  DEED_CO_ASSIGN_OR_RETURN(
      Outcome outcome, co_await Submit({std::move(mutations), invocation.DeriveOperationId(0)}));
  if (IsRetryableRefusal(outcome)) {
    co_return MakeRetryError();
  }
  co_return request.IsRefusedByMarker(outcome) ? std::nullopt : std::optional(std::move(outcome));
}

// Returns false if a later try of the call may have been answered. Otherwise appends mutations that
// are refused once a retry has been answered.
Task<Result<bool>> PoolClient::RequireNoLaterTry(const CollidingTry& request,
                                                 std::vector<Mutation>& mutations) {
  if (request.is_overtaken) {
    co_return false;
  }
  co_return co_await request.retry_marker.RequireNoBindingSince(
      request.invocation.signing_time_ms - kMaxClockStepMs, mutations);
}

// Commits `mutations` under an id that only the resends of a first try share. Returns nullopt if
// one of them has an outcome that is not the answer to this one too.
Task<Result<std::optional<Outcome>>> PoolClient::CommitWithSigningTime(
    const CollidingTry& request, std::vector<Mutation> mutations) const {
  Invocation invocation = request.invocation;
  invocation.key += fmt::format(" {}", invocation.signing_time_ms);
  Transaction transaction{.mutations = std::move(mutations), .timeout = timeout_};
  AppendRandomMutation(GetRuntime(), request.home, transaction.mutations);
  for (uint32_t generation = 0; generation < kMaxGenerationCount; ++generation) {
    transaction.operation_id = invocation.DeriveOperationId(generation);
    Result<Outcome> result = co_await CommitForCaller(transaction);
    const bool is_of_other_try = result.code() == StatusCode::kOperationIdReused;
    if (is_of_other_try) {
      // That try may only have claimed the id (S48). Without the wait, concurrent calls would abort
      // each other in every generation.
      const OperationRequest other_try{request.home, *transaction.operation_id, timeout_ / 4};
      result = co_await service_.WaitForOperation(other_try);
      if (result.ok() && result->kind == OutcomeKind::kUnresolved) {
        result = co_await Abort(other_try);
      }
    }
    DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, RequireFinalOutcome(std::move(result)));
    if (!is_of_other_try && outcome.reason == Reason::kUploadLost) {
      break;
    }
    if (IsRetryableRefusal(outcome)) {
      continue;
    }
    if (is_of_other_try && outcome.mutation_index && !request.IsRefusedByMarker(outcome)) {
      co_return co_await FindFailedCondition(*this, request.mutations);
    }
    const bool is_executed = !is_of_other_try && outcome.evidence;
    co_return is_executed ? std::optional(std::move(outcome)) : std::nullopt;
  }
  co_return MakeRetryError();
}

Task<uint64_t> PoolClient::ReadReceiptHorizon(std::string namespace_name) const {
  // With a timeout of zero, this is one lookup.
  const Result<Outcome> outcome =
      co_await service_.WaitForOperation({.home_namespace = std::move(namespace_name),
                                          .operation_id = OperationId::Create(0, {}),
                                          .timeout = std::chrono::milliseconds(0)});
  co_return outcome.ok() ? outcome->horizon_ms : 0;
}

Task<Result<bool>> PoolClient::AreNamesAbsent(const std::vector<Mutation>& removes) const {
  ResolveRequest request{.timeout = timeout_};
  for (const Mutation& mutation : removes) {
    const auto& remove = std::get<Remove>(mutation);
    request.namespace_name = remove.namespace_name;
    request.parts.push_back({remove.name});
  }
  MemoryReservation memory(account_);
  DEED_CO_ASSIGN_OR_RETURN(const ResolvedParts parts,
                           co_await service_.ResolveParts(std::move(request), memory));
  co_return std::ranges::none_of(parts, [](const auto& part) { return part.has_value(); });
}

}  // namespace deed
