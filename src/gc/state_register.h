#pragma once

#include <cstdint>
#include <functional>
#include <optional>

#include "attempt/register.h"
#include "format/collector.pb.h"

namespace deed {

// One actor's access to `gc/state`, and its reading of the pool clock.
//
// The pool clock measures retention without any wall clock. An actor adds to it only the monotonic
// time that has passed since it first saw the newest revision of another actor. These intervals
// never overlap, so the difference of two stored readings is at most the real time between them.
class StateRegister {
 public:
  using Edit = std::function<bool(pb::CollectorState&)>;

  explicit StateRegister(PoolAccess& pool);

  Task<Status> Read(TimePoint deadline);

  // Reads the state unless a request that was sent within `max_age` has shown it.
  Task<Status> ReadIfOlder(Duration max_age, TimePoint deadline);

  // Applies `edit` as UpdateRegister does, to a state whose clock is already advanced. Returns
  // false if `edit` declined a state that was read during this call.
  Task<Result<bool>> Update(Edit edit, TimePoint deadline);

  // The next update records that the markers up to `round` are finished.
  void SetDeletedRound(Epoch round) { deleted_round_ = round; }
  Epoch GetDeletedRound() const { return std::max(deleted_round_, value().deleted_round()); }

  // Lets the pool clock count from now if `state`, a stored revision, is new.
  void UpdateAnchor(const pb::CollectorState& state);

  // Returns a lower bound on the pool clock.
  uint64_t GetClockMs() const { return GetClockMs(value()); }

  // The newest state seen. The reference is valid until the next suspension.
  const pb::CollectorState& value() const { return revision_.value; }
  uint64_t actor_id() const { return actor_id_; }
  TimePoint last_write_time() const { return last_write_time_; }

 private:
  struct Anchor {
    uint64_t write_count = 0;
    uint64_t clock_ms = 0;
    TimePoint time;
  };

  uint64_t GetClockMs(const pb::CollectorState& state) const;
  void Observe(Revision<pb::CollectorState> revision, TimePoint request_time);

  PoolAccess& pool_;
  const uint64_t actor_id_;
  Revision<pb::CollectorState> revision_;
  std::optional<TimePoint> observation_time_;
  TimePoint last_write_time_;
  std::optional<Anchor> anchor_;
  Epoch deleted_round_ = 0;
};

// Fails with the reason if `state` allows no commit and no deletion at `clock_ms`.
Status CheckRunnable(const pb::CollectorState& state, uint64_t clock_ms);

// Returns `text` shortened to the size that `gc/state` allows for a message.
std::string ShortenMessage(std::string_view text);

inline uint64_t ToMilliseconds(Duration duration) {
  return std::chrono::duration_cast<std::chrono::milliseconds>(duration).count();
}

}  // namespace deed
