#include "placement/fleet.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "log/members.h"
#include "peer/request_statistics.h"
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
Task<Result<pb::Reply>> Fleet::AskMember(const pb::Member& member, PeerRequest request,
                                         TimePoint deadline) {
  Result<pb::Reply> reply = co_await peers_.Call(member.peer_address(), request, deadline);
  DEED_CO_RETURN_IF_ERROR(reply.status());
  if (reply->report().log_id() != member.log_id()) {
    co_return MakeError(StatusCode::kUnavailable, "the process at {} does not write this log",
                        member.peer_address());
  }
  co_return reply;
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
    PeerRequest request;
    request.message.set_describe_node(true);
    const Result<pb::Reply> reply = co_await AskMember(member, std::move(request), deadline);
    status.unreachable_reason = reply.status().message();
    if (reply.ok()) {
      status.report = DecodeReport(reply->report(), reply->is_stalled());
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

Task<Result<pb::RequestReport>> Fleet::SumRequestReports(TimePoint deadline) {
  if (identity_.mode == NodeMode::kReadOnly) {
    co_return MakeError(StatusCode::kPermissionDenied,
                        "a read-only node cannot ask the servers; use credentials that can read "
                        "the pool's secret, or the API of a node");
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<pb::Member> members,
                           co_await ReadMembers(pool_, settings_.member_shard_count(), deadline));
  RequestReportSum sum;
  const auto add_member = [&](size_t index) -> Task<Status> {
    const pb::Member& member = members[index];
    DEED_CO_ASSIGN_OR_RETURN(const auto head, co_await FindRegister<pb::Head>(
                                                  pool_, GetHeadKey({member.log_id()}), deadline));
    if (GetLogState(head) == LogState::kOpen) {
      PeerRequest request;
      request.message.set_describe_requests(true);
      const TimePoint now = runtime_.GetTime();
      const Result<pb::Reply> reply =
          co_await AskMember(member, std::move(request), now + (deadline - now) / 2);
      pb::RequestReport report;
      if (!reply.ok() || !report.ParseFromString(reply->request_report())) {
        report.Clear();
        report.add_unreachable_server_ids(member.server_id());
      }
      sum.AddReport(report);
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, members.size(), kMaxConcurrentCalls, add_member));
  co_return sum.CreateReport();
}

}  // namespace deed
