#include "catalog/receipt_table.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <ranges>
#include <string_view>

#include "base/bytes.h"
#include "base/errors.h"
#include "deed/limits.h"
#include "format/compression.h"
#include "format/envelope.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kIdBytes = sizeof(OperationId::bytes);
constexpr size_t kIdFieldBytes = 2 + kIdBytes;
constexpr size_t kMaxSlotFieldBytes = 40;
constexpr size_t kReceiptsPerRun = 512;
constexpr size_t kMinReceiptsPerRun = 64;
// Each mutation binds at most one name. The last term covers a version and the field headers.
constexpr size_t kMaxReceiptBytes =
    kMaxMutationsPerTransaction * (kMaxNamespaceBytes + kMaxPartNameBytes + 64);

size_t GetIdCount(const pb::ReceiptRun& run) { return run.operation_ids().size() / kIdBytes; }

OperationId GetId(const pb::ReceiptRun& run, size_t index) {
  return {CopyBytes<kIdBytes>(std::string_view(run.operation_ids()).substr(index * kIdBytes))};
}

OperationId GetLastId(const pb::ReceiptRun& run) { return GetId(run, GetIdCount(run) - 1); }

pb::Receipt DecodeReceipt(const std::string& bytes) {
  pb::Receipt receipt;
  DEED_CHECK(receipt.ParseFromString(bytes));
  return receipt;
}

// Returns nullopt for a malformed run. The other receipts are skipped, so that one receipt bounds
// the memory, whatever size the run decompresses to.
std::optional<std::string> ExtractReceipt(const pb::ReceiptRun& run, size_t index) {
  DecompressingStream frame(run.compressed_receipts());
  google::protobuf::io::CopyingInputStreamAdaptor adaptor(&frame);
  google::protobuf::io::CodedInputStream list(&adaptor);
  std::string bytes;
  for (size_t position = 0; position < GetIdCount(run); ++position) {
    int size = 0;
    if (list.ReadTag() != GetBytesTag(pb::ReceiptList::kReceiptsFieldNumber) ||
        !list.ReadVarintSizeAsInt(&size) || std::cmp_greater(size, kMaxReceiptBytes) ||
        !(position == index ? list.ReadString(&bytes, size) : list.Skip(size))) {
      return std::nullopt;
    }
  }
  return list.ReadTag() == 0 && frame.is_at_end() ? std::optional(std::move(bytes)) : std::nullopt;
}

Result<std::optional<pb::Receipt>> DecodeFromRun(const pb::ReceiptRun& run, size_t index) {
  const std::optional<std::string> bytes = ExtractReceipt(run, index);
  pb::Receipt receipt;
  if (!bytes || !ParseMessage(*bytes, receipt).ok()) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt run for operation {}",
                     GetId(run, index).ToString());
  }
  receipt.set_operation_id(std::string(ViewBytes(GetId(run, index).bytes)));
  return std::optional(std::move(receipt));
}

}  // namespace

Status ReceiptTable::Insert(const pb::Receipt& receipt, const pb::Slot& slot) {
  if (receipt.operation_id().size() != kIdBytes) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt with an id of {} bytes",
                     receipt.operation_id().size());
  }
  std::string bytes;
  bytes.reserve(receipt.ByteSizeLong() + kMaxSlotFieldBytes);
  receipt.AppendToString(&bytes);
  if (!receipt.has_slot()) {
    AppendField(pb::Receipt::kSlotFieldNumber, slot, bytes);
  }
  const OperationId id{CopyBytes<kIdBytes>(receipt.operation_id())};
  recent_.insert_or_assign(recent_.end(), id, std::move(bytes));
  AddToKeyIndex(id);
  // Keeping a run's worth of receipts lets ids that arrive slightly late skip the runs in Find.
  if (recent_.size() >= 2 * kReceiptsPerRun) {
    CompressOldest();
  }
  return {};
}

Status ReceiptTable::InsertRun(pb::ReceiptRun run) {
  if (run.operation_ids().empty() || run.operation_ids().size() % kIdBytes != 0) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt run with {} bytes of ids",
                     run.operation_ids().size());
  }
  for (size_t index = 0; index < GetIdCount(run); ++index) {
    if (index > 0 && !(GetId(run, index - 1) < GetId(run, index))) {
      return MakeError(StatusCode::kCorrupt, "corrupt receipt run: id {} is out of order", index);
    }
    AddToKeyIndex(GetId(run, index));
  }
  AddRun(std::move(run));
  return {};
}

void ReceiptTable::CompressRecent() {
  while (recent_.size() >= kMinReceiptsPerRun) {
    CompressOldest();
  }
}

