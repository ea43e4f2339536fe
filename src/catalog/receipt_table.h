#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/receipt_block_set.h"
#include "catalog/receipt_run_list.h"
#include "deed/operation_id.h"
#include "deed/status.h"
#include "format/records.pb.h"

namespace deed {

// A copy of a ReceiptTable for any thread, or a net change to one.
struct ReceiptSnapshot {
  std::vector<std::string> recent;  // Serialized, and sorted.
  std::vector<ReceiptBlockPointer> blocks;
  std::vector<ReceiptRunPointer> runs;
  // Only in a net change. See pb::ReceiptEdit.
  bool clears_receipts = false;
  std::vector<ReceiptRunPointer> removed_runs = {};
};

// The receipts of one namespace. They start in memory, where all but the newest are in immutable,
// compressed blocks, and are then archived in runs in the store. Copies share blocks and runs.
class ReceiptTable {
 public:
  // These fail with kCorrupt for malformed input, after which the table must be discarded.
  // `slot` is the segment that holds `receipt`.
  Status Insert(const pb::Receipt& receipt, const pb::Slot& slot);
  Status InsertBlock(pb::ReceiptBlock block);
  Status ApplyEdit(const pb::ReceiptEdit& edit);

  // Adds the attempt id of `slot` to the receipts that were inserted while `slot` had none. Call it
  // before a receipt of a later slot is inserted.
  void CompleteSlot(const pb::Slot& slot);

  // Moves the recent receipts into blocks, unless they are too few to gain from that.
  void CompressRecent();

  // Searches the receipts in memory; OutcomeSearch includes the runs. A derived id also finds the
  // receipt of any other id with its key. Fails with kCorrupt if the block that holds the receipt
  // is malformed.
  Result<std::optional<pb::Receipt>> Find(const OperationId& id) const;

  // Drops receipts in memory whose ids are older than `horizon_ms`. Some of them may remain.
  void DropBefore(uint64_t horizon_ms);

  // Returns the greatest timestamp of the ids that DropBefore would drop.
  std::optional<uint64_t> FindNewestDroppedTimeMs(uint64_t horizon_ms) const;

  // Returns the greatest timestamp of any id, in memory or in a run.
  std::optional<uint64_t> FindNewestTimeMs() const;

  ReceiptSnapshot TakeSnapshot() const;
  size_t EstimateEncodedBytes() const;

  // The encoded size of the receipts in memory.
  size_t unarchived_bytes() const { return recent_bytes_ + blocks_.encoded_bytes(); }
  const ReceiptRunList& runs() const { return runs_; }

 private:
  Result<std::optional<pb::Receipt>> FindExactId(const OperationId& id) const;
  void InsertSerialized(const OperationId& id, std::string bytes);
  void AddToKeyIndex(const OperationId& id);
  void RemoveFromKeyIndex(const OperationId& id);
  // Builds blocks while at least `count` receipts are recent.
  void CompressDownTo(size_t count);

  absl::btree_map<OperationId, std::string> recent_;
  size_t recent_bytes_ = 0;
  std::vector<OperationId> incomplete_ids_;  // Of the recent receipts that await CompleteSlot.
  uint64_t incomplete_sequence_ = 0;
  ReceiptBlockSet blocks_;
  absl::btree_map<uint64_t, OperationId> derived_ids_;  // By the digest of their key.
  ReceiptRunList runs_;
};

}  // namespace deed
