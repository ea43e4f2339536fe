#include "placement/takeover.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "base/names.h"
#include "format/shard_name.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kStateTimeout = 30s;
constexpr Duration kPollInterval = 40ms;

bool IsOk(const Result<pb::Reply>& reply) { return reply.ok() && reply->code() == pb::Reply::OK; }

}  // namespace

Takeover::Takeover(const Dependencies& dependencies, ShardId shard)
    : pool_(dependencies.pool),
      dependencies_(dependencies),
      shard_(std::move(shard)),
      loader_(pool_, dependencies.tails, shard_),
      last_error_(MakeError(StatusCode::kUnavailable, "timeout while finding the leader of {}",
                            QuoteText(shard_.namespace_name()))) {
  loader_.AllowUncheckedEnd();
}

void Takeover::AddGoal(Goal goal) {
  if (goal > goal_) {
    goal_ = goal;
    goal_changed_.NotifyAll();
  }
}

Task<Result<Takeover::Leadership>> Takeover::Run() {
  const absl::Cleanup on_end = [this] {
    state_ = State::kFoundRemoteLeader;
    state_changed_.NotifyAll();
  };
  Backoff backoff(runtime_);
  // Once it has begun to end a term, a takeover runs to the binding whatever the deadline.
  while (dependencies_.own_log.Find(shard_) == nullptr) {
    if (state_ == State::kFoundRemoteLeader) {
      co_return Leadership(leader_);
    }
    if (state_ <= State::kProbingLeader && runtime_.GetTime() >= deadline_) {
      co_return last_error_;
    }
    const Result<State> next_state = co_await RunState(runtime_.GetTime() + kStateTimeout);
    state_ = next_state.ok() ? *next_state : State::kReadingBinding;
    state_changed_.NotifyAll();
    if (!next_state.ok()) {
      last_error_ = next_state.status();
      if (!IsTransient(last_error_.code())) {
        co_return last_error_;
      }
      if (loader_.IsLoading()) {  // The end of the takeover would discard the progress of the load.
        ExtendDeadline(runtime_.GetTime() + kStateTimeout);
      }
      loaded_term_ = 0;
      co_await backoff.Wait();
    }
  }
  co_return Leadership();
}

Task<> Takeover::WaitWhileAcquiring(TimePoint deadline) {
  co_await state_changed_.WaitUntil(
      [this] { return state_ < State::kAskingForRelease || state_ > State::kBinding; }, deadline);
}

Task<Result<Takeover::State>> Takeover::RunState(TimePoint deadline) {
  switch (state_) {
    case State::kDelegating:
      return Delegate(deadline);
    case State::kReadingBinding:
      return ReadCurrentBinding(deadline);
    case State::kProbingLeader:
      return ProbeLeader(deadline);
    case State::kAskingForRelease:
      return AskForRelease(deadline);
    case State::kRecoveringLog:
      return RecoverLog(deadline);
    default:
      DEED_CHECK(state_ == State::kBinding);
      return BindNextTerm(deadline);
  }
}

Task<Result<Takeover::State>> Takeover::Delegate(TimePoint deadline) {
  if (suspect_address_.empty() && dependencies_.policy.is_draining()) {
    suspect_address_ = own_address_;
  }
  if (suspect_address_.empty() || goal_ != Goal::kAnyLeader) {
    co_return State::kReadingBinding;
  }
  // A node that has left has given its shards away, so the binding names their leaders. Asking its
  // successors would take several new connections.
  if (first_probed_term_ == 0 && suspect_address_ != own_address_ &&
      std::ranges::any_of(dependencies_.members.records(), [this](const auto& entry) {
        return entry.second.is_draining() && entry.second.address() == suspect_address_;
      })) {
    co_return State::kReadingBinding;
  }
  delegated_address_ = suspect_address_;
  // A reset call does not show an exit. A refused ping does, which saves the release request.
  if (delegated_address_ != own_address_ && !dependencies_.peers.HasFailed(delegated_address_)) {
    co_await dependencies_.peers.IsReachable(delegated_address_);
  }
  const std::optional<std::string> successor = co_await SelectSuccessor(delegated_address_);
  if (!successor || goal_ != Goal::kAnyLeader) {
    co_return State::kReadingBinding;
  }
  PeerRequest request;
  request.message.set_namespace_name(shard_.namespace_name());
  request.message.set_replace_leader(delegated_address_);
  dependencies_.peers.AddLeaderReport(delegated_address_, request.message);
  // The successor may have delegated to this node, whose goal then changes.
  const std::optional<Result<pb::Reply>> reply = co_await goal_changed_.RunUntilNotified(
      dependencies_.peers.Call(*successor, request, deadline));
  if (reply && IsOk(*reply)) {
    leader_ = {(*reply)->route().address(), (*reply)->route().term()};
    if (leader_.address != delegated_address_ && leader_.address != own_address_) {
      runtime_.Count<"node.takeovers_delegated">();
      co_return State::kFoundRemoteLeader;
    }
    suspect_address_.clear();
  } else if (reply && dependencies_.peers.HasFailed(*successor)) {
    co_return runtime_.GetTime() < deadline_ ? State::kDelegating : State::kReadingBinding;
  } else if (reply && reply->ok() && (*reply)->code() == pb::Reply::NOT_LEADER) {
    // Gossip has not shown yet that it is draining. If its callers did not ask the next successor,
    // each of them would load the log.
    draining_successors_.insert(*successor);
    co_return State::kDelegating;
  }
  co_return State::kReadingBinding;
}

