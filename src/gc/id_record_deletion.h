#pragma once

#include "gc/actor_context.h"

namespace deed {

// Deletes the id records whose ids are older than `retention` by both clocks (S215).
Task<Status> DeleteExpiredIdRecords(ActorContext& actor, Duration retention, TimePoint deadline);

}  // namespace deed
