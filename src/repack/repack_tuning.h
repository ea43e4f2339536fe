#pragma once

#include <cstddef>
#include <cstdint>

#include "runtime/runtime.h"

namespace deed {

// When and how much a leader repacks. Every value is safe; journal/repacking.md has measurements.
struct RepackTuning {
  // The least time between two passes, and from the last change of an object's references to its
  // review. It exceeds the time for which a new part usually waits for its first merge.
  Duration min_delay = 4s;
  // False on a node without a background actor, which repacks only to erase (S35).
  bool saves_space = true;
  // Repacking starts when segments and packs hold this much garbage per used byte.
  double max_garbage_fraction = 0.1;
  // A repack stores the used bytes twice until the object is deleted. It waits until the garbage
  // has cost this multiple of that, so data with a short lifetime is removed before it would be
  // copied.
  double payback_factor = 1;
  // At S3's prices, one GET costs as much as storing this many bytes for a month.
  uint64_t request_cost_bytes = uint64_t{16} << 10;
  // The parts in a zonal segment move to the standard bucket after this time. Its three copies cost
  // 14 times as much to keep, and most parts are merged sooner.
  Duration zonal_residence = 5min;
  // Bounds the bytes that are in memory at once, give or take one object.
  uint64_t batch_bytes = uint64_t{16} << 20;
  // A relocation shares its segment with commits, so it stays small.
  size_t record_manifest_bytes = size_t{64} << 10;
  // The manifests that are indexed by their objects. At 700 parts/s, those that survive their first
  // merge fill this in about 15 minutes, which covers the repack of their segments.
  size_t tracked_manifest_bytes = size_t{64} << 20;
  // A scan keeps this many used ranges of packs in memory, at up to 150 bytes each.
  size_t max_scanned_range_count = size_t{1} << 19;
};

}  // namespace deed
