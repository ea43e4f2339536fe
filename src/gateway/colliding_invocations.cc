// The writes of PoolClient for an invocation id that forked processes may share (S80).
//
// The receipt of such an id may be that of another call. So a try is acknowledged only if it has
// executed the operation itself, or if the pool already has the state that it would produce. A
// retry that finds a committed receipt is never executed, because that receipt may be its own.
#include <algorithm>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "gateway/pool_client.h"
#include "routing/operation_encoding.h"

namespace deed {
namespace {

// Returns true if a retry of `first_try`, which has then overtaken it, can have derived `id`.
bool MayBeLaterTry(const OperationId& id, const Invocation& first_try) {
  return id.GetTimestampMs() >= first_try.signing_time_ms &&
         id.GetMinTryTimeMs().value_or(0) + kRetryWindowMs <= id.GetTimestampMs();
}

Status MakeAmbiguousRetryError() {
  return MakeError(StatusCode::kUnavailable,
                   "an identical request with this amz-sdk-invocation-id has committed, and the "
                   "object has changed since; this SDK repeats its ids after fork(), so that "
                   "request may be of another call; read the object");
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
  if (invocation.MayBeRetry()) {
    DEED_CO_ASSIGN_OR_RETURN(const auto earlier_id,
                             co_await FindEarlierCommit(invocation, mutations));
    if (earlier_id) {
      co_return co_await ConfirmEffect(mutations);
    }
  }
  // This mutation changes nothing, but gives the receipt of any other try a different digest.
  Transaction transaction{.mutations = mutations, .timeout = timeout_};
  transaction.mutations.emplace_back(
      Remove{.namespace_name = encoded.home,
             .name = EncodeHex(ViewBytes(GetRuntime().GenerateBytes<16>())),
             .ignore_missing = true});
  for (uint32_t generation = 0; generation < kMaxGenerationCount; ++generation) {
    transaction.operation_id = invocation.DeriveOperationId(generation);
    Result<Outcome> result = co_await service_.Commit(transaction);
    if (result.code() != StatusCode::kOperationIdReused) {
      DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, RequireFinalOutcome(std::move(result)));
      if (IsRetryableRefusal(outcome)) {
        continue;
      }
      // An outcome without evidence is from live parts, which have no digest.
      if (outcome.kind == OutcomeKind::kCommitted && !outcome.evidence) {
        co_return co_await ConfirmEffect(mutations);
      }
      co_return outcome;
    }
    // The operation has a receipt, so the abort only returns that.
    DEED_CO_ASSIGN_OR_RETURN(const Outcome other,
                             co_await Abort({encoded.home, *transaction.operation_id}));
    const bool is_committed = other.kind == OutcomeKind::kCommitted;
    if (invocation.MayBeRetry() ? is_committed : MayBeLaterTry(other.operation_id, invocation)) {
      co_return co_await ConfirmEffect(mutations);
    }
    if (is_committed) {
      break;
    }
  }
  // Other calls have used the id, so only a first try is certain not to have been executed.
  if (invocation.MayBeRetry()) {
    co_return co_await ConfirmEffect(mutations);
  }
  co_return co_await CommitWithoutId(mutations);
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
