#include "catalog/receipt_table.h"

#include <algorithm>
#include <memory>
#include <ranges>
#include <utility>

#include "base/bytes.h"
#include "base/errors.h"
#include "catalog/receipt_run.h"
#include "format/envelope.h"
#include "format/size_limits.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kMaxSlotFieldBytes = 40;
constexpr size_t kReceiptsPerBlock = 512;
constexpr size_t kMinReceiptsPerBlock = 64;
// Keeping a block's worth of receipts lets ids that arrive slightly late skip the blocks in Find.
constexpr size_t kMaxRecentCount = 2 * kReceiptsPerBlock;
constexpr size_t kTypicalRunEntryBytes = 70;

}  // namespace

Status ReceiptTable::Insert(const pb::Receipt& receipt, const pb::Slot& slot) {
  if (receipt.operation_id().size() != kOperationIdBytes) {
    return MakeError(StatusCode::kCorrupt, "corrupt receipt with an id of {} bytes",
                     receipt.operation_id().size());
  }
  const OperationId id{CopyBytes<kOperationIdBytes>(receipt.operation_id())};
  std::string bytes;
  bytes.reserve(receipt.ByteSizeLong() + kMaxSlotFieldBytes);
  receipt.AppendToString(&bytes);
  if (!receipt.has_slot()) {
    AppendField(pb::Receipt::kSlotFieldNumber, slot, bytes);
    if (slot.log_id() != 0 && slot.attempt_id().empty()) {
      incomplete_ids_.push_back(id);
      incomplete_sequence_ = slot.sequence();
    }
  }
  InsertSerialized(id, std::move(bytes));
  return {};
}

Status ReceiptTable::InsertBlock(pb::ReceiptBlock block) {
  DEED_RETURN_IF_ERROR(ValidateIds(block));
  // Before format version 3, only the number of receipts limited a block.
  if (block.compressed_receipts().size() > kMaxReceiptBlockBytes) {
    DEED_ASSIGN_OR_RETURN(std::vector<std::string> receipts, ExtractReceipts(block));
    for (size_t index = 0; index < receipts.size(); ++index) {
      InsertSerialized(GetId(block, index), std::move(receipts[index]));
    }
    return {};
  }
  for (size_t index = 0; index < GetIdCount(block); ++index) {
    AddToKeyIndex(GetId(block, index));
  }
  blocks_.Add(std::make_shared<pb::ReceiptBlock>(std::move(block)));
  return {};
}

Status ReceiptTable::ApplyEdit(const pb::ReceiptEdit& edit) {
  if (edit.clears_receipts()) {
    ReceiptRunList runs = std::move(runs_);
    *this = {};
    runs_ = std::move(runs);
  }
  for (const pb::ReceiptBlock& block : edit.kept_blocks()) {
    DEED_RETURN_IF_ERROR(InsertBlock(block));
  }
  for (const pb::Receipt& receipt : edit.kept_receipts()) {
    DEED_RETURN_IF_ERROR(Insert(receipt, receipt.slot()));
  }
  return runs_.ApplyEdit(edit);
}

void ReceiptTable::CompleteSlot(const pb::Slot& slot) {
  if (incomplete_ids_.empty()) {
    return;
  }
  DEED_CHECK(slot.sequence() == incomplete_sequence_);
  // A second occurrence of an embedded message is merged into the first.
  pb::Receipt addition;
  addition.mutable_slot()->set_attempt_id(slot.attempt_id());
  const std::string bytes = addition.SerializeAsString();
  for (const OperationId& id : std::exchange(incomplete_ids_, {})) {
    if (const auto entry = recent_.find(id); entry != recent_.end()) {
      entry->second += bytes;
      recent_bytes_ += bytes.size();
    }
  }
  CompressDownTo(kMaxRecentCount);
}

void ReceiptTable::CompressRecent() { CompressDownTo(kMinReceiptsPerBlock); }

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
    return blocks_.Find(id);
  }
  pb::Receipt receipt;
  DEED_RETURN_IF_ERROR(ParseMessage(entry->second, receipt));
  return std::optional(std::move(receipt));
}

