#include "placement/takeover.h"

#include <tuple>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kStateTimeout = 30s;
constexpr Duration kPollInterval = 40ms;
constexpr Duration kClaimPollInterval = 60ms;
constexpr Duration kMinRequestTimeout = 400ms;

}  // namespace

Takeover::Takeover(const Dependencies& dependencies, ShardId shard)
    : pool_(dependencies.pool),
      identity_(dependencies.identity),
      policy_(dependencies.policy),
      own_log_(dependencies.own_log),
      peers_(dependencies.peers),
      shard_(std::move(shard)),
      loader_(pool_, dependencies.tails, shard_),
      last_error_(MakeError(StatusCode::kUnavailable, "timeout while finding the leader of {}",
                            QuoteText(shard_.namespace_name()))) {}

void Takeover::AddGoal(Goal goal) {
  goal_ = std::max(goal_, goal);
  is_preload_due_ = is_preload_due_ || goal == Goal::kHigherRank || goal == Goal::kSuccessor;
}

Task<Result<Takeover::Leadership>> Takeover::Run() {
  Backoff backoff(runtime_);
  State state = State::kReadingBinding;
  // Once it has asked for a release, a takeover runs to the binding whatever the deadline.
  while (state > State::kProbingLeader || runtime_.GetTime() < deadline_) {
    if (state == State::kFoundRemoteLeader) {
      co_return Leadership(leader_address_);
    }
    if (own_log_.Find(shard_) != nullptr) {
      co_return Leadership();
    }
    const Result<State> next_state = co_await RunState(state, runtime_.GetTime() + kStateTimeout);
    if (next_state.ok()) {
      state = *next_state;
      continue;
    }
    last_error_ = next_state.status();
    if (!IsTransient(last_error_.code())) {
      break;
    }
    state = State::kReadingBinding;
    observed_.seal_policy.RestartObservation();
    co_await backoff.Wait();
  }
  co_return last_error_;
}

Task<Result<Takeover::State>> Takeover::RunState(State state, TimePoint deadline) {
  switch (state) {
    case State::kReadingBinding:
      return ReadCurrentBinding(deadline);
    case State::kProbingLeader:
      return ProbeLeader(deadline);
    case State::kAwaitingClaimant:
      return AwaitClaimant();
    case State::kClaiming:
      return ClaimShard(deadline);
    case State::kRequestingRelease:
      return AskForRelease(deadline);
    case State::kLoading:
      return LoadReplica(deadline);
    case State::kSealing:
      return SealLog(deadline);
    default:
      DEED_CHECK(state == State::kBinding);
      return BindNextTerm(deadline);
  }
}

Task<Result<Takeover::State>> Takeover::ReadCurrentBinding(TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(binding_, co_await ReadBinding(pool_, shard_, deadline));
  co_return State::kProbingLeader;
}

Task<Result<Takeover::State>> Takeover::ProbeLeader(TimePoint deadline) {
  const uint64_t claimant = binding_.value.claimant_log_id();
  if (const uint64_t term = GetCurrentTerm(binding_.value).term(); observed_.term != term) {
    observed_ = CreateObservation(term);
  }
  if (std::exchange(observed_.claimant_log_id, claimant) != claimant) {
    observed_.claim_seen_time = runtime_.GetTime();
  }
  health_ = co_await CheckLeaderHealth(deadline);
  if (health_ == LeaderHealth::kServing && goal_ == Goal::kAnyLeader) {
    if (const SessionPointer session = own_log_.GetSession();
        session && claimant == session->log().value) {
      runtime_.Count<"node.claims_withdrawn">();
      std::ignore = co_await ReplaceClaim(0, deadline);
    }
    leader_address_ = binding_.value.peer_address();
    co_return State::kFoundRemoteLeader;
  }

  DEED_CO_ASSIGN_OR_RETURN(session_, co_await own_log_.WaitForSession(deadline));
  // A node that loses its claim continues. Otherwise, if a takeover is slower than `claim_timeout`,
  // nodes would displace one another for ever.
  observed_.has_claimed = observed_.has_claimed || claimant == session_->log().value;
  if (!binding_.exists()) {
    co_return State::kBinding;
  }
  if ((IsBoundToOwnLog() && !session_->HasReleased(shard_, observed_.term)) ||
      (observed_.has_claimed && claimant != 0)) {
    co_return State::kRequestingRelease;
  }
  const bool is_claim_fresh =
      claimant != 0 &&
      runtime_.GetTime() < observed_.claim_seen_time + policy_.tuning().claim_timeout;
  co_return is_claim_fresh ? State::kAwaitingClaimant : State::kClaiming;
}

