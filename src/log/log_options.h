#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// No writer has more unproven segments, so no segment lies further than this after a seal.
inline constexpr uint64_t kMaxPipelineDepth = 64;
// No segment is repeated further from its own slot (S29).
inline constexpr uint32_t kMaxRepeatDistance = 3;
// A writer names a checkpoint in its head before it has written more than this many later ones.
inline constexpr uint64_t kMaxUnnamedCheckpointCount = 4;

struct LogOptions {
  // Keeps the objects of the log below a size that the store has rejected. Each may exceed its
  // limit by one entry.
  void FitBelow(size_t rejected_bytes) {
    for (size_t* limit :
         {&flush_bytes, &limited_flush_bytes, &max_segment_metadata_bytes, &max_repeated_bytes,
          &max_operation_bytes, &checkpoint_object_bytes, &section_bytes}) {
      *limit = std::min(*limit, rejected_bytes / 4);
    }
  }

  // A larger operation must store its payload as a pack.
  size_t max_operation_bytes = SIZE_MAX;
  // A batch of this size is sent without waiting for the flush interval.
  size_t flush_bytes = size_t{1} << 20;
  // The same while the store limits the node's writes.
  size_t limited_flush_bytes = size_t{32} << 20;
  // A record whose changes are larger than this continues in the next segment.
  size_t max_segment_metadata_bytes = size_t{8} << 20;
  // While a segment is in flight, a batch of n records follows it after `flush_wait_factor` / n
  // median write latencies, within the two limits. The request rate then grows with the square
  // root of the load, which minimizes the fleet's latency at a given cost, and a slow store gets
  // larger batches. See journal/group-commit.md.
  double flush_wait_factor = 3;
  double min_flush_interval_fraction = 0.15;
  // By the repeat distance; a log that is not busy has the last. With fewer repeats, a record waits
  // for the slowest of several writes, so more writes would mainly add cost.
  std::array<double, kMaxRepeatDistance + 1> max_flush_interval_fractions = {0.9, 0.6, 0.43, 0.43};
  // A busy log repeats each unproven segment in this many later ones, with at most
  // `max_repeated_bytes` of copies in each. See
  // journal/repeated-segments.md.
  uint32_t repeat_distance = 2;
  size_t max_repeated_bytes = size_t{3} << 20;
  // The copies take at most one median write latency at this rate, and less without the full
  // headroom of the link. On a faster store they would cost more time than they save.
  double repeated_bytes_per_second = 64 << 20;
  // A log is busy after about this many segments that were closed while another was in flight.
  int min_overlap_count = 4;
  // A zonal write is so fast that segments rarely overlap. While records arrive during writes, a
  // batch of n records follows the previous one after `zonal_flush_wait` / n, within the two
  // limits. See journal/zonal-logs.md.
  Duration zonal_flush_wait = 90ms;
  Duration min_zonal_flush_interval = 3ms;
  Duration max_zonal_flush_interval = 25ms;
  // A zonal log stops waiting for a bucket after this time, and uses the standard bucket (S96).
  Duration zonal_quorum_timeout = 200ms;
  uint64_t pipeline_depth = kMaxPipelineDepth;
  // Back-pressure starts when the unproven segments hold this many bytes.
  size_t max_unproven_bytes = size_t{256} << 20;

  // A checkpoint bounds the tail that a takeover reads, by count and by size.
  size_t checkpoint_segment_count = 96;
  size_t checkpoint_metadata_bytes = size_t{8} << 20;
  // The size at which a checkpoint continues in the next object, and the size of its sections, both
  // before compression. The entry that reaches either size is not split.
  size_t checkpoint_object_bytes = size_t{16} << 20;
  size_t section_bytes = size_t{1} << 20;
  // The bytes that the request for one more section is worth when a state is loaded.
  uint64_t section_cost_bytes = uint64_t{128} << 10;

  // See NodeOptions::uses_commit_witness.
  bool uses_commit_witness = true;

  // How soon a writer notices a fence or a release request.
  Duration busy_head_poll_interval = 200ms;
  Duration idle_head_poll_interval = 2500ms;
};

}  // namespace deed
