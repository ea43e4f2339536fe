#pragma once

namespace deed {

// The queueing delay on a node's network link, in ascending order.
enum class LinkState {
  kSpare,      // Almost none. Bytes may be spent to lower the latency or the request count.
  kBusy,       // Transfers delay each other, so optional bytes raise the latency.
  kCongested,  // A standing queue: the link carries less than is offered.
};

}  // namespace deed
