// Step 4 of a round: the only code that deletes collected objects (S21, S22).
#pragma once

#include <optional>

#include "gc/actor_context.h"

namespace deed {

// Deletes the objects of the markers that `gc/state` names and whose retention period has ended,
// and adds them to `deleted`. Returns the time until the next marker is due, if there is one.
Task<Result<std::optional<Duration>>> DeleteDueObjects(ActorContext& actor,
                                                       std::optional<Duration> retention_override,
                                                       GarbageTotals& deleted, TimePoint deadline);

}  // namespace deed
