#include "node/collector_host.h"

#include <utility>

namespace deed {

std::unique_ptr<Collector> NodeCollectorHost::CreateActor() {
  return std::make_unique<Collector>(context_.pool, *this, context_.settings.member_shard_count(),
                                     context_.options.collector, context_.tuning.collector);
}

Task<bool> NodeCollectorHost::IsReachable(std::string peer_address) {
  co_return peer_address == context_.peer_address ||
      co_await peers_.IsReachable(std::move(peer_address));
}

Task<Status> NodeCollectorHost::AdoptNamespace(std::string namespace_name, TimePoint deadline) {
  return directory_.Establish(std::move(namespace_name), LeaderDirectory::Goal::kAnyLeader,
                              deadline);
}

}  // namespace deed
