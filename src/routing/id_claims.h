// The claims of an operation id (S48). A claim is an abort with the digest of the operation, in a
// shard that is not its home shard. See journal/bugs/known_9_reused_id_commits_twice.md.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "deed/status.h"
#include "sharding/shard_map_cache.h"

namespace deed {

// Returns the claims that must be in effect before `operation` is sent to its home shard by the
// current `maps`, apart from those in `claimed_namespaces`.
std::vector<pb::Request> CreateClaims(const ShardMapCache& maps, const std::string& home,
                                      const pb::Operation& operation,
                                      const std::set<std::string>& claimed_namespaces);

// Returns the claim for the key of a restore that reads or writes `namespace_name`.
pb::Request CreateRestoreClaim(const ShardMapCache& maps, const std::string& namespace_name,
                               const OperationId& id);

// Returns true if `reply` has the receipt of `claim`, or of an earlier try of it.
bool IsClaimGranted(const pb::Request& claim, const pb::Reply& reply);

// `reply` answers a wait or an abort in `namespace_name`. Returns the namespace that has the
// outcome, if that is another one. Fails with kInvalidArgument if the id has no outcome, or if its
// claim lacks the home.
Result<std::optional<std::string>> FindOtherHome(const ShardMapCache& maps,
                                                 const std::string& namespace_name,
                                                 const pb::Reply& reply);

}  // namespace deed
