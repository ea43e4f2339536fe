#include "placement/leader_directory.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "catalog/queries.h"
#include "format/keys.h"

namespace deed {
namespace {

constexpr Duration kBackgroundTimeout = 10s;
constexpr int kReclaimTimeoutFactor = 2;
constexpr int kMaxReclaimDelayFactor = 16;

}  // namespace

LeaderDirectory::LeaderDirectory(const Takeover::Dependencies& dependencies, RouteTable& routes,
                                 WitnessQuery& witnesses)
    : dependencies_(dependencies), routes_(routes), witnesses_(witnesses) {}

const RouteTable::Entry* LeaderDirectory::FindEntry(const ShardId& shard) {
  if (const SessionPointer session = dependencies_.own_log.GetSession()) {
    if (const pb::Route* successor = session->FindSuccessor(shard)) {
      AddHint(shard, *successor);
    }
  }
  const RouteTable::Entry* entry = routes_.Find(shard);
  return entry == nullptr || entry->route.address == own_address_ ? nullptr : entry;
}

std::optional<Route> LeaderDirectory::FindRoute(const ShardId& shard) {
  const RouteTable::Entry* entry = FindEntry(shard);
  return entry != nullptr && entry->state == RouteTable::State::kUsable
             ? std::optional(entry->route)
             : std::nullopt;
}

void LeaderDirectory::RecordResult(const ShardId& shard, const Route& route,
                                   const Result<pb::Reply>& reply) {
  if (!reply.ok() || reply->is_stalled()) {
    routes_.SetState(shard, route, RouteTable::State::kUnreachable);
  } else if (reply->code() == pb::Reply::NOT_LEADER) {
    routes_.SetState(shard, route, RouteTable::State::kRefused);
    AddHint(shard, reply->route());
  } else if (GetReplyError(*reply).code() == StatusCode::kUnavailable) {
    routes_.SetState(shard, route, RouteTable::State::kRefused);
  }
}

Task<Status> LeaderDirectory::Establish(ShardId shard, Goal goal, TimePoint deadline,
                                        std::string suspect_address) {
  const Future<Status> result = StartSearch(shard, deadline);
  const std::shared_ptr<Takeover> takeover = takeovers_.at(shard);
  takeover->AddGoal(goal);
  if (!suspect_address.empty()) {
    takeover->Suspect(std::move(suspect_address));
  }
  co_return co_await result.Wait(deadline) ? result.Get() : takeover->last_error();
}

Task<Status> LeaderDirectory::AcceptMove(ShardId shard, std::string sender_address,
                                         TimePoint deadline) {
  StartSearch(shard, deadline);
  takeovers_.at(shard)->RecordMoveRequest(std::move(sender_address));
  co_return co_await Establish(shard, Goal::kLocalLeader, deadline);
}

void LeaderDirectory::EstablishInBackground(const ShardId& shard) {
  StartSearch(shard, runtime_.GetTime() + kBackgroundTimeout);
}

bool LeaderDirectory::NeedsReplacement(const ShardId& shard) {
  const RouteTable::Entry* entry = FindEntry(shard);
  return searches_.Find(shard) ||
         (entry != nullptr && entry->state == RouteTable::State::kUnreachable);
}

Task<> LeaderDirectory::AwaitReplacement(ShardId shard, TimePoint deadline) {
  if (searches_.Find(shard)) {
    co_await WaitForSearch(shard, deadline);
  } else if (const RouteTable::Entry* entry = FindEntry(shard);
             entry != nullptr && entry->state == RouteTable::State::kUnreachable) {
    const Future<Status> result =
        successor_waits_.Join(shard, [&] { return AwaitSuccessor(shard, entry->route.address); });
    co_await result.Wait(deadline);
  }
}

// The successor may fail before its log mentions the shard, and then the collector does not know
// it. Until a call needs the shard, nobody would expire, repack or erase its data.
Task<> LeaderDirectory::WatchRelease(ShardId shard, uint64_t term) {
  const Duration min_delay = kReclaimTimeoutFactor * dependencies_.policy.tuning().move_timeout;
  for (Duration delay = min_delay;;
       delay = std::min(2 * delay, kMaxReclaimDelayFactor * min_delay)) {
    co_await Sleep(runtime_, delay);
    const TimePoint deadline = runtime_.GetTime() + kBackgroundTimeout;
    const Result<BindingRevision> binding = co_await dependencies_.bindings.Read(shard, deadline);
    if (dependencies_.policy.is_leaving() ||
        (binding.ok() && GetOldestTermNumber(binding->value) > term)) {
      co_return;
    }
    const Status status = binding.ok()
                              ? co_await ReclaimIfAbandoned(shard, term, binding->value, deadline)
                              : binding.status();
    if (!status.ok() && !IsTransient(status.code())) {
      co_return;
    }
  }
}

Task<Status> LeaderDirectory::ReclaimIfAbandoned(ShardId shard, uint64_t released_term,
                                                 pb::Binding binding, TimePoint deadline) {
  const pb::Binding::Term& current = GetCurrentTerm(binding);
  const SessionPointer session = dependencies_.own_log.GetSession();
  if (current.term() > released_term && session != nullptr &&
      (session->Find(shard) != nullptr || session->HasReleased(shard, current.term()))) {
    co_return Status();
  }
  // No node has bound the next term, so an unloading is only slow, and must not be undone.
  if (const pb::Route* successor = session == nullptr ? nullptr : session->FindSuccessor(shard);
      current.term() == released_term && successor != nullptr && successor->address().empty()) {
    co_return Status();
  }
  if (current.term() > released_term && binding.peer_address() != own_address_) {
    DEED_CO_ASSIGN_OR_RETURN(const Revision<pb::Head> head,
                             co_await ReadRegister<pb::Head>(
                                 dependencies_.pool, GetHeadKey({current.log_id()}), deadline));
    // A writer that is only cut off from this node keeps the shard; the collector seals a dead one.
    // The probe makes it adopt a binding that was applied late.
    if (head.value.state() == pb::Head::OPEN) {
      PeerRequest probe;
      probe.message.set_namespace_name(shard.namespace_name());
      probe.message.set_route_term(current.term());
      std::ignore = co_await dependencies_.peers.Call(binding.peer_address(), probe, deadline);
      co_return Status();
    }
  }
  runtime_.Count<"node.releases_reclaimed">();
  co_return co_await Establish(shard, Goal::kAnyLeader, deadline);
}

Task<Status> LeaderDirectory::AwaitSuccessor(ShardId shard, std::string leader_address) {
  bool is_refusing = co_await IsRefusingPings(leader_address);
  for (const std::string& address : dependencies_.members.RankSuccessors(leader_address, shard)) {
    const TimePoint deadline = runtime_.GetTime() + kBackgroundTimeout;
    if (address == own_address_) {
      if (is_refusing) {
        co_await ReplaceIfRefusing(shard, leader_address);
      }
      co_await WaitForSearch(shard, deadline);
      break;
    }
    PeerRequest request;
    request.message.set_namespace_name(shard.namespace_name());
    request.message.set_await_route(true);
    if (is_refusing) {
      request.message.set_refusing_leader(leader_address);
      dependencies_.peers.AddLeaderReport(leader_address, request.message);
    }
    const Result<pb::Reply> reply = co_await dependencies_.peers.Call(address, request, deadline);
    // A successor that knows no other leader may have declined the takeover.
    if (reply.ok() && reply->has_route() && reply->route().address() != leader_address) {
      AddHint(shard, reply->route());
      break;
    }
    is_refusing = is_refusing && !reply.ok();  // One that has replied may reach the leader.
  }
  co_return Status();
}

// A reset call does not show whether the peer still listens.
Task<bool> LeaderDirectory::IsRefusingPings(std::string address) {
  if (!dependencies_.peers.HasFailed(address)) {
    co_await dependencies_.peers.IsReachable(address);
  }
  co_return dependencies_.peers.IsRefusing(address);
}

Task<> LeaderDirectory::ReplaceIfRefusing(ShardId shard, std::string address) {
  if (dependencies_.identity.mode != NodeMode::kServer || dependencies_.policy.is_draining() ||
      dependencies_.own_log.Find(shard) != nullptr || !co_await IsRefusingPings(address)) {
    co_return;
  }
  // The leader may have moved or unloaded the shard before it exited.
  const Result<BindingRevision> binding =
      co_await dependencies_.bindings.Read(shard, runtime_.GetTime() + kBackgroundTimeout);
  if (!binding.ok()) {
    co_return;
  }
  if (binding->value.peer_address() != address) {
    routes_.AddHint(HashShard(shard), binding->value.peer_address(),
                    GetCurrentTerm(binding->value).term());
    co_return;
  }
  runtime_.Count<"node.takeovers_for_reads">();
  EstablishInBackground(shard);
  takeovers_.at(shard)->AddGoal(Goal::kReplacement);
  takeovers_.at(shard)->Suspect(std::move(address));
}

Task<> LeaderDirectory::WaitForSearch(ShardId shard, TimePoint deadline) {
  if (const std::optional<Future<Status>> result = searches_.Find(shard)) {
    co_await result->Wait(deadline);
  }
}

Task<std::optional<pb::Reply>> LeaderDirectory::Admit(const pb::Request& request,
                                                      TimePoint deadline) {
  const ShardId shard(request.namespace_name());
  const bool is_draining = dependencies_.policy.is_draining();
  Status status;
  if (request.has_leader_exited()) {
    co_await dependencies_.peers.ConfirmReportedExit(
        request.has_await_route() ? request.refusing_leader() : request.replace_leader());
  }
  if (request.has_await_route()) {
    if (!request.refusing_leader().empty()) {
      co_await ReplaceIfRefusing(shard, request.refusing_leader());
    }
    co_await WaitForSearch(shard, deadline);
    co_return DescribeRoute(shard);
  }
  if (request.has_replace_leader() && !is_draining) {
    status = co_await Establish(shard, Goal::kReplacement, deadline, request.replace_leader());
    pb::Reply reply = status.ok() ? DescribeRoute(shard) : MakeErrorReply(status);
    if (reply.has_route()) {
      reply.set_code(pb::Reply::OK);
    }
    co_return reply;
  }
  if (!request.has_release_term() && dependencies_.own_log.Find(shard) == nullptr) {
    status = co_await AdoptIfBoundHere(shard, request.route_term(), deadline);
  }
  if (!status.ok()) {
    co_return MakeErrorReply(status);
  }
  if (dependencies_.own_log.Find(shard) == nullptr || request.has_replace_leader()) {
    co_return DescribeRoute(shard);
  }
  co_return std::nullopt;
}

Task<Result<pb::Reply>> LeaderDirectory::CallLeader(Route route, PeerRequest& request,
                                                    TimePoint deadline) {
  request.message.set_route_term(route.term);
  Result<pb::Reply> reply = co_await dependencies_.peers.Call(route.address, request, deadline);
  RecordResult(ShardId(request.message.namespace_name()), route, reply);
  co_return reply;
}

pb::Reply LeaderDirectory::DescribeRoute(const ShardId& shard) {
  const ShardLeaderPointer leader = dependencies_.own_log.Find(shard);
  pb::Reply reply = MakeReply(leader != nullptr ? pb::Reply::OK : pb::Reply::NOT_LEADER);
  if (leader != nullptr) {
    reply.mutable_route()->set_address(own_address_);
    reply.mutable_route()->set_term(leader->term());
  } else if (const RouteTable::Entry* entry = FindEntry(shard)) {
    reply.mutable_route()->set_address(entry->route.address);
    reply.mutable_route()->set_term(entry->route.term);
  }
  return reply;
}

// For a request that was sent here during a move, or after a restart, a seal or a late binding.
Task<Status> LeaderDirectory::AdoptIfBoundHere(ShardId shard, uint64_t route_term,
                                               TimePoint deadline) {
  if (const auto entry = takeovers_.find(shard); entry != takeovers_.end()) {
    const std::shared_ptr<Takeover> takeover = entry->second;
    co_await takeover->WaitWhileAcquiring(deadline);
  }
  const RouteTable::Entry* entry = FindEntry(shard);
  if (dependencies_.own_log.Find(shard) != nullptr ||
      (entry != nullptr && entry->route.term > route_term)) {
    co_return Status();
  }
  if (dependencies_.policy.is_draining()) {  // Its store path may be slow, so no caller waits.
    late_adoptions_.Join(shard, [&] { return AdoptLateBinding(shard); });
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await dependencies_.bindings.Read(shard, deadline));
  const uint64_t term = GetCurrentTerm(binding.value).term();
  routes_.AddHint(HashShard(shard), binding.value.peer_address(), term);
  if (dependencies_.members.GetCurrentAddress(binding.value.peer_address()) != own_address_) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const SessionPointer session,
                           co_await dependencies_.own_log.WaitForSession(deadline));
  co_return session->HasReleased(shard, term)
      ? Status()
      : co_await Establish(shard, Goal::kReplacement, deadline);
}

