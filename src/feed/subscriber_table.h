#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "format/feed.pb.h"
#include "runtime/runtime.h"

namespace deed {

// The nodes that poll one stream of this node. It bounds their number by passing further nodes on
// to them, so the subscribers of a shard form a tree. It performs no I/O and proves nothing.
class SubscriberTable {
 public:
  // A subscriber is forgotten once it has not polled for `timeout`.
  SubscriberTable(size_t fanout, Duration timeout) : fanout_(fanout), timeout_(timeout) {}

  // Records a poll, or returns the address of the relay that the caller should ask instead.
  std::optional<std::string> AdmitPoll(uint64_t process_id, const pb::FollowRequest& request,
                                       TimePoint now);

 private:
  struct Subscriber {
    std::string relay_address;  // Empty unless it accepts subscribers.
    std::string zone;
    TimePoint poll_time;
    uint64_t redirect_count = 0;
  };

  // Returns null if this node should serve the new subscriber itself.
  Subscriber* SelectRelay(const pb::FollowRequest& request, TimePoint now);

  const size_t fanout_;
  const Duration timeout_;
  std::map<uint64_t, Subscriber> subscribers_;  // By process id.
};

}  // namespace deed
