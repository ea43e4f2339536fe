#include "catalog/namespace_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/errors.h"

namespace deed {
namespace {

constexpr size_t kPieceBytes = size_t{2} << 20;

// ByteSizeLong writes to the message, which another thread may be reading.
size_t EstimatePartBytes(const pb::Part& part) {
  return 100 + part.name().size() + part.owner().size() + part.content().files().size() +
         50 * part.content().spans().size();
}

// Collects messages into serialized pieces of about kPieceBytes.
class PieceWriter {
 public:
  // Returns the piece to which the caller adds `size` bytes.
  pb::SnapshotPiece& Reserve(size_t size) {
    if (piece_bytes_ >= kPieceBytes) {
      Flush();
    }
    piece_bytes_ += size;
    return piece_;
  }

  std::vector<std::string> Finish() {
    Flush();
    return std::move(pieces_);
  }

 private:
  void Flush() {
    pieces_.push_back(piece_.SerializeAsString());
    piece_.Clear();
    piece_bytes_ = 0;
  }

  pb::SnapshotPiece piece_;
  size_t piece_bytes_ = 0;
  std::vector<std::string> pieces_;
};

}  // namespace

std::vector<std::string> NamespaceSnapshot::Encode() const {
  PieceWriter writer;
  writer.Reserve(0).set_last_index(last_index);
  *writer.Reserve(0).mutable_horizon() = horizon;
  for (const PartPointer& part : parts) {
    *writer.Reserve(EstimatePartBytes(*part)).add_parts() = *part;
  }
  for (const ReceiptTable::RunPointer& run : receipts.runs()) {
    const size_t size = run->operation_ids().size() + run->compressed_receipts().size();
    *writer.Reserve(size).add_receipt_runs() = *run;
  }
  for (const auto& [id, bytes] : receipts.recent()) {
    DEED_CHECK(writer.Reserve(bytes.size()).add_receipts()->ParseFromString(bytes));
  }
  for (const pb::ReplacedVersions& versions : replaced_versions) {
    *writer.Reserve(versions.ByteSizeLong()).add_replaced_versions() = versions;
  }
  return writer.Finish();
}

void NamespaceState::Apply(const pb::Change& change, const pb::Slot& slot) {
  for (const pb::Part& part : change.removed()) {
    const auto entry = parts_.find(part.name());
    DEED_CHECK(entry != parts_.end() && entry->second->version().index() == part.version().index());
    part_bytes_ -= EstimatePartBytes(*entry->second);
    parts_.erase(entry);
    if (!change.is_relocation()) {
      RecordRemoval(part, change.time_ms(), slot);
    }
  }
  for (const pb::Part& part : change.added()) {
    InsertPart(std::make_shared<pb::Part>(part));
  }
  last_index_ = std::max(last_index_, change.last_index());
  if (change.has_receipt()) {
    pb::Receipt receipt = change.receipt();
    *receipt.mutable_slot() = slot;
    receipts_.Insert(receipt);
  }
  if (change.has_horizon()) {
    horizon_ = change.horizon();
    receipts_.DropBefore(horizon_.horizon_ms());
  }
}

Status NamespaceState::LoadPiece(pb::SnapshotPiece piece) {
  last_index_ = std::max(last_index_, piece.last_index());
  if (piece.has_horizon()) {
    horizon_ = piece.horizon();
  }
  for (pb::Part& part : *piece.mutable_parts()) {
    InsertPart(std::make_shared<pb::Part>(std::move(part)));
  }
  for (pb::ReceiptRun& run : *piece.mutable_receipt_runs()) {
    DEED_RETURN_IF_ERROR(receipts_.InsertRun(std::move(run)));
  }
  for (const pb::Receipt& receipt : piece.receipts()) {
    receipts_.Insert(receipt);
  }
  std::ranges::move(*piece.mutable_replaced_versions(), std::back_inserter(replaced_versions_));
  return {};
}

NamespaceSnapshot NamespaceState::TakeSnapshot() const {
  const auto parts = std::views::values(parts_);
  return {.last_index = last_index_,
          .horizon = horizon_,
          .parts = {parts.begin(), parts.end()},
          .receipts = receipts_,
          .replaced_versions = {replaced_versions_.begin(), replaced_versions_.end()}};
}

size_t NamespaceState::EstimateEncodedBytes() const {
  size_t size = part_bytes_ + receipts_.GetEncodedBytes();
  for (const pb::ReplacedVersions& versions : replaced_versions_) {
    size += 24 + 4 * versions.indexes().size();
  }
  return size;
}

PartPointer NamespaceState::FindPart(std::string_view name) const {
  const auto entry = parts_.find(name);
  return entry == parts_.end() ? nullptr : entry->second;
}

std::optional<pb::Slot> NamespaceState::FindRemoval(uint64_t index, uint64_t min_time_ms) const {
  for (const pb::ReplacedVersions& versions : std::views::reverse(replaced_versions_)) {
    if (versions.time_ms() >= min_time_ms &&
        std::ranges::find(versions.indexes(), index) != versions.indexes().end()) {
      pb::Slot slot;
      slot.set_log_id(versions.log_id());
      slot.set_sequence(versions.sequence());
      return slot;
    }
  }
  return std::nullopt;
}

void NamespaceState::DropRemovalsBefore(uint64_t min_time_ms) {
  std::erase_if(replaced_versions_, [&](const pb::ReplacedVersions& versions) {
    return versions.time_ms() < min_time_ms;
  });
}

void NamespaceState::InsertPart(PartPointer part) {
  part_bytes_ += EstimatePartBytes(*part);
  const std::string_view name = part->name();
  DEED_CHECK(parts_.emplace(name, std::move(part)).second);
}

void NamespaceState::RecordRemoval(const pb::Part& part, uint64_t time_ms, const pb::Slot& slot) {
  if (replaced_versions_.empty() || replaced_versions_.back().log_id() != slot.log_id() ||
      replaced_versions_.back().sequence() != slot.sequence()) {
    replaced_versions_.emplace_back().set_log_id(slot.log_id());
    replaced_versions_.back().set_sequence(slot.sequence());
  }
  replaced_versions_.back().set_time_ms(time_ms);
  replaced_versions_.back().add_indexes(part.version().index());
}

}  // namespace deed
