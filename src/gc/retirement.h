// Retirement of sealed logs (S11, S20).
#pragma once

#include <vector>

#include "gc/actor_context.h"
#include "gc/entry_sorter.h"
#include "log/log_tail.h"

namespace deed {

Task<Result<pb::LogCut::Sealed>> DescribeSealedLog(PoolAccess& pool, LogId log, const LogView& view,
                                                   TimePoint deadline);

// Removes from `sealed` the terms that their bindings no longer list. It checks a bounded number.
Task<Status> DropUnlistedTerms(ActorContext& actor, LogId log, pb::LogCut::Sealed& sealed,
                               TimePoint deadline);

// Asks the host, in the background, to adopt the namespaces that keep the sealed logs of `cut`.
void StartAdoptions(ActorContext& actor, const std::vector<pb::LogCut>& cut);

// Overwrites the fenced head of a log that no binding needs as retired. It may be repeated.
// It first preserves the segments that exist only as copies (S29).
Task<Result<pb::Head>> RetireHead(PoolAccess& pool, LogId log, const pb::LogCut::Sealed& sealed,
                                  TimePoint deadline);

// RetireHead for an actor. Requires that a committed cut has the log as sealed, and that no
// binding lists its terms. It may be repeated.
Task<Status> RetireLog(ActorContext& actor, const pb::LogCut& cut, TimePoint deadline);

// Releases the references that kept the log readable, and enters the objects that its writer may
// have created after the seal. They take effect with the commit that drops the log from the cut,
// and so exactly once.
void AppendRetirementChanges(const pb::LogCut& cut, EntrySorter& changes);

}  // namespace deed
