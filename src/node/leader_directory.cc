#include "node/leader_directory.h"

#include <utility>

#include "base/names.h"

namespace deed {
namespace {

constexpr size_t kMaxRouteCount = 100'000;
constexpr Duration kBackgroundTimeout = 10s;

}  // namespace

LeaderDirectory::LeaderDirectory(NodeContext& context, OwnLog& own_log, PeerClient& peers,
                                 LogTailCache& tails)
    : context_(context), own_log_(own_log), peers_(peers), tails_(tails), tasks_(context.runtime) {}

std::optional<std::string> LeaderDirectory::FindRoute(const std::string& name) const {
  const auto route = routes_.find(name);
  return route == routes_.end() ? std::nullopt : std::optional(route->second);
}

void LeaderDirectory::SetRoute(const std::string& name, std::string address) {
  if (routes_.size() >= kMaxRouteCount) {
    routes_.clear();
  }
  routes_[name] = std::move(address);
}

void LeaderDirectory::ForgetRoute(const std::string& name, const std::string& address) {
  if (FindRoute(name) == address) {
    routes_.erase(name);
  }
}

Task<Status> LeaderDirectory::Establish(std::string name, Goal goal, TimePoint deadline) {
  const std::shared_ptr<Search> search = StartSearch(name, deadline);
  if (goal == Goal::kSuccessor || goal == Goal::kHigherRank) {
    search->RequirePreload();
  }
  if (goal != Goal::kAnyLeader) {
    search->RequireLocalLeader(/*defers_to_rank=*/goal == Goal::kHigherRank);
  }
  co_return co_await search->result.Wait(deadline) ? search->result.Get() : search->last_error();
}

void LeaderDirectory::EstablishInBackground(const std::string& name) {
  StartSearch(name, context_.runtime.GetTime() + kBackgroundTimeout);
}

Task<> LeaderDirectory::WaitForSearch(std::string name, TimePoint deadline) {
  if (const auto entry = searches_.find(name); entry != searches_.end()) {
    const Future<Status> result = entry->second->result;
    co_await result.Wait(deadline);
  }
}

// A former leader may get its whole backlog here, so concurrent calls share one check.
Task<Status> LeaderDirectory::AdoptIfBoundHere(std::string name, TimePoint deadline) {
  const auto [entry, is_new] = adoptions_.try_emplace(name);
  const Future<Status> result = entry->second;
  if (is_new) {
    tasks_.Spawn(RunAdoption(name, result));
  }
  if (!co_await result.Wait(deadline)) {
    co_return MakeError(StatusCode::kUnavailable, "timeout while taking over namespace {}",
                        QuoteText(name));
  }
  co_return result.Get();
}

Task<> LeaderDirectory::RunAdoption(std::string name, Future<Status> result) {
  const Status status = co_await Adopt(name, context_.runtime.GetTime() + kBackgroundTimeout);
  adoptions_.erase(name);
  result.Set(status);
}

Task<Status> LeaderDirectory::Adopt(std::string name, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await ReadBinding(context_.pool, name, deadline));
  if (binding.value.peer_address() != context_.peer_address) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const LeaderPointer leader, co_await own_log_.WaitForLeader(deadline));
  const pb::Binding::Term& current = GetCurrentTerm(binding.value);
  const uint64_t claimant = binding.value.claimant_log_id();
  const bool is_left_to_others = current.log_id() == leader->log().value
                                     ? leader->HasReleased(name, current.term())
                                     : claimant != 0 && claimant != leader->log().value;
  co_return is_left_to_others ? Status() : co_await Establish(name, Goal::kAnyLeader, deadline);
}

std::shared_ptr<LeaderDirectory::Search> LeaderDirectory::StartSearch(const std::string& name,
                                                                      TimePoint deadline) {
  std::shared_ptr<Search>& search = searches_[name];
  if (search == nullptr) {
    search = std::make_shared<Search>(context_, own_log_, peers_, tails_, name);
    tasks_.Spawn(RunSearch(name, search));
  }
  search->ExtendDeadline(deadline);
  return search;
}

Task<> LeaderDirectory::RunSearch(std::string name, std::shared_ptr<Search> search) {
  const Result<Takeover::Leadership> leadership = co_await search->Run();
  routes_.erase(name);
  if (leadership.ok() && *leadership) {
    SetRoute(name, **leadership);
  }
  searches_.erase(name);
  search->result.Set(leadership.status());
}

}  // namespace deed
