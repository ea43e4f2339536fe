#pragma once

#include <set>

#include "gc/actor_context.h"
#include "gc/condemnation.h"

namespace deed {

// Returns those `logs` whose heads are readable and retired.
Task<Result<RetiredLogs>> FindRetiredLogs(ActorContext& actor, const std::set<LogId>& logs,
                                          TimePoint deadline);

}  // namespace deed
