// Release 0.5 granted claims before they were in effect, and stored a bound on the timestamps of
// their ids. A crash may have lost those claims (S110).
#pragma once

#include "leader/shard_leader.h"

namespace deed {

// Returns true if an earlier leader of `shard` may have granted the id of `operation` to another
// use. Without a receipt, the operation or its claim then needs a fence. An abort needs none.
bool MayHaveLostClaim(const ShardLeader& shard, const pb::Operation& operation);

}  // namespace deed
