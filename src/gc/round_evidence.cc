#include "gc/round_evidence.h"

#include <algorithm>
#include <utility>

#include "attempt/listing.h"
#include "format/keys.h"
#include "log/log_evidence.h"
#include "log/members.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kEvidencePageTimeout = 30s;
constexpr size_t kMaxHeadReadsInFlight = 32;

}  // namespace

Task<Result<Epoch>> FindNewestStoredRound(PoolAccess& pool, Epoch min_round,
                                          Duration page_timeout) {
  pb::CollectorObject lower_bound;
  lower_bound.set_round(min_round + 1);
  Epoch round = min_round;
  const auto raise_round = [&](const ListedObject& listed) {
    if (const std::optional<pb::CollectorObject> object = ParseCollectorKey(listed.key)) {
      round = std::max(round, object->round());
    }
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await ListAllObjects(pool, {.prefix = "gc/", .start_after = GetCollectorKey(lower_bound)},
                              raise_round, page_timeout));
  co_return round;
}

Status MakeOutdatedStateError(Epoch committed_round, Epoch stored_round) {
  return MakeError(StatusCode::kCorrupt,
                   "{} is outdated: its committed round is {}, but another object has round {}",
                   kCollectorStateKey, committed_round, stored_round);
}

Task<Status> CheckNoLaterRound(PoolAccess& pool, Epoch round) {
  DEED_CO_ASSIGN_OR_RETURN(const Epoch stored_round,
                           co_await FindNewestStoredRound(pool, round, kEvidencePageTimeout));
  co_return stored_round > round ? MakeOutdatedStateError(round - 1, stored_round) : Status();
}

// A registration is created after the log is registered, and the log is retired before it is
// unregistered. So the reads are in this order: registrations, members, heads.
Task<Result<std::vector<LogId>>> CheckRegistrations(ActorContext& actor,
                                                    std::vector<LogStatus> logs,
                                                    TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(std::vector<LogId> unknown_logs,
                           co_await ListRegistrations(actor.pool, kEvidencePageTimeout));
  std::erase_if(unknown_logs, [&](LogId log) {
    return std::ranges::binary_search(logs, log, {}, &LogStatus::log);
  });
  std::vector<LogId> retired_logs;
  if (unknown_logs.empty()) {
    co_return retired_logs;
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<pb::Member> members,
                           co_await ReadMembers(actor.pool, actor.member_shard_count, deadline));
  const auto check = [&](size_t index) -> Task<Status> {
    const LogId log = unknown_logs[index];
    if (std::ranges::binary_search(members, log.value, {}, &pb::Member::log_id)) {
      co_return Status();
    }
    DEED_CO_ASSIGN_OR_RETURN(
        const Revision<pb::Head> head,
        co_await ReadRegister<pb::Head>(actor.pool, GetHeadKey(log), deadline));
    if (head.value.state() != pb::Head::RETIRED) {
      co_return MakeError(StatusCode::kCorrupt,
                          "no object under members/ lists log {}, but {} is not retired",
                          log.ToString(), GetHeadKey(log));
    }
    retired_logs.push_back(log);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(actor.pool.runtime, unknown_logs.size(),
                                                 kMaxHeadReadsInFlight, check));
  co_return retired_logs;
}

}  // namespace deed
