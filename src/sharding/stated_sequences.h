// The sequences that a transaction with two phases states (S151). Nothing here performs I/O.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "catalog/planner.h"
#include "sharding/share.h"

namespace deed {

// Returns true if `operation` states the sequence of a part in that namespace. All its shards must
// then take part, so that each assigns only higher ones afterwards.
bool StatesSequence(const pb::Operation& operation, std::string_view namespace_name);

// Returns true if each sequence that `operation` states in that namespace belongs to a part that it
// removes from `parts`, as in a merge. No shard can assign it again, so the others need not take
// part (S221). A result of false is final only if `blocks` is complete afterwards.
bool StatesOnlyRemovedSequences(const pb::Operation& operation, std::string_view namespace_name,
                                const PartTable& parts, BlockSet& blocks);

// Gives each current shard of that namespace a share, whose lock excludes only those on all names.
void AddSequenceShares(const std::string& namespace_name, const pb::ShardMap& map,
                       ShareMap& shares);

// A snapshot copies the sequence of a part that its transaction has bound before any shard has
// chosen the version of that part. So the coordinator chooses such sequences, which it can since it
// has locked all names of the source.
//
// Lets the planner continue the real version indexes of the locked sources of snapshots. Returns
// their names.
std::set<std::string> StartStatedSequences(const pb::Operation& operation, const ShareMap& shares,
                                           PlannerInput& input);

// Turns the planned version indexes of one such namespace into sequences, and gives its new parts
// provisional versions. `changes` ends with the receipt.
void StateSequences(const std::string& namespace_name, const std::string& home_namespace,
                    std::vector<Change>& changes);

}  // namespace deed
