#include "routing/outcomes/outcome_decoding.h"

#include "base/errors.h"
#include "base/names.h"
#include "catalog/token_codec.h"
#include "catalog/version.h"
#include "log/segment.h"

namespace deed {
namespace {

Reason GetReason(pb::Receipt::Refusal refusal) {
  switch (refusal) {
    case pb::Receipt::ALREADY_EXISTS:
      return Reason::kAlreadyExists;
    case pb::Receipt::NOT_FOUND:
      return Reason::kNotFound;
    case pb::Receipt::VERSION_MISMATCH:
      return Reason::kVersionMismatch;
    case pb::Receipt::UPLOAD_LOST:
      return Reason::kUploadLost;
    case pb::Receipt::ABORTED:
      return Reason::kAborted;
    case pb::Receipt::INVALID_MANIFEST:
      return Reason::kInvalidManifest;
    case pb::Receipt::DELIMITER_IN_USE:
      return Reason::kDelimiterInUse;
    case pb::Receipt::MEMORY_LIMIT:
      return Reason::kMemoryLimit;
    case pb::Receipt::READ_ONLY:
      return Reason::kReadOnly;
    default:
      return Reason::kNone;
  }
}

bool AreDigestsCompatible(uint64_t a, uint64_t b) { return a == 0 || b == 0 || a == b; }

}  // namespace

bool MatchesDigests(const pb::Receipt& receipt, uint64_t mutation_digest, uint64_t content_digest) {
  return AreDigestsCompatible(receipt.mutation_digest(), mutation_digest) &&
         AreDigestsCompatible(receipt.content_digest(), content_digest);
}

Outcome DecodeOutcome(const std::string& pool_id, const OperationId& id, const std::string& home,
                      const pb::Reply& reply) {
  Outcome outcome{.operation_id = id, .home_namespace = home};
  if (reply.code() == pb::Reply::BELOW_HORIZON) {
    outcome.reason = Reason::kBelowHorizon;
    outcome.horizon_ms = reply.horizon_ms();
    outcome.message = fmt::format(
        "the operation id has timestamp {}, and the namespace keeps receipts from {} on",
        id.GetTimestampMs(), reply.horizon_ms());
    return outcome;
  }
  if (reply.code() != pb::Reply::OK) {
    outcome.reason = Reason::kTimeout;
    outcome.message = "the namespace has no receipt for the operation yet";
    return outcome;
  }
  const pb::Receipt& receipt = reply.receipt();
  outcome.kind =
      receipt.refusal() == pb::Receipt::NONE ? OutcomeKind::kCommitted : OutcomeKind::kRefused;
  outcome.reason = GetReason(receipt.refusal());
  outcome.message = receipt.message();
  outcome.principal = receipt.principal();
  // An abort that precedes its operation cannot tell whether the namespace is the home, or is
  // mutated at all. Every later call gets the same outcome.
  if (outcome.reason == Reason::kAborted && !id.IsAligned()) {
    outcome.home_namespace.clear();
    outcome.message = "the id is aborted for the operations that mutate the namespace of this call";
  }
  if (!receipt.operation_id().empty()) {  // It differs from `id` if another try derived it.
    outcome.operation_id = {CopyBytes<16>(receipt.operation_id())};
  }
  if (receipt.has_mutation_index()) {
    outcome.mutation_index = receipt.mutation_index();
  }
  for (const pb::Receipt::BoundName& bound : receipt.bound_names()) {
    outcome.parts.push_back({bound.namespace_name().empty() ? home : bound.namespace_name(),
                             bound.name(), FormatVersion(bound.version()),
                             bound.name().empty() ? 0 : GetSequence(bound)});
  }
  if (outcome.kind == OutcomeKind::kCommitted) {
    outcome.revision = TokenCodec(pool_id, home).EncodeCommitRevision(receipt);
  }
  if (receipt.has_slot()) {
    outcome.evidence = {GetSegmentId(receipt.slot()).ToKey(),
                        EncodeHex(receipt.slot().attempt_id())};
  }
  return outcome;
}

Outcome MakeUnresolvedOutcome(const OperationId& id, const std::string& home, const Status& cause) {
  Outcome outcome{.operation_id = id, .home_namespace = home, .message = cause.message()};
  if (cause.code() == StatusCode::kOverloaded) {
    outcome.reason = Reason::kOverloaded;
  } else {
    outcome.reason = IsTransient(cause.code()) ? Reason::kTimeout : Reason::kStoreError;
  }
  return outcome;
}

Status MakeOtherHomeError(const OperationId& id, const std::string& namespace_name) {
  return MakeError(StatusCode::kInvalidArgument,
                   "operation id {} was created for another home than namespace {}; the home is "
                   "the least namespace that the operation mutates",
                   id.ToString(), QuoteText(namespace_name));
}

}  // namespace deed
