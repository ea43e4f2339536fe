#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// The constants of a node's flow control. See NodeTuning and journal/flow-control.md. Only the
// constants of RequestWindow, RateController and LatencyTracker are in their own files.
struct FlowTuning {
  // --- Queues and credits; see journal/admission.md.

  // A queue is standing once its delay has exceeded `target_delay` for `interval` (CoDel).
  Duration target_delay = 25ms;
  Duration interval = 100ms;

  // The requests that start in one iteration of the event loop. More amortize the iteration's
  // system calls; fewer shorten each step of the running requests.
  size_t client_requests_per_round = 8;
  size_t leader_requests_per_round = 32;
  // The node is saturated while it needs longer than this to start the queued requests of clients.
  Duration max_client_queue_delay = 300ms;

  // A leader with this many bytes of queued requests rejects those of the flows with a backlog.
  size_t max_leader_queue_bytes = size_t{256} << 20;

  // The requests that a node may have in flight to one namespace before a reply states its credits.
  size_t initial_credit_count = 1024;

  // The range of the InlineLimit. A payload below it costs its leader less than the rest of the
  // operation does.
  uint64_t max_inline_limit_bytes = uint64_t{1} << 20;
  uint64_t min_inline_limit_bytes = uint64_t{32} << 10;
  // The share of operations that queue at a leader with such a limit.
  double target_delayed_fraction = 0.05;
  // A caller that pauses gets no reply that lifts its limits.
  Duration grant_lifetime = 2s;
  // Credits fall above this share of the log's capacity, and the InlineLimit above half of it.
  double target_log_fraction = 0.5;
  // The target of the time for which a segment waits for a full link to the store.
  Duration target_log_delay = 2s;

  // --- LinkMonitor.

  // A small call that takes this much longer than the fastest one has met a queue. It is above the
  // difference between the round trips within a zone and between zones.
  Duration max_queue_delay = 5ms;
  Duration min_transit_lifetime = 60s;
  // Such a call multiplies the headroom by the factor, and time and the other calls raise it. If
  // one call a second and 3% of all calls are delayed, as by a busy thread, it settles at 0.25.
  double headroom_decrease_factor = 0.8;
  double headroom_per_second = 1.0 / 16;
  double headroom_per_timely_call = 0.0015;
  // The link is spare above this headroom. A node that sends less than this rate needs less.
  double min_spare_headroom = 0.25;
  double busy_bytes_per_second = 12 << 20;
  // A write of this size is slow if it takes twice as long as small requests and its size explain.
  size_t min_large_request_bytes = size_t{128} << 10;
  // The link is congested while the slow writes outnumber the others by this count.
  int min_slow_write_count = 6;
  Duration large_write_lifetime = 5s;
  // The store has a queue once this many small reads in a row, for this long, take this multiple
  // of their usual median. In a brownout, some are still fast. See journal/saturated-store.md.
  size_t min_queued_read_count = 24;
  Duration min_store_queue_duration = 400ms;
  double queued_read_factor = 2;
  // Only calls of this size show that the path to a leader is congested.
  size_t min_congesting_bytes = size_t{16} << 10;
  // Above this median delay of calls, nothing is hedged or repeated.
  Duration max_hedged_queue_delay = 15ms;
  // The remedy of a standing queue, here or at the thread, removes its evidence, and must outlast
  // it.
  Duration queue_lifetime = 1s;
  // Above this one, the node has a backlog, and is degraded unless its peers have one too.
  Duration max_healthy_queue_delay = 75ms;
  // About the time that a pack adds to an operation.
  Duration min_pack_delay = 40ms;
  // Scheduling noise alone must not look like a full link to a local store.
  Duration min_base_latency = 20ms;

  // --- RedundancyBudget.

  // The redundant requests and bytes that one answered request or byte pays for.
  double redundant_fraction = 0.125;
  size_t max_balance_bytes = size_t{2} << 20;
  size_t max_free_copy_bytes = size_t{4} << 10;  // Such a copy costs only its request.
  double max_hedge_burst = 24;                   // The requests that hedges may take at once.

  // --- Packs; see journal/payload-path.md.

  // On a busy link, a larger payload delays all records of its segment, and prevents its
  // repetition. Most are merge outputs under a temporary name, but some are inserts, whose callers
  // are waiting.
  size_t max_busy_inline_bytes = size_t{256} << 10;
  // A smaller merge output is not worth a store request.
  size_t max_busy_inline_merge_bytes = size_t{32} << 10;
  Duration pack_timeout = 2s;
  // After a failed pack. The next one delays its payloads by `pack_timeout` if it fails too.
  Duration pack_suspension = 10s;
  // Background packs carry merge outputs, and the backlog of an outage or an overload.
  // Concurrent transfers share a link equally. So on a busy link, such a pack waits while this many
  // bytes of earlier ones are in flight, and takes no further payload at the second size.
  size_t max_concurrent_background_bytes = size_t{256} << 10;
  size_t max_background_pack_bytes = size_t{2} << 20;
  // For `backlog_lifetime` after a timeout, operations of this age count as a backlog. It is far
  // beyond the latency tail of a brownout.
  Duration min_late_duration = 2s;
  Duration backlog_lifetime = 30s;
};

}  // namespace deed
