#include "placement/leader_directory.h"

#include <utility>

#include "base/names.h"

namespace deed {
namespace {

constexpr Duration kBackgroundTimeout = 10s;

}  // namespace

LeaderDirectory::LeaderDirectory(const Takeover::Dependencies& dependencies, RouteTable& routes)
    : dependencies_(dependencies), routes_(routes) {}

Task<Status> LeaderDirectory::Establish(ShardId shard, Goal goal, TimePoint deadline) {
  const Future<Status> result = StartSearch(shard, deadline);
  const std::shared_ptr<Takeover> takeover = takeovers_.at(shard);
  takeover->AddGoal(goal);
  co_return co_await result.Wait(deadline) ? result.Get() : takeover->last_error();
}

void LeaderDirectory::EstablishInBackground(const ShardId& shard) {
  StartSearch(shard, runtime_.GetTime() + kBackgroundTimeout);
}

Task<> LeaderDirectory::WaitForSearch(ShardId shard, TimePoint deadline) {
  if (const std::optional<Future<Status>> result = searches_.Find(shard)) {
    co_await result->Wait(deadline);
  }
}

// A former leader may get its whole backlog here, so concurrent calls share one check.
Task<Status> LeaderDirectory::AdoptIfBoundHere(ShardId shard, TimePoint deadline) {
  const Future<Status> result = adoptions_.Join(shard, [&] { return Adopt(shard); });
  if (!co_await result.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while taking over namespace {}",
                        QuoteText(shard.namespace_name()));
  }
  co_return result.Get();
}

Task<Status> LeaderDirectory::Adopt(ShardId shard) {
  const TimePoint deadline = runtime_.GetTime() + kBackgroundTimeout;
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(dependencies_.pool, shard, deadline));
  if (binding.value.peer_address() != dependencies_.identity.peer_address) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const SessionPointer session,
                           co_await dependencies_.own_log.WaitForSession(deadline));
  const pb::Binding::Term& current = GetCurrentTerm(binding.value);
  const uint64_t claimant = binding.value.claimant_log_id();
  const bool is_left_to_others = current.log_id() == session->log().value
                                     ? session->HasReleased(shard, current.term())
                                     : claimant != 0 && claimant != session->log().value;
  co_return is_left_to_others ? Status() : co_await Establish(shard, Goal::kAnyLeader, deadline);
}

Future<Status> LeaderDirectory::StartSearch(const ShardId& shard, TimePoint deadline) {
  std::shared_ptr<Takeover>& takeover = takeovers_[shard];
  const Future<Status> result = searches_.Join(shard, [&] {
    takeover = std::make_shared<Takeover>(dependencies_, shard);
    return RunSearch(shard, takeover);
  });
  takeover->ExtendDeadline(deadline);
  return result;
}

Task<Status> LeaderDirectory::RunSearch(ShardId shard, std::shared_ptr<Takeover> takeover) {
  const Result<Takeover::Leadership> leadership = co_await takeover->Run();
  routes_.Erase(shard);
  if (leadership.ok() && *leadership) {
    routes_.Set(shard, **leadership);
  }
  takeovers_.erase(shard);
  co_return leadership.status();
}

}  // namespace deed
