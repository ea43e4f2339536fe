#include "gateway/pool_client.h"

#include <algorithm>
#include <map>
#include <utility>

#include "base/errors.h"
#include "deed/limits.h"
#include "gateway/object_mapping.h"
#include "gateway/stored_checksums.h"
#include "runtime/request_trace.h"
#include "s3_server/s3_error.h"

namespace deed {
namespace {

// Returns the name that a mutation of the gateway binds, without a version.
std::optional<BoundName> FindTarget(const Mutation& mutation) {
  if (const auto* put = std::get_if<Put>(&mutation)) {
    return BoundName{.namespace_name = put->namespace_name, .name = put->name};
  }
  if (const auto* clone = std::get_if<Clone>(&mutation)) {
    return BoundName{.namespace_name = clone->to_namespace, .name = clone->to_name};
  }
  if (const auto* concatenate = std::get_if<Concatenate>(&mutation)) {
    return BoundName{.namespace_name = concatenate->to_namespace, .name = concatenate->to_name};
  }
  return std::nullopt;
}

bool HasLostUpload(const Mutation& mutation) {
  const auto* put = std::get_if<Put>(&mutation);
  return put != nullptr && put->upload != nullptr && put->upload->is_lost();
}

// Returns the gateway's own namespaces in which `mutations` put a part, by the mutation's index.
std::map<size_t, std::string> FindStateNamespaces(const std::vector<Mutation>& mutations) {
  std::map<size_t, std::string> names;
  for (size_t index = 0; index < mutations.size(); ++index) {
    if (const auto* put = std::get_if<Put>(&mutations[index]);
        put != nullptr && put->namespace_name.contains('/') && !put->if_version) {
      names[index] = put->namespace_name;
    }
  }
  return names;
}

// Try number n uses at most the first n generations.
uint32_t GetGenerationCount(const Invocation& invocation) {
  return std::min(invocation.try_number.value_or(kMaxGenerationCount), kMaxGenerationCount);
}

}  // namespace

// Returns true for the refusals that say nothing about the request itself.
bool PoolClient::IsRetryableRefusal(const Outcome& outcome) {
  return outcome.reason == Reason::kUploadLost || outcome.reason == Reason::kAborted;
}

Status PoolClient::MakeRetryError() {
  return MakeError(StatusCode::kUnavailable, "the operation was aborted or its upload was lost");
}

Result<Outcome> PoolClient::RequireFinalOutcome(Result<Outcome> outcome) {
  if (outcome.code() == StatusCode::kOperationIdReused) {
    return MakeS3Error(
        S3ErrorCode::kInvalidRequest,
        "amz-sdk-invocation-id or {} was already used for another request on this key",
        kCallIdHeader);
  }
  if (outcome.ok() && outcome->kind == OutcomeKind::kUnresolved) {
    return MakeError(
        outcome->reason == Reason::kOverloaded ? StatusCode::kOverloaded : StatusCode::kUnavailable,
        "operation {} is unresolved ({}) and may have taken effect: {}",
        outcome->operation_id.ToString(), GetReasonName(outcome->reason), outcome->message);
  }
  return outcome;
}

PoolClient::PoolClient(NodeService& service, std::shared_ptr<MemoryAccount> account,
                       std::optional<Invocation> invocation, RetryTable& retries,
                       std::chrono::milliseconds timeout, Caller* caller, RequestTrace* trace,
                       std::function<Status()> check_access)
    : service_(service),
      account_(std::move(account)),
      timeout_(timeout),
      retries_(&retries),
      caller_(caller),
      trace_(trace),
      check_access_(std::move(check_access)),
      invocation_(std::move(invocation)) {
  if (invocation_ && !invocation_->may_collide && invocation_->try_number != 1) {
    invocation_->start_time_ms = retries.RecordTry(*invocation_);
  }
}

void PoolClient::RecordFailedRetry() const {
  if (invocation_ && invocation_->try_number != 1) {
    retries_->RecordTry(*invocation_);
  }
}

PoolClient PoolClient::WithoutInvocation() const {
  PoolClient client = *this;
  client.invocation_.reset();
  return client;
}

PoolClient PoolClient::WithKeptAttribute(std::string key) const {
  PoolClient client = *this;
  client.kept_attribute_key_ = std::move(key);
  return client;
}

Task<Result<SharedPart>> PoolClient::Resolve(std::string namespace_name, std::string name) const {
  return service_.ResolveShared({std::move(namespace_name), std::move(name), {}, timeout_},
                                account_);
}

Task<Result<SharedPart>> PoolClient::FindPart(std::string namespace_name, std::string name) const {
  Result<SharedPart> part = co_await Resolve(std::move(namespace_name), std::move(name));
  co_return part.code() == StatusCode::kNotFound ? SharedPart() : std::move(part);
}

Task<Result<std::string>> PoolClient::GetManifestId(Upload upload) const {
  co_await upload->WaitWhileProgressing(timeout_);
  const Result<const StagedContent*> staged =
      co_await upload->WaitForContent(GetRuntime().GetTime());
  if (!staged.ok()) {
    // As in a commit, a failed transfer says nothing about the request.
    co_return IsTransient(staged.code())
        ? staged.status()
        : Status(StatusCode::kUnavailable, staged.status().message());
  }
  co_return EncodeHex((*staged)->content.manifest_id());
}

Task<Result<PartPage>> PoolClient::ListParts(std::string namespace_name,
                                             ListOptions options) const {
  MemoryReservation memory(account_);
  co_return co_await service_.ListParts(std::move(namespace_name), std::move(options), memory,
                                        service_.GetDeadline(timeout_));
}

Task<Result<bool>> PoolClient::IsDeleted(std::string namespace_name) const {
  DEED_CO_ASSIGN_OR_RETURN(const pb::Properties properties,
                           co_await ReadProperties(std::move(namespace_name)));
  co_return properties.is_deleted();
}

Task<Result<pb::Properties>> PoolClient::ReadProperties(std::string namespace_name) const {
  return service_.ReadStoredProperties(std::move(namespace_name), service_.GetDeadline(timeout_));
}

Task<Result<bool>> PoolClient::MayHaveNativeChange(std::string namespace_name, std::string revision,
                                                   uint64_t time_ms) const {
  return service_.MayHaveNativeChange(std::move(namespace_name), std::move(revision), time_ms,
                                      service_.GetDeadline(timeout_));
}

Task<Status> PoolClient::EndDeletion(std::string namespace_name) const {
  DEED_CO_ASSIGN_OR_RETURN(const bool is_deleted, co_await IsDeleted(namespace_name));
  if (!is_deleted) {
    co_return Status();
  }
  const PoolClient client = WithoutInvocation();
  DEED_CO_ASSIGN_OR_RETURN(const Outcome outcome,
                           co_await client.Commit({SetProperties{namespace_name, {}}}));
  co_return outcome.kind == OutcomeKind::kCommitted || outcome.reason == Reason::kAlreadyExists
      ? Status()
      : Status(StatusCode::kUnavailable, outcome.message);
}

Task<Result<NamespacePage>> PoolClient::ListNamespaces(ListOptions options) const {
  MemoryReservation memory(account_);
  co_return co_await service_.ListNamespaces(std::move(options), memory,
                                             service_.GetDeadline(timeout_));
}

Task<Result<std::vector<std::string>>> PoolClient::ListBuckets(
    std::string (*get_namespace)(const std::string& bucket)) const {
  std::vector<std::string> buckets;
  ListOptions options{.limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page, co_await ListNamespaces(options));
    for (const std::string& name : page.namespace_names) {
      std::string bucket = name.substr(0, name.find('/'));
      if (name == get_namespace(bucket) && CheckBucketName(bucket).ok()) {
        buckets.push_back(std::move(bucket));
      }
      options.start_after = name;
    }
    is_truncated = page.is_truncated;
  }
  co_return buckets;
}

