#include "routing/unclaimed_commits.h"

#include <algorithm>

#include "attempt/register.h"
#include "base/bytes.h"
#include "format/collector.pb.h"
#include "format/keys.h"
#include "log/log_evidence.h"
#include "log/members.h"
#include "pool/namespace_listing.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxLookupsInFlight = 64;

Task<Result<bool>> MayLackClaims(PoolAccess& pool, OperationId id, TimePoint deadline) {
  const Result<Revision<pb::CollectorState>> state =
      co_await ReadRegister<pb::CollectorState>(pool, kCollectorStateKey, deadline);
  if (state.code() == StatusCode::kCorrupt) {
    co_return true;
  }
  DEED_CO_RETURN_IF_ERROR(state.status());
  co_return !state->value.has_min_claimed_timestamp_ms() ||
      id.GetTimestampMs() < state->value.min_claimed_timestamp_ms();
}

Task<Status> CheckNoOlderLogIsOpen(PoolAccess& pool, uint32_t member_shard_count,
                                   TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(std::vector<pb::Member> members,
                           co_await ReadMembers(pool, member_shard_count, deadline));
  std::erase_if(members, [](const pb::Member& member) { return member.logs_claims(); });
  const auto check = [&](size_t index) -> Task<Status> {
    const LogId log{members[index].log_id()};
    DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> head, co_await FindHead(pool, log, deadline));
    if (head.value.state() != pb::Head::OPEN) {
      co_return Status();
    }
    co_return MakeError(StatusCode::kUnavailable, "such a process still has the open log {}",
                        log.ToString());
  };
  co_return co_await RunInParallel(pool.runtime, members.size(), kMaxLookupsInFlight, check);
}

}  // namespace

Task<Result<bool>> HasUnclaimedCommit(PoolAccess& pool, uint32_t member_shard_count,
                                      ShardedReader& reader, std::string namespace_name,
                                      OperationId id, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const bool may_lack_claims, co_await MayLackClaims(pool, id, deadline));
  if (!may_lack_claims) {
    co_return false;
  }
  DEED_CO_RETURN_IF_ERROR(co_await CheckNoOlderLogIsOpen(pool, member_shard_count, deadline));
  pool.runtime.Count<"node.unclaimed_commit_searches">();
  const std::string id_bytes(ViewBytes(id.bytes));
  for (ListOptions options;;) {
    DEED_CO_ASSIGN_OR_RETURN(const NamespacePage page,
                             co_await ListBoundNamespaces(pool, options, deadline));
    const std::vector<std::string>& names = page.namespace_names;
    const size_t count = std::ranges::lower_bound(names, namespace_name) - names.begin();
    bool has_commit = false;
    const auto find_commit = [&](size_t index) -> Task<Status> {
      DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply,
                               co_await reader.FindOutcome(names[index], id_bytes, deadline));
      has_commit = has_commit || (reply.code() == pb::Reply::OK &&
                                  reply.receipt().refusal() == pb::Receipt::NONE);
      co_return Status();
    };
    DEED_CO_RETURN_IF_ERROR(
        co_await RunInParallel(pool.runtime, count, kMaxLookupsInFlight, find_commit));
    if (has_commit || count < names.size() || !page.is_truncated) {
      co_return has_commit;
    }
    options.start_after = names.back();
  }
}

}  // namespace deed
