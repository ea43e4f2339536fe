#include "node/takeover.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/logging.h"
#include "base/names.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

using StepResult = Result<std::optional<Takeover::Leadership>>;

constexpr Duration kStepTimeout = 30s;
constexpr Duration kPollInterval = 40ms;
constexpr Duration kClaimPollInterval = 60ms;
// A leader needs a head read and a write to answer a release request.
constexpr int kGraceRoundTrips = 3;

StepResult Continue() { return std::optional<Takeover::Leadership>(); }
StepResult Finish(Takeover::Leadership leadership) {
  return std::make_optional(std::move(leadership));
}

}  // namespace

Takeover::Takeover(NodeContext& context, OwnLog& own_log, PeerClient& peers, LogTailCache& tails,
                   std::string name)
    : context_(context),
      own_log_(own_log),
      peers_(peers),
      name_(name),
      loader_(context.pool, tails, std::move(name)),
      last_error_(MakeError(StatusCode::kUnavailable, "timeout while finding the leader of {}",
                            QuoteText(name_))) {}

Task<Result<Takeover::Leadership>> Takeover::Run() {
  Backoff backoff(context_.runtime);
  while (context_.runtime.GetTime() < deadline_) {
    StepResult result = co_await Step(context_.runtime.GetTime() + kStepTimeout);
    if (result.ok() && *result) {
      co_return std::move(**result);
    }
    if (!result.ok()) {
      last_error_ = result.status();
      if (!IsTransient(result.code())) {
        break;
      }
      binding_.reset();
      watch_.end_position.reset();
      co_await backoff.Wait();
    }
  }
  co_return last_error_;
}

Task<StepResult> Takeover::Step(TimePoint deadline) {
  if (own_log_.Find(name_) != nullptr) {
    co_return Finish(std::nullopt);
  }
  if (!binding_) {
    DEED_CO_ASSIGN_OR_RETURN(binding_, co_await ReadBinding(context_.pool, name_, deadline));
  }
  const pb::Binding binding = binding_->value;
  const uint64_t claimant = binding.claimant_log_id();
  if (watch_.term != GetCurrentTerm(binding).term()) {
    watch_ = {.term = GetCurrentTerm(binding).term()};
  }
  if (std::exchange(watch_.claimant_log_id, claimant) != claimant) {
    watch_.claim_seen_time = context_.runtime.GetTime();
  }

  const LeaderHealth health = co_await ProbeLeader(deadline);
  if (health == LeaderHealth::kServing && !must_lead_) {
    if (const LeaderPointer leader = own_log_.GetLeader();
        leader && claimant == leader->log().value) {
      context_.runtime.Count<"node.claims_withdrawn">();
      std::ignore = co_await ReplaceClaim(claimant, 0, deadline);
    }
    co_return Finish(binding.peer_address());
  }

  DEED_CO_ASSIGN_OR_RETURN(const LeaderPointer leader, co_await own_log_.WaitForLeader(deadline));
  const bool is_bound_here = GetCurrentTerm(binding).log_id() == leader->log().value &&
                             !leader->HasReleased(name_, watch_.term);
  // A node that loses its claim continues. Otherwise, if a takeover is slower than `claim_timeout`,
  // nodes would displace one another for ever.
  watch_.has_claimed = watch_.has_claimed || claimant == leader->log().value;
  if (!binding_->exists() || is_bound_here || (watch_.has_claimed && claimant != 0)) {
    co_return co_await Contest(leader, health, deadline);
  }
  if (claimant != 0 &&
      context_.runtime.GetTime() < watch_.claim_seen_time + context_.tuning.claim_timeout) {
    binding_.reset();
    co_return co_await WaitForClaimant(binding.claimant_address());
  }
  DEED_CO_RETURN_IF_ERROR(co_await ReplaceClaim(claimant, leader->log().value, deadline));
  co_return Continue();
}

// Hundreds of nodes may wait for one claim. Asking the claimant is faster than polling the binding,
// and leaves the binding's request rate to the takeover itself.
Task<StepResult> Takeover::WaitForClaimant(std::string address) {
  const TimePoint now = context_.runtime.GetTime();
  const TimePoint poll_time = now + context_.runtime.AddJitter(kClaimPollInterval);
  if (!address.empty() && address != context_.peer_address) {
    PeerRequest request;
    request.message.set_namespace_name(name_);
    request.message.set_await_takeover(true);
    const Result<pb::Reply> reply = co_await peers_.Call(
        address, request, now + context_.runtime.AddJitter(context_.tuning.ping_timeout));
    if (reply.ok() && reply->code() == pb::Reply::OK) {
      context_.runtime.Count<"node.takeovers_awaited">();
      co_return must_lead_ ? Continue() : Finish(std::move(address));
    }
  }
  co_await SleepUntil(poll_time);
  co_return Continue();
}

