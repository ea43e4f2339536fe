#include "catalog/receipt_table.h"

#include <zstd.h>

#include <algorithm>
#include <ranges>
#include <string_view>

#include "base/bytes.h"
#include "base/errors.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kIdBytes = sizeof(OperationId::bytes);
constexpr size_t kIdFieldBytes = 2 + kIdBytes;
constexpr size_t kMaxSlotFieldBytes = 40;
constexpr size_t kReceiptsPerRun = 512;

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

std::string Compress(const std::string& bytes) {
  std::string frame(ZSTD_compressBound(bytes.size()), '\0');
  const size_t size = ZSTD_compress(frame.data(), frame.size(), bytes.data(), bytes.size(), 1);
  DEED_CHECK(!ZSTD_isError(size));
  return frame.substr(0, size);
}

// A run is built in memory or has passed the checksum of its section, so it is well-formed.
pb::Receipt DecodeFromRun(const pb::ReceiptRun& run, size_t index) {
  const std::string& frame = run.compressed_receipts();
  std::string bytes(ZSTD_getFrameContentSize(frame.data(), frame.size()), '\0');
  DEED_CHECK(ZSTD_decompress(bytes.data(), bytes.size(), frame.data(), frame.size()) ==
             bytes.size());
  pb::ReceiptList list;
  DEED_CHECK(list.ParseFromString(bytes));
  pb::Receipt receipt = list.receipts().at(static_cast<int>(index));
  receipt.set_operation_id(std::string(ViewBytes(GetId(run, index).bytes)));
  return receipt;
}

}  // namespace

void ReceiptTable::Insert(const pb::Receipt& receipt, const pb::Slot& slot) {
  DEED_CHECK(receipt.operation_id().size() == kIdBytes);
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
}

Status ReceiptTable::InsertRun(pb::ReceiptRun run) {
  if (run.operation_ids().empty() || run.operation_ids().size() % kIdBytes != 0) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt run with {} bytes of ids",
                     run.operation_ids().size());
  }
  for (size_t index = 0; index < GetIdCount(run); ++index) {
    AddToKeyIndex(GetId(run, index));
  }
  AddRun(std::move(run));
  return {};
}

std::optional<pb::Receipt> ReceiptTable::Find(const OperationId& id) const {
  const std::optional<uint64_t> digest = id.GetKeyDigest();
  if (!digest) {
    return FindExactId(id);
  }
  const auto entry = derived_ids_.find(*digest);
  return entry == derived_ids_.end() ? std::nullopt : FindExactId(entry->second);
}

std::optional<pb::Receipt> ReceiptTable::FindExactId(const OperationId& id) const {
  if (const auto entry = recent_.find(id); entry != recent_.end()) {
    return DecodeReceipt(entry->second);
  }
  if (greatest_run_id_ < id) {
    return std::nullopt;
  }
  for (const RunPointer& run : runs_) {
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
  return std::nullopt;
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
  std::erase_if(runs_, is_dropped);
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
  for (size_t count = 0; count < kReceiptsPerRun; ++count, ++entry) {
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
  runs_.push_back(std::make_shared<pb::ReceiptRun>(std::move(run)));
}

}  // namespace deed
