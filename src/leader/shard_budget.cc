#include "leader/shard_budget.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace deed {

bool ShardBudget::HasSpaceForShard(const SessionPointer& session) const {
  return session == nullptr || CheckShardSpace(*session).ok();
}

Task<Status> ShardBudget::WaitForShardSpace(SessionPointer session, TimePoint deadline) const {
  return WaitForSpace(&ShardBudget::CheckShardSpace, std::move(session), deadline);
}

Task<Status> ShardBudget::WaitForDropSpace(SessionPointer session, TimePoint deadline) const {
  return WaitForSpace(&ShardBudget::CheckDropSpace, std::move(session), deadline);
}

Status ShardBudget::CheckShardSpace(const LogSession& session) const {
  const size_t count = session.shards().size();
  if (count - std::min(count, usage_.pinned_count) < session.tuning().max_shard_count) {
    return {};
  }
  return MakeError(StatusCode::kOverloaded,
                   "the node leads {} namespaces, and its memory-limit permits {}; it is unloading "
                   "the least recently used ones",
                   count, session.tuning().max_shard_count);
}

Status ShardBudget::CheckDropSpace(const LogSession& session) const {
  if (usage_.drop_count < session.tuning().max_drop_count) {
    return {};
  }
  return MakeError(StatusCode::kOverloaded,
                   "the leader holds {} drops within their undo period, and its memory-limit "
                   "permits {}; make the drop permanent, or raise that limit",
                   usage_.drop_count, session.tuning().max_drop_count);
}

Task<Status> ShardBudget::WaitForSpace(Check check, SessionPointer session,
                                       TimePoint deadline) const {
  while (session != nullptr && session->IsServing()) {
    const Status status = std::invoke(check, this, *session);
    if (status.ok() || runtime_.GetTime() >= deadline) {
      co_return status;
    }
    runtime_.Count<"node.waits_for_unloading">();
    co_await SleepUntil(
        std::min(deadline, runtime_.GetTime() + session->tuning().maintenance_interval));
  }
  co_return Status();
}

}  // namespace deed
