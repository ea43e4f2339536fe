#pragma once

#include <cstddef>

#include "catalog/catalog_options.h"
#include "catalog/receipt_run_options.h"
#include "log/log_options.h"
#include "runtime/runtime.h"

namespace deed {

// See journal/receipts.md.
struct ReceiptTuning {
  // A leader archives receipts once its log has gained this many bytes of them, or after this time.
  size_t archive_bytes = size_t{4} << 20;
  Duration archive_interval = 15min;
  // It skips a shard that has fewer bytes than this for each of its runs and the new one. That
  // balances the two things that a takeover loads: the receipts in memory and the list of runs.
  size_t min_bytes_per_run = 1024;
  size_t cache_bytes = size_t{32} << 20;
  ReceiptRunOptions runs;
};

// See journal/catalog-runs.md.
struct CatalogTuning {
  // A shard is flushed once its resident parts take this much memory, and the largest shards once
  // those of the whole log take `max_resident_bytes`. NodeOptions::catalog_limit_bytes lowers these
  // two and `cache_bytes`.
  size_t flush_bytes = size_t{4} << 20;
  size_t max_resident_bytes = SIZE_MAX;
  size_t max_flush_bytes = size_t{32} << 20;  // More are flushed in steps.
  size_t cache_bytes = SIZE_MAX;
  CatalogRunOptions runs;
  CompactionOptions compaction;
};

// See NodeTuning.
struct LeaderTuning {
  LogOptions log;
  ReceiptTuning receipts;
  CatalogTuning catalog;

  // A busy leader answers a release request in its head after this delay, unless it is withdrawn.
  // So one writer's lost packets do not move a table that hundreds of nodes write. A shard that
  // has just moved, as across a partition, or that no other node uses waits an eighth of it.
  Duration release_delay = 1s;

  // Period of checkpoint, epoch and horizon checks.
  Duration maintenance_interval = 100ms;
  // How soon a server notices that zonal logs were turned on or off.
  Duration zonal_poll_interval = 10s;
  // A checkpoint follows an adoption after this delay, so that the predecessors can be dropped.
  Duration adoption_checkpoint_delay = 2s;
  // A smaller checkpoint is encoded on the node's thread in about a millisecond.
  size_t min_offloaded_part_count = 2000;
  // A large record is split into changes of at most this many parts.
  int max_parts_per_change = 1000;
  // The manifests of one step of a purge, which shares its segment with commits.
  size_t purge_step_bytes = size_t{256} << 10;
  // The estimated memory of all running snapshots. A transaction that needs more is refused.
  uint64_t max_snapshot_memory_bytes = UINT64_MAX;
  // That limit also covers the manifests that transactions remove, rename, clone or concatenate.
  bool limits_source_manifests = false;
  // A clone or a concatenation is refused if the resolve of its result would need more.
  uint64_t max_resolved_bytes = UINT64_MAX;
  // See ShardBudget.
  size_t max_shard_count = SIZE_MAX;
  size_t max_drop_count = SIZE_MAX;
};

}  // namespace deed
