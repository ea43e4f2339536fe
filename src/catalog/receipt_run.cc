#include "catalog/receipt_run.h"

#include <algorithm>
#include <functional>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "format/envelope.h"
#include "runtime/hash.h"
#include "sorted/bloom_filter.h"

namespace deed {
namespace {

constexpr size_t kDigestBytes = 8;
// The version and the following 12 bits of a derived id before format version 3.
constexpr std::string_view kOldDerivedIdMarker = "\x7d\xee";

// Returns the least entry of a key run that has the key of `id`.
OperationId GetFirstKeyEntry(const OperationId& id) {
  return {CopyBytes<kOperationIdBytes>(ViewBytes(id.bytes).substr(kDigestBytes))};
}

template <typename Message>
Status DecodeRangeOfSpan(const pb::ReceiptRun& run, const RunRange& range,
                         std::string_view span_bytes, Message& message) {
  DEED_ASSIGN_OR_RETURN(const std::string_view bytes, ExtractRunRange(range, span_bytes));
  return DecodeRunRange(run, bytes, message);
}

}  // namespace

std::optional<uint64_t> GetStoredKeyDigest(const OperationId& id) {
  const std::string_view bytes = ViewBytes(id.bytes);
  return bytes.substr(0, kDigestBytes).ends_with(kOldDerivedIdMarker)
             ? ParseBigEndian(bytes.substr(kDigestBytes))
             : id.GetKeyDigest();
}

OperationId ExchangeHalves(OperationId id) {
  std::ranges::rotate(id.bytes, id.bytes.begin() + kDigestBytes);
  return id;
}

uint64_t HashRunEntry(const pb::ReceiptRun& run, const OperationId& entry) {
  return HashFilterKey(
      ViewBytes(entry.bytes).substr(0, run.has_keys() ? kDigestBytes : kOperationIdBytes));
}

std::string GetRunKey(const pb::ReceiptRun& run) {
  const std::optional<ObjectId> object = ObjectId::Decode(run.span().object_id());
  DEED_CHECK(object.has_value());
  return object->ToKey();
}

RunRange GetIndexRange(const pb::ReceiptRun& run) {
  DEED_CHECK(run.index_size() < run.span().size());
  return {run.span().size() - run.index_size(), run.index_size(), run.index_crc32c()};
}

RunRange GetBlockRange(const pb::ReceiptRunIndex& index, int block_index) {
  DEED_CHECK(block_index < index.block_ends_size());
  const uint64_t offset = block_index == 0 ? 0 : index.block_ends(block_index - 1);
  return {offset, index.block_ends(block_index) - offset, index.block_crc32cs(block_index)};
}

Status DecodeRunRange(const pb::ReceiptRun& run, std::string_view bytes,
                      pb::ReceiptRunIndex& index) {
  DEED_RETURN_IF_ERROR(ParseMessage(bytes, index));
  const auto& ends = index.block_ends();
  if (ends.empty() || ends[0] == 0 || *ends.rbegin() != GetIndexRange(run).offset ||
      std::ranges::adjacent_find(ends, std::greater_equal()) != ends.end() ||
      index.block_crc32cs_size() != ends.size() ||
      index.last_ids().size() != ends.size() * kOperationIdBytes) {
    return MakeError(StatusCode::kCorrupt, "corrupt index of a receipt run with {} blocks",
                     ends.size());
  }
  return {};
}

Status DecodeRunRange(const pb::ReceiptRun& run, std::string_view bytes, pb::ReceiptBlock& block) {
  DEED_RETURN_IF_ERROR(ParseMessage(bytes, block));
  if (run.has_keys() != block.compressed_receipts().empty()) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt run with a block of the other kind");
  }
  return ValidateIds(block);
}

Result<std::vector<ReceiptBlockPointer>> DecodeReceiptRun(const pb::ReceiptRun& run,
                                                          std::string_view bytes) {
  pb::ReceiptRunIndex index;
  DEED_RETURN_IF_ERROR(DecodeRangeOfSpan(run, GetIndexRange(run), bytes, index));
  std::vector<ReceiptBlockPointer> blocks;
  for (int block_index = 0; block_index < index.block_ends_size(); ++block_index) {
    auto block = std::make_shared<pb::ReceiptBlock>();
    DEED_RETURN_IF_ERROR(DecodeRangeOfSpan(run, GetBlockRange(index, block_index), bytes, *block));
    blocks.push_back(std::move(block));
  }
  return blocks;
}

std::optional<RunRange> FindBlockRange(const pb::ReceiptRun& run, const pb::ReceiptRunIndex& index,
                                       const OperationId& id) {
  const OperationId entry = run.has_keys() ? GetFirstKeyEntry(id) : id;
  if (!MayContainHash(index.filter(), HashRunEntry(run, entry))) {
    return std::nullopt;
  }
  const auto block_index = static_cast<int>(CountIdsBelow(index.last_ids(), entry));
  if (block_index == index.block_ends_size()) {
    return std::nullopt;
  }
  return GetBlockRange(index, block_index);
}

std::optional<OperationId> FindIdWithKey(const pb::ReceiptBlock& block, const OperationId& id) {
  const OperationId first_entry = GetFirstKeyEntry(id);
  const size_t index = CountIdsBelow(block.operation_ids(), first_entry);
  if (index == GetIdCount(block)) {
    return std::nullopt;
  }
  const OperationId next_id = ExchangeHalves(GetId(block, index));
  return GetFirstKeyEntry(next_id) == first_entry ? std::optional(next_id) : std::nullopt;
}

}  // namespace deed
