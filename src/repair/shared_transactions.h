// Finds the other namespaces that a loss of records touches (S74).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "format/shards.pb.h"
#include "repair/salvage.h"

namespace deed {

// Collects what intact records and states show of the transactions across shards. It does no I/O.
class SharedTransactions {
 public:
  // It has committed, and each of its shards has its intent or its resolution.
  struct CompletableTry {
    uint64_t id = 0;
    std::string home;
    bool has_decision = false;
    std::map<std::string, pb::Intent> pending_intents = {};  // By shard.
  };

  // A share of a committed try that has only removed parts, and of which no record remains.
  struct LostRemoval {
    std::string shard;
    std::set<uint64_t> part_digests;
    pb::Intent intent;                // It has only the fields for the partner links.
    bool has_damaged_target = false;  // A shard in which the try has bound a part.
  };

  void AddSalvage(const Salvage& salvage);
  // `part` is an intent or a decision in the current state of `shard`.
  void AddPendingPart(const std::string& shard, const SerializedPart& part);
  void AddSegment(const pb::Segment& segment);
  // Does nothing for a shard that has a salvage.
  void AddPartners(const std::string& shard, const PartnerTable& partners);

  // The repair has applied the share of the damaged `shard`, which has `partners` now.
  void AddResolution(uint64_t try_id, const std::string& shard, const PartnerTable& partners);

  // The repair has removed the intent of the damaged `shard` without applying it.
  void RemovePendingIntent(uint64_t try_id, const std::string& shard);

  // The repair has removed a part for a LostRemoval. Its rows may have come from a lost binding.
  void ForbidUndo() { is_undo_forbidden_ = true; }

  // Returns a loss for each other namespace of each transaction that may have been acknowledged,
  // and that will not take effect in all of its shards. The key is the damaged shard.
  std::multimap<std::string, RepairLoss> ListLosses() const;

  // Returns the ids of those transactions, and of such transactions within one namespace.
  std::set<uint64_t> ListDividedTries() const;

  // Returns the ids of the divided tries if an undo of their intact shares leaves the pool as if
  // they had never run, and otherwise none. Those shares must only have removed names, the others
  // must be provably lost, and nothing that remains may depend on them.
  std::set<uint64_t> ListUndoableTries() const;

  // Omits the moves, and the drops, whose undo only a leader's resolution creates.
  std::vector<CompletableTry> ListCompletableTries() const;

  // Returns those of the tries whose bindings all take effect, oldest first.
  std::vector<LostRemoval> ListLostRemovals() const;

  // Returns the names that the unresolved intents of those tries will remove, by shard.
  std::multimap<std::string, pb::Scope> ListPendingRemovals() const;

  // Returns a piece after which the links of `damaged_shard` show no loss with `partner` any more,
  // so that a later repair does not list it again.
  pb::SnapshotPiece CreateLinkReplacement(const std::string& damaged_shard,
                                          const std::string& partner) const;

 private:
  struct DamagedShard {
    std::string object_key;
    uint64_t exact_time_ms = 0;
    bool has_incomplete_delta = false;
    std::optional<IsolatedLoss> isolated_loss = {};

    // Returns false if a transaction with `time_ms` precedes every lost record.
    bool MayHaveLost(uint64_t time_ms) const;
  };
  struct Share {
    std::optional<pb::Intent> intent;
    bool is_pending = false;
    bool is_resolved = false;
  };
  struct Try {
    std::string home;
    std::map<std::string, Share> shares;  // By shard.
    bool is_committed = false;
    bool is_decision_pending = false;
    bool has_all_shares = false;  // A decision has listed them.
    uint64_t time_ms = 0;         // Of its newest record; the maximum while it is pending.
  };

  // Returns null unless `part` is an intent or a decision.
  Try* AddPart(const std::string& shard, const pb::Part& part);
  // Returns the damaged shard that keeps `transaction` from taking effect whole, if there is one.
  std::optional<std::string> FindCause(const Try& transaction) const;
  // Returns true if the links of both shards show that `shard` has lost one of their transactions.
  bool HasLostLink(const std::string& shard, const std::string& partner) const;
  // Returns true if `intent` of `shard` names such a partner, and no record shows its share.
  bool HasLostPartner(const Try& transaction, const std::string& shard,
                      const pb::Intent& intent) const;
  bool LacksTransaction(const std::string& shard, uint64_t partner_id,
                        const pb::PartnerLink& other) const;
  // Returns true if the transaction of `intent`, a share of `shard`, follows all those that
  // `damaged` had with `shard` before its isolated loss.
  bool FollowsExactLink(const std::string& damaged, const std::string& shard,
                        const pb::Intent& intent) const;
  bool IsUndoable(const Try& transaction) const;
  // Returns true if intact records of `shard` show all its transactions with `damaged` since that
  // link.
  bool HasAllLaterTries(const std::string& damaged, const std::string& shard) const;
  // Returns the number of transactions with that partner that `shard` has still to resolve.
  uint64_t CountDecidedIntents(const std::string& shard, uint64_t partner_id) const;

  std::map<std::string, PartnerTable> partners_;  // By shard.
  std::map<std::string, DamagedShard> damaged_shards_;
  std::map<uint64_t, Try> tries_;  // By id.
  bool is_undo_forbidden_ = false;
};

}  // namespace deed
