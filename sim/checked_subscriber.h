#pragma once

#include <chrono>
#include <string>

#include "sim/context.h"

namespace deed::sim {

// The calls of the change feed on one node (S60-S63). Each result is recorded in the history, and
// is checked against the oracles.
class CheckedSubscriber {
 public:
  CheckedSubscriber(Context& context, SimNode& node) : context_(context), node_(node) {}

  // Lists the namespace, and queues a subscriber at that revision.
  Task<> Subscribe(std::string namespace_name, std::chrono::milliseconds timeout);

  // Reads the next changes of one of the queued subscribers, which any node may have started.
  Task<> ContinueSubscriber(std::chrono::milliseconds timeout);

  // Requires that the faults and the writes have ended. Checks that the feed reaches the table.
  Task<> FollowToEnd(FeedSubscriber subscriber, std::chrono::milliseconds timeout);

 private:
  // Returns false if the revision has expired.
  Task<bool> ReadChanges(FeedSubscriber& subscriber, std::chrono::milliseconds timeout);
  void ApplyEntry(const ChangeEntry& entry, FeedSubscriber& subscriber);
  void CheckRevision(const FeedSubscriber& subscriber);
  void CheckNothingIsMissing(const FeedSubscriber& subscriber, int64_t start_ns);
  bool MayHaveExpired(const FeedSubscriber& subscriber, const Status& error);

  Context& context_;
  Reporter& reporter_ = context_.reporter;
  SimNode& node_;
};

}  // namespace deed::sim
