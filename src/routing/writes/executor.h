#pragma once

#include <optional>

#include "leader/required_proof.h"
#include "peer/admission_controller.h"
#include "routing/outcomes/outcome_finder.h"
#include "routing/writes/caller_fences.h"
#include "routing/writes/operation_preparation.h"
#include "sharding/resharder.h"

namespace deed {

// What a grant depends on. It outlives its request, which is freed before the proof.
struct CreditClaim {
  FlowKey flow;
  uint64_t used_count = 0;
};

// Returns nullopt for a request that needs no credit.
std::optional<CreditClaim> GetCreditClaim(const PeerRequest& request);

// Returns the number of operations that `request` counts as. See ShardPolicy.
double GetDivisibleLoad(const PeerRequest& request, const OperationId& id);

// The leader's side of requests, from this node's callers and from peers alike.
class Executor {
 public:
  Executor(Runtime& runtime, OwnLog& own_log, RetentionClock& retention, PlacementPolicy& placement,
           OperationPreparer& preparer, OutcomeFinder& outcomes, AdmissionController& admission,
           const Resharder& resharder);

  // Returns the deadline of a try whose caller waits for `timeout_ms`. Its bound limits the time
  // for which one try can defer a release or hold back the collector.
  TimePoint GetTryDeadline(uint64_t timeout_ms = UINT64_MAX) const;

  // Answers NOT_LEADER unless this node leads the request's namespace.
  Task<pb::Reply> Serve(const PeerRequest& request, TimePoint deadline);

  // Serve without its last step: the reply holds only if a wait for `proof` is not needed or
  // succeeds. `deadline` is from GetTryDeadline. For `resolved_part`, see LogSession::Query.
  Task<pb::Reply> ServeUnproven(const PeerRequest& request, TimePoint deadline,
                                RequiredProof& proof, PartPointer* resolved_part);

  pb::Grant GrantCredits(const CreditClaim& claim);

 private:
  struct Execution {
    Preparation preparation;
    OutcomeSearch search;
    TimePoint deadline;
    std::optional<pb::CallerFence> fence = {};  // Unset if the operation needs no further check.
    Preparation::Need need = Preparation::Need::kNothing;
    bool is_appended = false;        // As a large record, whose receipt the search will find.
    bool has_expired_parts = false;  // The due parts among its names have been removed.
  };

  // Returns the share of the log's capacity that is unproven.
  double GetLogFraction() const;
  Task<pb::Reply> Execute(SessionPointer session, const PeerRequest& request, TimePoint deadline,
                          RequiredProof& proof);
  Task<Status> WaitForReshard(ShardLeaderPointer home, const PeerRequest& request,
                              TimePoint deadline);
  pb::Reply RepeatOutcome(const Execution& execution, pb::Reply reply);
  // For an operation without a receipt. Returns nullopt if it needs something, or is appended
  // later.
  std::optional<pb::Reply> TryAppend(Execution& execution, ShardLeader& home,
                                     const PeerRequest& request);
  // Returns the receipt, or nullopt if blocks are missing or the record is large and appended
  // later.
  std::optional<pb::Receipt> AppendOperation(Preparation& preparation, const PeerRequest& request);

  Runtime& runtime_;
  OwnLog& own_log_;
  RetentionClock& retention_;
  PlacementPolicy& placement_;
  OperationPreparer& preparer_;
  OutcomeFinder& outcomes_;
  AdmissionController& admission_;
  const Resharder& resharder_;
  CallerFences caller_fences_{runtime_};
};

}  // namespace deed
