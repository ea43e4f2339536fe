#include "gc/collector.h"

#include <algorithm>
#include <utility>

#include "gc/actor_context.h"
#include "gc/deletion.h"
#include "gc/round.h"
#include "runtime/combinators.h"
#include "store/counting_store.h"

namespace deed {
namespace {

// Exceeds the time of the largest round, whose size is bounded.
constexpr Duration kRoundTimeout = 30min;
constexpr Duration kStateTimeout = 10s;
constexpr Duration kMinRenewalInterval = 1s;
// While rounds have work, a failed actor is replaced within a round. Nodes poll the state this
// often.
constexpr Duration kMaxBusyRenewalInterval = 5s;
// A claim is renewed, and expires, after these multiples of the renewal interval.
constexpr double kRenewalFactor = 1.5;
constexpr double kClaimTimeoutFactor = 2.25;
constexpr int kMaxPreviewCount = 3;
// The actor works for all nodes, so one node's share of a throttled store would not suffice.
constexpr double kRequestCost = 1.0 / 32;

}  // namespace

class Collector::Actor {
 public:
  Actor(PoolAccess& pool, CollectorHost& host, uint32_t member_shard_count,
        const CollectorOptions& options, const CollectorTuning& tuning)
      : runtime_(pool.runtime),
        store_(runtime_, pool.store),
        pool_(pool.CreateBackgroundAccess(store_, kRequestCost)),
        context_{pool_, host, member_shard_count, options, tuning},
        state_(context_.state),
        renewal_interval_(std::max<Duration>(options.interval, kMinRenewalInterval)),
        background_(runtime_) {}

  void Start() { background_.Spawn(RunInBackground()); }

  Task<Result<CollectorRunReport>> RunOnce(CollectorRunOptions options, TimePoint deadline) {
    CollectorRunReport report;
    context_.min_sweep_round = options.min_sweep_round;
    if (options.max_round_count == 0) {  // No round reads the markers of other actors.
      DEED_CO_RETURN_IF_ERROR(co_await state_.Read(deadline));
    }
    for (int index = 0; index < options.max_round_count; ++index) {
      DEED_CO_ASSIGN_OR_RETURN(const RoundOutcome outcome, co_await RunRound(context_, deadline));
      report.authored_round_count += outcome.is_author ? 1 : 0;
      report.contested_marker_count += outcome.has_lost_marker ? 1 : 0;
      co_await context_.adoptions.Join(0, deadline);
      if (outcome.is_idle && context_.root->candidates().empty()) {
        break;
      }
    }
    DEED_CO_ASSIGN_OR_RETURN(const GarbageTotals deleted, co_await DeleteOnce(options, deadline));
    report.deleted_object_count = deleted.object_count;
    report.deleted_bytes = deleted.byte_count;
    DEED_CO_ASSIGN_OR_RETURN(const CommittedIndex index,
                             co_await ReadCommittedIndex(pool_, deadline));
    co_return CompleteReport(report, index.state,
                             SumGarbage(*index.root, index.state.deleted_round()));
  }

  // Another actor may delete the inputs of a preview, so a failed one is repeated.
  Task<Result<CollectorRunReport>> Preview(TimePoint deadline) {
    Result<GarbageTotals> garbage = co_await PreviewRound(context_, deadline);
    for (int count = 1; count < kMaxPreviewCount && garbage.code() == StatusCode::kCorrupt;
         ++count) {
      garbage = co_await PreviewRound(context_, deadline);
    }
    DEED_CO_RETURN_IF_ERROR(garbage.status());
    co_return CompleteReport({}, state_.value(), *garbage);
  }

 private:
  static CollectorRunReport CompleteReport(CollectorRunReport report,
                                           const pb::CollectorState& state, GarbageTotals garbage) {
    report.round = state.committed_round();
    report.reclaimable_object_count = garbage.object_count;
    report.reclaimable_bytes = garbage.byte_count;
    return report;
  }