void ReceiptTable::DropBefore(uint64_t horizon_ms) {
  const OperationId bound = OperationId::Create(horizon_ms, {});
  const auto recent_end = recent_.lower_bound(bound);
  for (auto entry = recent_.begin(); entry != recent_end; ++entry) {
    RemoveFromKeyIndex(entry->first);
    recent_bytes_ -= entry->second.size();
  }
  recent_.erase(recent_.begin(), recent_end);
  for (const ReceiptBlockPointer& block : blocks_.DropBefore(bound)) {
    for (size_t index = 0; index < GetIdCount(*block); ++index) {
      RemoveFromKeyIndex(GetId(*block, index));
    }
  }
  DEED_CHECK(recent_.empty() == (recent_bytes_ == 0));
  DEED_CHECK(unarchived_bytes() > 0 || derived_ids_.empty());
}

std::optional<uint64_t> ReceiptTable::FindNewestDroppedTimeMs(uint64_t horizon_ms) const {
  const OperationId bound = OperationId::Create(horizon_ms, {});
  std::optional<uint64_t> time_ms;
  if (const auto entry = recent_.lower_bound(bound); entry != recent_.begin()) {
    time_ms = std::prev(entry)->first.GetTimestampMs();
  }
  for (const ReceiptBlockPointer& block : blocks_.GetBlocks()) {
    if (const OperationId last_id = GetLastId(*block); last_id < bound) {
      time_ms = std::max(time_ms.value_or(0), last_id.GetTimestampMs());
    }
  }
  return time_ms;
}

std::optional<uint64_t> ReceiptTable::FindNewestTimeMs() const {
  std::optional<uint64_t> time_ms;
  if (!recent_.empty()) {
    time_ms = recent_.rbegin()->first.GetTimestampMs();
  }
  for (const ReceiptBlockPointer& block : blocks_.GetBlocks()) {
    time_ms = std::max(time_ms.value_or(0), GetLastId(*block).GetTimestampMs());
  }
  return runs_.entries().empty()
             ? time_ms
             : std::max(time_ms.value_or(0), runs_.entries().back()->max_time_ms());
}

ReceiptSnapshot ReceiptTable::TakeSnapshot() const {
  const auto recent = std::views::values(recent_);
  return {.recent = {recent.begin(), recent.end()},
          .blocks = blocks_.GetBlocks(),
          .runs = runs_.entries()};
}

size_t ReceiptTable::EstimateEncodedBytes() const {
  return unarchived_bytes() + runs_.entries().size() * kTypicalRunEntryBytes;
}

void ReceiptTable::InsertSerialized(const OperationId& id, std::string bytes) {
  std::string& entry = recent_.try_emplace(recent_.end(), id)->second;
  recent_bytes_ += bytes.size() - entry.size();
  entry = std::move(bytes);
  AddToKeyIndex(id);
  CompressDownTo(kMaxRecentCount);
}

// A key has a second receipt only if it was used again after the horizon had passed the first.
void ReceiptTable::AddToKeyIndex(const OperationId& id) {
  if (const std::optional<uint64_t> digest = GetStoredKeyDigest(id)) {
    OperationId& newest = derived_ids_[*digest];
    newest = std::max(newest, id);
  }
}

void ReceiptTable::RemoveFromKeyIndex(const OperationId& id) {
  const std::optional<uint64_t> digest = GetStoredKeyDigest(id);
  if (const auto entry = digest ? derived_ids_.find(*digest) : derived_ids_.end();
      entry != derived_ids_.end() && entry->second == id) {
    derived_ids_.erase(entry);
  }
}

void ReceiptTable::CompressDownTo(size_t count) {
  while (recent_.size() >= count && incomplete_ids_.empty()) {
    ReceiptBlockBuilder builder;
    auto entry = recent_.begin();
    for (; !builder.IsFull(kReceiptsPerBlock) && entry != recent_.end(); ++entry) {
      builder.Add(entry->first, entry->second);
      recent_bytes_ -= entry->second.size();
    }
    recent_.erase(recent_.begin(), entry);
    blocks_.Add(std::make_shared<pb::ReceiptBlock>(std::move(builder).Finish()));
  }
}

}  // namespace deed
