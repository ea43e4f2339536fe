// Reconstructs the state of a namespace from the intact checkpoints and segments (S31).
#pragma once

#include <map>
#include <string>
#include <vector>

#include "deed/admin.h"
#include "repair/partial_log.h"
#include "replica/shard_replica.h"

namespace deed {

// Where the terms of one namespace are stored.
struct TermLocations {
  std::string namespace_name;
  uint64_t last_term = 0;
  std::map<uint64_t, PartialLog*> logs = {};  // By term.
  // The binding is intact, or every log is. So a term without an entry in `logs` has no record,
  // unless it precedes a snapshot.
  bool are_unknown_terms_empty = false;
  pb::BindingMarker marker = {};
  uint64_t unloaded_term = 0;  // The one that an intact binding lists (S36), or 0.
};

struct Salvage {
  ShardReplica replica;                 // At the end of the last term.
  std::vector<RepairLoss> losses = {};  // Empty if `replica` is exact.
  // The checkpoint that the head of the last term's log names was sufficient.
  bool is_from_named_checkpoint = false;
};

// Prefers an exact state, from an older checkpoint or an earlier term if necessary. Otherwise
// applies everything intact from the newest checkpoint on. Writes nothing.
Task<Result<Salvage>> SalvageNamespace(FsckContext& context, TermLocations locations);

// Returns the parts of `replica` that have bytes in a missing or truncated object.
Task<Result<std::vector<RepairLoss>>> FindLostParts(FsckContext& context,
                                                    const ShardReplica& replica);

}  // namespace deed