  Task<Result<GarbageTotals>> DeleteOnce(const CollectorRunOptions& options, TimePoint deadline) {
    const TimePoint now = runtime_.GetTime();
    const TimePoint last_wait_time = now + std::min(deadline - now, options.max_retention_wait);
    GarbageTotals deleted;
    while (true) {
      const pb::CollectorObject index = state_.value().index();
      const Result<std::optional<Duration>> delay =
          co_await DeleteDueObjects(context_, options.retention_override, deleted, deadline);
      // The write records the finished markers and the time that has passed.
      DEED_CO_RETURN_IF_ERROR(co_await WriteState(deadline));
      if (delay.code() == StatusCode::kCorrupt && !IsSameObject(state_.value().index(), index)) {
        continue;  // Later rounds deleted the root.
      }
      DEED_CO_RETURN_IF_ERROR(delay.status());
      const std::optional<Duration>& remaining = *delay;
      if (!remaining || state_.GetDeletedRound() >= options.last_deleted_round ||
          runtime_.GetTime() + *remaining >= last_wait_time) {
        co_return deleted;
      }
      co_await Sleep(runtime_, *remaining);
    }
  }

  Task<Status> WriteState(TimePoint deadline) {
    co_return (co_await state_.Update([](pb::CollectorState&) { return true; }, deadline)).status();
  }

  TimePoint GetStateDeadline() { return runtime_.GetTime() + kStateTimeout; }
  Duration ScaleInterval(double factor) const {
    return std::chrono::duration_cast<Duration>(
        factor *
        (is_busy_ ? std::min(renewal_interval_, kMaxBusyRenewalInterval) : renewal_interval_));
  }
  bool HasClaim() const { return state_.value().claim_actor_id() == state_.actor_id(); }

  Task<> RunInBackground() {
    // A node that restarts more often than this delay must still be able to replace the actor.
    if (const pb::CollectorState* polled = context_.host.GetPolledState();
        polled == nullptr || polled->claim_actor_id() == 0) {
      co_await Sleep(runtime_, runtime_.AddJitter(context_.options.interval));
    }
    while (true) {
      co_await AcquireClaim();
      runtime_.Count<"gc.claims">();
      TaskScope work(runtime_);
      work.Spawn(RunRounds());
      work.Spawn(RunDeletions());
      co_await RenewClaim();
    }
  }

  // Returns once this actor has taken a claim that was free, or was not renewed in time.
  Task<> AcquireClaim() {
    uint64_t renewal_count = 0;
    TimePoint renewal_time = runtime_.GetTime();
    Duration timeout{};
    is_busy_ = true;
    const auto is_expired = [&](const pb::CollectorState& state) {
      if (std::exchange(renewal_count, state.claim_renewal_count()) !=
          state.claim_renewal_count()) {
        renewal_time = runtime_.GetTime();
      }
      timeout = std::chrono::milliseconds(state.claim_timeout_ms());
      return runtime_.GetTime() >= renewal_time + timeout;
    };
    const auto claim = [&](pb::CollectorState& state) {
      if (!is_expired(state) || context_.host.IsDegraded()) {
        return false;
      }
      state.set_claim_actor_id(state_.actor_id());
      state.set_claim_renewal_count(renewal_count + 1);
      state.set_claim_timeout_ms(ToMilliseconds(ScaleInterval(kClaimTimeoutFactor)));
      return true;
    };
    while (true) {
      // The node's polls show the renewals at no cost, and keep the pool clock from losing time.
      if (const pb::CollectorState* polled = context_.host.GetPolledState();
          polled != nullptr && polled->claim_renewal_count() > renewal_count) {
        state_.UpdateAnchor(*polled);
        is_expired(*polled);
      }
      if (runtime_.GetTime() >= renewal_time + timeout && !context_.host.IsDegraded()) {
        if (!(co_await state_.Read(GetStateDeadline())).ok() ||
            !(co_await state_.Update(claim, GetStateDeadline())).ok()) {
          renewal_time = runtime_.GetTime();  // An outage of the store stops renewals too.
        } else if (HasClaim() && !context_.host.IsDegraded()) {
          co_return;
        }
      }
      co_await Sleep(runtime_, runtime_.AddJitter(kMinRenewalInterval));
    }
  }

