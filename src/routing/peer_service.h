#pragma once

#include <functional>

#include "placement/placement_service.h"
#include "routing/writes/executor.h"
#include "routing/writes/pending_operations.h"

namespace deed {

class RequestStatistics;

class StoreController;

// Decodes and validates the requests of other nodes, and passes them to the Executor.
class PeerService {
 public:
  PeerService(PoolAccess& pool, const NodeIdentity& identity, const PeerTuning& tuning,
              const PlacementPolicy& placement, const PendingOperations& pending_operations,
              PeerVerifier& verifier, OwnLog& own_log, EpochTracker& epochs,
              PlacementService& placement_service, Executor& executor,
              AdmissionController& admission, RequestStatistics& statistics);

  // The handler of the PeerTransport.
  Task<Cord> ServePeer(Cord bytes);

  // `handler` answers the requests with `follow` or `find_cut`, which belong to a higher layer.
  using FollowHandler = std::function<Task<pb::Reply>(const pb::Request&, TimePoint deadline)>;
  void SetFollowHandler(FollowHandler handler) { follow_handler_ = std::move(handler); }

 private:
  // Stores the part of a resolve's reply in `resolved_part`. Sets `claim` if the reply needs a
  // grant.
  Task<pb::Reply> ServeDecoded(Cord bytes, RequiredProof& proof, PartPointer& resolved_part,
                               std::optional<CreditClaim>& claim);
  void AppendLoadFields(const std::optional<CreditClaim>& claim, TimePoint arrival_time,
                        Cord& reply_bytes) const;
  pb::Reply DescribeNode() const;

  Runtime& runtime_;
  const PoolGuard& guard_;
  StoreController& store_controller_;
  const CpuLoad& cpu_load_;
  const NodeIdentity& identity_;
  const PeerTuning tuning_;
  const PlacementPolicy& placement_;
  const PendingOperations& pending_operations_;
  PeerVerifier& verifier_;
  OwnLog& own_log_;
  EpochTracker& epochs_;
  PlacementService& placement_service_;
  Executor& executor_;
  AdmissionController& admission_;
  RequestStatistics& statistics_;
  FollowHandler follow_handler_;
};

}  // namespace deed
