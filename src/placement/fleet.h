#pragma once

#include <optional>
#include <string>
#include <vector>

#include "deed/member_status.h"
#include "format/control.pb.h"
#include "format/statistics.pb.h"
#include "peer/peer_client.h"

namespace deed {

// Describes the members of the pool to an operator.
class Fleet {
 public:
  Fleet(PoolAccess& pool, const pb::Pool& settings, const NodeIdentity& identity, PeerClient& peers)
      : pool_(pool), settings_(settings), identity_(identity), peers_(peers) {}

  Task<Result<std::vector<MemberStatus>>> DescribeMembers(TimePoint deadline);
  // Returns the sum of the reports of the members with an open log. Those that do not answer within
  // half of the remaining time are named in the result.
  Task<Result<pb::RequestReport>> SumRequestReports(TimePoint deadline);

 private:
  Task<Result<pb::Reply>> AskMember(const pb::Member& member, PeerRequest request,
                                    TimePoint deadline);
  Task<Status> DescribeMember(const pb::Member& member, MemberStatus& status, TimePoint deadline);

  PoolAccess& pool_;
  Runtime& runtime_ = pool_.runtime;
  const pb::Pool& settings_;
  const NodeIdentity& identity_;
  PeerClient& peers_;
};

}  // namespace deed
