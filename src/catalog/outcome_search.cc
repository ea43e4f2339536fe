#include "catalog/outcome_search.h"

#include <algorithm>
#include <set>
#include <string_view>

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/internal_parts.h"
#include "catalog/queries.h"
#include "catalog/receipt_run.h"
#include "deed/limits.h"

namespace deed {
namespace {

// The parts that an operation can bind. Without a receipt there are no digests, so only this
// detects an id that is reused for another name or content.
class Targets {
 public:
  explicit Targets(const pb::Operation& operation) : matches_all_(operation.mutations().empty()) {
    for (const pb::Mutation& mutation : operation.mutations()) {
      matches_all_ = matches_all_ || mutation.type() == pb::Mutation::SNAPSHOT;
      const bool is_put = mutation.type() == pb::Mutation::PUT;
      targets_.emplace(mutation.target_name(),
                       is_put ? std::string_view(mutation.content().manifest_id()) : kAnyContent);
    }
  }

  bool Contains(const PartFields& part) const {
    return matches_all_ || targets_.contains({part.name, kAnyContent}) ||
           targets_.contains({part.name, part.content.manifest_id});
  }

 private:
  static constexpr std::string_view kAnyContent{};

  bool matches_all_;
  std::set<std::pair<std::string_view, std::string_view>> targets_;  // Names and manifest ids.
};

// S14: a transfer moves parts with the ids of operations in another namespace.
uint64_t GetMaxTransferredIndex(const NamespaceState& state) {
  pb::Properties properties;
  if (const PartPointer part = state.FindPart(kPropertiesPartName)) {
    ParseControlPart(*part, properties);
  }
  // Release 0.5.0 has recorded its transfers only in the shards that took part.
  return properties.max_transferred_index() > 0 ? properties.max_transferred_index()
                                                : state.timeline().message().transfer_index();
}

pb::Reply MakeReceiptReply(pb::Receipt receipt) {
  pb::Reply reply = MakeReply(pb::Reply::OK);
  *reply.mutable_receipt() = std::move(receipt);
  return reply;
}

bool HasDigest(const pb::ReceiptRun& run, uint64_t digest) {
  return run.has_keys() && run.keys().min_digest() <= digest && digest <= run.keys().max_digest();
}

std::pair<std::string, uint64_t> GetLocation(const pb::ReceiptRun& run) {
  return {run.span().object_id(), run.span().offset()};
}

}  // namespace

pb::Operation SummarizeTargets(const pb::Operation& operation) {
  pb::Operation summary;
  summary.set_operation_id(operation.operation_id());
  for (const pb::Mutation& mutation : operation.mutations()) {
    pb::Mutation& target = *summary.add_mutations();
    target.set_type(mutation.type());
    target.set_target_name(mutation.target_name());
    target.mutable_content()->set_manifest_id(mutation.content().manifest_id());
  }
  return summary;
}

std::optional<pb::Receipt> FindLiveParts(const NamespaceState& state,
                                         const pb::Operation& operation, std::string_view id,
                                         BlockSet& blocks) {
  const Targets targets(operation);
  const uint64_t max_transferred_index = GetMaxTransferredIndex(state);
  pb::Receipt receipt;
  receipt.set_operation_id(std::string(id));
  for (const PartPointer& part :
       state.FindPartsOfOperation(id, kMaxMutationsPerTransaction, blocks)) {
    if (part->version().index() > max_transferred_index && targets.Contains(part->GetFields())) {
      pb::Receipt::BoundName& bound = *receipt.add_bound_names();
      bound.set_name(std::string(part->name()));
      *bound.mutable_version() = part->version();
      bound.set_sequence(part->GetFields().sequence);
    }
  }
  return receipt.bound_names().empty() ? std::nullopt : std::optional(std::move(receipt));
}

OutcomeSearch::OutcomeSearch(const pb::Operation& operation)
    : operation_(operation),
      id_{CopyBytes<kOperationIdBytes>(operation.operation_id())},
      min_try_time_ms_(id_.GetMinTryTimeMs()) {
  if (operation.has_min_try_time_ms()) {
    min_try_time_ms_ = std::min(operation.min_try_time_ms(), min_try_time_ms_.value_or(UINT64_MAX));
  }
}

std::optional<pb::Reply> OutcomeSearch::FindOutcome(const NamespaceState& state) {
  if (archived_receipt_) {
    return MakeReceiptReply(*archived_receipt_);
  }
  Result<std::optional<pb::Receipt>> found = state.receipts().Find(id_);
  if (!found.ok()) {
    return MakeErrorReply(found.status());
  }
  if (std::optional<pb::Receipt>& receipt = *found) {
    return MakeReceiptReply(*std::move(receipt));
  }
  if (const Status status = SelectPendingRuns(state.receipts().runs()); !status.ok()) {
    return MakeErrorReply(status);
  }
  std::optional<pb::Reply> reply =
      pending_runs_.empty() ? std::optional(AnswerWithoutReceipt(state)) : std::nullopt;
  if (!blocks_.is_complete()) {
    reply.reset();
  }
  return reply;
}

Status OutcomeSearch::SelectPendingRuns(const ReceiptRunList& runs) {
  pending_runs_.clear();
  const std::optional<uint64_t> digest = is_id_from_key_run_ ? std::nullopt : id_.GetKeyDigest();
  const uint64_t timestamp_ms = id_.GetTimestampMs();
  // Only a first try knows for certain when its operation began.
  const bool has_earlier_tries = digest && min_try_time_ms_.value_or(0) < timestamp_ms;
  // Its later tries have earlier timestamps if the client's clock was set back. The gateway accepts
  // a clock that is 15 minutes ahead, and one that is 15 minutes behind.
  constexpr uint64_t kMaxClockStepMs = uint64_t{30} * 60'000;
  const uint64_t min_time_ms =
      timestamp_ms - (digest ? std::min(timestamp_ms, kMaxClockStepMs) : 0);
  for (ReceiptRunPointer& run : runs.FindOverlapping(has_earlier_tries ? 0 : min_time_ms,
                                                     digest ? UINT64_MAX : timestamp_ms)) {
    if (digest ? !HasDigest(*run, *digest) : run->has_keys()) {
      continue;
    }
    const auto result = run_results_.find(GetLocation(*run));
    if (result == run_results_.end()) {
      pending_runs_.push_back(std::move(run));
    } else if (result->second == RunResult::kMissing) {
      return MakeError(StatusCode::kCorrupt,
                       "{} is missing from the store, and may hold the receipt of operation {}",
                       GetRunKey(*run), id_.ToString());
    }
  }
  return {};
}

pb::Reply OutcomeSearch::AnswerWithoutReceipt(const NamespaceState& state) {
  const pb::Horizon& horizon = state.horizon();
  const uint64_t min_time_ms =
      std::min(id_.GetTimestampMs(), min_try_time_ms_.value_or(UINT64_MAX));
  // Below a revoked horizon, only live parts prevent a second execution, and a split moves them.
  const uint64_t horizon_ms = state.FindPart(kMapPartName) == nullptr
                                  ? horizon.horizon_ms()
                                  : std::max(horizon.horizon_ms(), horizon.revoked_horizon_ms());
  // A key run can outlive the receipt of one of its ids.
  const bool is_below_horizon = is_id_from_key_run_ || min_time_ms < horizon_ms;
  if (is_below_horizon || min_time_ms < horizon.revoked_horizon_ms()) {
    // The receipt may have been dropped. A part that the operation bound still proves its commit.
    if (std::optional<pb::Receipt> receipt =
            FindLiveParts(state, operation_, ViewBytes(id_.bytes), blocks_)) {
      return MakeReceiptReply(*std::move(receipt));
    }
  }
  if (!is_below_horizon) {
    return MakeReply(pb::Reply::NO_RECEIPT);
  }
  pb::Reply reply = MakeReply(pb::Reply::BELOW_HORIZON);
  reply.set_horizon_ms(horizon_ms);
  reply.mutable_receipt()->set_operation_id(std::string(ViewBytes(id_.bytes)));
  return reply;
}

Status OutcomeSearch::RecordBlock(const pb::ReceiptRun& run, const pb::ReceiptBlock* block) {
  if (block != nullptr && run.has_keys()) {
    if (const std::optional<OperationId> stored_id = FindIdWithKey(*block, id_)) {
      id_ = *stored_id;
      is_id_from_key_run_ = true;
    }
  } else if (block != nullptr && !archived_receipt_) {
    DEED_ASSIGN_OR_RETURN(archived_receipt_, FindReceipt(*block, id_));
  }
  run_results_[GetLocation(run)] = RunResult::kSearched;
  return {};
}

void OutcomeSearch::RecordMissingRun(const pb::ReceiptRun& run) {
  run_results_[GetLocation(run)] = RunResult::kMissing;
  has_missing_run_ = true;
}

}  // namespace deed