// Other nodes do not seal a log whose writer answers. So a draining node must adopt a term that
// names its open log, before it can hand that term over.
Task<Status> LeaderDirectory::AdoptLateBinding(ShardId shard) {
  DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                           co_await dependencies_.bindings.Read(shard, kNoDeadline));
  const pb::Binding::Term term = GetCurrentTerm(binding.value);
  routes_.AddHint(HashShard(shard), binding.value.peer_address(), term.term());
  const SessionPointer session = dependencies_.own_log.GetSession();
  if (session == nullptr || session->log().value != term.log_id() ||
      session->HasReleased(shard, term.term())) {
    co_return Status();
  }
  co_return co_await Establish(shard, Goal::kReplacement, runtime_.GetTime() + kBackgroundTimeout);
}

Future<Status> LeaderDirectory::StartSearch(const ShardId& shard, TimePoint deadline) {
  std::shared_ptr<Takeover>& takeover = takeovers_[shard];
  const Future<Status> result = searches_.Join(shard, [&] {
    takeover = std::make_shared<Takeover>(dependencies_, shard);
    if (const RouteTable::Entry* entry = FindEntry(shard);
        entry != nullptr && entry->state == RouteTable::State::kUnreachable) {
      takeover->Suspect(entry->route.address);
    }
    return RunSearch(shard, takeover);
  });
  takeover->ExtendDeadline(deadline);
  return result;
}

Task<Status> LeaderDirectory::RunSearch(ShardId shard, std::shared_ptr<Takeover> takeover) {
  const Result<Takeover::Leadership> leadership = co_await takeover->Run();
  if (leadership.ok() && *leadership) {
    routes_.Set(shard, **leadership);
  } else if (const ShardLeaderPointer leader = dependencies_.own_log.Find(shard)) {
    routes_.Set(shard, {own_address_, leader->term()});
    dependencies_.own_log.GetSession()->SetReleaseObserver(
        [this](const ShardId& id, uint64_t term) { reclaims_.Spawn(WatchRelease(id, term)); });
  }
  takeovers_.erase(shard);
  co_return leadership.status();
}

}  // namespace deed