// Hundreds of nodes may wait for one claim. Asking the claimant is faster than polling the binding,
// and leaves the binding's request rate to the takeover itself.
Task<Result<Takeover::State>> Takeover::AwaitClaimant() {
  const TimePoint now = runtime_.GetTime();
  const TimePoint poll_time = now + runtime_.AddJitter(kClaimPollInterval);
  const std::string address = binding_.value.claimant_address();
  if (!address.empty() && address != identity_.peer_address) {
    PeerRequest request;
    request.message.set_namespace_name(shard_.namespace_name());
    request.message.set_await_takeover(true);
    const Result<pb::Reply> reply = co_await peers_.Call(
        address, request, now + runtime_.AddJitter(peers_.tuning().ping_timeout));
    if (reply.ok() && reply->code() == pb::Reply::OK) {
      runtime_.Count<"node.takeovers_awaited">();
      leader_address_ = address;
      co_return goal_ == Goal::kAnyLeader ? State::kFoundRemoteLeader : State::kReadingBinding;
    }
  }
  co_await SleepUntil(poll_time);
  co_return State::kReadingBinding;
}

Task<Result<Takeover::State>> Takeover::ClaimShard(TimePoint deadline) {
  DEED_CO_RETURN_IF_ERROR(co_await ReplaceClaim(session_->log().value, deadline));
  co_return State::kProbingLeader;
}

Task<Result<Takeover::State>> Takeover::AskForRelease(TimePoint deadline) {
  if (health_ == LeaderHealth::kServing && std::exchange(is_preload_due_, false)) {
    DEED_CO_RETURN_IF_ERROR(co_await loader_.Refresh(deadline));
  }
  if (IsBoundToOwnLog()) {
    co_return State::kLoading;
  }
  SealPolicy& seal_policy = observed_.seal_policy;
  if (health_ == LeaderHealth::kServing) {
    PeerRequest request;
    request.message.set_namespace_name(shard_.namespace_name());
    request.message.set_release_term(observed_.term);
    // The reply proves nothing. The loader looks for the release in the log.
    std::ignore = co_await peers_.Call(binding_.value.peer_address(), request, deadline);
  } else if (health_ == LeaderHealth::kAbsent && !observed_.is_request_written &&
             (!seal_policy.is_release_requested() || seal_policy.has_log_advanced())) {
    // A process that has exited answers no request, and its shards would contend for its head.
    if (!seal_policy.has_log_advanced() && peers_.AppearsExited(binding_.value.peer_address())) {
      runtime_.Count<"node.release_requests_skipped">();
      co_return State::kLoading;
    }
    pb::NamespaceTerm request;
    request.set_namespace_name(shard_.namespace_name());
    request.set_term(observed_.term);
    const LogId log{GetCurrentTerm(binding_.value).log_id()};
    // All shards of the log share its head, and a store may allow one write a second to a key. The
    // fence needs that write, so only a log that advances is asked again after a timeout.
    const Duration timeout = kMinRequestTimeout + 4 * pool_.control_writes.latency.median();
    const Status status =
        (co_await RequestRelease(pool_, log, std::move(request), runtime_.GetTime() + timeout))
            .status();
    if (!status.ok() && !IsTransient(status.code())) {
      co_return status;
    }
    observed_.is_request_written = status.ok();
    if (status.ok() || !seal_policy.is_release_requested()) {
      seal_policy.RecordReleaseRequest(runtime_.GetTime());
    }
  }
  co_return State::kLoading;
}

Task<Result<Takeover::State>> Takeover::LoadReplica(TimePoint deadline) {
  const TimePoint start_time = runtime_.GetTime();
  DEED_CO_ASSIGN_OR_RETURN(const bool is_loaded, co_await LoadUnlessRecovered(deadline));
  if (!is_loaded) {
    co_return State::kProbingLeader;
  }
  binding_ = loader_.binding();
  if (GetCurrentTerm(binding_.value).term() != observed_.term) {
    co_return State::kProbingLeader;
  }
  if (loader_.IsTermEnded()) {
    co_return State::kBinding;
  }
  if (IsBoundToOwnLog() && !session_->HasReleased(shard_, observed_.term)) {
    // An earlier attempt of this log was unresolved. No other writer stores this log's id.
    runtime_.Count<"node.late_bindings_adopted">();
    co_return co_await PromoteReplica(loader_.TakeReplica(), observed_.term, deadline);
  }

  const LogView& view = loader_.GetCurrentView();
  const TimePoint now = runtime_.GetTime();
  if (!IsBoundToOwnLog() &&
      (view.head.state() != pb::Head::OPEN ||
       observed_.seal_policy.ObserveLog(view.end_position, health_, start_time, now))) {
    co_return State::kSealing;
  }
  // A load counts towards the seal only if it starts after the grace period.
  const TimePoint seal_time = observed_.seal_policy.GetSealTime();
  const bool is_seal_near =
      seal_time > start_time && seal_time < now + kPollInterval + (now - start_time);
  co_await SleepUntil(is_seal_near ? seal_time : now + runtime_.AddJitter(kPollInterval));
  co_return State::kProbingLeader;
}

