// Decoding and searching the stored form of a pb::ReceiptRun.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "catalog/receipt_block_set.h"
#include "deed/operation_id.h"
#include "deed/status.h"
#include "format/records.pb.h"
#include "sorted/sorted_run.h"

namespace deed {

// Returns the digest under which a derived id finds the receipt with `id`. Before format version 3,
// a derived id had version 7 and fixed bits. Such an id itself finds only its own receipt.
std::optional<uint64_t> GetStoredKeyDigest(const OperationId& id);

// Converts an id into its entry in a key run, or back.
OperationId ExchangeHalves(OperationId id);

// `entry` is an id as a block of the run holds it.
uint64_t HashRunEntry(const pb::ReceiptRun& run, const OperationId& entry);

// Returns the key of the object that holds `run`, which a ReceiptRunList has accepted.
std::string GetRunKey(const pb::ReceiptRun& run);

RunRange GetIndexRange(const pb::ReceiptRun& run);
RunRange GetBlockRange(const pb::ReceiptRunIndex& index, int block_index);

// These fail with kCorrupt. The decoders take the verified bytes of a range of `run`.
Status DecodeRunRange(const pb::ReceiptRun& run, std::string_view bytes,
                      pb::ReceiptRunIndex& index);
Status DecodeRunRange(const pb::ReceiptRun& run, std::string_view bytes, pb::ReceiptBlock& block);

// Verifies and decodes `bytes`, the whole span of `run`. Fails with kCorrupt.
Result<std::vector<ReceiptBlockPointer>> DecodeReceiptRun(const pb::ReceiptRun& run,
                                                          std::string_view bytes);

// Returns the only block that may hold `id`, or in a key run an id with its key.
std::optional<RunRange> FindBlockRange(const pb::ReceiptRun& run, const pb::ReceiptRunIndex& index,
                                       const OperationId& id);

// Returns the id with the key of `id` in a block of a key run.
std::optional<OperationId> FindIdWithKey(const pb::ReceiptBlock& block, const OperationId& id);

}  // namespace deed
