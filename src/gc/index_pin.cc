#include "gc/index_pin.h"

#include <algorithm>

#include "gc/index_correction.h"

namespace deed {
namespace {

// Every node polls `gc/state`, so it must stay small.
constexpr int kMaxPinCount = 64;

template <typename Predicate>
void RemovePins(pb::CollectorState& state, Predicate predicate) {
  auto& pins = *state.mutable_pins();
  pins.erase(std::remove_if(pins.begin(), pins.end(), predicate), pins.end());
}

}  // namespace

Task<Result<pb::CollectorState>> IndexPin::Acquire(Duration duration, TimePoint deadline) {
  pb::CollectorState pinned;
  const auto add = [&](pb::CollectorState& state) {
    RemovePins(state, [&](const pb::IndexPin& pin) { return pin.id() == state_.actor_id(); });
    if (state.pins_size() >= kMaxPinCount) {
      state.mutable_pins()->DeleteSubrange(0, 1);
    }
    pb::IndexPin& pin = *state.add_pins();
    pin.set_id(state_.actor_id());
    *pin.mutable_index() = state.index();
    pin.set_round(state.committed_round());
    pin.set_until_clock_ms(state.clock_ms() + ToMilliseconds(duration));
    pin.set_is_for_rebuild(is_for_rebuild_);
    pinned = state;
    return true;
  };
  DEED_CO_RETURN_IF_ERROR((co_await state_.Update(add, deadline)).status());
  co_return pinned;
}

Task<Result<std::optional<pb::CollectorObject>>> IndexPin::TakeOver(Duration duration,
                                                                    TimePoint deadline) {
  std::optional<pb::CollectorObject> checkpoint;
  const auto take_over = [&](pb::CollectorState& state) {
    auto& pins = *state.mutable_pins();
    // The own pin is that of an earlier write whose outcome was unknown.
    auto pin = std::ranges::find(pins.rbegin(), pins.rend(), state_.actor_id(), &pb::IndexPin::id);
    if (pin == pins.rend()) {
      pin = std::find_if(pins.rbegin(), pins.rend(), [&](const pb::IndexPin& other) {
        return other.has_checkpoint() && other.is_for_rebuild() == is_for_rebuild_;
      });
    }
    checkpoint.reset();
    if (pin != pins.rend()) {
      pin->set_id(state_.actor_id());
      pin->set_until_clock_ms(state.clock_ms() + ToMilliseconds(duration));
      checkpoint = pin->checkpoint();
    }
    return checkpoint.has_value();
  };
  DEED_CO_RETURN_IF_ERROR((co_await state_.Update(take_over, deadline)).status());
  co_return checkpoint;
}

Task<Result<bool>> IndexPin::Renew(Duration duration, std::optional<pb::CollectorObject> checkpoint,
                                   TimePoint deadline) {
  const auto renew = [&](pb::CollectorState& state) {
    auto& pins = *state.mutable_pins();
    const auto pin = std::ranges::find(pins, state_.actor_id(), &pb::IndexPin::id);
    if (pin == pins.end()) {
      return false;
    }
    pin->set_until_clock_ms(state.clock_ms() + ToMilliseconds(duration));
    pin->clear_checkpoint();
    if (checkpoint) {
      *pin->mutable_checkpoint() = *checkpoint;
    }
    RemoveExpiredPins(state);
    return true;
  };
  co_return co_await state_.Update(renew, deadline);
}

Task<Result<bool>> IndexPin::SubmitCorrection(pb::CollectorObject correction,
                                              pb::CollectorState pinned, TimePoint deadline) {
  const auto submit = [&](pb::CollectorState& state) {
    return std::ranges::count(state.pins(), state_.actor_id(), &pb::IndexPin::id) > 0 &&
           AddCorrection(correction, pinned, state);
  };
  DEED_CO_ASSIGN_OR_RETURN(const bool is_written, co_await state_.Update(submit, deadline));
  co_return is_written || IsSameObject(state_.value().last_correction(), correction);
}

void RemoveExpiredPins(pb::CollectorState& state) {
  RemovePins(state,
             [&](const pb::IndexPin& pin) { return pin.until_clock_ms() <= state.clock_ms(); });
}

bool IsPinned(const pb::CollectorObject& object, const pb::CollectorState& state) {
  return std::ranges::any_of(
             state.pins(),
             [&](const pb::IndexPin& pin) { return object.round() <= pin.round() + 1; }) ||
         std::ranges::any_of(state.corrections(), [&](const pb::CollectorObject& correction) {
           return object.round() == correction.round();
         });
}

Task<Result<IndexRootPointer>> ReadPinnedRoot(PoolAccess& pool, const pb::CollectorState& state,
                                              TimePoint deadline) {
  if (state.pins().empty()) {
    co_return IndexRootPointer();
  }
  const Result<IndexRootPointer> root =
      co_await ReadIndexRoot(pool, state.pins(0).index(), deadline);
  co_return root.code() == StatusCode::kCorrupt
      ? IndexRootPointer(std::make_shared<pb::IndexRoot>())
      : root;
}

}  // namespace deed
