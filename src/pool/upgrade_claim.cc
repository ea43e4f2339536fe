#include "pool/upgrade_claim.h"

#include <tuple>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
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

Task<Result<bool>> UpgradeClaim::TryAcquire() {
  const Result<StoredRevision> state =
      co_await FindRevision(pool_, kCollectorStateKey, GetDeadline());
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
