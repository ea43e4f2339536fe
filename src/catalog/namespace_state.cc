#include "catalog/namespace_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/version.h"
#include "deed/limits.h"
#include "format/wire.h"

namespace deed {
namespace {

constexpr size_t kPieceBytes = size_t{2} << 20;
// Sharing a smaller manifest takes about as much memory as copying it.
constexpr size_t kMinSharedManifestBytes = 1024;

size_t EstimatePartBytes(const pb::Part& part) {
  return 100 + part.name().size() + part.owner().size() + part.content().files().size() +
         50 * part.content().spans().size();
}

// Collects fields of pb::SnapshotPiece into pieces of about kPieceBytes. Concatenated protobuf
// messages parse as their union.
class PieceWriter {
 public:
  void AddMessage(const google::protobuf::MessageLite& piece) {
    GetPiece().Append(piece.SerializeAsString());
  }

  void AddField(int field_number, std::string_view bytes) {
    Cord& piece = GetPiece();
    piece.Append(EncodeFieldHeader(field_number, bytes.size()));
    piece.Append(ToAbslView(bytes));
  }

  // Copying the manifests would double the memory of a leader during each checkpoint.
  void AddPart(const PartPointer& part) {
    const std::string& files = part->content().files();
    if (files.size() < kMinSharedManifestBytes) {
      AddField(pb::SnapshotPiece::kPartsFieldNumber, part->SerializeAsString());
      return;
    }
    pb::Part other_fields = *part;
    other_fields.mutable_content()->clear_files();
    const std::string files_header =
        EncodeFieldHeader(pb::Content::kFilesFieldNumber, files.size());
    const std::string head =
        other_fields.SerializeAsString() +
        EncodeFieldHeader(pb::Part::kContentFieldNumber, files_header.size() + files.size()) +
        files_header;
    Cord& piece = GetPiece();
    piece.Append(
        EncodeFieldHeader(pb::SnapshotPiece::kPartsFieldNumber, head.size() + files.size()) + head);
    piece.Append(absl::MakeCordFromExternal(files, [part] {}));
  }

  std::vector<Cord> TakePieces() { return std::move(pieces_); }

 private:
  Cord& GetPiece() {
    return pieces_.empty() || pieces_.back().size() >= kPieceBytes ? pieces_.emplace_back()
                                                                   : pieces_.back();
  }

  std::vector<Cord> pieces_;
};

}  // namespace

std::vector<Cord> NamespaceSnapshot::Encode() const {
  PieceWriter writer;
  pb::SnapshotPiece header;
  header.set_last_index(last_index);
  *header.mutable_horizon() = horizon;
  writer.AddMessage(header);
  for (const PartPointer& part : parts) {
    writer.AddPart(part);
  }
  for (const ReceiptTable::RunPointer& run : receipts.runs()) {
    writer.AddField(pb::SnapshotPiece::kReceiptRunsFieldNumber, run->SerializeAsString());
  }
  for (const auto& [id, bytes] : receipts.recent()) {
    writer.AddField(pb::SnapshotPiece::kReceiptsFieldNumber, bytes);
  }
  for (const pb::ReplacedVersions& versions : replaced_versions) {
    writer.AddField(pb::SnapshotPiece::kReplacedVersionsFieldNumber, versions.SerializeAsString());
  }
  return writer.TakePieces();
}

Status NamespaceState::Apply(const pb::Change& change, const pb::Slot& slot) {
  for (const pb::Part& part : change.removed()) {
    const auto entry = parts_.find(part.name());
    if (entry == parts_.end() || entry->second->version().index() != part.version().index()) {
      return MakeError(StatusCode::kCorrupt,
                       "corrupt record: it removes version {} of part {}, which is not bound",
                       FormatVersion(part.version()), QuoteText(part.name()));
    }
    part_bytes_ -= EstimatePartBytes(*entry->second);
    parts_.erase(entry);
    if (!change.is_relocation()) {
      RecordRemoval(part, change.time_ms(), slot);
    }
  }
  for (const pb::Part& part : change.added()) {
    DEED_RETURN_IF_ERROR(InsertPart(std::make_shared<pb::Part>(part)));
  }
  last_index_ = std::max(last_index_, change.last_index());
  if (change.has_receipt()) {
    DEED_RETURN_IF_ERROR(receipts_.Insert(change.receipt(), slot));
  }
  if (change.has_horizon()) {
    horizon_ = change.horizon();
    receipts_.DropBefore(horizon_.horizon_ms());
  }
  return {};
}

Status NamespaceState::LoadPiece(pb::SnapshotPiece piece) {
  last_index_ = std::max(last_index_, piece.last_index());
  if (piece.has_horizon()) {
    horizon_ = piece.horizon();
  }
  for (pb::Part& part : *piece.mutable_parts()) {
    DEED_RETURN_IF_ERROR(InsertPart(std::make_shared<pb::Part>(std::move(part))));
  }
  for (pb::ReceiptRun& run : *piece.mutable_receipt_runs()) {
    DEED_RETURN_IF_ERROR(receipts_.InsertRun(std::move(run)));
  }
  for (const pb::Receipt& receipt : piece.receipts()) {
    DEED_RETURN_IF_ERROR(receipts_.Insert(receipt, receipt.slot()));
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

Status NamespaceState::InsertPart(PartPointer part) {
  // Sums of these sizes must not overflow.
  if (std::ranges::any_of(part->content().spans(),
                          [](const pb::Span& span) { return span.size() > kMaxPartBytes; })) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: a span of part {} exceeds {} bytes",
                     QuoteText(part->name()), kMaxPartBytes);
  }
  part_bytes_ += EstimatePartBytes(*part);
  const std::string_view name = part->name();
  if (!parts_.try_emplace(name, std::move(part)).second) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: it binds part {}, which is bound",
                     QuoteText(name));
  }
  return {};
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
