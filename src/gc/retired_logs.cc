#include "gc/retired_logs.h"

#include <utility>
#include <vector>

#include "format/keys.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxHeadsInFlight = 32;
constexpr size_t kMaxCachedRetiredLogCount = size_t{64} << 10;

// An unreadable head protects only its own log.
Task<Status> ReadRetirement(ActorContext& actor, LogId log, TimePoint deadline) {
  const Result<Revision<pb::Head>> head =
      co_await ReadRegister<pb::Head>(actor.pool, GetHeadKey(log), deadline);
  if (head.ok() && head->value.state() == pb::Head::RETIRED) {
    actor.retired_logs[log] = DescribeRetiredLog(head->value);
  }
  co_return head.code() == StatusCode::kCorrupt ? Status() : head.status();
}

}  // namespace

Task<Result<RetiredLogs>> FindRetiredLogs(ActorContext& actor, const std::set<LogId>& logs,
                                          TimePoint deadline) {
  const uint64_t rebuild_count = actor.state.value().rebuild_count();
  if (std::exchange(actor.retired_logs_rebuild_count, rebuild_count) != rebuild_count) {
    actor.retired_logs.clear();
  }
  std::vector<LogId> unknown_logs;
  for (const LogId log : logs) {
    if (!actor.retired_logs.contains(log)) {
      unknown_logs.push_back(log);
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      actor.pool.runtime, unknown_logs.size(), kMaxHeadsInFlight,
      [&](size_t index) { return ReadRetirement(actor, unknown_logs[index], deadline); }));
  RetiredLogs retired_logs;
  for (const LogId log : logs) {
    if (const auto retired = actor.retired_logs.find(log); retired != actor.retired_logs.end()) {
      retired_logs.insert(*retired);
    }
  }
  if (actor.retired_logs.size() > kMaxCachedRetiredLogCount) {
    actor.retired_logs.clear();
  }
  co_return retired_logs;
}

}  // namespace deed
