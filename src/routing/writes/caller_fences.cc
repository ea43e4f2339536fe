#include "routing/writes/caller_fences.h"

#include <algorithm>
#include <string>
#include <utility>

#include "base/bytes.h"
#include "catalog/queries.h"

namespace deed {
namespace {

// The duration of a first hold. It doubles with each check, so that a slow sender succeeds too.
constexpr Duration kMinHoldDuration = 500ms;
constexpr uint32_t kMaxHoldDoublingCount = 6;

// Returns null for a shard of another leader, which only a refusal without locks can name.
ShardLeaderPointer FindMutatedShard(const Preparation& preparation, const std::string& name) {
  return preparation.session->Find(name == preparation.input.home ? preparation.home_id
                                                                  : ShardId(name));
}

bool IsCoveredByFence(const pb::CallerFence& fence, const WriteHistory& history,
                      const pb::Scope& scope) {
  return std::ranges::any_of(fence.positions(), [&](const pb::CallerFence::Position& position) {
    return position.history_id() == history.id() &&
           !history.MayHaveWriteSince(position.count(), scope);
  });
}

void AddCurrentPosition(const WriteHistory& history, pb::CallerFence& fence) {
  pb::CallerFence::Position& position = *fence.add_positions();
  position.set_history_id(history.id());
  position.set_count(history.count());
}

}  // namespace

void CallerFences::ResumeHold(const pb::CallerFence& fence, Preparation& preparation) {
  const auto entry = holds_.find(fence.hold_id());
  if (entry == holds_.end()) {
    return;
  }
  preparation.transaction = std::move(entry->second.transaction);
  preparation.held_lock_id = fence.hold_id();
  preparation.held_shards = entry->second.shards;
}

std::optional<pb::Reply> CallerFences::CheckFence(const pb::CallerFence& fence,
                                                  const Preparation& preparation,
                                                  TimePoint deadline) {
  if (preparation.input.exceeds_memory_limit) {  // It is refused.
    return std::nullopt;
  }
  bool is_covered = true;
  for (const std::string& name : preparation.locked_names) {
    const ShardLeaderPointer shard = FindMutatedShard(preparation, name);
    if (shard->control().locks().Find(preparation.held_lock_id) != nullptr) {
      continue;  // The names have been locked since before the sender's check.
    }
    WriteHistory& history = shard->gate().write_history();
    if (!history.is_started()) {
      history.Start(GenerateId());
    }
    is_covered =
        is_covered &&
        IsCoveredByFence(fence, history, GetNamespaceLock(preparation.operation, name).scope());
  }
  if (is_covered) {
    return std::nullopt;
  }
  runtime_.Count<"node.caller_checks">();
  pb::Reply reply = MakeReply(pb::Reply::CHECK_CALLER);
  *reply.mutable_caller_fence() = CreateFence(preparation);
  if (fence.check_count() > 0) {  // Other writes may keep passing each check.
    reply.mutable_caller_fence()->set_hold_id(TryLockNames(fence, preparation, deadline));
  }
  return reply;
}

pb::Reply CallerFences::HoldTransaction(const pb::CallerFence& fence, Preparation& preparation,
                                        TimePoint deadline) {
  runtime_.Count<"node.caller_checks">();
  pb::Reply reply = MakeReply(pb::Reply::CHECK_CALLER);
  reply.mutable_caller_fence()->set_hold_id(
      StartHold({.transaction = std::move(preparation.transaction)}, fence, deadline));
  return reply;
}

void CallerFences::RecordOperation(const Preparation& preparation) {
  for (const std::string& name : preparation.locked_names) {
    if (const ShardLeaderPointer shard = FindMutatedShard(preparation, name);
        shard != nullptr && shard->gate().write_history().is_started()) {
      shard->gate().write_history().RecordWrite(
          GetNamespaceLock(preparation.operation, name).scope());
    }
  }
}

pb::CallerFence CallerFences::CreateFence(const Preparation& preparation) {
  pb::CallerFence fence;
  for (const std::string& name : preparation.locked_names) {
    if (const ShardLeaderPointer shard = FindMutatedShard(preparation, name);
        shard != nullptr && shard->gate().write_history().is_started()) {
      AddCurrentPosition(shard->gate().write_history(), fence);
    }
  }
  return fence;
}

uint64_t CallerFences::GenerateId() {
  return ParseBigEndian(ViewBytes(runtime_.GenerateBytes<8>())) | 1;
}

uint64_t CallerFences::StartHold(HeldLocks locks, const pb::CallerFence& fence,
                                 TimePoint deadline) {
  const uint64_t hold_id = GenerateId();
  holds_.emplace(hold_id, std::move(locks));
  const Duration duration =
      kMinHoldDuration * (1 << std::min(fence.check_count(), kMaxHoldDoublingCount));
  timers_.Spawn(ExpireHold(hold_id, std::min(deadline, runtime_.GetTime() + duration)));
  return hold_id;
}

uint64_t CallerFences::TryLockNames(const pb::CallerFence& fence, const Preparation& preparation,
                                    TimePoint deadline) {
  const TimePoint now = runtime_.GetTime();
  std::vector<ShardLeaderPointer> shards;
  std::vector<pb::Scope> scopes;
  for (const std::string& name : preparation.locked_names) {
    ShardLeader& shard = *shards.emplace_back(FindMutatedShard(preparation, name));
    scopes.push_back(GetWrittenScope(GetNamespaceLock(preparation.operation, name).scope()));
    const auto is_any_lock = [](const LockTable::Lock& /*lock*/) { return true; };
    if (shard.control().locks().FindOverlap(scopes.back(), is_any_lock) != nullptr ||
        !shard.gate().AdmitLock(now)) {
      return 0;
    }
  }
  runtime_.Count<"node.caller_checks_with_locks">();
  const uint64_t hold_id = StartHold({.shards = shards}, fence, deadline);
  for (size_t index = 0; index < shards.size(); ++index) {
    LockTable::Lock lock{.state = LockTable::State::kGranted,
                         .token = hold_id,
                         .inquiry_time = TimePoint::max()};  // Its timer or its operation ends it.
    lock.intent.set_try_id(hold_id);
    lock.intent.set_home_shard(shards[index]->namespace_name());
    *lock.intent.mutable_scope() = std::move(scopes[index]);
    shards[index]->control().locks().Add(std::move(lock));
  }
  return hold_id;
}

void CallerFences::ReleaseHold(uint64_t hold_id) {
  const auto hold = holds_.extract(hold_id);
  if (hold.empty()) {
    return;
  }
  for (const ShardLeaderPointer& shard : hold.mapped().shards) {
    shard->control().locks().Erase(hold_id);
    shard->gate().NotifyChange();
  }
}

Task<> CallerFences::ExpireHold(uint64_t hold_id, TimePoint end_time) {
  co_await SleepUntil(end_time);
  ReleaseHold(hold_id);
}

}  // namespace deed
