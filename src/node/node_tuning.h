#pragma once

#include "gc/collector_tuning.h"
#include "log/log_options.h"
#include "node/repack_tuning.h"
#include "runtime/runtime.h"

namespace deed {

// Sizes and timeouts that users need not set. They decide when a node acts, never what is true, so
// every value is safe; the simulator draws its own.
struct NodeTuning {
  LogOptions log;
  CollectorTuning collector;
  RepackTuning repack;

  // A peer that was silent for `ping_delay` during a call is pinged, and is unreachable if it does
  // not answer within `ping_timeout`.
  Duration ping_delay = 150ms;
  Duration ping_timeout = 250ms;
  // An unreachable leader is sealed if its log stands still for this long, plus a few store round
  // trips, after a release request.
  Duration seal_grace = 300ms;
  // A leader that has not reached the store for `stall_threshold` is sealed by a node that has
  // reached it for `stall_grace`.
  Duration stall_threshold = 4s;
  Duration stall_grace = 4s;
  // A leader whose log advances is sealed only if it ignores a release request for this long.
  Duration max_release_wait = 20s;
  // A busy leader answers a release request in its head after this delay, and only if the claim
  // still stands. So one writer's lost packets do not move a table that hundreds of nodes write.
  Duration busy_release_delay = 2s;
  // The same while other nodes still forward to it, which suggests overload instead of a partition.
  Duration serving_release_delay = 10s;
  // The same if no node has forwarded to it for `serving_release_delay`. It is the length of a turn
  // when two nodes that cannot reach each other write one namespace.
  Duration unshared_release_delay = 250ms;
  // A server loads a namespace from the store once its reads have found no leader for this long, or
  // for `claimed_read_delay` while a takeover is claimed or the leader is slow. Otherwise every
  // reader of a table would load it whenever the leader is slow.
  Duration store_read_delay = 500ms;
  Duration claimed_read_delay = 10s;
  // How long a node waits for another node's takeover before it starts its own.
  Duration claim_timeout = 1500ms;
  // A leader that was sent this many transactions on several namespaces in about 10 s attracts the
  // namespaces of less active leaders. See journal/cross-namespace.md.
  uint64_t min_gather_rank = 8;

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

  // Bounds the large manifests that resolves transfer at once, and separately the sum of the other
  // resolves' allowances. See journal/resolve-memory.md.
  uint64_t resolve_budget_bytes = uint64_t{128} << 20;
  // A serialized part up to this size never waits for that budget, and is decoded for each caller.
  uint64_t max_small_part_bytes = uint64_t{16} << 10;

  // Period of checkpoint, epoch and horizon checks.
  Duration maintenance_interval = 100ms;
  // A checkpoint follows an adoption after this delay, so that the predecessors can be dropped.
  Duration adoption_checkpoint_delay = 2s;
  // A smaller checkpoint is encoded on the node's thread in about a millisecond.
  size_t min_offloaded_part_count = 2000;
  // Capturing this many parts for a snapshot takes about a millisecond. More are captured in steps.
  size_t parts_per_capture_step = 4096;
  // A large record is split into changes of at most this many parts.
  int max_parts_per_change = 1000;
};

}  // namespace deed
