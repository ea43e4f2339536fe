#include "routing/claims/id_claims.h"

#include <algorithm>

#include "base/bytes.h"
#include "base/errors.h"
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

bool IdClaims::AreComplete() const {
  return std::ranges::all_of(namespace_names_,
                             [this](const auto& name) { return IsComplete(name); });
}

Task<Result<std::optional<IdClaims::Denial>>> IdClaims::Acquire(TimePoint deadline) {
  denial_.reset();
  auto next_name = namespace_names_.begin();
  const size_t count = namespace_names_.size();
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, count, count, [&](size_t /*index*/) {
    return AcquireInNamespace(*next_name++, deadline);
  }));
  if (!denial_ && !AreComplete()) {
    co_return MakeError(StatusCode::kUnavailable, "the shards of a namespace have changed");
  }
  co_return denial_;
}

Task<Result<pb::Reply>> IdClaims::AnswerDeniedOperation(Denial denial, TimePoint deadline) {
  const pb::Receipt& other = denial.reply.receipt();
  if (other.refusal() == pb::Receipt::ABORTED && other.mutation_digest() == 0) {
    Result<pb::Reply> aborted = co_await sender_.AbortInAllHomes(home_, operation_, deadline);
    if (aborted.ok()) {
      RecordIfUnwritten(home_, *aborted);
    }
    co_return aborted;
  }
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await FindOwnReceipt(denial, deadline));
  const pb::Receipt& receipt = reply.receipt();
  // The receipts of the shards expire at different times. If its own has expired, the operation may
  // have been executed before a rejected use left its claim.
  const bool may_have_expired = reply.code() == pb::Reply::BELOW_HORIZON ||
                                (reply.code() == pb::Reply::OK && !receipt.has_slot());
  if (other.has_slot() && may_have_expired) {
    co_return ConvertToBelowHorizon(std::move(reply));
  }
  if (other.has_slot()) {
    // The operation may have been executed with a claim that is lost, or by a version before 0.4
    // without one. An ABORTED receipt with its digest is only its claim in the home.
    const bool is_executed = receipt.has_slot() && receipt.refusal() != pb::Receipt::ABORTED &&
                             receipt.mutation_digest() == operation_.mutation_digest();
    co_return is_executed ? reply : denial.reply;
  }
  co_return receipt.has_slot() ? reply : ConvertToBelowHorizon(std::move(denial.reply));
}

// S110: a delayed try with a lost claim must not be executed after the id is reported as reused, so
// the home shard gets the claim of the other use.
Task<Result<pb::Reply>> IdClaims::FindOwnReceipt(const Denial& denial, TimePoint deadline) {
  const pb::Receipt& other = denial.reply.receipt();
  if (denial.namespace_name == home_ && denial.reply.may_have_lost_claim() && other.has_slot() &&
      !IsHomeShard(home_, GetClaimShard(home_))) {
    pb::Request fence = CreateClaim(home_, GetHomeShard(maps_.Get(home_), home_, operation_));
    fence.mutable_execute()->set_mutation_digest(other.mutation_digest());
    return sender_.SendAbort(std::move(fence), deadline);
  }
  return reader_.FindOutcome(home_, operation_.operation_id(), deadline);
}

void IdClaims::ObserveHomeReply(pb::Reply& reply) {
  RecordIfUnwritten(home_, reply);
  if (reply.code() == pb::Reply::NO_RECEIPT) {
    RequireHomeFence();
  }
  if (reply.receipt().refusal() == pb::Receipt::ABORTED &&
      reply.receipt().mutation_digest() == operation_.mutation_digest()) {
    runtime_.Count<"node.claims_in_own_home">();
    reply.mutable_receipt()->set_mutation_digest(kUnknownUseDigest);
  }
}

IdClaims::Stage IdClaims::GetStage(const std::string& namespace_name) const {
  const auto entry = stages_.empty() ? stages_.end() : stages_.find(GetKey(namespace_name));
  return entry == stages_.end() ? Stage::kUnclaimed : entry->second;
}

IdClaims::Key IdClaims::GetKey(const std::string& namespace_name) const {
  return {namespace_name, GetGenerationOfId(maps_.Get(namespace_name), operation_.operation_id())};
}

bool IdClaims::IsHomeShard(const std::string& namespace_name, uint32_t shard_number) const {
  return namespace_name == home_ &&
         shard_number == GetHomeShard(maps_.Get(home_), home_, operation_);
}

uint32_t IdClaims::GetClaimShard(const std::string& namespace_name) const {
  return GetShardOfId(maps_.Get(namespace_name), operation_.operation_id());
}

bool IdClaims::IsComplete(const std::string& namespace_name) const {
  const Stage stage = GetStage(namespace_name);
  return stage == Stage::kGranted || (stage != Stage::kNeedsFence &&
                                      IsHomeShard(namespace_name, GetClaimShard(namespace_name)));
}

