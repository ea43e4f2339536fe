#include "sharding/intent_resolver.h"

#include <algorithm>
#include <tuple>

#include "catalog/internal_parts.h"
#include "runtime/combinators.h"
#include "sharding/inherited_views.h"
#include "sharding/participant.h"

namespace deed {
namespace {

constexpr Duration kResolutionTimeout = 20s;
constexpr Duration kInquiryTimeout = 5s;
// The bounds of the backoff between inquiries at a working home, in multiples of `inquiry_delay`.
constexpr int kMinInquiryBackoffFactor = 2;
constexpr int kMaxInquiryBackoffFactor = 8;
// Each inquiry costs a source a store read, for as long as it has an earlier view.
constexpr uint64_t kScansPerViewInquiry = 8;

Task<> RunAndErase(Task<Status> task, auto& keys, auto key) {
  std::ignore = co_await task;
  keys.erase(key);
}

Task<> IgnoreStatus(Task<Status> task) { std::ignore = co_await task; }

Status MakeClosingError() { return MakeError(StatusCode::kUnavailable, "the leader is closing"); }

}  // namespace

Task<> IntentResolver::Finish(TimePoint deadline) {
  timer_.CancelAll();
  ScanShards(/*is_final=*/true);
  co_await tasks_.Join(0, deadline);
  is_finished_ = true;
  tasks_.CancelAll();
  for (const auto& [key, resolution] : std::exchange(completions_, {})) {
    resolution.Set(MakeClosingError());
  }
}

Future<Status> IntentResolver::StartCompletion(const SessionPointer& session,
                                               const ShardLeaderPointer& home, uint64_t try_id) {
  if (is_finished_) {
    const Future<Status> resolution;
    resolution.Set(MakeClosingError());
    return resolution;
  }
  const auto [entry, is_new] = completions_.try_emplace({home.get(), try_id});
  if (is_new) {
    tasks_.Spawn(CompleteDecision(session, home, try_id, entry->second));
  }
  return entry->second;
}

void IntentResolver::StartAbort(const ShardId& shard, uint64_t try_id) {
  if (!is_finished_) {
    tasks_.Spawn(IgnoreStatus(SendResolution(shard, try_id, /*is_committed=*/false)));
  }
}

void IntentResolver::StartOnce(std::set<TaskKey>& keys, TaskKey key, Task<Status> task) {
  if (!is_finished_ && keys.insert(key).second) {
    tasks_.Spawn(RunAndErase(std::move(task), keys, key));
  }
}

Task<> IntentResolver::RunPeriodically() {
  while (true) {
    co_await Sleep(runtime_, tuning_.inquiry_delay / 2);
    ScanShards(/*is_final=*/false);
  }
}

void IntentResolver::ScanShards(bool is_final) {
  const SessionPointer session = own_log_.GetSession();
  if (session == nullptr) {
    return;
  }
  if ((++scan_count_ % kScansPerViewInquiry == 0 || is_final) && !is_finished_ &&
      !std::exchange(is_reviewing_views_, true)) {
    tasks_.Spawn(ReviewViews(session));
  }
  const TimePoint max_lock_time = runtime_.GetTime() - tuning_.inquiry_delay;
  OldLocksByHome old_locks;
  for (const auto& [id, shard] : session->active_shards()) {
    for (const auto& [try_id, decision] : shard->control().decisions()) {
      StartCompletion(session, shard, try_id);
    }
    for (const auto& [try_id, lock] : shard->control().locks().locks()) {
      if (lock.is_decided) {  // S42: a read waits, and the home may have no leader.
        StartOnce(resolution_keys_, {shard.get(), try_id},
                  SendResolution(id, try_id, /*is_committed=*/true));
      } else if (is_final || lock.inquiry_time <= max_lock_time) {
        old_locks[ShardId(lock.intent.home_shard())].push_back({shard, try_id});
      }
    }
  }
  StartInquiries(std::move(old_locks), is_final);
}

void IntentResolver::StartInquiries(OldLocksByHome old_locks, bool is_final) {
  const auto is_due = [&](const InquirySchedule& schedule) {
    return !schedule.is_in_flight && (is_final || schedule.next_time <= runtime_.GetTime());
  };
  std::erase_if(inquiry_schedules_, [&](const auto& entry) {
    return is_due(entry.second) && !old_locks.contains(entry.first);
  });
  for (auto& [home, locks] : old_locks) {
    if (InquirySchedule& schedule = inquiry_schedules_[home]; !is_finished_ && is_due(schedule)) {
      schedule.is_in_flight = true;
      tasks_.Spawn(RunInquiry(home, std::move(locks)));
    }
  }
}

Task<> IntentResolver::CompleteDecision(SessionPointer session, ShardLeaderPointer home,
                                        uint64_t try_id, Future<Status> resolution) {
  resolution.Set(co_await ResolveIntents(*session, *home, try_id));
  if (resolution.Get().ok() && (co_await WaitUntilAppendable(*session, home, kNoDeadline)).ok()) {
    if (PartPointer part = home->state().FindPart(GetTryPartName(kDecisionPrefix, try_id))) {
      Change change = home->CreateChange();
      change.header.set_is_relocation(true);
      change.removed.push_back(std::move(part));
      session->Append({.changes = {std::move(change)}});
    }
  }
  completions_.erase({home.get(), try_id});
}

Task<Status> IntentResolver::ResolveIntents(LogSession& session, const ShardLeader& home,
                                            uint64_t try_id) {
  const auto entry = home.control().decisions().find(try_id);
  if (entry == home.control().decisions().end()) {
    co_return Status();
  }
  const pb::Decision decision = entry->second;
  DEED_CO_RETURN_IF_ERROR(co_await session.writer().WaitUntilEffective(
      home.GetUnprovenPosition(GetTryPartName(kDecisionPrefix, try_id)),
      runtime_.GetTime() + kResolutionTimeout));
  Status error;  // A shard that fails does not delay the others.
  const auto resolve = [&](size_t index) -> Task<Status> {
    const Status status = co_await SendResolution(ShardId(decision.shards(static_cast<int>(index))),
                                                  try_id, /*is_committed=*/true);
    error = status.ok() ? error : status;
    co_return Status();
  };
  const size_t count = decision.shards_size();
  std::ignore = co_await RunInParallel(runtime_, count, count, resolve);
  co_return error;
}

Task<> IntentResolver::RunInquiry(ShardId home, std::vector<OldLock> locks) {
  const Result<bool> has_abandoned_try = co_await InquireAboutLocks(home, locks);
  // S41: an intent waits for the home. Without its lock, a try cannot prepare.
  for (const auto& [shard, try_id] : locks) {
    if (const LockTable::Lock* lock = shard->control().locks().Find(try_id);
        !has_abandoned_try.ok() && lock != nullptr && lock->state != LockTable::State::kPrepared) {
      shard->control().locks().Erase(try_id);
      shard->gate().NotifyChange();
    }
  }
  const bool is_home_working = has_abandoned_try.ok()
                                   ? !*has_abandoned_try
                                   : has_abandoned_try.code() == StatusCode::kOverloaded;
  InquirySchedule& schedule = inquiry_schedules_.at(home);
  DEED_CHECK(schedule.is_in_flight);
  schedule.is_in_flight = false;
  schedule.backoff = is_home_working ? std::clamp(2 * schedule.backoff,
                                                  kMinInquiryBackoffFactor * tuning_.inquiry_delay,
                                                  kMaxInquiryBackoffFactor * tuning_.inquiry_delay)
                                     : Duration::zero();
  schedule.next_time = runtime_.GetTime() + schedule.backoff;
}

Task<Result<bool>> IntentResolver::InquireAboutLocks(const ShardId& home,
                                                     const std::vector<OldLock>& locks) {
  runtime_.Count<"shard.inquiries">();
  PeerRequest request = CreateShardRequest(home, 0);
  for (const OldLock& lock : locks) {
    request.message.mutable_shard()->mutable_decision_query()->add_try_ids(lock.try_id);
  }
  DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply,
                           co_await caller_.Call(request, runtime_.GetTime() + kInquiryTimeout));
  if (reply.shard().try_states_size() != std::ssize(locks)) {
    co_return MakeError(StatusCode::kUnavailable, "the home answered for {} of {} tries",
                        reply.shard().try_states_size(), locks.size());
  }
  bool has_abandoned_try = false;
  for (int index = 0; const auto& [shard, try_id] : locks) {
    const pb::ShardReply::TryState state = reply.shard().try_states(index++);
    if (state != pb::ShardReply::ACTIVE && shard->control().locks().Find(try_id) != nullptr) {
      runtime_.Count<"shard.resolutions_by_inquiry">();
      has_abandoned_try = has_abandoned_try || state == pb::ShardReply::ABORTED;
      StartOnce(resolution_keys_, {shard.get(), try_id},
                SendResolution(shard->id(), try_id, state == pb::ShardReply::COMMITTED));
    }
  }
  co_return has_abandoned_try;
}

Task<> IntentResolver::ReviewViews(SessionPointer session) {
  co_await ReviewInheritedViews(runtime_, caller_, std::move(session));
  is_reviewing_views_ = false;
}

Task<Status> IntentResolver::SendResolution(ShardId shard, uint64_t try_id, bool is_committed) {
  PeerRequest request = CreateShardRequest(shard, try_id);
  request.message.mutable_shard()->set_resolve_as_committed(is_committed);
  co_return (co_await caller_.Call(request, runtime_.GetTime() + kResolutionTimeout)).status();
}

}  // namespace deed
