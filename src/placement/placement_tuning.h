#pragma once

#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// See NodeTuning.
struct PlacementTuning {
  // An unreachable leader is sealed if its log stands still for this long, plus a few store round
  // trips, after a release request.
  Duration seal_grace = 300ms;
  // A stalled leader is sealed by a node that has reached the store for this long.
  Duration stall_grace = 4s;
  // A leader whose log advances is sealed only if it ignores a release request for this long.
  Duration max_release_wait = 20s;
  // How long a node waits for another node's takeover before it starts its own.
  Duration claim_timeout = 1500ms;
  // A leader that was sent this many transactions on several namespaces in about 10 s attracts the
  // namespaces of less active leaders. See journal/cross-namespace.md.
  uint64_t min_colocation_rank = 8;
};

}  // namespace deed