Task<StepResult> Takeover::Contest(LeaderPointer leader, LeaderHealth health, TimePoint deadline) {
  const LogId current_log{GetCurrentTerm(binding_->value).log_id()};
  const bool is_own_log = current_log == leader->log();
  if (health == LeaderHealth::kServing && std::exchange(must_preload_, false)) {
    DEED_CO_RETURN_IF_ERROR(co_await loader_.Refresh(deadline));
  }
  if (binding_->exists() && !is_own_log) {
    DEED_CO_RETURN_IF_ERROR(co_await AskForRelease(health, deadline));
  }
  const TimePoint refresh_start_time = context_.runtime.GetTime();
  DEED_CO_ASSIGN_OR_RETURN(const bool is_loaded, co_await LoadUnlessRecovered(health, deadline));
  if (!is_loaded) {
    co_return Continue();
  }
  binding_ = loader_.binding();
  if (GetCurrentTerm(binding_->value).term() != watch_.term) {
    co_return Continue();
  }
  if (is_own_log && !leader->HasReleased(name_, watch_.term) && !loader_.IsTermEnded()) {
    // An earlier attempt of this log was unresolved. No other writer stores this log's id.
    context_.runtime.Count<"node.late_bindings_adopted">();
    leader->Adopt(name_, watch_.term, loader_.TakeState());
    co_return Continue();
  }
  if (!loader_.IsTermEnded()) {
    if (is_own_log || !IsSealDue(health, refresh_start_time)) {
      // A refresh counts towards the seal only if it starts after the grace period.
      const TimePoint now = context_.runtime.GetTime();
      const TimePoint seal_time = watch_.progress_time + GetSealGrace();
      const Duration refresh_duration = now - refresh_start_time;
      co_await SleepUntil(seal_time > refresh_start_time &&
                                  seal_time < now + kPollInterval + refresh_duration
                              ? seal_time
                              : now + context_.runtime.AddJitter(kPollInterval));
      co_return Continue();
    }
    if (loader_.GetCurrentView().head.state() == pb::Head::OPEN) {
      context_.runtime.Count<"node.leaders_fenced">();
      GetLogger().warn("sealing log {} of the node at {} to take over namespace {}",
                       current_log.ToString(), binding_->value.peer_address(), QuoteText(name_));
    }
    const std::shared_ptr<LogTail> tail = loader_.GetCurrentTail();
    DEED_CO_RETURN_IF_ERROR((co_await tail->Seal(deadline)).status());
    DEED_CO_RETURN_IF_ERROR(co_await loader_.Refresh(deadline));
    binding_ = loader_.binding();
  }
  co_return loader_.IsTermEnded() ? co_await Bind(leader, deadline) : Continue();
}

// Requires that the loader has just found the current term ended.
Task<StepResult> Takeover::Bind(LeaderPointer leader, TimePoint deadline) {
  NamespaceState state = loader_.TakeState();
  const uint64_t term = GetCurrentTerm(binding_->value).term() + 1;
  const auto add_term = [&](pb::Binding& binding) {
    if (GetCurrentTerm(binding).term() + 1 != term) {
      return false;
    }
    pb::Binding::Term& added = *binding.add_terms();
    added.set_term(term);
    added.set_log_id(leader->log().value);
    binding.set_peer_address(context_.peer_address);
    binding.clear_claimant_log_id();
    binding.clear_claimant_address();
    return true;
  };
  DEED_CO_ASSIGN_OR_RETURN(
      binding_, co_await UpdateRegister<pb::Binding>(context_.pool, GetBindingKey(name_), add_term,
                                                     deadline, std::move(binding_)));
  if (binding_->is_own_write) {
    context_.runtime.Count<"node.terms_bound">();
    leader->Adopt(name_, term, std::move(state));
  } else {
    context_.runtime.Count<"node.binding_conflicts">();
  }
  co_return Continue();
}

Task<Takeover::LeaderHealth> Takeover::ProbeLeader(TimePoint deadline) {
  const std::string address = binding_->value.peer_address();
  if (!binding_->exists() || address == context_.peer_address) {
    co_return LeaderHealth::kAbsent;
  }
  PeerRequest probe;
  probe.message.set_namespace_name(name_);
  const Result<pb::Reply> reply = co_await peers_.Call(address, probe, deadline);
  if (peers_.IsStalled(address)) {
    co_return LeaderHealth::kStalled;
  }
  if (defers_to_rank_ && reply.ok() && reply->gather_rank() > context_.GetGatherRank()) {
    must_lead_ = false;
  }
  co_return reply.ok() && reply->code() == pb::Reply::OK ? LeaderHealth::kServing
                                                         : LeaderHealth::kAbsent;
}

