#include "node/collector_host.h"

#include <utility>

namespace deed {

Task<bool> NodeCollectorHost::IsReachable(std::string peer_address) {
  co_return peer_address == identity_.peer_address ||
      co_await peers_.IsReachable(std::move(peer_address));
}

Task<Status> NodeCollectorHost::AdoptNamespace(std::string namespace_name, TimePoint deadline) {
  return directory_.Establish(ShardId(std::move(namespace_name)), LeaderDirectory::Goal::kAnyLeader,
                              deadline);
}

}  // namespace deed
