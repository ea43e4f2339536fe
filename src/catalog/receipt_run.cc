#include "catalog/receipt_run.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "deed/limits.h"
#include "format/compression.h"
#include "format/envelope.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kIdFieldBytes = 2 + kOperationIdBytes;
// A repeated operation decompresses one frame, which must cost less than executing it did.
constexpr size_t kReceiptsPerFrame = 64;
// Each mutation binds at most one name. The last term covers a version and the field headers.
constexpr size_t kMaxReceiptBytes =
    kMaxMutationsPerTransaction * (kMaxNamespaceBytes + kMaxPartNameBytes + 64);

// Returns nullopt unless the frame at the start of `frames` is a list of `count` receipts. The
// others are skipped, so that one receipt bounds the memory, whatever size the frame decompresses
// to.
std::optional<std::string> ExtractFromFrame(std::string_view frames, size_t index, size_t count) {
  DecompressingStream frame(frames);
  google::protobuf::io::CopyingInputStreamAdaptor adaptor(&frame);
  google::protobuf::io::CodedInputStream list(&adaptor);
  std::string bytes;
  for (size_t position = 0; position < count; ++position) {
    int size = 0;
    if (list.ReadTag() != GetBytesTag(pb::ReceiptList::kReceiptsFieldNumber) ||
        !list.ReadVarintSizeAsInt(&size) || std::cmp_greater(size, kMaxReceiptBytes) ||
        !(position == index ? list.ReadString(&bytes, size) : list.Skip(size))) {
      return std::nullopt;
    }
  }
  return list.ReadTag() == 0 && frame.is_at_end() ? std::optional(std::move(bytes)) : std::nullopt;
}

std::optional<std::string> ExtractReceipt(const pb::ReceiptRun& run, size_t index) {
  const size_t per_frame =
      run.receipts_per_frame() > 0 ? run.receipts_per_frame() : GetIdCount(run);
  const size_t frame_index = index / per_frame;
  return ExtractFromFrame(SkipFrames(run.compressed_receipts(), frame_index), index % per_frame,
                          std::min(per_frame, GetIdCount(run) - frame_index * per_frame));
}

}  // namespace

void ReceiptRunBuilder::Add(const OperationId& id, std::string_view receipt) {
  run_.mutable_operation_ids()->append(ViewBytes(id.bytes));
  receipt.remove_prefix(kIdFieldBytes);  // The id is field 1, which is serialized first.
  AppendFieldHeader(pb::ReceiptList::kReceiptsFieldNumber, receipt.size(), frame_receipts_);
  frame_receipts_ += receipt;
  if (GetIdCount(run_) % kReceiptsPerFrame == 0) {
    EndFrame();
  }
}

pb::ReceiptRun ReceiptRunBuilder::Finish() && {
  EndFrame();
  run_.set_receipts_per_frame(kReceiptsPerFrame);
  run_.mutable_compressed_receipts()->shrink_to_fit();
  run_.mutable_operation_ids()->shrink_to_fit();
  return std::move(run_);
}

void ReceiptRunBuilder::EndFrame() {
  if (!frame_receipts_.empty()) {
    run_.mutable_compressed_receipts()->append(Compress(frame_receipts_));
    frame_receipts_.clear();
  }
}

size_t GetIdCount(const pb::ReceiptRun& run) {
  return run.operation_ids().size() / kOperationIdBytes;
}

OperationId GetId(const pb::ReceiptRun& run, size_t index) {
  OperationId id;
  std::copy_n(run.operation_ids().data() + index * kOperationIdBytes, kOperationIdBytes,
              id.bytes.begin());
  return id;
}

OperationId GetLastId(const pb::ReceiptRun& run) { return GetId(run, GetIdCount(run) - 1); }

Status ValidateIds(const pb::ReceiptRun& run) {
  if (run.operation_ids().empty() || run.operation_ids().size() % kOperationIdBytes != 0) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt run with {} bytes of ids",
                     run.operation_ids().size());
  }
  for (size_t index = 1; index < GetIdCount(run); ++index) {
    if (!(GetId(run, index - 1) < GetId(run, index))) {
      return MakeError(StatusCode::kCorrupt, "corrupt receipt run: id {} is out of order", index);
    }
  }
  return {};
}

Result<std::optional<pb::Receipt>> FindReceipt(const pb::ReceiptRun& run, const OperationId& id) {
  const auto indexes = std::views::iota(size_t{0}, GetIdCount(run) - 1);
  const size_t index = *std::ranges::partition_point(
      indexes, [&](size_t candidate) { return GetId(run, candidate) < id; });
  if (GetId(run, index) != id) {
    return std::optional<pb::Receipt>();
  }
  const std::optional<std::string> bytes = ExtractReceipt(run, index);
  pb::Receipt receipt;
  if (!bytes || !ParseMessage(*bytes, receipt).ok()) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt run for operation {}", id.ToString());
  }
  receipt.set_operation_id(std::string(ViewBytes(id.bytes)));
  return std::optional(std::move(receipt));
}

}  // namespace deed
