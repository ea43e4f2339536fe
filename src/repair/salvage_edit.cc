#include "repair/salvage_edit.h"

#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "fsck/dropped_parts.h"

namespace deed {

Status EditSalvage(Salvage& salvage, const std::vector<PartPointer>& removed,
                   std::vector<PartPointer> added) {
  DEED_RETURN_IF_ERROR(salvage.replica.RemoveParts(removed));
  DecodedPiece piece;
  piece.parts = std::move(added);
  salvage.replica.TolerateLostChanges();
  return salvage.replica.ApplyPiece(std::move(piece));
}

std::vector<PartPointer> ListSalvagedParts(const Salvage& salvage, std::string_view prefix) {
  const NamespaceState::PartMap& parts = salvage.replica.state().parts();
  std::vector<PartPointer> found;
  for (auto entry = parts.lower_bound(GetFirstVisibleName(prefix));
       entry != parts.end() && entry->second->name().starts_with(prefix); ++entry) {
    found.push_back(entry->second);
  }
  return found;
}

Status RemoveIntent(Salvage& salvage, uint64_t try_id) {
  for (const std::string_view kind : {kIntentPrefix, kStagedPrefix}) {
    DEED_RETURN_IF_ERROR(
        salvage.replica.RemoveParts(ListSalvagedParts(salvage, GetTryPartName(kind, try_id))));
  }
  return {};
}

Status AddPartnerLinks(Salvage& salvage, const pb::Intent& intent) {
  const PartnerTable& partners = salvage.replica.state().partners();
  std::vector partner_ids(intent.partner_ids().begin(), intent.partner_ids().end());
  std::erase_if(partner_ids, [&](uint64_t id) {  // A later link has a later number.
    return partners.Find(id) != nullptr && partners.Find(id)->link.time_ms() >= intent.time_ms();
  });
  pb::Change header;
  header.set_time_ms(intent.time_ms());
  partners.AddNextLinks(partner_ids, intent.operation_id(), header);
  pb::SnapshotPiece piece;
  *piece.mutable_partner_links() = header.partner_links();
  return salvage.replica.ApplyPiece(DecodedPiece(std::move(piece)));
}

Status AddRetainedCopies(Salvage& salvage, std::vector<PartPointer> parts) {
  const PartTable& table = salvage.replica.state().part_table();
  parts = RetainDroppedParts(table, std::move(parts));
  std::erase_if(parts, [&](const PartPointer& part) {  // A repack may have moved that copy.
    return table.FindResident(part->name()) != nullptr;
  });
  return EditSalvage(salvage, {}, std::move(parts));
}

Status PurgeDroppedParts(Salvage& salvage) {
  const PartTable& table = salvage.replica.state().part_table();
  const auto dropped = std::views::values(table.dropped_map());
  const std::vector<PartPointer> removed(dropped.begin(), dropped.end());
  std::vector<PartPointer> retainable = removed;
  std::erase_if(retainable, [&](const PartPointer& part) {  // The leader purges former runs.
    const pb::DropList::Drop* drop = table.FindDrop(*part);
    return drop == nullptr || table.FindFormerTable(*drop) != nullptr;
  });
  DEED_RETURN_IF_ERROR(AddRetainedCopies(salvage, std::move(retainable)));
  return EditSalvage(salvage, removed, {});
}

}  // namespace deed
