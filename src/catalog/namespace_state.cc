#include "catalog/namespace_state.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/horizon.h"
#include "catalog/internal_parts.h"
#include "catalog/stored_cursor.h"
#include "catalog/version.h"

namespace deed {
namespace {

void AddRemoval(std::string_view name, const pb::Version& version, Removals& removals) {
  // A change lists its parts in name order.
  if (removals.version_indexes.empty()) {
    removals.first_name = name;
  }
  removals.last_name = name;
  removals.version_indexes.push_back(version.index());
}

}  // namespace

DecodedPiece::DecodedPiece(pb::SnapshotPiece piece) : other_fields(std::move(piece)) {
  google::protobuf::RepeatedPtrField<pb::Part> messages;
  messages.Swap(other_fields.mutable_parts());
  for (const pb::Part& part : messages) {
    parts.push_back(SerializePart(part));
  }
}

Status NamespaceState::Apply(const pb::Change& change, const pb::Slot& slot,
                             std::vector<std::string>* unbound_names) {
  Removals removals;
  for (const pb::Part& part : change.removed()) {
    AddRemoval(part.name(), part.version(), removals);
    if (!change.is_former_purge()) {
      DEED_RETURN_IF_ERROR(
          RemovePart(part.name(), part.version(), Shadow::Describe(part), unbound_names));
    }
  }
  ExtendHistory(removals, !change.added().empty(), change, slot);
  for (const pb::Part& part : change.added()) {
    DEED_RETURN_IF_ERROR(BindPart(SerializePart(part)));
  }
  return ApplyHeader(change, slot);
}

Status NamespaceState::Apply(const Change& change, const pb::Slot& slot) {
  Removals removals;
  for (const PartPointer& part : change.removed) {
    AddRemoval(part->name(), part->version(), removals);
    if (!change.header.is_former_purge()) {
      DEED_RETURN_IF_ERROR(
          RemovePart(part->name(), part->version(), Shadow::Describe(*part), nullptr));
    }
  }
  ExtendHistory(removals, !change.added.empty(), change.header, slot);
  for (const PartPointer& part : change.added) {
    DEED_RETURN_IF_ERROR(BindPart(part));
  }
  return ApplyHeader(change.header, slot);
}

Status NamespaceState::LoadPiece(DecodedPiece decoded) {
  pb::SnapshotPiece& piece = decoded.other_fields;
  if (piece.has_drop_list()) {
    parts_.SetDropList(piece.drop_list(), last_index_);
  }
  last_index_ = std::max(last_index_, piece.last_index());
  isolated_index_ = std::max(isolated_index_, piece.isolated_index());
  if (piece.has_erasure()) {
    parts_.set_erasure(ErasureState::Decode(piece.erasure()));
  }
  if (piece.has_horizon()) {
    SetHorizon(piece.horizon());
  }
  DEED_RETURN_IF_ERROR(parts_.LoadRuns(piece.catalog_runs(), piece.shadows()));
  for (int index = 0; index < piece.removed_names_size(); ++index) {
    const std::string& name = piece.removed_names(index);
    if (UnbindPart(name) == nullptr && index < piece.removed_parts_size()) {
      parts_.AddShadow(name, Shadow::Decode(piece.removed_parts(index)));
    }
  }
  for (PartPointer& part : decoded.parts) {
    DEED_RETURN_IF_ERROR(BindPart(std::move(part)));
  }
  DEED_RETURN_IF_ERROR(receipts_.ApplyEdit(piece.receipt_edit()));
  for (pb::ReceiptBlock& block : *piece.mutable_receipt_blocks()) {
    DEED_RETURN_IF_ERROR(receipts_.InsertBlock(std::move(block)));
  }
  for (const pb::Receipt& receipt : piece.receipts()) {
    DEED_RETURN_IF_ERROR(receipts_.Insert(receipt, receipt.slot()));
  }
  for (pb::ReplacedVersions& versions : *piece.mutable_replaced_versions()) {
    replaced_versions_.AddEntry(std::move(versions));
  }
  const auto is_ahead = [this](const pb::ShardPosition& start) {
    return start.index() > last_index_;
  };
  if (piece.lineage().min_index() > last_index_ ||
      std::ranges::any_of(piece.lineage().log_starts(), is_ahead)) {
    return MakeError(StatusCode::kCorrupt,
                     "corrupt checkpoint: its lineage exceeds version index {}", last_index_);
  }
  lineage_.Merge(piece.lineage());
  change_index_.Merge(piece.change_index());
  timeline_.Merge(piece.timeline());
  for (const pb::PartnerLink& link : piece.partner_links()) {
    partners_.Merge(link);
  }
  return {};
}

NamespaceSnapshot NamespaceState::TakeSnapshot() const {
  std::vector<PartPointer> resident_parts;
  for (const PartMap* map : {&parts(), &dropped_parts()}) {
    const auto values = std::views::values(*map);
    resident_parts.insert(resident_parts.end(), values.begin(), values.end());
  }
  std::vector<pb::Shadow> shadows;
  for (const auto& [name, shadow] : parts_.shadows()) {
    shadows.push_back(shadow.Encode(name));
  }
  return {.last_index = last_index_,
          .horizon = horizon_,
          .parts = std::move(resident_parts),
          .receipts = receipts_.TakeSnapshot(),
          .replaced_versions = replaced_versions_,
          .lineage = lineage_.message(),
          .change_index = change_index_.message(),
          .timeline = timeline_.message(),
          .drop_list = parts_.has_drops() ? std::optional(parts_.drop_list()) : std::nullopt,
          .isolated_index = isolated_index_,
          .partner_links = partners_.GetLinks(),
          .erasure = parts_.erasure(),
          .catalog_runs = parts_.runs().GetRuns(),
          .shadows = std::move(shadows)};
}

uint64_t NamespaceState::GetMinExpiryTimeMs() const {
  const ExpiryIndex::Entries& entries = expiry_index_.entries();
  uint64_t time_ms = entries.empty() ? UINT64_MAX : entries.begin()->first;
  for (const CatalogRunPointer& run : parts_.runs().GetRuns()) {
    time_ms =
        run->has_min_expiry_time_ms() ? std::min(time_ms, run->min_expiry_time_ms()) : time_ms;
  }
  return time_ms;
}

size_t NamespaceState::EstimateEncodedBytes() const {
  return parts_.serialized_bytes() + receipts_.EstimateEncodedBytes() +
         replaced_versions_.EstimateEncodedBytes() + change_index_.EstimateEncodedBytes();
}

PartPointer NamespaceState::FindPart(std::string_view name) const {
  DEED_CHECK(parts_.runs().empty() || !IsFlushableName(name));
  return parts_.FindResident(name);
}

std::vector<PartPointer> NamespaceState::FindPartsOfOperation(std::string_view operation_id,
                                                              size_t max_count,
                                                              BlockSet& blocks) const {
  std::map<std::string_view, PartPointer> parts;
  for (const SerializedPart* part : operation_index_.FindParts(operation_id, max_count)) {
    parts.emplace(part->name(), part);
  }
  const auto add = [&](std::string_view name) {
    if (const PartPointer part = parts_.FindBoundOrDropped(name, blocks);
        part != nullptr && part->operation_id() == operation_id) {
      parts.emplace(part->name(), part);
    }
    return parts.size() < max_count && blocks.is_complete();
  };
  for (const CatalogRunPointer& run : parts_.runs().GetRuns()) {
    if (!HasRetainedNames(*run) && parts.size() < max_count) {
      VisitNamesOfOperation(run, operation_id, blocks, add);
    }
  }
  const auto values = std::views::values(parts);
  return {values.begin(), values.end()};
}

Status NamespaceState::BindPart(PartPointer part) {
  const SerializedPart& bound = *part;
  if (IsControlName(bound.name())) {
    DEED_RETURN_IF_ERROR(ValidateControlPart(bound));
  }
  DEED_RETURN_IF_ERROR(parts_.Insert(std::move(part)));
  if (!IsInternalName(bound.name())) {  // S14: a staged part proves no commit.
    operation_index_.Add(bound);
    expiry_index_.Add(bound);
  }
  return {};
}

PartPointer NamespaceState::UnbindPart(std::string_view name) {
  PartPointer part = parts_.Extract(name);
  if (part != nullptr && !IsInternalName(name)) {
    operation_index_.Remove(*part);
    expiry_index_.Remove(*part);
  }
  return part;
}

void NamespaceState::SetHorizon(const pb::Horizon& horizon) {
  horizon_ = horizon;
  receipts_.DropBefore(std::min(horizon_.horizon_ms(), GetMinLateIdTimeMs(horizon_)));
}

Status NamespaceState::RemovePart(std::string_view name, const pb::Version& version,
                                  const Shadow& shadow, std::vector<std::string>* unbound_names) {
  const PartPointer part = UnbindPart(name);
  if (part == nullptr && unbound_names != nullptr) {
    unbound_names->emplace_back(name);
  } else if (part == nullptr ? !parts_.AddShadow(name, shadow)
                             : part->version().index() != version.index()) {
    return MakeError(StatusCode::kCorrupt,
                     "corrupt record: it removes version {} of part {}, which is not bound",
                     FormatVersion(version), QuoteText(name));
  }
  return {};
}

void NamespaceState::ExtendHistory(Removals& removals, bool binds_parts, const pb::Change& header,
                                   const pb::Slot& slot) {
  if (header.has_drop_list()) {
    parts_.SetDropList(header.drop_list(), last_index_);
  }
  if (header.last_index() > last_index_ && !header.is_purge()) {
    lineage_.Advance(header.last_index(), slot.log_id());
    timeline_.RecordTransaction(header);
  } else if (header.has_cut()) {
    timeline_.RecordCut(header.cut());
  } else if (header.last_index() == 0 && header.max_time_ms() > 0) {
    timeline_.DelayTimes(header.time_ms(), header.max_time_ms());
  }
  if (IsVisibleChange(header)) {
    change_index_.AddChange(
        header.last_index(), header.time_ms(), slot.log_id(), slot.sequence(),
        !binds_parts && removals.version_indexes.empty() && IsEmptyWithoutParts(header));
  }
  if (!removals.version_indexes.empty() && !header.is_relocation()) {
    removals.position = header.last_index();
    removals.time_ms = header.time_ms();
    replaced_versions_.AddRemovals(removals, slot);
    timeline_.RecordRemoval();
  }
}

Status NamespaceState::ApplyHeader(const pb::Change& header, const pb::Slot& slot) {
  last_index_ = std::max(last_index_, header.last_index());
  if (header.is_isolated()) {
    isolated_index_ = std::max(isolated_index_, header.last_index());
  }
  for (const pb::PartnerLink& link : header.partner_links()) {
    partners_.Merge(link);
  }
  if (header.has_receipt()) {
    DEED_RETURN_IF_ERROR(receipts_.Insert(header.receipt(), slot));
  }
  if (header.has_receipt_edit()) {
    DEED_RETURN_IF_ERROR(receipts_.ApplyEdit(header.receipt_edit()));
  }
  if (header.has_erasure()) {
    parts_.set_erasure(ErasureState::Decode(header.erasure()));
  }
  if (header.has_horizon()) {
    SetHorizon(header.horizon());
  }
  if (header.has_catalog_edit()) {
    DEED_RETURN_IF_ERROR(
        parts_.ApplyEdit(header.catalog_edit(), [this](const SerializedPart& part) {
          if (!IsInternalName(part.name())) {
            operation_index_.Remove(part);
            expiry_index_.Remove(part);
          }
        }));
  }
  return {};
}

}  // namespace deed