Task<Result<Takeover::State>> Takeover::SealLog(TimePoint deadline) {
  if (loader_.GetCurrentView().head.state() == pb::Head::OPEN) {
    runtime_.Count<"node.leaders_fenced">();
    GetLogger().warn("sealing log {} of the node at {} to take over namespace {}",
                     LogId{GetCurrentTerm(binding_.value).log_id()}.ToString(),
                     binding_.value.peer_address(), QuoteText(shard_.namespace_name()));
  }
  const std::shared_ptr<LogTail> tail = loader_.GetCurrentTail();
  DEED_CO_RETURN_IF_ERROR((co_await tail->Seal(deadline)).status());
  DEED_CO_RETURN_IF_ERROR(co_await loader_.Refresh(deadline));
  binding_ = loader_.binding();
  co_return loader_.IsTermEnded() ? State::kBinding : State::kProbingLeader;
}

Task<Result<Takeover::State>> Takeover::BindNextTerm(TimePoint deadline) {
  DEED_CHECK(loader_.IsTermEnded());  // S10
  ShardReplica replica = loader_.TakeReplica();
  const uint64_t term = GetCurrentTerm(binding_.value).term() + 1;
  const auto add_term = [&](pb::Binding& binding) {
    if (GetCurrentTerm(binding).term() + 1 != term) {
      return false;
    }
    pb::Binding::Term& added = *binding.add_terms();
    added.set_term(term);
    added.set_log_id(session_->log().value);
    binding.set_peer_address(identity_.peer_address);
    binding.clear_claimant_log_id();
    binding.clear_claimant_address();
    return true;
  };
  DEED_CO_ASSIGN_OR_RETURN(binding_,
                           co_await UpdateBinding(pool_, shard_, add_term, deadline, binding_));
  if (binding_.is_own_write) {
    runtime_.Count<"node.terms_bound">();
    co_return co_await PromoteReplica(std::move(replica), term, deadline);
  }
  runtime_.Count<"node.binding_conflicts">();
  co_return State::kProbingLeader;
}

Task<Result<Takeover::State>> Takeover::PromoteReplica(ShardReplica replica, uint64_t term,
                                                       TimePoint deadline) {
  if (replica.state().last_index() == 0) {  // Otherwise an earlier leader created the marker.
    DEED_CO_RETURN_IF_ERROR(co_await CreateBindingMarker(pool_, shard_, deadline));
  }
  session_->Adopt(std::move(replica), term);
  co_return State::kProbingLeader;
}

Takeover::TermObservation Takeover::CreateObservation(uint64_t term) const {
  return {.term = term, .seal_policy = {policy_.tuning(), pool_.control_writes.latency}};
}

bool Takeover::IsBoundToOwnLog() const {
  return GetCurrentTerm(binding_.value).log_id() == session_->log().value;
}

Task<LeaderHealth> Takeover::CheckLeaderHealth(TimePoint deadline) {
  const std::string address = binding_.value.peer_address();
  if (!binding_.exists() || address == identity_.peer_address) {
    co_return LeaderHealth::kAbsent;
  }
  PeerRequest probe;
  probe.message.set_namespace_name(shard_.namespace_name());
  const Result<pb::Reply> reply = co_await peers_.Call(address, probe, deadline);
  if (peers_.IsStalled(address)) {
    co_return LeaderHealth::kStalled;
  }
  if (goal_ == Goal::kHigherRank && reply.ok() &&
      reply->colocation_rank() > policy_.GetColocationRank(runtime_.GetTime())) {
    goal_ = Goal::kAnyLeader;
  }
  co_return reply.ok() && reply->code() == pb::Reply::OK ? LeaderHealth::kServing
                                                         : LeaderHealth::kAbsent;
}

// Returns false if an absent leader serves again first. Loading a large shard takes longer than the
// leader waits for the claim to be withdrawn.
Task<Result<bool>> Takeover::LoadUnlessRecovered(TimePoint deadline) {
  const auto load = [&]() -> Task<Result<bool>> {
    DEED_CO_RETURN_IF_ERROR(co_await loader_.Refresh(deadline));
    co_return true;
  };
  const auto wait_for_recovery = [&]() -> Task<Result<bool>> {
    do {
      co_await Sleep(runtime_, peers_.tuning().ping_timeout);
    } while (health_ != LeaderHealth::kAbsent || goal_ != Goal::kAnyLeader ||
             co_await CheckLeaderHealth(deadline) != LeaderHealth::kServing);
    co_return false;
  };
  co_return co_await Race(runtime_, load(), wait_for_recovery());
}

// Replaces the claim that was last observed.
Task<Status> Takeover::ReplaceClaim(uint64_t new_log_id, TimePoint deadline) {
  const auto replace = [&](pb::Binding& binding) {
    const bool is_unchanged = GetCurrentTerm(binding).term() == observed_.term &&
                              binding.claimant_log_id() == observed_.claimant_log_id;
    binding.set_claimant_log_id(new_log_id);
    binding.set_claimant_address(new_log_id == 0 ? "" : identity_.peer_address);
    return is_unchanged;
  };
  DEED_CO_ASSIGN_OR_RETURN(binding_,
                           co_await UpdateBinding(pool_, shard_, replace, deadline, binding_));
  co_return Status();
}

}  // namespace deed