Task<Result<Outcome>> PoolClient::Commit(std::vector<Mutation> mutations) const {
  if (!invocation_) {
    co_return co_await CommitWithoutId(std::move(mutations));
  }
  Invocation invocation = *invocation_;
  if (invocation.may_collide) {
    // Calls with different mutations or content share neither an operation nor a start time.
    const Result<std::string> digests = co_await FormatRequestDigests(mutations);
    // After a failed upload, the content is unknown, so that start time applies to any content.
    invocation.key += digests.ok() ? *digests : "";
    if (invocation.try_number != 1) {
      invocation.start_time_ms =
          std::min(retries_->RecordTry(invocation),
                   retries_->FindStartTimeMs(*invocation_).value_or(UINT64_MAX));
    }
    DEED_CO_RETURN_IF_ERROR(digests.status());
  }
  Task<Result<Outcome>> commit = invocation.may_collide
                                     ? CommitWithCollidingId(invocation, mutations)
                                     : CommitWithUniqueId(invocation, mutations);
  Result<Outcome> outcome = co_await commit;
  if (IsTransient(outcome.code())) {
    retries_->RecordTry(invocation);
  }
  co_return outcome;
}

Task<Result<Outcome>> PoolClient::CommitWithoutId(std::vector<Mutation> mutations) const {
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome, co_await Submit({.mutations = std::move(mutations)}));
  co_return IsRetryableRefusal(outcome) ? Result<Outcome>(MakeRetryError()) : std::move(outcome);
}

