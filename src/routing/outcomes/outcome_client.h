#pragma once

#include <functional>
#include <string>

#include "deed/node.h"
#include "pool/unwritten_markers.h"
#include "routing/reads/sharded_reader.h"
#include "routing/writes/operation_sender.h"

namespace deed {

// The caller's side of waits and aborts. They may name any namespace that the operation mutates,
// and follow its claim from there to the home (S48). Both fail with kInvalidArgument if the outcome
// cannot be found from that namespace, and with kOperationIdReused if they find only the outcomes
// of other operations (S220). After any other error, the operation is unresolved.
class OutcomeClient {
 public:
  OutcomeClient(PoolAccess& pool, const ShardMapCache& maps, ShardedReader& reader,
                OperationSender& sender)
      : pool_(pool), maps_(maps), reader_(reader), sender_(sender) {}

  // Starts no further lookup after `wait_end`.
  Task<Result<Outcome>> WaitForOutcome(OperationRequest request, TimePoint wait_end,
                                       TimePoint deadline);

  // `is_home` states that `request` certainly names the home.
  Task<Result<Outcome>> AbortOperation(OperationRequest request, bool is_home, TimePoint deadline);

 private:
  using NamespaceQuery = std::function<Task<Result<pb::Reply>>(const std::string& namespace_name)>;

  Task<Result<Outcome>> FollowClaims(OperationRequest request, bool is_home, NamespaceQuery query,
                                     TimePoint deadline);
  Task<Status> CheckNoUnclaimedCommit(const OperationRequest& request, TimePoint deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const ShardMapCache& maps_;
  ShardedReader& reader_;
  OperationSender& sender_;
  UnwrittenMarkerWriter unwritten_markers_{pool_};
};

}  // namespace deed
