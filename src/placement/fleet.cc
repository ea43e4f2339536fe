#include "placement/fleet.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxConcurrentCalls = 64;
// A takeover makes a few store requests at a time, which share connections with the peer's log.
constexpr size_t kMaxHandoversPerPeer = 64;
constexpr size_t kMaxBusyPeerCount = 8;
// Bounds the connections that a fleet opens when all of its nodes exit at once.
constexpr size_t kMaxCandidateCount = 32;
// A handover needs the store, so it is pointless to delay the exit during an outage.
constexpr Duration kMemberListTimeout = 2s;

LogState GetLogState(const Revision<pb::Head>& head) {
  if (!head.exists()) {
    return LogState::kAbsent;
  }
  if (head.value.state() == pb::Head::OPEN) {
    return LogState::kOpen;
  }
  return head.value.state() == pb::Head::FENCED ? LogState::kFenced : LogState::kRetired;
}

}  // namespace

// Returns nullopt unless the writer of `member`'s log answers.
Task<std::optional<MemberReport>> Fleet::RequestReport(const pb::Member& member,
                                                       TimePoint deadline) {
  PeerRequest request;
  request.message.set_describe_node(true);
  const Result<pb::Reply> reply = co_await peers_.Call(member.peer_address(), request, deadline);
  if (!reply.ok() || reply->report().log_id() != member.log_id()) {
    co_return std::nullopt;
  }
  co_return MemberReport{.epoch = reply->report().epoch(),
                         .led_namespace_count = reply->report().led_namespace_count(),
                         .pending_operation_count = reply->report().pending_operation_count(),
                         .is_stalled = reply->is_stalled(),
                         .is_leaving = reply->report().is_leaving()};
}

Task<Status> Fleet::DescribeMember(const pb::Member& member, MemberStatus& status,
                                   TimePoint deadline) {
  const LogId log{member.log_id()};
  DEED_CO_ASSIGN_OR_RETURN(const auto head,
                           co_await FindRegister<pb::Head>(pool_, GetHeadKey(log), deadline));
  status = {.server_id = member.server_id(),
            .log_id = log.ToString(),
            .peer_address = member.peer_address(),
            .is_server = member.has_retention_ms(),
            .log_state = GetLogState(head)};
  if (status.log_state == LogState::kOpen && identity_.mode != NodeMode::kReadOnly) {
    status.report = co_await RequestReport(member, deadline);
  }
  co_return Status();
}

// Returns those of a random sample of the other servers that can adopt namespaces.
Task<Fleet::PeerLoads> Fleet::FindSuccessors(TimePoint deadline) {
  PeerLoads loads;
  Result<std::vector<pb::Member>> members =
      co_await ReadMembers(pool_, settings_.member_shard_count(),
                           std::min(deadline, runtime_.GetTime() + kMemberListTimeout));
  if (!members.ok()) {
    co_return loads;
  }
  std::erase_if(*members, [&](const pb::Member& member) {
    return !member.has_retention_ms() || member.peer_address() == identity_.peer_address;
  });
  for (size_t count = members->size(); count > 1; --count) {
    std::swap((*members)[count - 1], (*members)[runtime_.GenerateBelow(count)]);
  }
  const auto ask = [&](size_t index) -> Task<Status> {
    const pb::Member& member = (*members)[index];
    const auto report = co_await RequestReport(member, deadline);
    if (report && !report->is_leaving && !report->is_stalled) {
      loads[member.peer_address()] = report->led_namespace_count;
    }
    co_return Status();
  };
  std::ignore = co_await RunInParallel(runtime_, std::min(members->size(), kMaxCandidateCount),
                                       kMaxConcurrentCalls, ask);
  co_return loads;
}

// Removes each peer that fails from `loads`, which bounds the loop.
Task<Status> Fleet::HandOverShard(const ShardId& shard, PeerLoads& loads, TimePoint deadline) {
  PeerRequest request;
  request.message.set_namespace_name(shard.namespace_name());
  request.message.set_adopt(true);
  while (!loads.empty() && own_log_.Find(shard) != nullptr) {
    const auto least_loaded = std::ranges::min_element(loads, {}, &PeerLoads::value_type::second);
    const std::string address = least_loaded->first;
    ++least_loaded->second;
    const Result<pb::Reply> reply = co_await peers_.Call(address, request, deadline);
    if (reply.ok() && reply->code() == pb::Reply::OK) {
      runtime_.Count<"node.handovers">();
      routes_.Set(shard, address);
      break;
    }
    loads.erase(address);
  }
  co_return Status();
}

Task<Result<std::vector<MemberStatus>>> Fleet::DescribeMembers(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<pb::Member> members,
                           co_await ReadMembers(pool_, settings_.member_shard_count(), deadline));
  std::vector<MemberStatus> statuses(members.size());
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      runtime_, members.size(), kMaxConcurrentCalls,
      [&](size_t index) { return DescribeMember(members[index], statuses[index], deadline); }));
  std::ranges::sort(statuses, {}, [](const MemberStatus& status) {
    return std::tie(status.server_id, status.log_id);
  });
  co_return statuses;
}

Task<> Fleet::HandOverShards(TimePoint deadline) {
  const SessionPointer session = own_log_.GetSession();
  if (session == nullptr || session->shards().empty()) {
    co_return;
  }
  PeerLoads loads = co_await FindSuccessors(deadline);
  if (loads.empty()) {
    co_return;
  }
  const auto keys = std::views::keys(session->shards());
  const std::vector<ShardId> shards(keys.begin(), keys.end());
  std::ignore = co_await RunInParallel(
      runtime_, shards.size(), std::min(loads.size(), kMaxBusyPeerCount) * kMaxHandoversPerPeer,
      [&](size_t index) { return HandOverShard(shards[index], loads, deadline); });
  // A successor loads a shard before it asks for the release, so damage leaves the shard here.
  if (!session->shards().empty() && co_await own_log_.RewriteDamagedCheckpoint(deadline)) {
    co_await HandOverShards(deadline);
  }
}

}  // namespace deed
