#include "node/fleet.h"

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

// The number of led namespaces, by peer address.
using PeerLoads = std::map<std::string, uint64_t>;

// Returns nullopt unless the writer of `member`'s log answers.
Task<std::optional<MemberReport>> RequestReport(NodeComponents& node, const pb::Member& member,
                                                TimePoint deadline) {
  PeerRequest request;
  request.message.set_describe_node(true);
  const Result<pb::Reply> reply =
      co_await node.peers.Call(member.peer_address(), request, deadline);
  if (!reply.ok() || reply->report().log_id() != member.log_id()) {
    co_return std::nullopt;
  }
  co_return MemberReport{.epoch = reply->report().epoch(),
                         .led_namespace_count = reply->report().led_namespace_count(),
                         .pending_operation_count = reply->report().pending_operation_count(),
                         .is_stalled = reply->is_stalled(),
                         .is_leaving = reply->report().is_leaving()};
}

LogState GetLogState(const Revision<pb::Head>& head) {
  if (!head.exists()) {
    return LogState::kAbsent;
  }
  if (head.value.state() == pb::Head::OPEN) {
    return LogState::kOpen;
  }
  return head.value.state() == pb::Head::FENCED ? LogState::kFenced : LogState::kRetired;
}

Task<Status> DescribeMember(NodeComponents& node, const pb::Member& member, MemberStatus& status,
                            TimePoint deadline) {
  const LogId log{member.log_id()};
  DEED_CO_ASSIGN_OR_RETURN(const auto head, co_await ReadRegister<pb::Head>(
                                                node.context.pool, GetHeadKey(log), deadline));
  status = {.server_id = member.server_id(),
            .log_id = log.ToString(),
            .peer_address = member.peer_address(),
            .is_server = member.has_retention_ms(),
            .log_state = GetLogState(head)};
  if (status.log_state == LogState::kOpen && node.transport != nullptr) {
    status.report = co_await RequestReport(node, member, deadline);
  }
  co_return Status();
}

// Returns those of a random sample of the other servers that can adopt namespaces.
Task<PeerLoads> FindSuccessors(NodeComponents& node, TimePoint deadline) {
  NodeContext& context = node.context;
  PeerLoads loads;
  Result<std::vector<pb::Member>> members =
      co_await ReadMembers(context.pool, context.settings.member_shard_count(),
                           std::min(deadline, context.runtime.GetTime() + kMemberListTimeout));
  if (!members.ok()) {
    co_return loads;
  }
  std::erase_if(*members, [&](const pb::Member& member) {
    return !member.has_retention_ms() || member.peer_address() == context.peer_address;
  });
  for (size_t count = members->size(); count > 1; --count) {
    std::swap((*members)[count - 1], (*members)[context.runtime.GenerateBelow(count)]);
  }
  const auto ask = [&](size_t index) -> Task<Status> {
    const pb::Member& member = (*members)[index];
    const auto report = co_await RequestReport(node, member, deadline);
    if (report && !report->is_leaving && !report->is_stalled) {
      loads[member.peer_address()] = report->led_namespace_count;
    }
    co_return Status();
  };
  std::ignore = co_await RunInParallel(
      context.runtime, std::min(members->size(), kMaxCandidateCount), kMaxConcurrentCalls, ask);
  co_return loads;
}

// Removes each peer that fails from `loads`, which bounds the loop.
Task<Status> HandOverNamespace(NodeComponents& node, const std::string& name, PeerLoads& loads,
                               TimePoint deadline) {
  PeerRequest request;
  request.message.set_namespace_name(name);
  request.message.set_adopt(true);
  while (!loads.empty() && node.own_log.Find(name) != nullptr) {
    const auto least_loaded = std::ranges::min_element(loads, {}, &PeerLoads::value_type::second);
    const std::string address = least_loaded->first;
    ++least_loaded->second;
    const Result<pb::Reply> reply = co_await node.peers.Call(address, request, deadline);
    if (reply.ok() && reply->code() == pb::Reply::OK) {
      node.context.runtime.Count<"node.handovers">();
      node.directory.SetRoute(name, address);
      break;
    }
    loads.erase(address);
  }
  co_return Status();
}

}  // namespace

Task<Result<std::vector<MemberStatus>>> DescribeMembers(NodeComponents& node, TimePoint deadline) {
  NodeContext& context = node.context;
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<pb::Member> members,
      co_await ReadMembers(context.pool, context.settings.member_shard_count(), deadline));
  std::vector<MemberStatus> statuses(members.size());
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      context.runtime, members.size(), kMaxConcurrentCalls, [&](size_t index) {
        return DescribeMember(node, members[index], statuses[index], deadline);
      }));
  std::ranges::sort(statuses, {}, [](const MemberStatus& status) {
    return std::tie(status.server_id, status.log_id);
  });
  co_return statuses;
}

Task<> HandOverToPeers(NodeComponents& node, TimePoint deadline) {
  const LeaderPointer leader = node.own_log.GetLeader();
  if (leader == nullptr || leader->namespaces().empty()) {
    co_return;
  }
  PeerLoads loads = co_await FindSuccessors(node, deadline);
  if (loads.empty()) {
    co_return;
  }
  const auto keys = std::views::keys(leader->namespaces());
  const std::vector<std::string> names(keys.begin(), keys.end());
  std::ignore = co_await RunInParallel(
      node.context.runtime, names.size(),
      std::min(loads.size(), kMaxBusyPeerCount) * kMaxHandoversPerPeer,
      [&](size_t index) { return HandOverNamespace(node, names[index], loads, deadline); });
}

}  // namespace deed
