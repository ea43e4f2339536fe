// Removes lost parts and lost receipts from readable namespaces, by ordinary records (S74).
#pragma once

#include <string>
#include <vector>

#include "format/serialized_part.h"
#include "format/shards.pb.h"
#include "repair/repair_context.h"

namespace deed {

class NodeCore;

// Returns true if `problem` is a part whose files cannot be read whole.
bool IsLostPart(const FsckProblem& problem);

// Returns true for such a part, and for unreadable receipts.
bool IsLostData(const FsckProblem& problem);

// Names the namespace instead of the shard, and gives an internal part the name that callers know.
RepairLoss DescribeLoss(RepairLoss loss);
RepairLoss DescribeLoss(const FsckProblem& problem);

// Returns `view` with a position in `log`, the log of the repair. It retains the same parts, but no
// longer serves the listings of its former revision, which would lack what is lost.
PartPointer ReplaceViewRevision(pb::View view, LogId log);

// Reads what `shard` now has in the suspect objects, removes whatever is unreadable,
// and adds that to the losses of the report. It leaves a part that a caller has changed meanwhile.
Task<Status> DiscardLostDataOfShard(RepairContext& context, NodeCore& node, std::string shard);

}  // namespace deed
