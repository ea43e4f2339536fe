#pragma once

#include <cstddef>
#include <cstdint>

#include "flow/link_state.h"
#include "runtime/runtime.h"

namespace deed {

// See NodeTuning and journal/admission.md.
struct AdmissionTuning {
  // A queue is standing once its delay has exceeded `target_delay` for `interval` (CoDel).
  Duration target_delay = 25ms;
  Duration interval = 100ms;

  // The requests that start in one iteration of the event loop. More amortize the iteration's
  // system calls; fewer shorten each step of the running requests.
  size_t client_requests_per_round = 8;
  size_t leader_requests_per_round = 32;
  // The node is saturated while it needs longer than this to start the queued requests of clients.
  Duration max_client_queue_delay = 300ms;

  // The requests that a node may have in flight to one namespace before a reply states its credits.
  size_t initial_credit_count = 1024;

  // The range of the InlineLimit. A payload below it costs its leader less than the rest of the
  // operation does.
  uint64_t max_inline_limit_bytes = uint64_t{1} << 20;
  uint64_t min_inline_limit_bytes = uint64_t{32} << 10;
  // The share of operations that queue at a leader with such a limit.
  double target_delayed_fraction = 0.05;
  // A longer transit of requests and replies shows a congested network. A retransmission takes
  // 200 ms.
  Duration max_transit_delay = 500ms;
  // The target of the time for which a segment waits for a full link to the store.
  Duration target_log_delay = 1s;
  // Every path to a leader counts as at least this loaded, so that payloads use packs.
  LinkState min_path_state = LinkState::kSpare;
};

}  // namespace deed