// Returns nullopt if this node is the best successor that it reaches.
Task<std::optional<std::string>> Takeover::SelectSuccessor(std::string leader_address) {
  std::vector<std::string> addresses = dependencies_.members.RankSuccessors(leader_address, shard_);
  addresses.erase(std::ranges::find(addresses, own_address_), addresses.end());
  std::erase_if(addresses, [&](const std::string& address) {
    return dependencies_.peers.HasFailed(address) || draining_successors_.contains(address);
  });
  TaskScope scope(runtime_);
  std::vector<Future<bool>> pings;
  pings.reserve(addresses.size());
  for (const std::string& address : addresses) {
    pings.push_back(SpawnFuture(scope, dependencies_.peers.IsReachable(address)));
  }
  for (size_t index = 0; index < addresses.size(); ++index) {
    if (co_await pings[index].Take()) {
      co_return addresses[index];
    }
  }
  co_return std::nullopt;
}

Task<Result<Takeover::State>> Takeover::ReadCurrentBinding(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(binding_, co_await dependencies_.bindings.Read(shard_, deadline));
  co_return State::kProbingLeader;
}

Task<Result<Takeover::State>> Takeover::ProbeLeader(TimePoint deadline) {
  const Route route = GetBoundRoute();
  if (first_probed_term_ == 0) {
    first_probed_term_ = route.term;
  }
  if (!binding_.exists()) {
    DEED_CO_ASSIGN_OR_RETURN(session_, co_await dependencies_.own_log.WaitForSession(deadline));
    co_return State::kBinding;
  }
  if (IsUnloaded(binding_.value)) {
    DEED_CO_ASSIGN_OR_RETURN(session_, co_await dependencies_.own_log.WaitForSession(deadline));
    DEED_CO_ASSIGN_OR_RETURN(const bool is_current, co_await LoadReplica(deadline));
    co_return is_current ? State::kBinding : State::kProbingLeader;
  }
  if (route.address == own_address_) {
    const SessionPointer session = dependencies_.own_log.GetSession();
    const pb::Route* next = session == nullptr ? nullptr : session->FindSuccessor(shard_);
    if (next != nullptr && next->term() > route.term) {
      co_return co_await AwaitMove({next->address(), next->term()}, deadline);
    }
    co_return State::kRecoveringLog;
  }
  // After a restart of all servers, their views differ, and each would take every shard that it
  // writes. The probe makes the bound server adopt the shard, which restores the former placement.
  if (const std::optional<Route> restarted = FindRestartedLeader()) {
    restarted_address_ = restarted->address;
    if (IsOk(co_await SendProbe(*restarted, deadline)) && goal_ <= Goal::kReplacement) {
      leader_ = {restarted->address, route.term + 1};
      co_return State::kFoundRemoteLeader;
    }
    co_return State::kReadingBinding;
  }
  if (dependencies_.members.GetCurrentAddress(route.address) == own_address_ &&
      !dependencies_.policy.is_draining()) {
    goal_ = std::max(goal_, Goal::kReplacement);
  }
  // The recovery probes a suspect while it loads, so that its timeout does not pass twice. In a
  // congested network most suspicions are false, and their loads would sustain the congestion.
  if (goal_ == Goal::kSealLeader || (route.address == std::exchange(suspect_address_, {}) &&
                                     !dependencies_.peers.IsNetworkCongested())) {
    co_return ReplaceLeader();
  }
  if (!route.address.empty() && route.address == std::exchange(sender_address_, {})) {
    co_return State::kAskingForRelease;
  }
  const Result<pb::Reply> reply = co_await SendProbe(route, deadline);
  if (reply.ok() && reply->code() == pb::Reply::NOT_LEADER && reply->route().term() > route.term) {
    co_return co_await AwaitMove({reply->route().address(), reply->route().term()}, deadline);
  }
  if (!IsOk(reply) || reply->is_stalled()) {
    co_return ReplaceLeader();
  }
  leader_ = route;
  const bool is_move_obsolete = is_planned_move_ && route.term > first_probed_term_;
  co_return goal_ <= Goal::kReplacement || is_move_obsolete ? State::kFoundRemoteLeader
                                                            : State::kAskingForRelease;
}