// The receipt of a try from before version 0.5.0 has the digest of a Put without its checksums.
Task<Result<Outcome>> PoolClient::CommitWithUniqueId(const Invocation& invocation,
                                                     std::vector<Mutation>& mutations) const {
  Result<Outcome> outcome = co_await CommitOnce(invocation, mutations);
  auto* put = std::get_if<Put>(&mutations.back());
  if (outcome.ok() || put == nullptr ||
      DescribeS3Error(outcome.status()).error != S3ErrorCode::kInvalidRequest) {
    co_return outcome;
  }
  const Attributes attributes = std::exchange(put->attributes, RemoveChecksums(put->attributes));
  if (attributes == put->attributes) {
    co_return outcome;
  }
  co_return co_await CommitOnce(invocation, mutations);
}

// All tries walk the generations in the same order and leave one only after its refusal, so at
// most one generation commits. Each try can cause one such refusal for the next try to pass.
Task<Result<Outcome>> PoolClient::CommitOnce(const Invocation& invocation,
                                             const std::vector<Mutation>& mutations) const {
  if (invocation.MayBeRetry()) {
    DEED_CO_ASSIGN_OR_RETURN(const auto earlier_id,
                             co_await FindEarlierCommit(invocation, mutations));
    if (earlier_id) {
      // With that try's timestamp, the id is answered by its receipt or by the live part (S14).
      co_return co_await Submit({.mutations = mutations, .operation_id = earlier_id});
    }
  }
  for (uint32_t generation = 0; generation < GetGenerationCount(invocation); ++generation) {
    DEED_CO_ASSIGN_OR_RETURN(
        Outcome outcome,
        co_await Submit(
            {.mutations = mutations, .operation_id = invocation.DeriveOperationId(generation)}));
    if (!IsRetryableRefusal(outcome)) {
      co_return outcome;
    }
    if (std::ranges::any_of(mutations, HasLostUpload)) {
      break;  // Every further generation would be refused too, and none would remain for a retry.
    }
  }
  co_return MakeRetryError();
}

