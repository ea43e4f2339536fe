#include "catalog/receipt_block.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "format/compression.h"
#include "format/envelope.h"
#include "format/size_limits.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kIdFieldBytes = 2 + kOperationIdBytes;
// A repeated operation decompresses one frame, which must cost less than executing it did.
constexpr size_t kReceiptsPerFrame = 64;

// Appends to `receipts[index]` the receipt with that index in the frame at the start of `frames`,
// and returns false unless that frame has as many receipts. If `only_index` is set, the others are
// skipped, so that one receipt bounds the memory, whatever size the frame decompresses to.
bool ExtractFromFrame(std::string_view frames, std::span<std::string> receipts,
                      std::optional<size_t> only_index = std::nullopt) {
  DecompressingStream frame(frames);
  google::protobuf::io::CopyingInputStreamAdaptor adaptor(&frame);
  google::protobuf::io::CodedInputStream list(&adaptor);
  std::string bytes;
  for (size_t index = 0; index < receipts.size(); ++index) {
    const bool is_extracted = only_index.value_or(index) == index;
    int size = 0;
    if (list.ReadTag() != GetBytesTag(pb::ReceiptList::kReceiptsFieldNumber) ||
        !list.ReadVarintSizeAsInt(&size) || std::cmp_greater(size, kMaxReceiptBytes) ||
        !(is_extracted ? list.ReadString(&bytes, size) : list.Skip(size))) {
      return false;
    }
    if (is_extracted) {
      receipts[index] += bytes;
    }
  }
  return list.ReadTag() == 0 && frame.is_at_end();
}

size_t GetReceiptsPerFrame(const pb::ReceiptBlock& block) {
  return block.receipts_per_frame() > 0 ? block.receipts_per_frame() : GetIdCount(block);
}

std::optional<std::string> ExtractReceipt(const pb::ReceiptBlock& block, size_t index) {
  const size_t per_frame = GetReceiptsPerFrame(block);
  const size_t frame_index = index / per_frame;
  std::vector<std::string> receipts(
      std::min(per_frame, GetIdCount(block) - frame_index * per_frame));
  if (!ExtractFromFrame(SkipFrames(block.compressed_receipts(), frame_index), receipts,
                        index % per_frame)) {
    return std::nullopt;
  }
  return std::move(receipts[index % per_frame]);
}

}  // namespace

void ReceiptBlockBuilder::Add(const OperationId& id, std::string_view receipt) {
  DEED_CHECK(block_.operation_ids().empty() || GetLastId(block_) < id);
  DEED_CHECK(receipt.substr(0, kIdFieldBytes).ends_with(ViewBytes(id.bytes)));
  receipt_bytes_ += receipt.size();
  block_.mutable_operation_ids()->append(ViewBytes(id.bytes));
  receipt.remove_prefix(kIdFieldBytes);  // The id is field 1, which is serialized first.
  AppendFieldHeader(pb::ReceiptList::kReceiptsFieldNumber, receipt.size(), frame_receipts_);
  frame_receipts_ += receipt;
  if (GetIdCount(block_) % kReceiptsPerFrame == 0) {
    EndFrame();
  }
}

bool ReceiptBlockBuilder::IsFull(size_t max_count) const {
  return GetIdCount(block_) >= max_count || receipt_bytes_ >= kReceiptBlockBytes;
}

pb::ReceiptBlock ReceiptBlockBuilder::Finish() && {
  DEED_CHECK(GetIdCount(block_) > 0);
  EndFrame();
  block_.set_receipts_per_frame(kReceiptsPerFrame);
  block_.mutable_compressed_receipts()->shrink_to_fit();
  block_.mutable_operation_ids()->shrink_to_fit();
  return std::move(block_);
}

void ReceiptBlockBuilder::EndFrame() {
  if (!frame_receipts_.empty()) {
    block_.mutable_compressed_receipts()->append(Compress(frame_receipts_));
    frame_receipts_.clear();
  }
}

size_t GetIdCount(const pb::ReceiptBlock& block) {
  return block.operation_ids().size() / kOperationIdBytes;
}

OperationId GetId(const pb::ReceiptBlock& block, size_t index) {
  OperationId id;
  std::copy_n(block.operation_ids().data() + index * kOperationIdBytes, kOperationIdBytes,
              id.bytes.begin());
  return id;
}

OperationId GetLastId(const pb::ReceiptBlock& block) { return GetId(block, GetIdCount(block) - 1); }

size_t CountIdsBelow(std::string_view ids, const OperationId& id) {
  const auto indexes = std::views::iota(size_t{0}, ids.size() / kOperationIdBytes);
  const auto is_below = [&](size_t index) {
    return ids.substr(index * kOperationIdBytes, kOperationIdBytes) < ViewBytes(id.bytes);
  };
  return std::ranges::partition_point(indexes, is_below) - indexes.begin();
}

Status ValidateIds(const pb::ReceiptBlock& block) {
  if (block.operation_ids().empty() || block.operation_ids().size() % kOperationIdBytes != 0) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt block with {} bytes of ids",
                     block.operation_ids().size());
  }
  for (size_t index = 1; index < GetIdCount(block); ++index) {
    if (!(GetId(block, index - 1) < GetId(block, index))) {
      return MakeError(StatusCode::kCorrupt, "corrupt receipt block: id {} is out of order", index);
    }
  }
  return {};
}

Result<std::optional<pb::Receipt>> FindReceipt(const pb::ReceiptBlock& block,
                                               const OperationId& id) {
  const size_t index = CountIdsBelow(block.operation_ids(), id);
  if (index == GetIdCount(block) || GetId(block, index) != id) {
    return std::optional<pb::Receipt>();
  }
  const std::optional<std::string> bytes = ExtractReceipt(block, index);
  pb::Receipt receipt;
  if (!bytes || !ParseMessage(*bytes, receipt).ok()) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt block for operation {}", id.ToString());
  }
  receipt.set_operation_id(std::string(ViewBytes(id.bytes)));
  return std::optional(std::move(receipt));
}

Result<std::vector<std::string>> ExtractReceipts(const pb::ReceiptBlock& block) {
  std::vector<std::string> receipts(GetIdCount(block));
  for (size_t index = 0; index < receipts.size(); ++index) {
    AppendBytes(pb::Receipt::kOperationIdFieldNumber, ViewBytes(GetId(block, index).bytes),
                receipts[index]);
  }
  std::string_view frames = block.compressed_receipts();
  for (std::span<std::string> remaining = receipts; !remaining.empty();) {
    const size_t count = std::min(GetReceiptsPerFrame(block), remaining.size());
    if (!ExtractFromFrame(frames, remaining.first(count))) {
      return MakeError(StatusCode::kCorrupt, "corrupt receipt block that ends with operation {}",
                       GetLastId(block).ToString());
    }
    remaining = remaining.subspan(count);
    frames = SkipFrames(frames, 1);
  }
  return receipts;
}

}  // namespace deed
