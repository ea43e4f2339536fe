#pragma once

#include <string>
#include <utility>
#include <vector>

#include "deed/changes.h"
#include "feed/history_reader.h"
#include "routing/views/revision_finder.h"
#include "runtime/memory_budget.h"

namespace deed {

// Reads the retained transactions of a namespace, for an audit. Unlike the feed, the result is no
// sequence of states: it starts at no common instant of the shards, each share of a transaction is
// an entry, and deleted segments leave gaps before the retention period. See
// journal/attribution.md.
class AuditLogReader {
 public:
  AuditLogReader(Runtime& runtime, std::string pool_id, const FeedTuning& tuning,
                 RevisionFinder& revisions, HistoryReader& history)
      : runtime_(runtime),
        pool_id_(std::move(pool_id)),
        tuning_(tuning),
        revisions_(revisions),
        history_(history) {}

  // See ChangeRequest::reads_log, and ChangeReader::ReadChanges for `memory`.
  Task<Result<ChangePage>> ReadLog(ChangeRequest request, TimePoint deadline,
                                   MemoryReservation* memory);

 private:
  // Returns the next events of all shards, by time, and advances `token` past them.
  Task<Result<std::vector<pb::FeedEvent>>> ReadNextEvents(const std::string& namespace_name,
                                                          pb::LogToken& token, TimePoint deadline);

  Runtime& runtime_;
  const std::string pool_id_;
  const FeedTuning tuning_;
  RevisionFinder& revisions_;
  HistoryReader& history_;
};

}  // namespace deed