Result<std::optional<pb::Receipt>> ReceiptTable::Find(const OperationId& id) const {
  const std::optional<uint64_t> digest = id.GetKeyDigest();
  if (!digest) {
    return FindExactId(id);
  }
  const auto entry = derived_ids_.find(*digest);
  return entry == derived_ids_.end() ? std::optional<pb::Receipt>() : FindExactId(entry->second);
}

Result<std::optional<pb::Receipt>> ReceiptTable::FindExactId(const OperationId& id) const {
  if (const auto entry = recent_.find(id); entry != recent_.end()) {
    return std::optional(DecodeReceipt(entry->second));
  }
  for (size_t count = runs_.size(); count > 0 && !(greatest_ids_[count - 1] < id); --count) {
    const RunPointer& run = runs_[count - 1];
    if (GetLastId(*run) < id || id < GetId(*run, 0)) {
      continue;
    }
    const auto indexes = std::views::iota(size_t{0}, GetIdCount(*run));
    const size_t index = *std::ranges::partition_point(
        indexes, [&](size_t candidate) { return GetId(*run, candidate) < id; });
    if (GetId(*run, index) == id) {
      return DecodeFromRun(*run, index);
    }
  }
  return std::optional<pb::Receipt>();
}

void ReceiptTable::DropBefore(uint64_t horizon_ms) {
  const OperationId bound = OperationId::Create(horizon_ms, {});
  const auto recent_end = recent_.lower_bound(bound);
  for (auto entry = recent_.begin(); entry != recent_end; ++entry) {
    RemoveFromKeyIndex(entry->first);
  }
  recent_.erase(recent_.begin(), recent_end);
  const auto is_dropped = [&](const RunPointer& run) { return GetLastId(*run) < bound; };
  for (const RunPointer& run : runs_) {
    for (size_t index = 0; is_dropped(run) && index < GetIdCount(*run); ++index) {
      RemoveFromKeyIndex(GetId(*run, index));
    }
  }
  // Each remaining run keeps its bound or gets that of a later run.
  greatest_ids_.erase(
      greatest_ids_.begin(),
      greatest_ids_.begin() + static_cast<ptrdiff_t>(std::erase_if(runs_, is_dropped)));
}

// A key has a second receipt only if it was used again after the horizon had passed the first.
void ReceiptTable::AddToKeyIndex(const OperationId& id) {
  if (const std::optional<uint64_t> digest = id.GetKeyDigest()) {
    OperationId& newest = derived_ids_[*digest];
    newest = std::max(newest, id);
  }
}

void ReceiptTable::RemoveFromKeyIndex(const OperationId& id) {
  const std::optional<uint64_t> digest = id.GetKeyDigest();
  if (const auto entry = digest ? derived_ids_.find(*digest) : derived_ids_.end();
      entry != derived_ids_.end() && entry->second == id) {
    derived_ids_.erase(entry);
  }
}

bool ReceiptTable::CanDropBefore(uint64_t horizon_ms) const {
  const OperationId bound = OperationId::Create(horizon_ms, {});
  return (!recent_.empty() && recent_.begin()->first < bound) ||
         std::ranges::any_of(runs_, [&](const RunPointer& run) { return GetLastId(*run) < bound; });
}

uint64_t ReceiptTable::GetNewestTimestampMs() const {
  return std::max(greatest_run_id_.GetTimestampMs(),
                  recent_.empty() ? 0 : recent_.rbegin()->first.GetTimestampMs());
}

size_t ReceiptTable::GetEncodedBytes() const {
  size_t size = 0;
  for (const auto& [id, bytes] : recent_) {
    size += bytes.size();
  }
  for (const RunPointer& run : runs_) {
    size += run->operation_ids().size() + run->compressed_receipts().size();
  }
  return size;
}

void ReceiptTable::CompressOldest() {
  pb::ReceiptRun run;
  std::string list;
  auto entry = recent_.begin();
  for (size_t count = 0; count < kReceiptsPerRun && entry != recent_.end(); ++count, ++entry) {
    run.mutable_operation_ids()->append(ViewBytes(entry->first.bytes));
    // The id is field 1, which is serialized first.
    const std::string_view receipt = std::string_view(entry->second).substr(kIdFieldBytes);
    list += EncodeFieldHeader(pb::ReceiptList::kReceiptsFieldNumber, receipt.size());
    list += receipt;
  }
  recent_.erase(recent_.begin(), entry);
  run.set_compressed_receipts(Compress(list));
  AddRun(std::move(run));
}

void ReceiptTable::AddRun(pb::ReceiptRun run) {
  greatest_run_id_ = std::max(greatest_run_id_, GetLastId(run));
  greatest_ids_.push_back(greatest_run_id_);
  runs_.push_back(std::make_shared<pb::ReceiptRun>(std::move(run)));
}

}  // namespace deed
