// Step 2 of a round: waits until each log is past the announcement or sealed.
#pragma once

#include <vector>

#include "format/control.pb.h"
#include "gc/actor_context.h"

namespace deed {

struct LogStatus {
  LogId log() const { return {member.log_id()}; }

  pb::Member member;                       // Only `log_id` is set for an unregistered log.
  const pb::LogCut* parent_cut = nullptr;  // Null for a log that the parent index does not include.
  pb::Head head = {};
};

// Returns the registered logs and those of the parent's cut, sorted by id and without heads. The
// caller must have seen the announcement (S20).
Task<Result<std::vector<LogStatus>>> ListLogs(ActorContext& actor, const pb::IndexRoot& parent,
                                              TimePoint deadline);

// Sets the head of each log to one that is not open or has a `min_epoch` of at least `round`, and
// seals the logs whose writers are gone. Skips those that the parent's cut has as sealed. Fails
// with kUnavailable if `gc/state` stops naming `parent_name` or forbids the commit.
Task<Status> WaitForCut(ActorContext& actor, Epoch round, pb::CollectorObject parent_name,
                        std::vector<LogStatus>& logs, TimePoint deadline);

}  // namespace deed
