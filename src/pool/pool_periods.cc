#include "pool/pool_periods.h"

#include <string_view>

#include "base/errors.h"
#include "base/logging.h"

namespace deed {
namespace {

using Period = InitialPeriods::Period;
using State = pb::CollectorState;

constexpr uint64_t kDefaultRetentionMs = CollectorOptions().retention.count();
constexpr uint64_t kDefaultUndoPeriodMs = CollectorOptions().undo_period.count();

Period CreatePeriod(uint64_t duration_ms, uint64_t default_ms) {
  return {duration_ms, duration_ms == default_ms ? State::DEFAULT : State::CONFIGURATION};
}

std::optional<Period> FindRetention(const State& state) {
  return state.has_retention_ms()
             ? std::optional(Period{state.retention_ms(), state.retention_origin()})
             : std::nullopt;
}

std::optional<Period> FindUndoPeriod(const State& state) {
  return state.has_undo_period_ms()
             ? std::optional(Period{state.undo_period_ms(), state.undo_period_origin()})
             : std::nullopt;
}

void SetRetention(Period period, State& state) {
  if (period.duration_ms < GetRetentionMs(state)) {  // S251
    state.set_earlier_retention_ms(GetMaxRetentionMs(state));
    state.set_earlier_retention_round(state.announced_round());
  }
  state.set_retention_ms(period.duration_ms);
  state.set_retention_origin(period.origin);
}

void SetUndoPeriod(Period period, State& state) {
  state.set_undo_period_ms(period.duration_ms);
  state.set_undo_period_origin(period.origin);
}

bool MayInitialize(Period initial, std::optional<Period> stored) {
  return !stored || (stored->origin == State::DEFAULT && initial.duration_ms > stored->duration_ms);
}

Status CheckPeriod(std::string_view name, Period configured, Period stored) {
  if (configured.origin == State::DEFAULT || configured.duration_ms == stored.duration_ms) {
    return {};
  }
  const std::string message = fmt::format(
      "this process has the {0} {1} s, but the pool's is {2} s; remove the option, or run "
      "`deed settings set --{0} {1}`",
      name, static_cast<double>(configured.duration_ms) / 1000,
      static_cast<double>(stored.duration_ms) / 1000);
  if (configured.duration_ms > stored.duration_ms && stored.origin != State::COMMAND) {
    return {StatusCode::kMisconfigured, message};
  }
  GetLogger().warn("{}", message);
  return {};
}

}  // namespace

uint64_t GetRetentionMs(const State& state) {
  return state.has_retention_ms() ? state.retention_ms() : kDefaultRetentionMs;
}

uint64_t GetUndoPeriodMs(const State& state) {
  return state.has_undo_period_ms() ? state.undo_period_ms() : kDefaultUndoPeriodMs;
}

uint64_t GetRetentionOfRoundMs(const State& state, Epoch round) {
  return std::max(GetRetentionMs(state),
                  round <= state.earlier_retention_round() ? state.earlier_retention_ms() : 0);
}

InitialPeriods::InitialPeriods(const CollectorOptions& options)
    : retention_(CreatePeriod(options.retention.count(), kDefaultRetentionMs)),
      undo_period_(CreatePeriod(options.undo_period.count(), kDefaultUndoPeriodMs)) {}

bool InitialPeriods::IsAnyConfigured() const {
  return retention_.origin != State::DEFAULT || undo_period_.origin != State::DEFAULT;
}

bool InitialPeriods::StoreAll(State& state) const {
  const bool sets_retention = MayInitialize(retention_, FindRetention(state));
  const bool sets_undo_period = MayInitialize(undo_period_, FindUndoPeriod(state));
  if (sets_retention) {
    SetRetention(retention_, state);
  }
  if (sets_undo_period) {
    SetUndoPeriod(undo_period_, state);
  }
  return sets_retention || sets_undo_period;
}

void InitialPeriods::StoreConfigured(State& state) const {
  DEED_CHECK(!state.has_retention_ms() && !state.has_undo_period_ms());
  if (retention_.origin != State::DEFAULT) {
    SetRetention(retention_, state);
  }
  if (undo_period_.origin != State::DEFAULT) {
    SetUndoPeriod(undo_period_, state);
  }
}

void InitialPeriods::Remember(const State& state) {
  retention_ = FindRetention(state).value_or(retention_);
  undo_period_ = FindUndoPeriod(state).value_or(undo_period_);
}

Status InitialPeriods::CheckConfiguration(const State& state) const {
  DEED_RETURN_IF_ERROR(
      CheckPeriod("gc-retention", retention_, {GetRetentionMs(state), state.retention_origin()}));
  return CheckPeriod("gc-undo-period", undo_period_,
                     {GetUndoPeriodMs(state), state.undo_period_origin()});
}

void ChangePeriods(std::optional<uint64_t> retention_ms, std::optional<uint64_t> undo_period_ms,
                   State& state) {
  if (retention_ms) {
    SetRetention({*retention_ms, State::COMMAND}, state);
  }
  if (undo_period_ms) {
    SetUndoPeriod({*undo_period_ms, State::COMMAND}, state);
  }
}

}  // namespace deed
