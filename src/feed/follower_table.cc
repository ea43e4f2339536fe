#include "feed/follower_table.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxFollowerCount = 1024;
constexpr size_t kMaxDemandCount = 16'384;
constexpr Duration kReadTimeout = 20s;
// A follower ends if its shard changes this many parts for each one that is read.
constexpr uint64_t kMaxChangesPerRead = 4;

}  // namespace

void FollowerTable::RecordRead(const ShardId& shard, uint64_t part_count) {
  if (limit_bytes_ == 0) {
    return;
  }
  if (demands_.size() >= kMaxDemandCount) {
    std::erase_if(demands_, [](const auto& entry) { return !entry.second.is_running; });
  }
  Demand& demand = demands_[shard];
  const TimePoint now = runtime_.GetTime();
  if (!demand.is_running &&
      (demand.min_read_count == 0 || now >= demand.start_time + tuning_.demand_period)) {
    demand = {.start_time = now, .min_read_count = tuning_.min_follower_read_count};
  }
  demand.read_count += part_count;
  if (!demand.is_running && demand.read_count >= demand.min_read_count &&
      tasks_.size() < kMaxFollowerCount) {
    demand.is_running = true;
    tasks_.Spawn(RunFollower(shard, demand));
  }
}

FollowerPointer FollowerTable::Find(const ShardId& shard) const {
  const auto entry = followers_.find(shard);
  return entry == followers_.end() ? nullptr : entry->second;
}

FollowerReplica* FollowerTable::FindReplica(const ShardId& shard, uint32_t generation,
                                            const pb::ShardPosition& position) const {
  const FollowerPointer follower = Find(shard);
  const bool is_usable = follower != nullptr && follower->state == Follower::State::kFollowing &&
                         follower->generation == generation &&
                         follower->replica->HasReached(position);
  return is_usable ? &*follower->replica : nullptr;
}

void FollowerTable::StoreManifest(const ShardId& shard, PartPointer part) {
  const FollowerPointer follower = Find(shard);
  if (follower != nullptr && follower->state == Follower::State::kFollowing &&
      HasSpace(part->bytes().size())) {
    follower->replica->StoreManifest(std::move(part));
    std::ignore = CountBytes(*follower);
  }
}

void FollowerTable::Stop() {
  limit_bytes_ = 0;
  tasks_.CancelAll();
  followers_.clear();
}

Task<> FollowerTable::RunFollower(ShardId shard, Demand& demand) {
  const Result<pb::HistoryReply> history =
      co_await history_.FindSegments(shard, {}, runtime_.GetTime() + kReadTimeout);
  const uint64_t part_count = history.ok() ? history->part_count() : 0;
  demand.min_read_count = part_count + tuning_.min_follower_read_count;
  if (!history.ok() || !HasSpace(part_count * FollowerReplica::kTypicalPartBytes)) {
    demand.min_read_count += demand.read_count;
  } else if (demand.read_count >= demand.min_read_count) {
    runtime_.Count<"follower.loads">();
    const FollowerPointer follower = followers_[shard] = std::make_shared<Follower>();
    follower->generation = history->generation();
    const Status status = co_await LoadAndFollow(shard, demand, *follower, history->position());
    runtime_.Count<"follower.failures">(status.ok() ? 0 : 1);
    followers_.erase(shard);
    size_bytes_ -= follower->counted_bytes;
    follower->state = Follower::State::kEnded;
    follower->changed.NotifyAll();
    DestroyOnWorker(runtime_, std::exchange(follower->replica, std::nullopt));
    demand.min_read_count = 0;  // The next read starts a new period.
  }
  demand.is_running = false;
}

Task<Status> FollowerTable::LoadAndFollow(const ShardId& shard, Demand& demand, Follower& follower,
                                          const pb::ShardPosition& start) {
  DEED_CO_ASSIGN_OR_RETURN(const Subscription stream, streams_.Subscribe(shard, start));
  FollowerReplica& replica = follower.replica.emplace(start);
  DEED_CO_RETURN_IF_ERROR(co_await LoadParts(shard, follower));
  follower.state = Follower::State::kFollowing;
  follower.changed.NotifyAll();
  uint64_t change_count = 0;
  do {
    change_count = demand.read_count = 0;
    const TimePoint end_time = runtime_.GetTime() + tuning_.demand_period;
    while (runtime_.GetTime() < end_time) {
      DEED_CO_ASSIGN_OR_RETURN(const EventList events,
                               co_await ReadEvents(stream, replica.position(), end_time));
      const TimePoint now = runtime_.GetTime();
      for (const EventPointer& event : events) {
        DEED_CO_ASSIGN_OR_RETURN(const size_t count, replica.ApplyEvent(*event, now));
        change_count += count;
      }
      replica.Trim(now - tuning_.buffer_duration);
      DEED_CO_RETURN_IF_ERROR(CountBytes(follower));
      follower.changed.NotifyAll();
      co_await Sleep(runtime_, Duration::zero());
    }
  } while (demand.read_count * kMaxChangesPerRead > change_count);
  co_return Status();
}

Task<Status> FollowerTable::LoadParts(const ShardId& shard, Follower& follower) {
  pb::Request::List list;
  list.set_limit(tuning_.page_part_count);
  list.set_includes_attributes(true);
  *list.mutable_position() = follower.replica->position();
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(const pb::Reply page,
                             co_await lister_.ReadPage(shard.namespace_name(), list,
                                                       pb::RevisionToken::default_instance(),
                                                       runtime_.GetTime() + kReadTimeout));
    for (const pb::Part& part : page.parts()) {
      follower.replica->AddInitialPart(part);
    }
    DEED_CO_RETURN_IF_ERROR(CountBytes(follower));
    if (!page.is_truncated()) {
      co_return Status();
    }
    list.set_start_after(page.parts().rbegin()->name());
    co_await Sleep(runtime_, Duration::zero());  // A local leader answers without suspending.
  }
}

Task<Result<EventList>> FollowerTable::ReadEvents(const Subscription& stream,
                                                  pb::ShardPosition position, TimePoint deadline) {
  const EventBuffer& buffer = stream->buffer();
  if (!co_await stream->changed().WaitUntil([&] { return buffer.HasNewsAfter(position); },
                                            deadline)) {
    co_return EventList();
  }
  if (buffer.GetCoverage(position) == pb::FollowReply::COVERED) {
    co_return buffer.GetEventsAfter(position, tuning_.batch_bytes);
  }
  const TimePoint read_deadline = runtime_.GetTime() + kReadTimeout;
  DEED_CO_ASSIGN_OR_RETURN(pb::HistoryReply history,
                           co_await history_.FindSegments(stream->id(), position, read_deadline));
  co_return co_await history_.ReadEvents(stream->id(), position, history, read_deadline);
}

Status FollowerTable::CountBytes(Follower& follower) {
  size_bytes_ -= std::exchange(follower.counted_bytes, follower.replica->size_bytes());
  size_bytes_ += follower.counted_bytes;
  return size_bytes_ <= limit_bytes_
             ? Status()
             : MakeError(StatusCode::kOverloaded, "the followers exceed {} bytes", limit_bytes_);
}

// The last quarter is for the growth of the running followers.
bool FollowerTable::HasSpace(size_t size_bytes) const {
  return size_bytes_ + size_bytes <= limit_bytes_ / 4 * 3;
}

}  // namespace deed
