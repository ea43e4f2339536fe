#include "gateway/pool_client.h"

#include <algorithm>
#include <utility>

#include "base/errors.h"
#include "gateway/invocation.h"
#include "server/loop_signal.h"

namespace deed {
namespace {

constexpr uint32_t kMaxGenerationCount = 8;

// Returns true for the refusals that say nothing about the request itself.
bool IsRetryableRefusal(const Outcome& outcome) {
  return outcome.reason == Reason::kUploadLost || outcome.reason == Reason::kAborted;
}

}  // namespace

Task<Result<Part>> PoolClient::Resolve(std::string namespace_name, std::string name) const {
  PendingResult<Part> pending(request_.exchange.GetLoop());
  node_.ResolveAsync({std::move(namespace_name), std::move(name), {}, timeout_},
                     pending.GetCallback());
  co_return co_await pending.Take();
}

Task<Result<PartPage>> PoolClient::ListParts(std::string namespace_name,
                                             ListOptions options) const {
  PendingResult<PartPage> pending(request_.exchange.GetLoop());
  node_.ListPartsAsync(std::move(namespace_name), std::move(options), timeout_,
                       pending.GetCallback());
  co_return co_await pending.Take();
}

Task<Result<NamespacePage>> PoolClient::ListNamespaces(ListOptions options) const {
  PendingResult<NamespacePage> pending(request_.exchange.GetLoop());
  node_.ListNamespacesAsync(std::move(options), timeout_, pending.GetCallback());
  co_return co_await pending.Take();
}

// All tries walk the generations in the same order and leave one only after its refusal, so at
// most one generation commits. Each try can cause one such refusal for the next try to pass.
Task<Result<Outcome>> PoolClient::Commit(std::vector<Mutation> mutations) const {
  const std::optional<Invocation> invocation = Invocation::Find(request_);
  const uint32_t generation_count =
      invocation
          ? std::min(invocation->try_number.value_or(kMaxGenerationCount), kMaxGenerationCount)
          : 1;
  for (uint32_t generation = 0; generation < generation_count; ++generation) {
    Transaction transaction{.mutations = mutations, .timeout = timeout_};
    if (invocation) {
      invocation->SetOperationId(generation, transaction);
    }
    DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await Submit(std::move(transaction)));
    if (!IsRetryableRefusal(outcome)) {
      co_return outcome;
    }
  }
  co_return MakeError(StatusCode::kUnavailable, "the operation was aborted or its upload was lost");
}

Task<Result<Outcome>> PoolClient::Submit(Transaction transaction) const {
  PendingResult<Outcome> pending(request_.exchange.GetLoop());
  node_.CommitAsync(std::move(transaction), pending.GetCallback());
  Result<Outcome> outcome = co_await pending.Take();
  if (outcome.code() == StatusCode::kOperationIdReused) {
    co_return MakeS3Error(S3ErrorCode::kInvalidRequest,
                          "amz-sdk-invocation-id was already used for another request on this key");
  }
  if (outcome.ok() && outcome->kind == OutcomeKind::kUnresolved) {
    co_return MakeError(
        outcome->reason == Reason::kOverloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
        "operation {} is unresolved ({}) and may have taken effect: {}",
        outcome->operation_id.ToString(), GetReasonName(outcome->reason), outcome->message);
  }
  co_return outcome;
}

}  // namespace deed
