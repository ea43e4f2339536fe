// The writes of PoolClient for an invocation id that forked processes may share (S80).
//
// The receipt of such an id may be that of another call. So a try is acknowledged only if it has
// executed the operation itself, or if the pool already has the state that it would produce. A
// try is never executed if a committed receipt may be that of its own call, or if the caller may
// have received a refusal as the call's answer. A retry that is acknowledged without an execution
// has no receipt, so it binds a marker, which stops its first try.
//
// The receipt of the first call with an id can expire between two tries of a later call. So such a
// call binds a reuse marker, and a try that finds it only gives the id a new receipt.
#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "gateway/pool_client.h"
#include "gateway/write_markers.h"
#include "routing/operation_encoding.h"
#include "s3_server/authentication.h"

namespace deed {
namespace {

constexpr uint64_t kMaxClockStepMs = uint64_t{2} * kMaxClockSkewMinutes * 60'000;

// Returns true if a retry that has overtaken `invocation` can have derived `id`, also with a clock
// that was corrected meanwhile.
bool MayBeLaterTry(const OperationId& id, const Invocation& invocation) {
  return id.GetMinTryTimeMs().value_or(0) + kRetryWindowMs <= id.GetTimestampMs() &&
         id.GetTimestampMs() + kMaxClockStepMs >= invocation.signing_time_ms;
}

Status MakeAmbiguousRetryError() {
  return MakeError(StatusCode::kUnavailable,
                   "an identical request with this amz-sdk-invocation-id was refused, or has "
                   "committed and the object has changed since; this SDK repeats its ids after "
                   "fork(), so that request may be of another call; read the object");
}

WriteMarker CreateRetryMarker(const PoolClient& client, const Invocation& invocation,
                              const std::vector<Mutation>& mutations) {
  return {client, GetHomeNamespace(mutations), {"retry", invocation.key}};
}

WriteMarker CreateReuseMarker(const PoolClient& client, const Invocation& invocation,
                              const std::vector<Mutation>& mutations) {
  return {client, GetHomeNamespace(mutations), {"reuse", invocation.key}};
}

}  // namespace

Task<Result<Outcome>> PoolClient::CommitWithCollidingId(
    Invocation invocation, const std::vector<Mutation>& mutations) const {
  // Calls with different mutations or content get different operations.
  DEED_CO_ASSIGN_OR_RETURN(const EncodedTransaction encoded, EncodeTransaction(mutations));
  invocation.key += fmt::format(" {}", encoded.operation.mutation_digest());
  if (const auto* put = std::get_if<Put>(&mutations.front())) {
    DEED_CO_ASSIGN_OR_RETURN(const std::string manifest_id, co_await GetManifestId(put->upload));
    invocation.key += ' ' + manifest_id;
  }
  std::optional<OperationId> earlier_id;
  if (invocation.MayBeRetry()) {
    DEED_CO_ASSIGN_OR_RETURN(earlier_id, co_await FindEarlierCommit(invocation, mutations));
  }
  const WriteMarker reuse_marker = CreateReuseMarker(*this, invocation, mutations);
  DEED_CO_ASSIGN_OR_RETURN(const bool is_reused, co_await reuse_marker.IsRecent());
  Transaction transaction{.timeout = timeout_};
  if (earlier_id) {
    // The live part may have outlasted its receipt, so an empty operation takes the id from the
    // delayed tries. It may execute twice, and needs no earlier receipts.
    invocation.start_time_ms = invocation.signing_time_ms - 1;
  } else {
    transaction.mutations = mutations;
  }
  // This mutation changes nothing, but gives the receipt of any other try a different digest.
  transaction.mutations.emplace_back(
      Remove{.namespace_name = encoded.home,
             .name = EncodeHex(ViewBytes(GetRuntime().GenerateBytes<16>())),
             .ignore_missing = true});
  Task<Result<std::optional<Outcome>>> commit =
      is_reused && !earlier_id
          ? RenewReceipt(invocation, mutations, transaction.mutations.back())
          : CommitUnlessIdIsUsed(invocation, invocation.signing_time_ms, mutations, transaction);
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Outcome> outcome, co_await commit);
  if (!outcome && invocation.try_number == 1) {
    DEED_CO_ASSIGN_OR_RETURN(
        outcome, co_await CommitAsOtherCall(invocation, mutations, std::move(transaction)));
  }
  const bool is_empty_commit = earlier_id && outcome && outcome->kind == OutcomeKind::kCommitted &&
                               outcome->evidence.has_value();
  if (!outcome || is_empty_commit) {
    co_return co_await AnswerWithoutExecution(invocation, mutations);
  }
  co_return *std::move(outcome);
}

