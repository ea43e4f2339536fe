// The methods of Submitter for an operation that its home has not executed, because its id is
// aborted, is below the horizon of the receipts, or belongs to another home.
#include <algorithm>
#include <utility>

#include "routing/outcomes/outcome_decoding.h"
#include "routing/writes/submitter.h"

namespace deed {

Task<Result<pb::Reply>> Submitter::SettleUnexecuted(Call& call, pb::Reply reply,
                                                    bool may_replace_id) {
  DEED_CO_ASSIGN_OR_RETURN(reply, co_await ConfirmRejection(call, std::move(reply)));
  // The only copy of the operation was not executed, and nobody else knows its id.
  if (reply.code() == pb::Reply::BELOW_HORIZON && may_replace_id &&
      call.submission.try_count == 1) {
    const OperationId next = CreateOperationId();
    const uint64_t timestamp_ms = std::max(next.GetTimestampMs(), reply.horizon_ms());
    call.SetId(
        OperationId::Create(timestamp_ms, next.bytes).AlignWith(call.home, call.GetFirstName()));
    DEED_CO_ASSIGN_OR_RETURN(reply, co_await SendToHome(call));
    DEED_CO_ASSIGN_OR_RETURN(reply, co_await ConfirmRejection(call, std::move(reply)));
  }
  if (reply.receipt().has_slot()) {
    co_return reply;
  }
  // The receipt may have expired, but the parts of a commit still show its id (S14).
  co_return co_await reader_.AddLiveParts(call.home, call.operation(), std::move(reply),
                                          call.deadline);
}

// Returns any other reply unchanged.
Task<Result<pb::Reply>> Submitter::ConfirmRejection(Call& call, pb::Reply reply) {
  // S45: the home's refusal is one of several, and a wait or an abort reports that of the first.
  if (reply.receipt().refusal() == pb::Receipt::ABORTED && call.MatchesReceipt(reply.receipt()) &&
      HasSeveralHomes(maps_.Get(call.home), call.operation().operation_id())) {
    DEED_CO_ASSIGN_OR_RETURN(
        reply, co_await sender_.AbortInAllHomes(call.home, call.operation(), call.GetFirstName(),
                                                call.deadline));
  }
  if (reply.code() == pb::Reply::BELOW_HORIZON) {
    RecordHorizon(call, reply.horizon_ms());
  }
  co_return reply;
}

void Submitter::RecordHorizon(const Call& call, uint64_t horizon_ms) {
  runtime_.Count<"node.operations_below_horizon">();
  if (call.has_blobs && call.submission.try_count == 1) {  // The only try was not executed.
    submitted_uploads_.RemoveSubmission(call.uploads, call.CreateKey());
  }
  // An id at the horizon itself would fall below it with the horizon's next step. An id that is
  // ahead of both clocks would spread a wrong horizon to other namespaces.
  // The horizon may lag by more than the retention period, so a clock below it yields to the
  // store's.
  const uint64_t timestamp_ms = runtime_.GetWallTimeMs() < horizon_ms
                                    ? UINT64_MAX
                                    : horizon_ms + settings_.receipt_retention_ms();
  min_timestamp_ms_ =
      std::max(min_timestamp_ms_.load(), std::min(timestamp_ms, pool_.clocks.GetMaxTimeMs()));
}

// S111. The library of an earlier release accepted any 16 bytes as an id, so a stored receipt may
// have one that only looks aligned. Its retry must not be told that nothing has changed.
Task<Result<Outcome>> Submitter::RejectIdOfOtherHome(const Call& call) {
  const Result<pb::Reply> reply = co_await reader_.FindOutcome(
      call.home, {call.operation().operation_id(), call.GetFirstName()}, call.deadline);
  if (!reply.ok()) {
    co_return MakeUnresolvedOutcome(call.id, call.home, reply.status());
  }
  if (reply->receipt().has_slot() && !reply->receipt().has_claim()) {
    co_return ConvertReply(call, *reply);
  }
  co_return MakeOtherHomeError(call.id, call.home);
}

}  // namespace deed
