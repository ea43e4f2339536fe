#include "feed/subscriber_table.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace deed {

std::optional<std::string> SubscriberTable::AdmitPoll(uint64_t process_id,
                                                      const pb::FollowRequest& request,
                                                      TimePoint now) {
  if (!subscribers_.contains(process_id)) {
    if (Subscriber* relay = SelectRelay(request, now)) {
      ++relay->redirect_count;
      return relay->relay_address;
    }
  }
  Subscriber& subscriber = subscribers_[process_id];
  subscriber.relay_address = request.relay_address();
  subscriber.zone = request.zone();
  subscriber.poll_time = now;
  return std::nullopt;
}

SubscriberTable::Subscriber* SubscriberTable::SelectRelay(const pb::FollowRequest& request,
                                                          TimePoint now) {
  std::erase_if(subscribers_,
                [&](const auto& entry) { return entry.second.poll_time < now - timeout_; });
  std::vector<Subscriber*> relays;
  for (auto& [process_id, subscriber] : subscribers_) {
    if (!subscriber.relay_address.empty()) {
      relays.push_back(&subscriber);
    }
  }
  // Nodes that relay nothing must not keep out those that do.
  const size_t count = request.relay_address().empty() ? subscribers_.size() : relays.size();
  if (count < fanout_ || relays.empty() || request.refuses_redirect()) {
    return nullptr;
  }
  return *std::ranges::min_element(relays, {}, [&](const Subscriber* relay) {
    return std::pair(relay->zone != request.zone(), relay->redirect_count);
  });
}

}  // namespace deed