// Returns the operation id of the first part that `mutations` bind, if an earlier try has bound it.
Task<Result<std::optional<OperationId>>> PoolClient::FindEarlierCommit(
    const Invocation& invocation, const std::vector<Mutation>& mutations) const {
  for (const Mutation& mutation : mutations) {
    if (const std::optional<BoundName> target = FindTarget(mutation)) {
      DEED_CO_ASSIGN_OR_RETURN(const auto part,
                               co_await FindPart(target->namespace_name, target->name));
      if (part && invocation.HasOperationId(part->info.operation_id)) {
        co_return std::optional(part->info.operation_id);
      }
      break;
    }
  }
  co_return std::optional<OperationId>();
}

Task<Result<Outcome>> PoolClient::Submit(Transaction transaction) const {
  transaction.timeout = timeout_;
  DEED_CO_ASSIGN_OR_RETURN(transaction.timeout,
                           co_await service_.WaitForUploads(transaction, trace_));
  co_return RequireFinalOutcome(co_await CommitForCaller(std::move(transaction)));
}

// An S3 client cannot wait for an operation or abort it. After a 503, it sends another one. It can
// neither see nor remove a TTL, so its copies get none.
Task<Result<Outcome>> PoolClient::CommitForCaller(Transaction transaction) const {
  DEED_CO_RETURN_IF_ERROR(CheckAccess());
  transaction.principal = trace_ == nullptr ? "" : trace_->principal;
  const std::map<size_t, std::string> state_namespaces = FindStateNamespaces(transaction.mutations);
  DEED_CO_ASSIGN_OR_RETURN(Outcome outcome,
                           co_await service_.CommitForCaller(
                               std::move(transaction), caller_, UnresolvedPolicy::kAbort, trace_,
                               {.clears_clone_ttls = true,
                                .requires_undeleted_sources = true,
                                .kept_attribute_key = kept_attribute_key_}));
  // An operator has deleted one of them, which says nothing about the request.
  if (outcome.reason == Reason::kNotFound && outcome.mutation_index &&
      state_namespaces.contains(*outcome.mutation_index)) {
    DEED_CO_RETURN_IF_ERROR(co_await EndDeletion(state_namespaces.at(*outcome.mutation_index)));
    outcome.reason = Reason::kAborted;
  }
  co_return outcome;
}

// The answer is in the digest of an operation that changes nothing, so the other answer is a reuse
// of its id.
Task<bool> PoolClient::RecordFirstAnswer(std::string question, bool answer) const {
  if (!HasUniqueInvocationId()) {
    co_return answer;
  }
  Invocation invocation = *invocation_;
  invocation.key += '\n' + question;
  Transaction transaction{.operation_id = invocation.DeriveOperationId(0), .timeout = timeout_};
  transaction.mutations.emplace_back(
      Require{invocation.bucket, answer ? ".deed-answer-yes" : ".deed-answer-no"});
  const Result<Outcome> outcome = co_await CommitForCaller(std::move(transaction));
  co_return outcome.code() == StatusCode::kOperationIdReused ? !answer : answer;
}

Task<Result<Outcome>> PoolClient::Abort(OperationRequest request) const {
  DEED_CO_RETURN_IF_ERROR(CheckAccess());
  request.timeout = timeout_;
  co_return RequireFinalOutcome(co_await service_.AbortInHome(std::move(request)));
}

Task<Result<std::optional<Outcome>>> PoolClient::AbortEarlierTries(
    std::string home_namespace) const {
  if (!invocation_) {
    co_return std::optional<Outcome>();
  }
  for (uint32_t generation = 0; generation < GetGenerationCount(*invocation_); ++generation) {
    DEED_CO_ASSIGN_OR_RETURN(
        Outcome outcome,
        co_await Abort({.home_namespace = home_namespace,
                        .operation_id = invocation_->DeriveOperationId(generation)}));
    if (outcome.kind == OutcomeKind::kCommitted) {
      co_return std::optional(std::move(outcome));
    }
    if (!IsRetryableRefusal(outcome) &&
        outcome.reason != Reason::kNotFound) {  // See CommitForCaller.
      break;                                    // No try passes this generation.
    }
  }
  co_return std::optional<Outcome>();
}

}  // namespace deed
