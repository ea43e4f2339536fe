#include "gc/state_register.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "format/keys.h"

namespace deed {
namespace {

constexpr size_t kMaxMessageBytes = 400;

}  // namespace

StateRegister::StateRegister(PoolAccess& pool)
    : pool_(pool), actor_id_(pool.CreateUniqueId()), last_write_time_(pool.runtime.GetTime()) {}

Task<Status> StateRegister::Read(TimePoint deadline) {
  const TimePoint request_time = pool_.runtime.GetTime();
  DEED_CO_ASSIGN_OR_RETURN(
      Revision<pb::CollectorState> revision,
      co_await ReadRegister<pb::CollectorState>(pool_, kCollectorStateKey, deadline));
  Observe(std::move(revision), request_time);
  co_return Status();
}

Task<Status> StateRegister::ReadIfOlder(Duration max_age, TimePoint deadline) {
  if (observation_time_ && pool_.runtime.GetTime() - *observation_time_ <= max_age) {
    co_return Status();
  }
  co_return co_await Read(deadline);
}

Task<Result<bool>> StateRegister::Update(Edit edit, TimePoint deadline) {
  const TimePoint request_time = pool_.runtime.GetTime();
  const auto stamp_and_edit = [&](pb::CollectorState& state) {
    UpdateAnchor(state);
    state.set_clock_ms(GetClockMs(state));
    state.set_writer_actor_id(actor_id_);
    state.set_write_count(state.write_count() + 1);
    state.set_deleted_round(std::max(state.deleted_round(), deleted_round_));
    if (state.claim_actor_id() == actor_id_) {
      state.set_claim_renewal_count(state.claim_renewal_count() + 1);
    }
    return edit(state);
  };
  std::optional<Revision<pb::CollectorState>> base;
  if (observation_time_) {
    base = revision_;
  }
  while (true) {
    const bool is_base_cached = base.has_value();
    DEED_CO_ASSIGN_OR_RETURN(
        Revision<pb::CollectorState> revision,
        co_await UpdateRegister<pb::CollectorState>(pool_, kCollectorStateKey, stamp_and_edit,
                                                    deadline, std::exchange(base, std::nullopt)));
    const bool is_written = revision.is_own_write;
    if (is_written) {
      last_write_time_ = std::max(last_write_time_, request_time);
    }
    if (is_written || !is_base_cached) {
      Observe(std::move(revision), request_time);
      co_return is_written;
    }
  }
}

void StateRegister::UpdateAnchor(const pb::CollectorState& state) {
  if (!anchor_ ||
      (state.writer_actor_id() != actor_id_ && state.write_count() > anchor_->write_count)) {
    anchor_ = {state.write_count(), state.clock_ms(), pool_.runtime.GetTime()};
  }
}

uint64_t StateRegister::GetClockMs(const pb::CollectorState& state) const {
  // The anchor of a later revision says nothing about the time since `state` was written.
  if (!anchor_ || anchor_->write_count > state.write_count()) {
    return state.clock_ms();
  }
  return std::max(state.clock_ms(),
                  anchor_->clock_ms + ToMilliseconds(pool_.runtime.GetTime() - anchor_->time));
}

void StateRegister::Observe(Revision<pb::CollectorState> revision, TimePoint request_time) {
  UpdateAnchor(revision.value);
  observation_time_ = std::max(observation_time_.value_or(request_time), request_time);
  if (revision.stored.contents.revision() >= revision_.stored.contents.revision()) {
    revision_ = std::move(revision);
  }
}

Status CheckRunnable(const pb::CollectorState& state, uint64_t clock_ms) {
  if (!state.stop_reason().empty()) {
    return MakeError(StatusCode::kCorrupt,
                     "the collector is stopped until `deed repair` succeeds: {}",
                     state.stop_reason());
  }
  if (state.is_paused()) {
    return MakeError(StatusCode::kUnavailable, "the collector is paused");
  }
  if (clock_ms < state.suspended_until_clock_ms()) {
    return MakeError(StatusCode::kUnavailable, "the collector is suspended for {} ms more",
                     state.suspended_until_clock_ms() - clock_ms);
  }
  return {};
}

// A protobuf string must be UTF-8, and a store's error message may hold any bytes.
std::string ShortenMessage(std::string_view text) {
  std::string message(text.substr(0, kMaxMessageBytes));
  std::ranges::replace_if(message, [](char byte) { return byte < ' ' || byte > '~'; }, '?');
  return message;
}

}  // namespace deed