Task<Result<pb::Reply>> Takeover::SendProbe(Route route, TimePoint deadline) {
  PeerRequest probe;
  probe.message.set_namespace_name(shard_.namespace_name());
  probe.message.set_route_term(route.term);
  co_return co_await dependencies_.peers.Call(route.address, probe, deadline);
}

std::optional<Route> Takeover::FindRestartedLeader() const {
  const Route route = GetBoundRoute();
  std::string address = dependencies_.members.GetCurrentAddress(route.address);
  if (goal_ > Goal::kReplacement || address == route.address || address == own_address_ ||
      address == restarted_address_) {
    return std::nullopt;
  }
  return Route{std::move(address), route.term};
}

// The bound term was released for `successor`. Across a partition, a race for the binding would
// starve it.
Task<Result<Takeover::State>> Takeover::AwaitMove(Route successor, TimePoint deadline) {
  if (std::exchange(awaited_term_, successor.term) != successor.term) {
    move_deadline_ = runtime_.GetTime() + dependencies_.policy.tuning().move_timeout;
  }
  if (successor.address.empty() || successor.address == own_address_) {
    co_return State::kRecoveringLog;
  }
  if (IsOk(co_await SendProbe(successor, deadline)) && goal_ <= Goal::kReplacement) {
    leader_ = std::move(successor);
    co_return State::kFoundRemoteLeader;
  }
  if (runtime_.GetTime() >= move_deadline_ ||
      dependencies_.peers.AppearsExited(successor.address)) {
    co_return ReplaceLeader();
  }
  co_await Sleep(runtime_, kPollInterval);
  co_return State::kReadingBinding;
}

// A repair binds terms without an address, and those have no ranked successors.
Takeover::State Takeover::ReplaceLeader() {
  const std::string& address = binding_.value.peer_address();
  if (goal_ == Goal::kAnyLeader && !address.empty() && delegated_address_ != address) {
    suspect_address_ = address;
    return State::kDelegating;
  }
  return State::kRecoveringLog;
}

Task<Result<Takeover::State>> Takeover::AskForRelease(TimePoint deadline) {
  is_recovering_ = false;
  dependencies_.conditions.PrepareKey();
  DEED_CO_ASSIGN_OR_RETURN(session_, co_await dependencies_.own_log.WaitForSession(deadline));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_current, co_await LoadReplica(deadline));
  if (!is_current) {
    co_return State::kProbingLeader;
  }
  // A node that has begun to leave during the load would have to hand the shard over again.
  if (is_planned_move_ && dependencies_.policy.is_leaving()) {
    leader_ = GetBoundRoute();
    co_return State::kFoundRemoteLeader;
  }
  PeerRequest request;
  request.message.set_namespace_name(shard_.namespace_name());
  request.message.set_release_term(loaded_term_);
  request.message.set_successor_address(own_address_);
  const Result<pb::Reply> reply =
      co_await dependencies_.peers.Call(binding_.value.peer_address(), request, deadline);
  // S10: like the answer to an operation, this one shows that its record is in effect.
  if (IsOk(reply) && reply->own_position().log_id() == GetCurrentTerm(binding_.value).log_id()) {
    release_position_ = reply->own_position().position();
    co_return State::kBinding;
  }
  DEED_CO_RETURN_IF_ERROR((co_await loader_.GetCurrentTail()->PollView(deadline)).status());
  DEED_CO_RETURN_IF_ERROR(co_await loader_.CatchUp(deadline));
  co_return loader_.IsTermEnded() ? State::kBinding : State::kReadingBinding;
}

