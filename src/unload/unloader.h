#pragma once

#include "leader/own_log.h"
#include "leader/receipt_maintainer.h"
#include "leader/woken_shards.h"
#include "repack/repack_tuning.h"
#include "unload/unload_tuning.h"

namespace deed {

struct UnloaderDependencies {
  PoolAccess& pool;
  const pb::Pool& settings;
  OwnLog& own_log;
  EpochTracker& epochs;
  HoldTable& holds;
  ReferenceSource& references;
  ReceiptMaintainer& receipts;
  WokenShards& woken_shards;
};

// Releases the idle shards of this node, and stores their states in their markers (S36). It opens
// no log, and runs until it is cancelled.
Task<> RunUnloader(UnloaderDependencies node, UnloadTuning tuning, RepackTuning repack_tuning);

}  // namespace deed
