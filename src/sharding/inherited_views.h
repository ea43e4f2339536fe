#pragma once

#include "sharding/shard_caller.h"

namespace deed {

// S117. Ends the inherited views of `session` that stand for no opened view any more, and raises
// the epochs of the others to those of the views that they stand for. Each transfer of a table adds
// an inherited view that stands for the previous ones, so the call follows such chains to their
// start.
Task<> ReviewInheritedViews(Runtime& runtime, ShardCaller& caller, SessionPointer session);

}  // namespace deed