// CommitUnlessIdIsUsed for an id that other calls are known to have used.
Task<Result<std::optional<Outcome>>> PoolClient::RenewReceipt(
    const Invocation& invocation, const std::vector<Mutation>& mutations,
    Mutation random_mutation) const {
  Transaction transaction{.timeout = timeout_};
  transaction.mutations.push_back(std::move(random_mutation));
  // Signing times are whole seconds, so no resend takes this receipt for that of its own call.
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Outcome> outcome,
                           co_await CommitUnlessIdIsUsed(invocation, invocation.signing_time_ms - 1,
                                                         mutations, std::move(transaction)));
  if (outcome && outcome->kind == OutcomeKind::kCommitted && outcome->evidence) {
    outcome.reset();
  }
  co_return outcome;
}

// Executes a first try whose id other calls have used. Returns nullopt if its retry may have been
// acknowledged.
Task<Result<std::optional<Outcome>>> PoolClient::CommitAsOtherCall(
    Invocation invocation, const std::vector<Mutation>& mutations, Transaction transaction) const {
  const WriteMarker marker = CreateRetryMarker(*this, invocation, mutations);
  DEED_CO_ASSIGN_OR_RETURN(
      const bool is_marker_old,
      co_await marker.RequireNoBindingSince(invocation.signing_time_ms - kMaxClockStepMs,
                                            transaction.mutations));
  if (!is_marker_old) {
    co_return std::optional<Outcome>();
  }
  DEED_CO_RETURN_IF_ERROR(
      CreateReuseMarker(*this, invocation, mutations).AppendTo(transaction.mutations));
  // Only a resend of this try has its signing time too.
  invocation.key += fmt::format(" {}", invocation.signing_time_ms);
  DEED_CO_ASSIGN_OR_RETURN(std::optional<Outcome> outcome,
                           co_await CommitUnlessIdIsUsed(invocation, invocation.signing_time_ms,
                                                         mutations, std::move(transaction)));
  if (outcome && outcome->mutation_index >= mutations.size()) {  // The marker has changed.
    outcome.reset();
  }
  co_return outcome;
}

