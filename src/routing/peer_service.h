#pragma once

#include "routing/executor.h"
#include "routing/pending_operations.h"

namespace deed {

// Decodes, validates and admits the requests of other nodes, and passes them to the Executor.
class PeerService {
 public:
  PeerService(PoolAccess& pool, const NodeIdentity& identity, const PeerTuning& tuning,
              const PlacementPolicy& placement, const PendingOperations& pending_operations,
              PeerVerifier& verifier, OwnLog& own_log, EpochTracker& epochs,
              LeaderDirectory& directory, Executor& executor);

  // The handler of the PeerTransport.
  Task<Cord> ServePeer(Cord bytes);

 private:
  // Stores the part of a resolve's reply in `resolved_part`.
  Task<pb::Reply> ServeDecoded(Cord bytes, RequiredProof& proof, PartPointer& resolved_part);
  void AppendLoadFields(Cord& reply_bytes) const;
  bool IsPayloadRejected(size_t payload_bytes) const;
  pb::Reply DescribeNode() const;

  Runtime& runtime_;
  const PoolGuard& guard_;
  StoreController& store_controller_;
  const NodeIdentity& identity_;
  const PeerTuning tuning_;
  const PlacementPolicy& placement_;
  const PendingOperations& pending_operations_;
  PeerVerifier& verifier_;
  OwnLog& own_log_;
  EpochTracker& epochs_;
  LeaderDirectory& directory_;
  Executor& executor_;
  uint64_t request_count_ = 0;  // Of those that are being served.
};

}  // namespace deed
