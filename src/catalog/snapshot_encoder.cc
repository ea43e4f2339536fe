#include "catalog/snapshot_encoder.h"

#include <string>
#include <string_view>

#include "base/errors.h"
#include "format/wire.h"

namespace deed {
namespace {

using Piece = pb::SnapshotPiece;

// Concatenated protobuf messages parse as their union, so each entry is appended as one field.
void AppendEntry(int field_number, std::string_view bytes, std::string& piece) {
  AppendFieldHeader(field_number, bytes.size(), piece);
  piece += bytes;
}

void AppendEntry(int field_number, const PartPointer& part, std::string& piece) {
  AppendEntry(field_number, part->bytes(), piece);
}

void AppendEntry(int field_number, const google::protobuf::MessageLite& message,
                 std::string& piece) {
  AppendField(field_number, message, piece);
}

void AppendEntry(int field_number, const CatalogRunPointer& run, std::string& piece) {
  AppendField(field_number, *run, piece);
}

void AppendEntry(int field_number, const ReceiptBlockPointer& block, std::string& piece) {
  AppendField(field_number, *block, piece);
}

// `field_number` is that of a list in the piece's `receipt_edit`.
void AppendEntry(int field_number, const ReceiptRunPointer& run, std::string& piece) {
  const size_t start = BeginField(Piece::kReceiptEditFieldNumber, piece);
  AppendField(field_number, *run, piece);
  EndField(start, piece);
}

}  // namespace

std::string SnapshotEncoder::EncodePiece(size_t target_bytes) {
  DEED_CHECK(!is_finished_);
  const ReceiptSnapshot& receipts = snapshot_.receipts;
  std::string piece;
  if (entry_index_ == 0) {
    Piece header;
    header.set_last_index(snapshot_.last_index);
    header.set_isolated_index(snapshot_.isolated_index);
    header.mutable_partner_links()->Add(snapshot_.partner_links.begin(),
                                        snapshot_.partner_links.end());
    if (snapshot_.erasure) {
      *header.mutable_erasure() = snapshot_.erasure->Encode();
    }
    if (snapshot_.horizon) {
      *header.mutable_horizon() = *snapshot_.horizon;
    }
    if (snapshot_.lineage.ByteSizeLong() > 0) {
      *header.mutable_lineage() = snapshot_.lineage;
    }
    if (snapshot_.change_index.ByteSizeLong() > 0) {
      *header.mutable_change_index() = snapshot_.change_index;
    }
    if (snapshot_.timeline.ByteSizeLong() > 0) {
      *header.mutable_timeline() = snapshot_.timeline;
    }
    if (snapshot_.drop_list) {
      *header.mutable_drop_list() = *snapshot_.drop_list;
    }
    if (receipts.clears_receipts) {
      header.mutable_receipt_edit()->set_clears_receipts(true);
    }
    piece = header.SerializeAsString();
  }
  const size_t first_index = entry_index_;
  size_t list_end = 0;
  const auto append_list = [&](int field_number, const auto& list) {
    const size_t list_begin = std::exchange(list_end, list_end + list.size());
    while (entry_index_ < list_end &&
           (entry_index_ == first_index || piece.size() < target_bytes)) {
      AppendEntry(field_number, list[entry_index_++ - list_begin], piece);
    }
  };
  append_list(Piece::kRemovedNamesFieldNumber, snapshot_.removed_names);
  for (size_t index = first_index; index < std::min(entry_index_, snapshot_.removed_parts.size());
       ++index) {
    AppendField(Piece::kRemovedPartsFieldNumber, snapshot_.removed_parts[index].Encode(""), piece);
  }
  append_list(Piece::kPartsFieldNumber, snapshot_.parts);
  append_list(Piece::kCatalogRunsFieldNumber, snapshot_.catalog_runs);
  append_list(Piece::kShadowsFieldNumber, snapshot_.shadows);
  append_list(pb::ReceiptEdit::kRemovedRunsFieldNumber, receipts.removed_runs);
  append_list(pb::ReceiptEdit::kAddedRunsFieldNumber, receipts.runs);
  append_list(Piece::kReceiptBlocksFieldNumber, receipts.blocks);
  append_list(Piece::kReceiptsFieldNumber, receipts.recent);
  append_list(Piece::kReplacedVersionsFieldNumber, snapshot_.replaced_versions);
  is_finished_ = entry_index_ == list_end;
  return piece;
}

}  // namespace deed
