// The logs of the pool, and the positions at which fsck compares them with the index.
#pragma once

#include <map>
#include <set>
#include <string>

#include "format/collector.pb.h"
#include "fsck/fsck_context.h"

namespace deed {

// Includes the logs that the survey has reported as missing from their member shards.
Task<Result<std::set<LogId>>> ReadRegisteredLogs(FsckContext& context);

// Lists the bindings and their markers, since a shard whose binding is lost still has its marker.
Task<Result<std::set<std::string>>> ListShardNames(FsckContext& context);

// Reads a slot below the floor of `log`. Fails with kCorrupt unless it holds a segment.
Task<Result<SegmentPointer>> ReadFoldedSegment(FsckContext& context, LogId log, uint64_t sequence);

// A log without an entry is cut before its first slot, unless it is retired.
using Cut = std::map<LogId, pb::LogCut>;

// Returns `committed` advanced to the present checkpoint of every registered log.
Task<Result<Cut>> ReadCurrentCut(FsckContext& context, Cut committed);

}  // namespace deed
