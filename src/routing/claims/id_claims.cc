#include "routing/claims/id_claims.h"

#include <vector>

#include "base/bytes.h"
#include "base/errors.h"
#include "base/name_hash.h"
#include "base/names.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// The digests of transactions are odd.
constexpr uint64_t kRestoreDigest = 2;
constexpr uint64_t kUnknownUseDigest = 4;

// Requires that `reply` has no stored receipt. If it is OK, a live part has the id, and may be that
// of another use.
pb::Reply ConvertToBelowHorizon(pb::Reply reply) {
  if (reply.code() == pb::Reply::OK) {
    const OperationId id{CopyBytes<16>(reply.receipt().operation_id())};
    reply.set_code(pb::Reply::BELOW_HORIZON);
    reply.set_horizon_ms(id.GetTimestampMs() + 1);
    reply.mutable_receipt()->clear_bound_names();
  }
  return reply;
}

}  // namespace

Task<Result<std::optional<pb::Reply>>> IdClaims::Acquire(TimePoint deadline) {
  denial_.reset();
  const std::vector<std::string> names(unclaimed_names_.begin(), unclaimed_names_.end());
  const auto send = [&](size_t index) { return SendClaim(names[index], deadline); };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, names.size(), names.size(), send));
  if (!denial_ && !AreComplete()) {
    co_return MakeError(StatusCode::kUnavailable, "the shards of a namespace have changed");
  }
  co_return denial_;
}

Task<Result<pb::Reply>> IdClaims::AnswerDeniedOperation(pb::Reply denial, TimePoint deadline) {
  const std::string first_name(FindFirstName(operation_, home_));
  const pb::Receipt& other = denial.receipt();
  if (other.refusal() == pb::Receipt::ABORTED && other.mutation_digest() == 0) {
    Result<pb::Reply> aborted =
        co_await sender_.AbortInAllHomes(home_, operation_, first_name, deadline);
    if (aborted.ok()) {
      RecordIfUnwritten(home_, *aborted);
    }
    co_return aborted;
  }
  DEED_CO_ASSIGN_OR_RETURN(
      pb::Reply reply,
      co_await reader_.FindOutcome(home_, {operation_.operation_id(), first_name}, deadline));
  const pb::Receipt& receipt = reply.receipt();
  // The receipts of the shards expire at different times. If its own has expired, the operation may
  // have been executed before a rejected use left its claim.
  const bool may_have_expired = reply.code() == pb::Reply::BELOW_HORIZON ||
                                (reply.code() == pb::Reply::OK && !receipt.has_slot());
  if (other.has_slot() && may_have_expired) {
    co_return ConvertToBelowHorizon(std::move(reply));
  }
  if (other.has_slot()) {
    // An earlier release may have executed the operation with a claim in another shard, or without
    // one. An ABORTED receipt with its digest is only that release's claim in the home.
    const bool is_executed = receipt.has_slot() && receipt.refusal() != pb::Receipt::ABORTED &&
                             receipt.mutation_digest() == operation_.mutation_digest();
    co_return is_executed ? reply : denial;
  }
  co_return receipt.has_slot() ? reply : ConvertToBelowHorizon(std::move(denial));
}

void IdClaims::ObserveHomeReply(pb::Reply& reply) {
  RecordIfUnwritten(home_, reply);
  if (reply.receipt().refusal() == pb::Receipt::ABORTED &&
      reply.receipt().mutation_digest() == operation_.mutation_digest()) {
    runtime_.Count<"node.claims_in_own_home">();
    reply.mutable_receipt()->set_mutation_digest(kUnknownUseDigest);
  }
}

Task<Status> IdClaims::SendClaim(std::string namespace_name, TimePoint deadline) {
  runtime_.Count<"node.id_claims">();
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply,
                           co_await sender_.SendAbort(CreateClaim(namespace_name), deadline));
  RecordIfUnwritten(namespace_name, reply);
  if (reply.code() == pb::Reply::OK &&
      reply.receipt().mutation_digest() == operation_.mutation_digest()) {
    unclaimed_names_.erase(namespace_name);
  } else if (reply.code() != pb::Reply::WRONG_SHARD) {
    denial_ = std::move(reply);
  }
  co_return Status();
}

