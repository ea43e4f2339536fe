#pragma once

#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "pool/unwritten_markers.h"
#include "routing/claims/id_claims.h"
#include "routing/outcomes/outcome_decoding.h"
#include "routing/writes/operation_encoding.h"
#include "routing/writes/operation_sender.h"
#include "routing/writes/submitted_uploads.h"

namespace deed {

// The caller's side of operations: sends each to the leader of its home until a receipt answers it.
//
// A publish passes Submitter::Submit, OperationSender::SendOnce and Router::Forward. At its leader,
// it passes PeerService::ServePeer, Executor::Execute and LogSession::AppendOperation.
class Submitter {
 public:
  Submitter(PoolAccess& pool, const pb::Pool& settings, const NodeIdentity& identity,
            EpochTracker& epochs, HoldTable& holds, AdmissionController& admission, Router& router,
            ShardMapCache& maps, ShardedReader& reader, OperationSender& sender);

  // Returns a plain id. Thread-safe if the Runtime's wall clock and random generator are.
  OperationId CreateOperationId();

  // Executes `transaction`. Fails only with kOperationIdReused, with kTooLarge, or with
  // kInvalidArgument if `id` is aligned with another home. If `may_replace_id` is set, it aligns
  // `id`, and replaces one that is below the horizon on its first try.
  Task<Result<Outcome>> Submit(EncodedTransaction transaction, OperationId& id, bool may_replace_id,
                               TimePoint deadline);

  SubmittedUploads& submitted_uploads() { return submitted_uploads_; }

 private:
  // The state of one Submit.
  struct Call {
    const pb::Operation& operation() const { return submission.request.message.execute(); }
    std::string GetFirstName() const { return std::string(FindFirstName(operation(), home)); }
    SubmittedUploads::OperationKey CreateKey() const {
      return {home, operation().operation_id(), GetFirstName(), operation().mutation_digest(),
              operation().content_digest()};
    }
    bool MatchesReceipt(const pb::Receipt& receipt) const {
      return MatchesDigests(receipt, operation().mutation_digest(), operation().content_digest());
    }
    void SetId(const OperationId& new_id) {
      id = new_id;
      submission.request.message.mutable_execute()->set_operation_id(
          std::string(ViewBytes(id.bytes)));
    }

    const std::string& home;
    const std::vector<Upload>& uploads;
    OperationId& id;
    TimePoint deadline;
    Submission submission = {};
    bool has_blobs = false;
  };

  // Sets the home, the owner, the principal and the id of the operation.
  void AddIdentity(Call& call, bool may_replace_id);
  Task<Status> AttachUploads(Submission& submission, const std::vector<Upload>& uploads,
                             TimePoint deadline);
  // Returns an OK or BELOW_HORIZON reply.
  Task<Result<pb::Reply>> SendToHome(Call& call);
  Task<Result<pb::Reply>> RunTry(Call& call, IdClaims& claims);
  Result<Outcome> ConvertReply(const Call& call, const pb::Reply& reply);

  // These are in unexecuted_operations.cc.
  Task<Result<pb::Reply>> SettleUnexecuted(Call& call, pb::Reply reply, bool may_replace_id);
  Task<Result<pb::Reply>> ConfirmRejection(Call& call, pb::Reply reply);
  void RecordHorizon(const Call& call, uint64_t horizon_ms);
  Task<Result<Outcome>> RejectIdOfOtherHome(const Call& call);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const pb::Pool& settings_;
  const NodeIdentity& identity_;
  AdmissionController& admission_;
  Router& router_;
  ShardMapCache& maps_;
  ShardedReader& reader_;
  OperationSender& sender_;
  UnwrittenMarkerWriter unwritten_markers_{pool_};
  SubmittedUploads submitted_uploads_;
  // Replaces a clock that is behind a horizon that a leader has reported (S14).
  std::atomic<uint64_t> min_timestamp_ms_ = 0;
};

}  // namespace deed
