#pragma once

#include "leader/own_log.h"
#include "repack/repack_tuning.h"
namespace deed {

// Moves the surviving files of sparse segments and packs into new packs (S23), for the namespaces
// that this node leads, and those of all objects with removed bytes or names when their erasure is
// due (S35). It opens no log, and runs until it is cancelled.
//
// The leader's own parts tell which objects changed and which of their bytes it needs. The
// collector's index adds the sizes of segments and the references of other leaders.
Task<> RunRepacker(PoolAccess& pool, RepackTuning tuning, CollectorOptions options, OwnLog& own_log,
                   EpochTracker& epochs, HoldTable& holds, ReferenceSource& references);

}  // namespace deed
