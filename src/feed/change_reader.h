#pragma once

#include <string>

#include "deed/changes.h"
#include "feed/stream_table.h"
#include "runtime/memory_budget.h"

namespace deed {

// Answers a caller's request for the changes of a namespace after a revision (S62, S63). It keeps
// nothing between calls, so a caller may continue on any node.
class ChangeReader {
 public:
  ChangeReader(Runtime& runtime, std::string pool_id, const FeedTuning& tuning, PartLister& lister,
               HistoryReader& history, StreamTable& streams)
      : runtime_(runtime),
        pool_id_(std::move(pool_id)),
        tuning_(tuning),
        lister_(lister),
        history_(history),
        streams_(streams) {}

  // See Node::ReadChanges. The wait for the first change ends at `deadline`. `memory`, unless it is
  // null, is empty, and is resized to the result before that is decoded.
  Task<Result<ChangePage>> ReadChanges(ChangeRequest request, TimePoint deadline,
                                       MemoryReservation* memory = nullptr);

 private:
  class Call;

  Runtime& runtime_;
  const std::string pool_id_;
  const FeedTuning tuning_;
  PartLister& lister_;
  HistoryReader& history_;
  StreamTable& streams_;
};

}  // namespace deed
