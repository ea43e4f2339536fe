#include "pool/upgrade_claim.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "pool/old_logs.h"
#include "pool/pool_periods.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kPollInterval = 500ms;
constexpr Duration kRenewalInterval = 1s;
constexpr Duration kClaimTimeout = 5s;

}  // namespace

Task<Result<bool>> HasUpgradeStarted(PoolAccess& pool, TimePoint deadline) {
  const Result<StoredRevision> state = co_await FindRevision(pool, kCollectorStateKey, deadline);
  if (state.code() == StatusCode::kCorrupt) {
    co_return false;
  }
  DEED_CO_RETURN_IF_ERROR(state.status());
  co_return !IsEarlierFormat(state->format_version, pool.guard->process_version());
}

Task<Status> AddRecordedPeriods(PoolAccess& pool, uint32_t member_shard_count,
                                pb::CollectorState& state, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const MemberMap members,
                           co_await ReadIntactMembers(pool, member_shard_count, deadline));
  for (const auto& [log, member] : members) {
    if (member.retention_ms() > 0) {  // A server of this format states 0.
      state.set_retention_ms(std::max(state.retention_ms(), member.retention_ms()));
    }
    if (member.has_undo_period_ms()) {
      state.set_undo_period_ms(std::max(state.undo_period_ms(), member.undo_period_ms()));
    }
  }
  InitialPeriods(CollectorOptions()).StoreAll(state);
  co_return Status();
}

Task<Result<bool>> UpgradeClaim::TryAcquire() {
  Result<StoredRevision> state = co_await FindRevision(pool_, kCollectorStateKey, GetDeadline());
  if (state.code() == StatusCode::kCorrupt || (state.ok() && !state->token)) {
    co_return true;  // The upgrade must precede the repair of this object.
  }
  DEED_CO_RETURN_IF_ERROR(state.status());
  const TimePoint now = pool_.runtime.GetTime();
  if (seen_revision_ != state->contents.revision()) {
    seen_revision_ = state->contents.revision();
    change_time_ = now;
  }
  if (!IsEarlierFormat(state->format_version, pool_.guard->process_version()) &&
      now < change_time_ + kClaimTimeout) {
    co_await Sleep(pool_.runtime, kPollInterval);
    co_return false;
  }
  // A separate write would compete with the renewals, and could follow an operator's change.
  if (pb::CollectorState value; !HasFeature(state->format_version, Feature::kPoolPeriods) &&
                                ParseMessage(state->contents.value(), value).ok()) {
    DEED_CO_RETURN_IF_ERROR(
        co_await AddRecordedPeriods(pool_, member_shard_count_, value, GetDeadline()));
    state->contents.set_value(value.SerializeAsString());
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const bool is_acquired,
      co_await TryRewriteRegister(pool_, kCollectorStateKey, *state, GetDeadline()));
  if (is_acquired) {
    renewals_.Spawn(RunRenewals());
  }
  co_return is_acquired;
}

Task<> UpgradeClaim::RunRenewals() {
  while (true) {
    co_await Sleep(pool_.runtime, kRenewalInterval);
    const Result<StoredRevision> state =
        co_await FindRevision(pool_, kCollectorStateKey, GetDeadline());
    if (state.ok() && state->token) {
      std::ignore = co_await TryRewriteRegister(pool_, kCollectorStateKey, *state, GetDeadline());
    }
  }
}

}  // namespace deed