Task<Result<Takeover::State>> Takeover::RecoverLog(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(session_, co_await dependencies_.own_log.WaitForSession(deadline));

  if (IsBoundToOwnLog()) {
    co_return co_await RecoverOwnTerm(deadline);
  }
  // S73: the term of a repair cannot be loaded before its checkpoint, which a seal would prevent.
  if (binding_.value.peer_address().empty()) {
    DEED_CO_ASSIGN_OR_RETURN(const bool is_current, co_await LoadReplica(deadline));
    if (!is_current) {
      co_return State::kProbingLeader;
    }
  }
  is_recovering_ = true;
  const TermKey term(shard_.namespace_name(), GetCurrentTerm(binding_.value).term());
  const std::shared_ptr<LogRecovery> recovery = dependencies_.recoveries.Join(
      {GetCurrentTerm(binding_.value).log_id()}, binding_.value.peer_address());
  recovery->AddTerm(term);
  const absl::Cleanup remove_term = [&] { recovery->RemoveTerm(term); };
  if (goal_ == Goal::kSealLeader) {
    goal_ = Goal::kReplacement;  // The request covers no other log.
    if (binding_.value.peer_address() == suspect_address_) {
      recovery->SkipDetection();
    }
  }
  co_return co_await FollowRecovery(*recovery, deadline);
}

Task<Result<Takeover::State>> Takeover::FollowRecovery(LogRecovery& recovery, TimePoint deadline) {
  const auto wait_for_leader = [&]() -> Task<Result<bool>> {
    co_await recovery.WaitForInterruption();
    DEED_CO_RETURN_IF_ERROR(recovery.result().value_or(Status()));
    // If the writer runs but does not lead the shard, the load must go on to find its release.
    co_await Sleep(runtime_, IsOk(co_await SendProbe(GetBoundRoute(), deadline))
                                 ? Duration::zero()
                                 : 2 * kStateTimeout);
    co_return false;
  };
  DEED_CO_ASSIGN_OR_RETURN(const bool is_current,
                           co_await Race(runtime_, LoadReplica(deadline), wait_for_leader()));
  if (!is_current || FindRestartedLeader()) {
    co_return State::kProbingLeader;
  }
  for (bool is_last_view = false; !is_last_view && !loader_.IsTermEnded();) {
    co_await recovery.WaitForChange(loader_.GetCurrentView().end_position);
    is_last_view = recovery.result().has_value();
    DEED_CO_RETURN_IF_ERROR(recovery.result().value_or(Status()));
    DEED_CO_RETURN_IF_ERROR(co_await loader_.CatchUp(runtime_.GetTime() + kStateTimeout));
    if (GetCurrentTerm(loader_.binding().value).term() != loaded_term_) {
      break;
    }
  }
  if (loader_.IsTermEnded()) {
    co_return FindRestartedLeader() ? State::kProbingLeader : State::kBinding;
  }
  loaded_term_ = 0;
  co_await Sleep(runtime_, kPollInterval);
  co_return State::kReadingBinding;
}

Task<Result<Takeover::State>> Takeover::RecoverOwnTerm(TimePoint deadline) {
  loaded_term_ = 0;
  DEED_CO_ASSIGN_OR_RETURN(const bool is_current, co_await LoadReplica(deadline));
  if (!is_current) {
    co_return State::kProbingLeader;
  }
  if (loader_.IsTermEnded()) {
    co_return State::kBinding;
  }
  if (session_->HasReleased(shard_, loaded_term_)) {
    co_await Sleep(runtime_, kPollInterval);
    co_return State::kProbingLeader;
  }
  // An earlier attempt of this log was unresolved. No other writer stores this log's id.
  runtime_.Count<"node.late_bindings_adopted">();
  Result<MarkerRevision> marker = co_await ReadMarker(loaded_term_, deadline);
  const bool is_new_shard = loader_.state().last_index() == 0;
  const Future<Result<ShardReplica>> replica;
  replica.Set(loader_.TakeReplica());
  co_return co_await PromoteReplica(replica, is_new_shard, std::exchange(loaded_term_, 0),
                                    std::move(marker), deadline);
}

Task<Result<bool>> Takeover::LoadReplica(TimePoint deadline) {
  const uint64_t term = GetCurrentTerm(binding_.value).term();
  if (loaded_term_ == term && GetCurrentTerm(loader_.binding().value).term() == term) {
    co_return true;
  }
  loaded_term_ = 0;
  loader_.SetInitialBinding(binding_);
  DEED_CO_RETURN_IF_ERROR(co_await loader_.Refresh(deadline));
  binding_ = loader_.binding();
  dependencies_.bindings.Add(shard_, binding_);
  loaded_term_ = GetCurrentTerm(binding_.value).term();
  co_return loaded_term_ == term;
}

