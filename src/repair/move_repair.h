// Gives each split, join and transfer that involves a damaged shard one outcome in all its shards,
// and then accounts for each part (S108).
//
// A damaged shard leaves the repair without the intent of a move, since its salvage has replaced
// the runs that such an intent passes by reference. An intact shard is not changed: it follows the
// decision, which a damaged home gets back.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "fsck/fsck_trace.h"
#include "repair/move_evidence.h"
#include "repair/part_ledger.h"
#include "repair/run_salvage.h"
#include "repair/shard_map_repair.h"
#include "repair/shared_transactions.h"
#include "repair/term_directory.h"

namespace deed {

class MoveRepair {
 public:
  // `salvages` is by shard, and also has those without losses.
  MoveRepair(RepairContext& context, TermDirectory& directory, const TraceSummary& trace,
             std::map<std::string, Salvage*> salvages);

  Task<Status> ReadEvidence();

  // Returns the tries that an intact home may still decide, with the log of its leader.
  std::map<uint64_t, LogId> ListUndecidedTries() const;

  // Changes the salvages that have losses, and tells `transactions` what it has completed. Returns
  // the parts that no shard has afterwards, although no intact record has removed them.
  Task<Result<std::vector<UnboundPart>>> CompleteMoves(SharedTransactions& transactions);

  // Follows CompleteMoves, and precedes the first write of a salvage.
  Task<Status> MarkSkippedGenerations();

 private:
  struct IntactShard {
    NamespaceState state;
    LogId log;  // Of its current term.
  };

  // A damaged shard that may lack the resolution of a move.
  struct Receiver {
    const pb::Intent& intent;  // Of any shard of its namespace.
    uint64_t position;         // Of the resolution.
    bool has_resolution;       // Its salvage has at least the end of that record.
  };

  // One committed move, while it is applied.
  struct Replay {
    const MoveTry& move;
    std::map<std::string, pb::ShardMap> maps = {};                  // By namespace, after the move.
    std::map<std::string, Receiver> receivers = {};                 // By shard.
    std::map<std::string, std::set<std::string>> run_sources = {};  // By receiver.
  };

  Task<Status> VisitSegments();
  Task<Status> LoadIntactShards(const std::set<std::string, std::less<>>& namespace_names);
  const NamespaceState* FindState(const std::string& shard) const;
  std::vector<const MoveTry*> ListCommittedMoves() const;
  void AddCommittedMove(const MoveTry& move);
  pb::ShardMap GetMapAfter(const MoveTry& move, const std::string& namespace_name) const;
  Task<Status> ApplyMove(const MoveTry& move, SharedTransactions& transactions);
  void FindReceivers(Replay& replay) const;
  Result<std::vector<PartPointer>> RemoveDepartingParts(const Replay& replay,
                                                        const std::string& shard);
  Task<Status> DeliverRecordedParts(Replay& replay);
  Task<Status> DeliverTable(Replay& replay, const std::string& shard, PartTable table,
                            bool is_inherited);
  Status RemoveShadowedParts(const Replay& replay, const std::string& shard,
                             const SalvagedTable& source);
  // `shard` has given `part` away.
  Status ForwardPart(Replay& replay, const std::string& shard, PartPointer part);
  Status DeliverPart(Replay& replay, const std::string& namespace_name, const PartPointer& part);
  Status BindPart(const std::string& shard, const PartPointer& part, uint64_t bound_index);
  Status FinishResolution(const Replay& replay, const std::string& shard);
  Status RestoreDecision(const MoveTry& move, SharedTransactions& transactions);
  Task<Status> AddShownRuns(const std::string& shard, const pb::RunSet& runs);
  Task<Status> AddShownFormerRuns(const std::string& source);
  Task<Status> AbortMove(const MoveTry& move);
  Status RemoveMisplacedParts(const std::string& shard);
  Task<Result<std::vector<UnboundPart>>> ListUnaccountedParts();
  Status CheckShard(const std::string& shard) const;

  RepairContext& context_;
  TermDirectory& directory_;
  const TraceSummary& trace_;
  // These three are by shard.
  std::map<std::string, Salvage*> damaged_shards_;
  std::map<std::string, IntactShard> intact_shards_;
  std::map<std::string, uint32_t> salvaged_generations_;
  std::map<std::string, ShardMapRepair, std::less<>> maps_;  // By namespace.
  MoveEvidence evidence_;
  PartLedger ledger_;
};

}  // namespace deed