pb::Request IdClaims::CreateClaim(const std::string& namespace_name) const {
  const pb::ShardMap& map = maps_.Get(namespace_name);
  const uint32_t generation = GetGenerationOfId(map, operation_.operation_id());
  const std::string_view first_name = FindFirstName(operation_, home_);
  pb::Request request;
  request.set_namespace_name(
      GetShardName(namespace_name, GetShardOfName(map, generation, first_name)));
  request.set_generation(generation);
  pb::Operation& claim = *request.mutable_execute();
  claim.set_operation_id(operation_.operation_id());
  claim.set_mutation_digest(operation_.mutation_digest());
  claim.mutable_claim()->set_home_namespace(home_);
  claim.set_claimed_name_hash(HashName(first_name));
  if (operation_.has_min_try_time_ms()) {
    claim.set_min_try_time_ms(operation_.min_try_time_ms());
  }
  return request;
}

void IdClaims::RecordIfUnwritten(const std::string& namespace_name, const pb::Reply& reply) {
  if (reply.is_namespace_unwritten()) {
    unwritten_names_.insert(namespace_name);
  }
}

Task<Status> ClaimRestoreKey(IdClaims::Dependencies dependencies, std::string namespace_name,
                             OperationId id, TimePoint deadline) {
  pb::Operation operation;
  operation.set_operation_id(std::string(ViewBytes(id.bytes)));
  operation.set_mutation_digest(kRestoreDigest);
  const std::string no_home;
  IdClaims claims(dependencies, no_home, operation, {namespace_name});
  Backoff backoff(dependencies.runtime, 1ms, 200ms);
  Result<std::optional<pb::Reply>> result = co_await claims.Acquire(deadline);
  while (IsTransient(result.code()) && co_await backoff.Wait(deadline)) {
    result = co_await claims.Acquire(deadline);
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<pb::Reply> denial, std::move(result));
  // Below the horizon, an abort is unresolved (S14), so a caller's slow clock needs no claim.
  if (!denial || !denial->receipt().has_slot()) {
    co_return Status();
  }
  co_return MakeError(
      StatusCode::kOperationIdReused,
      "the key {} of the restore is aborted in namespace {}, or is the id of an operation",
      id.ToString(), QuoteText(namespace_name));
}

Result<std::optional<std::string>> FindOtherHome(const ShardMapCache& maps,
                                                 const std::string& namespace_name,
                                                 const pb::Reply& reply) {
  const pb::Receipt& receipt = reply.receipt();
  if (receipt.refusal() != pb::Receipt::ABORTED || receipt.mutation_digest() == 0) {
    return std::optional<std::string>();
  }
  const std::string id = OperationId{CopyBytes<16>(receipt.operation_id())}.ToString();
  if (receipt.mutation_digest() == kRestoreDigest) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is the key of a restore, which may have bound parts; it has no outcome "
                     "and cannot be aborted, so repeat the restore to complete it",
                     id);
  }
  // A home is less than the other namespaces of its operation, so a chain of claims ends.
  if (const std::string& home = receipt.claim().home_namespace();
      !home.empty() && home < namespace_name) {
    return std::optional(home);
  }
  if (!receipt.has_claim() && HasSeveralHomes(maps.Get(namespace_name), receipt.operation_id())) {
    return std::optional<std::string>();  // An earlier release's claim in the home, beside aborts.
  }
  // A leader of version 0.3.0 has stored only the digest. The caller may be unable to read
  // `namespace_name`, so the message omits it.
  return MakeError(
      StatusCode::kInvalidArgument,
      "the claim of operation {} lacks its home; name the least namespace that it mutates", id);
}

}  // namespace deed
