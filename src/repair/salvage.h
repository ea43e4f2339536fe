// Reconstructs the state of a namespace from the intact checkpoints and segments (S31).
#pragma once

#include <map>
#include <optional>
#include <set>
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
  // From this term on, an intact binding names the log, or every log is intact. So such a term
  // without an entry in `logs` has no record, unless it precedes a snapshot.
  uint64_t min_provably_empty_term = UINT64_MAX;
  pb::BindingMarker marker = {};
  uint64_t unloaded_term = 0;     // The one that an intact binding lists (S36), or 0.
  bool has_outdated_map = false;  // The other shards show a split or a join that this one lacks.
};

// One range of lost records, of which no later record shows or needs an effect. So no remaining
// part has the rows of a part that they have bound.
struct IsolatedLoss {
  PartnerTable partners;                  // Those before the first lost record.
  std::set<uint64_t> later_indexes = {};  // Of the versions that the later records have bound.
};

struct Salvage {
  ShardReplica replica;                 // At the end of the last term.
  std::vector<RepairLoss> losses = {};  // Empty if `replica` is exact.
  // The checkpoint that the head of the last term's log names was sufficient.
  bool is_from_named_checkpoint = false;
  uint64_t exact_time_ms = 0;  // Of the last change before the first loss, or 0 if that is unknown.
  uint64_t exact_index = 0;    // A lower bound of the version index before the first loss.
  LogId last_log = {};         // Of the last stored term.
  // A delta has lost a section after its first, whose partner links thus prove no change (S74).
  bool has_incomplete_delta = false;
  std::optional<IsolatedLoss> isolated_loss = {};  // Set if `losses` is one.
};

// Prefers an exact state, from an older checkpoint or an earlier term if necessary. Otherwise
// applies everything intact from the newest checkpoint on. Writes nothing.
Task<Result<Salvage>> SalvageNamespace(FsckContext& context, TermLocations locations);

// Returns the parts of `replica` that have bytes in a missing or truncated object.
Task<Result<std::vector<RepairLoss>>> FindLostParts(FsckContext& context,
                                                    const ShardReplica& replica);

}  // namespace deed
