// Building and searching a pb::ReceiptRun.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "deed/operation_id.h"
#include "deed/status.h"
#include "format/records.pb.h"

namespace deed {

inline constexpr size_t kOperationIdBytes = sizeof(OperationId::bytes);

class ReceiptRunBuilder {
 public:
  // `receipt` is a serialized pb::Receipt with `id`. Ids must rise.
  void Add(const OperationId& id, std::string_view receipt);
  pb::ReceiptRun Finish() &&;

 private:
  void EndFrame();

  pb::ReceiptRun run_;
  std::string frame_receipts_;
};

size_t GetIdCount(const pb::ReceiptRun& run);
OperationId GetId(const pb::ReceiptRun& run, size_t index);
OperationId GetLastId(const pb::ReceiptRun& run);

// Fails with kCorrupt unless the run has ids, and they rise. The functions below require that.
Status ValidateIds(const pb::ReceiptRun& run);

// Returns nullopt if the run lacks `id`. Fails with kCorrupt if the receipt cannot be decoded.
Result<std::optional<pb::Receipt>> FindReceipt(const pb::ReceiptRun& run, const OperationId& id);

}  // namespace deed
