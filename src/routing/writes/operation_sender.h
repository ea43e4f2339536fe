#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "leader/woken_shards.h"
#include "routing/packs/pack_writer.h"
#include "routing/router.h"
#include "routing/writes/executor.h"
#include "runtime/request_trace.h"

namespace deed {

// The state of one request to a shard across its tries.
struct Submission {
  // A pack that replaces the payload of a request, and what it replaced.
  struct PackedPayload {
    std::shared_ptr<HeldObject> pack;
    Cord payload;
    google::protobuf::RepeatedPtrField<pb::Mutation> mutations;
  };

  PeerRequest request;
  std::vector<Hold*> holds;
  std::optional<PackedPayload> packed;
  std::optional<PackWriter::PayloadKey> payload_key;  // Set once it may be in a shared pack.
  bool is_background = false;                         // See Put::is_background.
  int try_count = 0;
  std::string leader_store_error;
  Status content_error;  // Why the store cannot hold the content.
  RequestTrace* trace = nullptr;
};

// Delivers operations, aborts and claims to the leader of the shard that their request names.
class OperationSender {
 public:
  OperationSender(PoolAccess& pool, OwnLog& own_log, EpochTracker& epochs, HoldTable& holds,
                  PeerClient& peers, LeaderDirectory& directory, Executor& executor,
                  ReferenceSource& references, AdmissionController& admission, Router& router,
                  ShardMapCache& maps, WokenShards& woken_shards);

  // Runs one try. Returns an OK, BELOW_HORIZON or WRONG_SHARD reply, whose map is then
  // cached. Any other reply becomes an error, after `submission` is prepared for the next try.
  Task<Result<pb::Reply>> SendOnce(Submission& submission, TimePoint deadline);

  // Repeats SendOnce for an abort or a claim until it has a reply.
  Task<Result<pb::Reply>> SendAbort(pb::Request request, TimePoint deadline);

  // Aborts the id of `operation` in each shard of the namespace that may be its home (S45). Returns
  // an OK or BELOW_HORIZON reply, as AskPossibleHomes does.
  Task<Result<pb::Reply>> AbortInAllHomes(const std::string& namespace_name,
                                          const pb::Operation& operation,
                                          std::optional<std::string> first_name,
                                          TimePoint deadline);

 private:
  bool IsOverdue(const pb::Operation& operation) const;
  Task<Result<pb::Reply>> CallLeader(Submission& submission, TimePoint deadline);
  std::optional<PackQueue> PlanPayload(Submission& submission, const std::optional<Route>& route);
  Task<Status> PackPayload(Submission& submission, Task<Result<PackWriter::Location>> upload);
  void ReleasePayload(const Submission& submission);
  Task<Status> ShrinkRequest(Submission& submission, TimePoint deadline);
  static void DiscardContent(Submission& submission);
  Task<Status> PinReferences(Submission& submission, TimePoint deadline);

  Runtime& runtime_;
  StoreController& controller_;
  OwnLog& own_log_;
  EpochTracker& epochs_;
  HoldTable& holds_;
  PeerClient& peers_;
  LeaderDirectory& directory_;
  Executor& executor_;
  AdmissionController& admission_;
  Router& router_;
  ShardMapCache& maps_;
  WokenShards& woken_shards_;
  PackWriter packs_;
  TimePoint backlog_end_time_ = TimePoint::min();
};

}  // namespace deed
