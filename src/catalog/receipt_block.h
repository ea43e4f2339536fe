// Building and searching a pb::ReceiptBlock.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "deed/operation_id.h"
#include "deed/status.h"
#include "format/records.pb.h"

namespace deed {

inline constexpr size_t kOperationIdBytes = sizeof(OperationId::bytes);

class ReceiptBlockBuilder {
 public:
  // `receipt` is a serialized pb::Receipt with `id`. Ids must rise.
  void Add(const OperationId& id, std::string_view receipt);
  // Returns true if the block has `max_count` receipts, or enough bytes.
  bool IsFull(size_t max_count) const;
  // Requires at least one receipt.
  pb::ReceiptBlock Finish() &&;

 private:
  void EndFrame();

  pb::ReceiptBlock block_;
  std::string frame_receipts_;
  size_t receipt_bytes_ = 0;
};

size_t GetIdCount(const pb::ReceiptBlock& block);
OperationId GetId(const pb::ReceiptBlock& block, size_t index);
OperationId GetLastId(const pb::ReceiptBlock& block);

// Returns the number of the concatenated, sorted `ids` that are less than `id`.
size_t CountIdsBelow(std::string_view ids, const OperationId& id);

// Fails with kCorrupt unless the block has ids, and they rise. The functions below require that.
Status ValidateIds(const pb::ReceiptBlock& block);

// Returns nullopt if the block lacks `id`. Fails with kCorrupt if the receipt cannot be decoded.
Result<std::optional<pb::Receipt>> FindReceipt(const pb::ReceiptBlock& block,
                                               const OperationId& id);

// Returns the serialized receipts, with their ids. Fails with kCorrupt for a malformed frame.
Result<std::vector<std::string>> ExtractReceipts(const pb::ReceiptBlock& block);

}  // namespace deed