Task<Result<Takeover::State>> Takeover::BindNextTerm(TimePoint deadline) {
  DEED_CHECK(release_position_ || loader_.IsTermEnded());  // S10
  const bool is_new_shard = loader_.state().last_index() == 0;
  loaded_term_ = 0;
  if (loader_.binding().exists()) {
    binding_ = loader_.binding();
  }
  const uint64_t term = GetCurrentTerm(binding_.value).term() + 1;
  const std::string previous_address = binding_.value.peer_address();
  uint64_t previous_end_position = release_position_.value_or(0);
  if (!release_position_ && loader_.binding().exists()) {
    previous_end_position = loader_.GetCurrentView().end_position;
  }
  const auto add_term = [&](pb::Binding& binding) {
    if (GetCurrentTerm(binding).term() + 1 != term) {
      return false;
    }
    pb::Binding::Term& added = *binding.add_terms();
    added.set_term(term);
    added.set_log_id(session_->log().value);
    added.set_previous_end_position(previous_end_position);
    binding.set_peer_address(own_address_);
    return true;
  };
  dependencies_.conditions.PrepareKey();
  const auto retention = session_->head().RetainRequests(shard_.namespace_name(), term);
  TaskScope scope(runtime_);
  const auto marker = SpawnFuture(scope, ReadMarker(term, deadline));
  const auto replica =
      SpawnFuture(scope, TakeFinalReplica(std::exchange(release_position_, {}), deadline));
  DEED_CO_ASSIGN_OR_RETURN(binding_,
                           co_await UpdateBinding(pool_, shard_, add_term, deadline, binding_));
  dependencies_.bindings.Add(shard_, binding_);
  if (binding_.is_own_write) {
    runtime_.Count<"node.terms_bound">();
    if (is_recovering_) {
      dependencies_.policy.RecordBacklog(runtime_.GetTime());
      dependencies_.policy.RecordChange(
          {runtime_.GetWallTimeMs(), "takeover", FormatShardName(shard_.namespace_name()),
           fmt::format("from {} to {}", previous_address, own_address_),
           "the leader had exited, stalled or stopped answering"});
    }
    co_return co_await PromoteReplica(replica, is_new_shard, term, co_await marker.Take(),
                                      deadline);
  }
  runtime_.Count<"node.binding_conflicts">();
  co_return State::kProbingLeader;
}

// The read of the last segments overlaps the writes that bind the next term. If it fails after
// them, RecoverOwnTerm loads both terms.
Task<Result<ShardReplica>> Takeover::TakeFinalReplica(std::optional<uint64_t> release_position,
                                                      TimePoint deadline) {
  if (!release_position) {
    co_return loader_.TakeReplica();
  }
  const uint64_t term = GetCurrentTerm(loader_.binding().value).term();
  const std::shared_ptr<LogTail> tail = loader_.GetCurrentTail();
  DEED_CO_RETURN_IF_ERROR((co_await tail->ReadUpTo(*release_position, deadline)).status());
  DEED_CO_RETURN_IF_ERROR(co_await loader_.CatchUp(deadline));
  ShardReplica replica = loader_.TakeReplica();
  if (replica.term() != term || !replica.is_released()) {
    co_return MakeError(StatusCode::kUnavailable, "the load of {} has not ended at its term {}",
                        QuoteText(shard_.namespace_name()), term);
  }
  co_return replica;
}

Task<Result<MarkerRevision>> Takeover::ReadMarker(uint64_t term, TimePoint deadline) {
  if (term == 1) {  // The creation of the marker finds an existing one.
    co_return MarkerRevision();
  }
  co_return co_await FindRegister<pb::BindingMarker>(
      pool_, GetBindingMarkerKey(shard_.namespace_name()), deadline);
}

Task<Result<Takeover::State>> Takeover::PromoteReplica(Future<Result<ShardReplica>> final_replica,
                                                       bool is_new_shard, uint64_t term,
                                                       Result<MarkerRevision> marker,
                                                       TimePoint deadline) {
  // S99: the binding decides nothing if the store has ignored its condition.
  TaskScope scope(runtime_);
  const Future<Status> check =
      SpawnFuture(scope, dependencies_.conditions.VerifyConditions(deadline));
  DEED_CO_RETURN_IF_ERROR(co_await RecordServedTerm(pool_, shard_, term, session_->log(),
                                                    std::move(marker), is_new_shard, deadline));
  DEED_CO_RETURN_IF_ERROR(co_await check.Take());
  DEED_CO_ASSIGN_OR_RETURN(ShardReplica replica, co_await final_replica.Take());
  session_->Adopt(std::move(replica), term);
  co_return State::kProbingLeader;
}

Route Takeover::GetBoundRoute() const {
  return {binding_.value.peer_address(), GetCurrentTerm(binding_.value).term()};
}

bool Takeover::IsBoundToOwnLog() const {
  return GetCurrentTerm(binding_.value).log_id() == session_->log().value;
}

}  // namespace deed