// Returns false if an absent leader serves again first. Loading a large namespace takes longer than
// the leader waits for the claim to be withdrawn.
Task<Result<bool>> Takeover::LoadUnlessRecovered(LeaderHealth health, TimePoint deadline) {
  const auto load = [&]() -> Task<Result<bool>> {
    DEED_CO_RETURN_IF_ERROR(co_await loader_.Refresh(deadline));
    co_return true;
  };
  const auto wait_for_recovery = [&]() -> Task<Result<bool>> {
    do {
      co_await Sleep(context_.runtime, context_.tuning.ping_timeout);
    } while (health != LeaderHealth::kAbsent || must_lead_ ||
             co_await ProbeLeader(deadline) != LeaderHealth::kServing);
    co_return false;
  };
  co_return co_await Race(context_.runtime, load(), wait_for_recovery());
}

Task<Status> Takeover::ReplaceClaim(uint64_t old_log_id, uint64_t new_log_id, TimePoint deadline) {
  const auto replace = [&](pb::Binding& binding) {
    const bool is_unchanged =
        GetCurrentTerm(binding).term() == watch_.term && binding.claimant_log_id() == old_log_id;
    binding.set_claimant_log_id(new_log_id);
    binding.set_claimant_address(new_log_id == 0 ? "" : context_.peer_address);
    return is_unchanged;
  };
  DEED_CO_ASSIGN_OR_RETURN(
      binding_, co_await UpdateRegister<pb::Binding>(context_.pool, GetBindingKey(name_), replace,
                                                     deadline, std::move(binding_)));
  co_return Status();
}

Task<Status> Takeover::AskForRelease(LeaderHealth health, TimePoint deadline) {
  if (health == LeaderHealth::kServing) {
    PeerRequest request;
    request.message.set_namespace_name(name_);
    request.message.set_release_term(watch_.term);
    // The reply proves nothing. The loader looks for the release in the log.
    std::ignore = co_await peers_.Call(binding_->value.peer_address(), request, deadline);
  } else if (health == LeaderHealth::kAbsent && !watch_.request_time) {
    // A process that has exited answers no request, and its namespaces would contend for its head.
    if (!watch_.has_log_advanced && peers_.AppearsExited(binding_->value.peer_address())) {
      context_.runtime.Count<"node.release_requests_skipped">();
      co_return Status();
    }
    pb::NamespaceTerm request;
    request.set_namespace_name(name_);
    request.set_term(watch_.term);
    const LogId log{GetCurrentTerm(binding_->value).log_id()};
    DEED_CO_RETURN_IF_ERROR(
        (co_await RequestRelease(context_.pool, log, std::move(request), deadline)).status());
    watch_.request_time = context_.runtime.GetTime();
    watch_.end_position.reset();
  }
  co_return Status();
}

bool Takeover::IsSealDue(LeaderHealth health, TimePoint refresh_start_time) {
  const LogView& view = loader_.GetCurrentView();
  const NodeTuning& tuning = context_.tuning;
  if (view.head.state() != pb::Head::OPEN) {
    return true;
  }
  // The time during which this node could not reach the store is no evidence against the leader.
  const TimePoint now = context_.runtime.GetTime();
  const bool was_store_slow = now - refresh_start_time > tuning.stall_grace / 4;
  if (health == LeaderHealth::kServing || (health == LeaderHealth::kStalled && was_store_slow)) {
    watch_.end_position.reset();
    return false;
  }
  if (watch_.end_position != view.end_position) {
    watch_.has_log_advanced = watch_.has_log_advanced || watch_.end_position.has_value();
    watch_.end_position = view.end_position;
    // The log may have reached this position near the end of a slow refresh. Only a log that has
    // not advanced since the takeover began gets part of the refresh counted as standing still.
    watch_.progress_time =
        watch_.has_log_advanced ? now : std::max(refresh_start_time, now - GetSealGrace() / 2);
  }
  if (health == LeaderHealth::kStalled) {
    return refresh_start_time >= watch_.progress_time + tuning.stall_grace;
  }
  return refresh_start_time >= watch_.progress_time + GetSealGrace() ||
         (watch_.request_time &&
          refresh_start_time >= *watch_.request_time + tuning.max_release_wait);
}

Duration Takeover::GetSealGrace() const {
  return (watch_.request_time ? context_.tuning.seal_grace : Duration()) +
         kGraceRoundTrips * context_.pool.control_writes.latency.median();
}

}  // namespace deed
