// The only code that sends writes to the store.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "attempt/attempt.h"
#include "attempt/pool_access.h"
#include "runtime/task.h"

namespace deed {

// Sends `attempt`, and settles any ambiguity with hedged read-backs and retransmissions. Returns
// Unresolved at the deadline, after an error that a retry does not cure, or when the register's
// history no longer covers the attempt.
Task<AttemptOutcome> ResolveAttempt(PoolAccess& pool, Attempt attempt, RequestContext context);

// Resolves a new create-if-absent attempt.
Task<AttemptOutcome> CreateObject(PoolAccess& pool, std::string key, ObjectBody body,
                                  TimePoint deadline,
                                  TrafficClass traffic_class = TrafficClass::kControl);

// The same for an object whose author does not matter. Returns OK once `key` exists.
Task<Status> EnsureObject(PoolAccess& pool, std::string key, ObjectBody body, TimePoint deadline);

// The backoff spreads these tries over about 6 s. That outlasts a rotation of credentials, and the
// takeover from a leader whose writes alone are rejected.
inline constexpr int kMaxUnreportedRejectionCount = 6;

// Gets the permanent error of a try, and the time at which that try began.
using RejectionObserver = std::function<void(const Status& error, TimePoint start_time)>;

// Resolves `attempt` however long that takes. For the writer of a log, which cannot continue before
// it knows. Returns Unresolved only once the process is stopped (S27), or if the store keeps
// rejecting the body as StoreErrorKind::kBodyTooLarge. Neither proves that no copy is stored (S2).
// Once permanent errors have lasted for several seconds, `observer` gets each further one.
Task<AttemptOutcome> ResolveAttemptToEnd(PoolAccess& pool, Attempt attempt,
                                         std::optional<Priority> priority = std::nullopt,
                                         std::optional<Permit> permit = std::nullopt,
                                         RejectionObserver observer = nullptr);

// Transmits `attempt` once and returns the store's reply, which proves no conflict. For ProbeStore.
Task<Result<VersionToken>> TransmitAttempt(PoolAccess& pool, const Attempt& attempt,
                                           RequestContext context);

}  // namespace deed
