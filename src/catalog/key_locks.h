// The locks on shard keys (S142). A try holds them from its lock step until its intent has reserved
// its indexes, so the tries that bind names in several shards reserve in one order in all of them.
// Each is the lock on an internal name, and is never stored.
#pragma once

#include <string_view>

#include "catalog/lock_table.h"
#include "format/peer.pb.h"

namespace deed {

// Returns the key locks of `lock` in a shard with `delimiter`.
pb::Scope GetKeyScope(const pb::ShardRequest::Lock& lock, std::string_view delimiter);

void AddKeyLocks(const pb::Scope& key_scope, pb::Scope& scope);
void RemoveKeyLocks(pb::Scope& scope);

// Returns true if `operation` binds a name in a key on which a try has an exclusive lock, or
// is queued for one in the mode NAMES.
bool BindsLockedKey(const pb::Operation& operation, std::string_view namespace_name,
                    std::string_view delimiter, const LockTable& locks);

}  // namespace deed
