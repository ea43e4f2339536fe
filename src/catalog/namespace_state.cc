#include "catalog/namespace_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/version.h"
#include "deed/limits.h"

namespace deed {

DecodedPiece::DecodedPiece(pb::SnapshotPiece piece) : other_fields(std::move(piece)) {
  google::protobuf::RepeatedPtrField<pb::Part> messages;
  messages.Swap(other_fields.mutable_parts());
  for (const pb::Part& part : messages) {
    parts.push_back(SerializePart(part));
  }
}

Status NamespaceState::Apply(const pb::Change& change, const pb::Slot& slot,
                             std::vector<std::string>* unbound_names) {
  for (const pb::Part& part : change.removed()) {
    DEED_RETURN_IF_ERROR(RemovePart(part.name(), part.version(), change, slot, unbound_names));
  }
  for (const pb::Part& part : change.added()) {
    DEED_RETURN_IF_ERROR(InsertPart(SerializePart(part)));
  }
  return ApplyHeader(change, slot);
}

Status NamespaceState::Apply(const Change& change, const pb::Slot& slot) {
  for (const PartPointer& part : change.removed) {
    DEED_RETURN_IF_ERROR(RemovePart(part->name(), part->version(), change.header, slot, nullptr));
  }
  for (const PartPointer& part : change.added) {
    DEED_RETURN_IF_ERROR(InsertPart(part));
  }
  return ApplyHeader(change.header, slot);
}

Status NamespaceState::LoadPiece(DecodedPiece decoded) {
  pb::SnapshotPiece& piece = decoded.other_fields;
  last_index_ = std::max(last_index_, piece.last_index());
  if (piece.has_horizon()) {
    SetHorizon(piece.horizon());
  }
  for (const std::string& name : piece.removed_names()) {
    if (const auto entry = parts_.find(name); entry != parts_.end()) {
      ErasePart(entry);
    }
  }
  for (PartPointer& part : decoded.parts) {
    DEED_RETURN_IF_ERROR(InsertPart(std::move(part)));
  }
  for (pb::ReceiptRun& run : *piece.mutable_receipt_runs()) {
    DEED_RETURN_IF_ERROR(receipts_.InsertRun(std::move(run)));
  }
  for (const pb::Receipt& receipt : piece.receipts()) {
    DEED_RETURN_IF_ERROR(receipts_.Insert(receipt, receipt.slot()));
  }
  for (pb::ReplacedVersions& versions : *piece.mutable_replaced_versions()) {
    replaced_versions_.AddEntry(std::move(versions));
  }
  return {};
}

NamespaceSnapshot NamespaceState::TakeSnapshot() const {
  NamespaceSnapshot snapshot = TakeSnapshotWithoutParts();
  const auto parts = std::views::values(parts_);
  snapshot.parts.assign(parts.begin(), parts.end());
  return snapshot;
}

NamespaceSnapshot NamespaceState::TakeSnapshotWithoutParts() const {
  const auto receipts = std::views::values(receipts_.recent());
  return {.last_index = last_index_,
          .horizon = horizon_,
          .receipt_runs = receipts_.GetRuns(),
          .receipts = {receipts.begin(), receipts.end()},
          .replaced_versions = replaced_versions_};
}

size_t NamespaceState::EstimateEncodedBytes() const {
  return part_bytes_ + receipts_.GetEncodedBytes() + replaced_versions_.EstimateEncodedBytes();
}

PartPointer NamespaceState::FindPart(std::string_view name) const {
  const auto entry = parts_.find(name);
  return entry == parts_.end() ? nullptr : entry->second;
}

Status NamespaceState::InsertPart(PartPointer part) {
  // Sums of these sizes must not overflow.
  if (std::ranges::any_of(part->GetSpans(),
                          [](const SpanFields& span) { return span.size > kMaxPartBytes; })) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: a span of part {} exceeds {} bytes",
                     QuoteText(part->name()), kMaxPartBytes);
  }
  part_bytes_ += part->bytes().size();
  const std::string_view name = part->name();
  if (!parts_.try_emplace(NameKey(name), std::move(part)).second) {
    return MakeError(StatusCode::kCorrupt, "corrupt record: it binds part {}, which is bound",
                     QuoteText(name));
  }
  return {};
}

void NamespaceState::ErasePart(PartMap::iterator entry) {
  part_bytes_ -= entry->second->bytes().size();
  parts_.erase(entry);
}

void NamespaceState::SetHorizon(const pb::Horizon& horizon) {
  horizon_ = horizon;
  receipts_.DropBefore(horizon_.horizon_ms());
}

Status NamespaceState::RemovePart(std::string_view name, const pb::Version& version,
                                  const pb::Change& header, const pb::Slot& slot,
                                  std::vector<std::string>* unbound_names) {
  const auto entry = parts_.find(name);
  if (entry != parts_.end() && entry->second->version().index() == version.index()) {
    ErasePart(entry);
  } else if (entry == parts_.end() && unbound_names != nullptr) {
    unbound_names->emplace_back(name);
  } else {
    return MakeError(StatusCode::kCorrupt,
                     "corrupt record: it removes version {} of part {}, which is not bound",
                     FormatVersion(version), QuoteText(name));
  }
  if (!header.is_relocation()) {
    replaced_versions_.AddRemoval(version.index(), header.time_ms(), slot);
  }
  return {};
}

Status NamespaceState::ApplyHeader(const pb::Change& header, const pb::Slot& slot) {
  last_index_ = std::max(last_index_, header.last_index());
  if (header.has_receipt()) {
    DEED_RETURN_IF_ERROR(receipts_.Insert(header.receipt(), slot));
  }
  if (header.has_horizon()) {
    SetHorizon(header.horizon());
  }
  return {};
}

}  // namespace deed