// Returns nullopt if other calls have used the id. `transaction` has a random mutation, after
// `mutations` if it is to execute them.
Task<Result<std::optional<Outcome>>> PoolClient::CommitUnlessIdIsUsed(
    const Invocation& invocation, uint64_t id_time_ms, const std::vector<Mutation>& mutations,
    Transaction transaction) const {
  Invocation id_source = invocation;
  id_source.signing_time_ms = id_time_ms;
  for (uint32_t generation = 0; generation < kMaxGenerationCount; ++generation) {
    transaction.operation_id = id_source.DeriveOperationId(generation);
    Result<Outcome> result = co_await service_.Commit(transaction);
    const bool is_of_other_try = result.code() == StatusCode::kOperationIdReused;
    if (is_of_other_try) {  // The operation has a receipt, so the abort only returns that.
      result = co_await Abort({GetHomeNamespace(mutations), *transaction.operation_id});
    }
    DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, RequireFinalOutcome(std::move(result)));
    const bool is_committed = outcome.kind == OutcomeKind::kCommitted;
    if (!is_of_other_try && outcome.reason == Reason::kUploadLost) {
      co_return MakeRetryError();
    }
    // A commit without evidence is proven by live parts, which have no digest.
    if (!is_of_other_try &&
        (is_committed ? outcome.evidence.has_value() : !IsRetryableRefusal(outcome))) {
      co_return std::optional(std::move(outcome));
    }
    // libcurl and proxies resend a try with its signing time, so a resend can overtake it too.
    const bool is_first_try = invocation.try_number == 1;
    const bool is_overtaken =
        MayBeLaterTry(outcome.operation_id, invocation) ||
        (is_first_try && outcome.operation_id.GetTimestampMs() == invocation.signing_time_ms);
    if (!is_committed && (!is_overtaken || IsRetryableRefusal(outcome))) {
      continue;
    }
    if (is_first_try && !is_overtaken) {
      break;
    }
    // The refusal of a copy is the answer of every call for as long as its source is absent.
    if (const auto* clone = std::get_if<Clone>(&mutations.front());
        clone != nullptr && outcome.reason == Reason::kNotFound && outcome.mutation_index == 0) {
      DEED_CO_ASSIGN_OR_RETURN(const auto source,
                               co_await FindPart(clone->namespace_name, clone->name));
      if (source == nullptr) {
        co_return std::optional(std::move(outcome));
      }
    }
    DEED_CO_ASSIGN_OR_RETURN(outcome, co_await AnswerWithoutExecution(invocation, mutations));
    co_return std::optional(std::move(outcome));
  }
  co_return std::optional<Outcome>();
}

Task<Result<Outcome>> PoolClient::AnswerWithoutExecution(
    const Invocation& invocation, const std::vector<Mutation>& mutations) const {
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await ConfirmEffect(mutations));
  if (invocation.try_number != 1) {
    std::vector<Mutation> binding;
    DEED_CO_RETURN_IF_ERROR(CreateRetryMarker(*this, invocation, mutations).AppendTo(binding));
    DEED_CO_RETURN_IF_ERROR(CreateReuseMarker(*this, invocation, mutations).AppendTo(binding));
    DEED_CO_ASSIGN_OR_RETURN(const Outcome marked, co_await CommitWithoutId(std::move(binding)));
    if (marked.kind != OutcomeKind::kCommitted) {
      co_return MakeRetryError();
    }
  }
  co_return outcome;
}

// Returns a commit if `mutations` would change no content or attribute, and otherwise a transient
// error.
Task<Result<Outcome>> PoolClient::ConfirmEffect(const std::vector<Mutation>& mutations) const {
  Outcome outcome{.kind = OutcomeKind::kCommitted};
  SharedPart target;
  bool has_effect = false;
  if (const auto* put = std::get_if<Put>(&mutations.front())) {
    DEED_CO_ASSIGN_OR_RETURN(const std::string manifest_id, co_await GetManifestId(put->upload));
    DEED_CO_ASSIGN_OR_RETURN(target, co_await FindPart(put->namespace_name, put->name));
    has_effect =
        target && target->info.manifest_id == manifest_id && target->attributes == put->attributes;
    outcome.parts.push_back({put->namespace_name, put->name, ""});
  } else if (const auto* clone = std::get_if<Clone>(&mutations.front())) {
    // Like a Clone, this takes a version of the source that was current during the call.
    DEED_CO_ASSIGN_OR_RETURN(const auto source,
                             co_await FindPart(clone->namespace_name, clone->name));
    DEED_CO_ASSIGN_OR_RETURN(target, co_await FindPart(clone->to_namespace, clone->to_name));
    has_effect = source && target && target->info.manifest_id == source->info.manifest_id &&
                 target->attributes == clone->attributes.value_or(source->attributes);
    outcome.parts.push_back({clone->to_namespace, clone->to_name, ""});
  } else {
    DEED_CO_ASSIGN_OR_RETURN(has_effect, co_await AreNamesAbsent(mutations));
  }
  if (!has_effect) {
    co_return MakeAmbiguousRetryError();
  }
  if (target) {
    outcome.parts.front().version = target->info.version;
  }
  co_return outcome;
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