Task<Status> IdClaims::AcquireInNamespace(const std::string& namespace_name, TimePoint deadline) {
  if (GetStage(namespace_name) == Stage::kUnclaimed) {
    DEED_CO_RETURN_IF_ERROR(co_await SendClaim(namespace_name, deadline));
  }
  if (GetStage(namespace_name) == Stage::kNeedsFence) {
    DEED_CO_RETURN_IF_ERROR(co_await SendFence(namespace_name, deadline));
  }
  if (GetStage(namespace_name) == Stage::kFenced) {
    DEED_CO_RETURN_IF_ERROR(co_await SendClaim(namespace_name, deadline));
  }
  co_return Status();
}

Task<Status> IdClaims::SendClaim(const std::string& namespace_name, TimePoint deadline) {
  if (IsComplete(namespace_name)) {
    co_return Status();
  }
  Stage& stage = stages_[GetKey(namespace_name)];
  pb::Request claim = CreateClaim(namespace_name, GetClaimShard(namespace_name));
  claim.set_is_id_fenced(stage == Stage::kFenced);
  if (namespace_name != home_) {
    claim.mutable_execute()->mutable_claim()->set_home_namespace(home_);
  }
  runtime_.Count<"node.id_claims">();
  DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await sender_.SendAbort(std::move(claim), deadline));
  if (reply.code() == pb::Reply::NO_RECEIPT) {
    stage = Stage::kNeedsFence;
  } else if (CheckGranted(namespace_name, std::move(reply))) {
    stage = Stage::kGranted;
  }
  co_return Status();
}

// S110: claims the id in each shard that may be the home of another use with a lost claim. In the
// operation's own home, the first of the two wins.
Task<Status> IdClaims::SendFence(const std::string& namespace_name, TimePoint deadline) {
  runtime_.Count<"node.id_fences">();
  const Key key = GetKey(namespace_name);
  std::vector<uint32_t> numbers;
  for (const uint32_t number : GetShardNumbers(maps_.Get(namespace_name), key.second)) {
    if (number != GetClaimShard(namespace_name) && !IsHomeShard(namespace_name, number) &&
        (fences_ == nullptr || !fences_->HasClaim(operation_, namespace_name, number))) {
      numbers.push_back(number);
    }
  }
  runtime_.Count<"node.fence_claims">(numbers.size());
  size_t granted_count = 0;
  const auto send = [&](size_t index) -> Task<Status> {
    pb::Request claim = CreateClaim(namespace_name, numbers[index]);
    claim.set_generation(key.second);
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await sender_.SendAbort(claim, deadline));
    reply.set_may_have_lost_claim(true);
    if (CheckGranted(namespace_name, std::move(reply))) {
      ++granted_count;
      if (fences_ != nullptr) {
        fences_->RecordClaim(operation_, namespace_name, numbers[index]);
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime_, numbers.size(), numbers.size(), send));
  if (granted_count == numbers.size()) {
    stages_[key] = Stage::kFenced;
  }
  co_return Status();
}

pb::Request IdClaims::CreateClaim(const std::string& namespace_name, uint32_t shard_number) const {
  pb::Request claim;
  claim.set_namespace_name(GetShardName(namespace_name, shard_number));
  claim.set_generation(GetKey(namespace_name).second);
  claim.mutable_execute()->set_operation_id(operation_.operation_id());
  claim.mutable_execute()->set_mutation_digest(operation_.mutation_digest());
  if (operation_.has_min_try_time_ms()) {
    claim.mutable_execute()->set_min_try_time_ms(operation_.min_try_time_ms());
  }
  return claim;
}

// Returns true if `reply` has the receipt of the claim or of an earlier try. Records a denial.
bool IdClaims::CheckGranted(const std::string& namespace_name, pb::Reply reply) {
  RecordIfUnwritten(namespace_name, reply);
  if (reply.code() == pb::Reply::OK &&
      reply.receipt().mutation_digest() == operation_.mutation_digest()) {
    return true;
  }
  if (reply.code() != pb::Reply::WRONG_SHARD) {
    denial_.emplace(namespace_name, std::move(reply));
  }
  return false;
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
  Result<std::optional<IdClaims::Denial>> result = co_await claims.Acquire(deadline);
  while (IsTransient(result.code()) && co_await backoff.Wait(deadline)) {
    result = co_await claims.Acquire(deadline);
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<IdClaims::Denial> denial, std::move(result));
  // Below the horizon, an abort is unresolved (S14), so a caller's slow clock needs no claim.
  if (!denial || !denial->reply.receipt().has_slot()) {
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
    return std::optional<std::string>();  // The claim of an operation that all shards have aborted.
  }
  // A leader of version 0.3.0 has stored only the digest. The caller may be unable to read
  // `namespace_name`, so the message omits it.
  return MakeError(
      StatusCode::kInvalidArgument,
      "the claim of operation {} lacks its home; name the least namespace that it mutates", id);
}

}  // namespace deed
