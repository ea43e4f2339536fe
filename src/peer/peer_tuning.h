#pragma once

#include "runtime/runtime.h"

namespace deed {

// See NodeTuning.
struct PeerTuning {
  // A peer that was silent for `ping_delay` during a call is pinged, and is unreachable if it does
  // not answer within `ping_timeout`.
  Duration ping_delay = 150ms;
  Duration ping_timeout = 150ms;

  // A node that has not reached the store for this long reports that it is stalled.
  Duration stall_threshold = 4s;
};

}  // namespace deed
