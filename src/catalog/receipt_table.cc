#include "catalog/receipt_table.h"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kMaxSlotFieldBytes = 40;
constexpr size_t kReceiptsPerRun = 512;
constexpr size_t kMinReceiptsPerRun = 64;

}  // namespace

Status ReceiptTable::Insert(const pb::Receipt& receipt, const pb::Slot& slot) {
  if (receipt.operation_id().size() != kOperationIdBytes) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt with an id of {} bytes",
                     receipt.operation_id().size());
  }
  std::string bytes;
  bytes.reserve(receipt.ByteSizeLong() + kMaxSlotFieldBytes);
  receipt.AppendToString(&bytes);
  if (!receipt.has_slot()) {
    AppendField(pb::Receipt::kSlotFieldNumber, slot, bytes);
  }
  const OperationId id{CopyBytes<kOperationIdBytes>(receipt.operation_id())};
  recent_.insert_or_assign(recent_.end(), id, std::move(bytes));
  AddToKeyIndex(id);
  // Keeping a run's worth of receipts lets ids that arrive slightly late skip the runs in Find.
  if (recent_.size() >= 2 * kReceiptsPerRun) {
    CompressOldest();
  }
  return {};
}

Status ReceiptTable::InsertRun(pb::ReceiptRun run) {
  DEED_RETURN_IF_ERROR(ValidateIds(run));
  for (size_t index = 0; index < GetIdCount(run); ++index) {
    AddToKeyIndex(GetId(run, index));
  }
  runs_.Add(std::make_shared<pb::ReceiptRun>(std::move(run)));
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
  const auto entry = recent_.find(id);
  if (entry == recent_.end()) {
    return runs_.Find(id);
  }
  pb::Receipt receipt;
  DEED_CHECK(receipt.ParseFromString(entry->second));
  return std::optional(std::move(receipt));
}

void ReceiptTable::DropBefore(uint64_t horizon_ms) {
  const OperationId bound = OperationId::Create(horizon_ms, {});
  const auto recent_end = recent_.lower_bound(bound);
  for (auto entry = recent_.begin(); entry != recent_end; ++entry) {
    RemoveFromKeyIndex(entry->first);
  }
  recent_.erase(recent_.begin(), recent_end);
  for (const RunPointer& run : runs_.DropBefore(bound)) {
    for (size_t index = 0; index < GetIdCount(*run); ++index) {
      RemoveFromKeyIndex(GetId(*run, index));
    }
  }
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
         std::ranges::any_of(runs_.GetRuns(),
                             [&](const RunPointer& run) { return GetLastId(*run) < bound; });
}

uint64_t ReceiptTable::GetNewestTimestampMs() const {
  return std::max(runs_.greatest_id().GetTimestampMs(),
                  recent_.empty() ? 0 : recent_.rbegin()->first.GetTimestampMs());
}

size_t ReceiptTable::GetEncodedBytes() const {
  size_t size = runs_.encoded_bytes();
  for (const auto& [id, bytes] : recent_) {
    size += bytes.size();
  }
  return size;
}

void ReceiptTable::CompressOldest() {
  ReceiptRunBuilder builder;
  auto entry = recent_.begin();
  for (size_t count = 0; count < kReceiptsPerRun && entry != recent_.end(); ++count, ++entry) {
    builder.Add(entry->first, entry->second);
  }
  recent_.erase(recent_.begin(), entry);
  runs_.Add(std::make_shared<pb::ReceiptRun>(std::move(builder).Finish()));
}

}  // namespace deed
