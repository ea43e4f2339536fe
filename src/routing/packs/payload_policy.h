// Decides how the payload of an operation reaches the store. See journal/payload-path.md.
#pragma once

#include <cstddef>
#include <optional>

#include "flow/link_monitor.h"
#include "format/peer.pb.h"

namespace deed {

enum class PackQueue {
  kForeground,  // Frequent packs, for callers that wait for a publish.
  kBackground,  // Fewer and larger packs, for merge outputs.
};

struct PayloadTraits {
  size_t size_bytes = 0;
  bool is_background = false;  // See Put::is_background.
};

// What the origin of an operation knows about the path to its leader.
struct LeaderPath {
  LinkState state = LinkState::kSpare;
  bool has_spare_bandwidth = true;    // Unlike `state`, this counts a short queue too.
  bool is_local = false;              // The origin is the leader.
  bool exceeds_inline_limit = false;  // The leader has asked for no payload of this size.
};

// Returns the queue for the payload of `operation`, or nullopt if it should travel inline.
std::optional<PackQueue> SelectPackQueue(const FlowTuning& tuning, const pb::Operation& operation,
                                         PayloadTraits payload, const LeaderPath& path);

}  // namespace deed
