#include "gc/pool_periods.h"

namespace deed {

bool RaisePoolPeriods(const ServerPeriods& periods, pb::CollectorState& state) {
  bool is_changed = false;
  if (const auto period_ms = periods.retention_ms;
      period_ms && *period_ms >= state.retention_ms()) {
    is_changed = !state.has_retention_ms() || *period_ms > state.retention_ms() ||
                 state.has_retention_lapse_clock_ms();
    state.set_retention_ms(*period_ms);
    state.clear_retention_lapse_clock_ms();
  }
  if (const auto period_ms = periods.undo_period_ms;
      period_ms && *period_ms >= state.undo_period_ms()) {
    is_changed = is_changed || !state.has_undo_period_ms() || *period_ms > state.undo_period_ms() ||
                 state.has_undo_period_lapse_clock_ms();
    state.set_undo_period_ms(*period_ms);
    state.clear_undo_period_lapse_clock_ms();
  }
  return is_changed;
}

void UpdatePoolPeriods(const ServerPeriods& periods, pb::CollectorState& state) {
  RaisePoolPeriods(periods, state);
  const uint64_t delay_ms = state.retention_ms();
  if (periods.retention_ms && *periods.retention_ms < state.retention_ms()) {
    if (!state.has_retention_lapse_clock_ms()) {
      state.set_retention_lapse_clock_ms(state.clock_ms());
    } else if (state.clock_ms() >= state.retention_lapse_clock_ms() + delay_ms) {
      state.set_retention_ms(*periods.retention_ms);
      state.clear_retention_lapse_clock_ms();
    }
  }
  if (periods.undo_period_ms && *periods.undo_period_ms < state.undo_period_ms()) {
    if (!state.has_undo_period_lapse_clock_ms()) {
      state.set_undo_period_lapse_clock_ms(state.clock_ms());
    } else if (state.clock_ms() >= state.undo_period_lapse_clock_ms() + delay_ms) {
      state.set_undo_period_ms(*periods.undo_period_ms);
      state.clear_undo_period_lapse_clock_ms();
    }
  }
}

}  // namespace deed
