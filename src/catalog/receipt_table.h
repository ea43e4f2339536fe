#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "catalog/receipt_run_set.h"
#include "deed/operation_id.h"
#include "deed/status.h"
#include "format/records.pb.h"

namespace deed {

// The receipts of one namespace. A busy namespace has millions and looks almost none of them up
// again, so all but the newest are kept in immutable, compressed runs. Copies share the runs.
class ReceiptTable {
 public:
  using RunPointer = ReceiptRunSet::RunPointer;

  // `slot` is the segment that holds `receipt`. Both fail with kCorrupt for malformed ids.
  Status Insert(const pb::Receipt& receipt, const pb::Slot& slot);
  Status InsertRun(pb::ReceiptRun run);

  // Moves the recent receipts into runs, unless they are too few to gain from that.
  void CompressRecent();

  // A derived id also finds the receipt of any other id with its key. Fails with kCorrupt if
  // the run that holds the receipt is malformed; runs are decoded only here.
  Result<std::optional<pb::Receipt>> Find(const OperationId& id) const;

  // Drops receipts whose ids are older than `horizon_ms`. Some of them may remain.
  void DropBefore(uint64_t horizon_ms);

  // Returns true if DropBefore would drop a receipt.
  bool CanDropBefore(uint64_t horizon_ms) const;

  bool empty() const { return recent_.empty() && runs_.empty(); }
  uint64_t GetNewestTimestampMs() const;
  size_t GetEncodedBytes() const;

  // Serialized pb::Receipt messages.
  const absl::btree_map<OperationId, std::string>& recent() const { return recent_; }
  std::vector<RunPointer> GetRuns() const { return runs_.GetRuns(); }

 private:
  Result<std::optional<pb::Receipt>> FindExactId(const OperationId& id) const;
  void AddToKeyIndex(const OperationId& id);
  void RemoveFromKeyIndex(const OperationId& id);
  void CompressOldest();

  absl::btree_map<OperationId, std::string> recent_;
  ReceiptRunSet runs_;
  absl::btree_map<uint64_t, OperationId> derived_ids_;  // By the digest of their key.
};

}  // namespace deed
