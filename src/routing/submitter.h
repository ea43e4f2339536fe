#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "deed/node.h"
#include "leader/woken_shards.h"
#include "routing/executor.h"
#include "routing/operation_encoding.h"
#include "routing/pack_writer.h"
#include "routing/router.h"
#include "routing/submitted_uploads.h"

namespace deed {

// The caller's side of operations: sends each to the leader of its home until a receipt answers it.
class Submitter {
 public:
  Submitter(PoolAccess& pool, const pb::Pool& settings, const NodeIdentity& identity,
            OwnLog& own_log, EpochTracker& epochs, HoldTable& holds, PeerClient& peers,
            LeaderDirectory& directory, Executor& executor, ReferenceSource& references,
            AdmissionController& admission, Router& router, ShardMapCache& maps,
            ShardedReader& reader, WokenShards& woken_shards);

  // Thread-safe if the Runtime's wall clock and random generator are.
  OperationId CreateOperationId();

  // Executes `transaction`, or aborts the operation if it has no mutations. Fails only with
  // kOperationIdReused or kTooLarge, or like FindOtherHome for an abort. If `may_replace_id` is
  // set, it changes `id`, and replaces one that is below the horizon on its first try.
  Task<Result<Outcome>> Submit(EncodedTransaction transaction, OperationId& id, bool may_replace_id,
                               TimePoint deadline);

  SubmittedUploads& submitted_uploads() { return submitted_uploads_; }

  // S48. Fails with kOperationIdReused if `id` is aborted or is that of an operation.
  Task<Status> ClaimRestoreKey(std::string namespace_name, OperationId id, TimePoint deadline);

 private:
  // A pack that replaces the payload of a request, and what it replaced.
  struct PackedPayload {
    std::shared_ptr<HeldObject> pack;
    Cord payload;
    google::protobuf::RepeatedPtrField<pb::Mutation> mutations;
  };

  struct Submission {
    ShardId home;
    PeerRequest request;
    std::vector<Hold*> holds;
    std::optional<PackedPayload> packed;
    std::set<std::string> claimed_namespaces;
    int try_count = 0;
    std::string leader_store_error;
    Status content_error;  // Why the store cannot hold the content.
  };

  Task<Status> AttachUploads(Submission& submission, const std::vector<Upload>& uploads,
                             TimePoint deadline);
  Task<Status> PackPayload(Submission& submission, TimePoint deadline, bool is_required = false);
  Task<Status> ShrinkRequest(Submission& submission, TimePoint deadline);
  static void DiscardContent(Submission& submission);
  Task<Status> PinReferences(Submission& submission, TimePoint deadline);
  Task<Result<pb::Reply>> AbortInAllHomes(const std::string& home, const pb::Operation& operation,
                                          TimePoint deadline);
  Task<Result<std::optional<pb::Reply>>> ClaimId(Submission& submission, const std::string& home,
                                                 TimePoint deadline);
  Task<Result<pb::Reply>> AnswerUnclaimed(const std::string& home, const pb::Operation& operation,
                                          pb::Reply claim_reply, TimePoint deadline);
  Task<Result<pb::Reply>> SendClaim(pb::Request claim, TimePoint deadline);
  Task<Result<pb::Reply>> SendAbort(Submission submission, TimePoint deadline);
  Task<Result<pb::Reply>> SendUntilAnswered(Submission& submission, TimePoint deadline);
  Task<Result<pb::Reply>> SendOnce(Submission& submission, TimePoint deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const pb::Pool& settings_;
  const NodeIdentity& identity_;
  OwnLog& own_log_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  PeerClient& peers_;
  LeaderDirectory& directory_;
  Executor& executor_;
  AdmissionController& admission_;
  Router& router_;
  ShardMapCache& maps_;
  ShardedReader& reader_;
  WokenShards& woken_shards_;
  PackWriter packs_;
  SubmittedUploads submitted_uploads_{runtime_, epochs_, holds_, reader_};
  // Replaces a clock that is behind a horizon that a leader has reported (S14).
  std::atomic<uint64_t> min_timestamp_ms_ = 0;
};

}  // namespace deed