  // Returns when another actor has the claim, or the node is degraded. Every write of the claimant
  // renews it.
  Task<> RenewClaim() {
    const auto renew = [this](pb::CollectorState& state) {
      state.set_claim_timeout_ms(ToMilliseconds(ScaleInterval(kClaimTimeoutFactor)));
      return state.claim_actor_id() == state_.actor_id();
    };
    while (HasClaim() && !context_.host.IsDegraded()) {
      // The stored timeout is shorter or longer than the current one until the next renewal.
      const auto period =
          std::min(ScaleInterval(kRenewalFactor),
                   std::chrono::duration_cast<Duration>(
                       kRenewalFactor / kClaimTimeoutFactor *
                       static_cast<double>(state_.value().claim_timeout_ms()) * 1ms));
      const TimePoint due_time = state_.last_write_time() + period;
      if (runtime_.GetTime() < due_time) {
        co_await SleepUntil(std::min(due_time, runtime_.GetTime() + kMinRenewalInterval));
      } else if (!(co_await state_.Update(renew, GetStateDeadline())).ok()) {
        co_await Sleep(runtime_, period);
      }
    }
  }

  Task<> RunRounds() {
    int interval_factor = 1;
    while (HasClaim()) {
      const TimePoint start_time = runtime_.GetTime();
      const Result<RoundOutcome> outcome = co_await RunRound(context_, start_time + kRoundTimeout);
      round_ended_.NotifyAll();
      is_busy_ = outcome.ok() ? !outcome->is_idle
                              : CheckRunnable(state_.value(), state_.GetClockMs()).ok();
      interval_factor =
          outcome.ok() && outcome->is_idle
              ? std::min(2 * interval_factor, context_.tuning.max_idle_interval_factor)
              : 1;
      if (outcome.ok() && outcome->is_idle) {  // Otherwise an empty pool would never drain.
        context_.host.DiscardProbeKey();
      }
      if (!outcome.ok()) {
        co_await Sleep(runtime_, renewal_interval_);
      } else if (!outcome->is_behind) {
        co_await SleepUntil(start_time + interval_factor * context_.options.interval);
      }
    }
  }

  Task<> RunDeletions() {
    GarbageTotals deleted;
    while (true) {
      const Epoch round = state_.value().committed_round();
      const Result<std::optional<Duration>> delay = co_await DeleteDueObjects(
          context_, std::nullopt, deleted, runtime_.GetTime() + kRoundTimeout);
      if (!delay.ok() && !IsTransient(delay.code()) && delay.code() != StatusCode::kCorrupt) {
        std::ignore = co_await context_.RecordError(delay.status(), GetStateDeadline());
      }
      const Duration wait = delay.ok() ? delay->value_or(renewal_interval_) : renewal_interval_;
      co_await round_ended_.WaitUntil([&] { return state_.value().committed_round() != round; },
                                      runtime_.GetTime() + std::min(wait, renewal_interval_));
    }
  }

  Runtime& runtime_;
  CountingStore<"gc.store_requests"> store_;
  PoolAccess pool_;
  ActorContext context_;
  StateRegister& state_;
  const Duration renewal_interval_;
  bool is_busy_ = true;  // The latest round had work.
  Condition round_ended_;
  TaskScope background_;
};

Collector::Collector(PoolAccess& pool, CollectorHost& host, uint32_t member_shard_count,
                     const CollectorOptions& options, const CollectorTuning& tuning)
    : actor_(std::make_unique<Actor>(pool, host, member_shard_count, options, tuning)) {}

Collector::~Collector() = default;

void Collector::Start() { actor_->Start(); }

Task<Result<CollectorRunReport>> Collector::RunOnce(CollectorRunOptions options,
                                                    TimePoint deadline) {
  return options.is_dry_run ? actor_->Preview(deadline) : actor_->RunOnce(options, deadline);
}

}  // namespace deed
