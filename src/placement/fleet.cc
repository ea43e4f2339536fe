#include "placement/fleet.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxConcurrentCalls = 64;

LogState GetLogState(const Revision<pb::Head>& head) {
  if (!head.exists()) {
    return LogState::kAbsent;
  }
  if (head.value.state() == pb::Head::OPEN) {
    return LogState::kOpen;
  }
  return head.value.state() == pb::Head::FENCED ? LogState::kFenced : LogState::kRetired;
}

MemberReport DecodeReport(const pb::NodeReport& message, bool is_stalled) {
  MemberReport report{.epoch = message.epoch(),
                      .led_namespace_count = message.led_namespace_count(),
                      .pending_operation_count = message.pending_operation_count(),
                      .is_stalled = is_stalled,
                      .is_leaving = message.is_leaving(),
                      .is_degraded = message.is_degraded(),
                      .degraded_reason = message.degraded_reason()};
  for (const pb::NodeReport::Limit& limit : message.limits()) {
    report.limits.push_back({limit.resource(), limit.requests_per_second()});
  }
  for (const pb::NodeReport::Change& change : message.changes()) {
    report.changes.push_back({change.time_ms(), change.kind(), change.namespace_name(),
                              change.description(), change.reason()});
  }
  return report;
}

}  // namespace

// Fails unless the writer of `member`'s log answers.
Task<Result<MemberReport>> Fleet::RequestReport(const pb::Member& member, TimePoint deadline) {
  PeerRequest request;
  request.message.set_describe_node(true);
  const Result<pb::Reply> reply = co_await peers_.Call(member.peer_address(), request, deadline);
  DEED_CO_RETURN_IF_ERROR(reply.status());
  if (reply->report().log_id() != member.log_id()) {
    co_return MakeError(StatusCode::kUnavailable, "the process at {} does not write this log",
                        member.peer_address());
  }
  co_return DecodeReport(reply->report(), reply->is_stalled());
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
    Result<MemberReport> report = co_await RequestReport(member, deadline);
    status.unreachable_reason = report.status().message();
    if (report.ok()) {
      status.report = *std::move(report);
    }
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

}  // namespace deed
