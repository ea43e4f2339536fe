#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// See NodeTuning.
struct PeerTuning {
  // A peer that was silent for `ping_delay` during a call is pinged, and is unreachable if it does
  // not answer within `ping_timeout`.
  Duration ping_delay = 150ms;
  Duration ping_timeout = 250ms;

  // A node that has not reached the store for this long reports that it is stalled.
  Duration stall_threshold = 4s;

  // A leader with more unproven bytes asks other nodes to upload their larger payloads as packs.
  uint64_t shedding_unproven_bytes = uint64_t{4} << 20;
  // A smaller payload costs the leader less than its manifest does.
  uint64_t min_inline_limit_bytes = uint64_t{8} << 10;
  // A node that serves more requests at once asks its callers to batch their operations, which then
  // share a packet, a TLS record and the system calls. See journal/overload.md.
  uint64_t batching_request_count = 2000;
  // An operation that is still without a leader after this time uploads its payload as a pack, so
  // that a new leader is not sent the bytes of the whole outage at once.
  Duration pack_delay = 250ms;
};

}  // namespace deed
