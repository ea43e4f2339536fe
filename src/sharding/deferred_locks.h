// The shares that need no lock round, because their mutations state what it would read (S168). Most
// shares of a merge are such. Nothing here performs I/O. See journal/combined-prepare.md.
#pragma once

#include "format/peer.pb.h"
#include "sharding/share.h"

namespace deed {

// Sets `expected_versions` in the shares that only remove stated versions. The share of `home`, and
// at least one of each namespace, keeps its lock round, which reads the properties.
void DeferLocks(const pb::Operation& operation, const ShardId& home, ShareMap& shares);

// Follows the lock round. Gives each deferred share the reply that its shard will have to confirm.
void AssumeLockedParts(ShareMap& shares);

}  // namespace deed
