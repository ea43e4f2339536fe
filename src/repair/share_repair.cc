#include "repair/share_repair.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/part_digest.h"
#include "catalog/shard_control.h"
#include "format/shard_name.h"
#include "repair/salvage_edit.h"

namespace deed {
namespace {

// S40: no name of an intent is bound before its resolution.
bool IsBoundAfterIntent(const PartPointer& part, const pb::Intent& intent) {
  return part != nullptr && part->GetFields().GetBoundIndex() >= intent.first_version().index();
}

// Resolving an intent a second time would remove or replace intact, later parts.
Status RemoveOutdatedIntents(Salvage& salvage) {
  for (const PartPointer& intent_part : ListSalvagedParts(salvage, kIntentPrefix)) {
    pb::Intent intent;
    ParseControlPart(*intent_part, intent);
    std::vector<PartPointer> parts;
    for (const std::string& prefix : intent.scope().prefixes()) {
      std::ranges::copy(ListSalvagedParts(salvage, prefix), std::back_inserter(parts));
    }
    for (const std::string& name : intent.scope().names()) {
      parts.push_back(salvage.replica.state().FindPart(name));
    }
    const auto is_later = [&](const PartPointer& part) { return IsBoundAfterIntent(part, intent); };
    if (!intent.has_map() && !intent.has_transfer() && std::ranges::any_of(parts, is_later)) {
      DEED_RETURN_IF_ERROR(RemoveIntent(salvage, intent.try_id()));
    }
  }
  return {};
}

// Several records may stage the parts of one intent.
bool HasAllStagedParts(const pb::Intent& intent, const Salvage& salvage) {
  return intent.has_staged_count() &&
         ListSalvagedParts(salvage, GetTryPartName(kStagedPrefix, intent.try_id())).size() ==
             intent.staged_count();
}

// Unlike a resolution, it leaves the names that later records have changed. Returns the parts that
// it has removed or replaced.
Result<std::vector<PartPointer>> ApplyIntent(const pb::Intent& intent, Salvage& salvage) {
  ShardReplica& replica = salvage.replica;
  const std::string& shard = replica.id().namespace_name();
  const pb::Version& first = intent.first_version();
  std::vector<PartPointer> removed;
  for (const std::string& name : intent.removed().names()) {
    replica.RecordRemoval(name, first.index() - 1);
    if (PartPointer part = replica.state().FindPart(name);
        part != nullptr && !IsBoundAfterIntent(part, intent)) {
      removed.push_back(std::move(part));
    }
  }
  std::vector<PartPointer> added;
  const std::string staged_prefix = GetTryPartName(kStagedPrefix, intent.try_id());
  for (const PartPointer& staged : ListSalvagedParts(salvage, staged_prefix)) {
    PartFields fields = staged->GetFields();
    fields.name.remove_prefix(staged_prefix.size());
    fields.term = first.term();
    fields.term_nonce = first.term_nonce();
    fields.index = AdvanceIndex(GetShardNumber(shard), first.index() - 1, fields.index);
    fields.bound_index = 0;
    if (PartPointer part = SerializePart(fields);
        !replica.HasRemoved(*part) &&
        !IsBoundAfterIntent(replica.state().FindPart(fields.name), intent)) {
      added.push_back(std::move(part));
    }
  }
  if (pb::Properties properties = intent.properties();
      properties.change_count() >
      ShardControl(shard, replica.state()).properties().change_count()) {
    properties.set_min_index(first.index());
    properties.set_time_ms(intent.time_ms());
    added.push_back(CreateControlPart(kPropertiesPartName, properties));
  }
  DEED_RETURN_IF_ERROR(EditSalvage(salvage, removed, std::move(added)));
  DEED_RETURN_IF_ERROR(AddPartnerLinks(salvage, intent));
  DEED_RETURN_IF_ERROR(RemoveIntent(salvage, intent.try_id()));
  return removed;
}

// Removes the exact versions that the lost shares have removed. A share counts as resolved only if
// the salvage had all of them, since a lost record may have bound the others.
Status RepeatLostRemovals(const std::map<std::string, Salvage*>& salvages,
                          SharedTransactions& transactions,
                          std::vector<UnboundPart>& removed_parts) {
  const std::vector<SharedTransactions::LostRemoval> removals = transactions.ListLostRemovals();
  std::map<std::string, std::map<uint64_t, PartPointer>> parts_by_shard;
  for (const SharedTransactions::LostRemoval& removal : removals) {
    for (const uint64_t digest : removal.part_digests) {
      parts_by_shard[removal.shard][digest] = nullptr;
    }
  }
  for (auto& [shard, parts_by_digest] : parts_by_shard) {
    for (PartPointer& part : ListSalvagedParts(*salvages.at(shard), "")) {
      if (const auto entry = parts_by_digest.find(ComputePartDigest(*part));
          entry != parts_by_digest.end()) {
        entry->second = std::move(part);
      }
    }
  }
  for (const SharedTransactions::LostRemoval& removal : removals) {
    std::vector<PartPointer> parts;
    for (const uint64_t digest : removal.part_digests) {
      if (PartPointer part = std::exchange(parts_by_shard[removal.shard][digest], nullptr)) {
        parts.push_back(std::move(part));
      }
    }
    if (parts.empty()) {
      continue;
    }
    Salvage& salvage = *salvages.at(removal.shard);
    DEED_RETURN_IF_ERROR(EditSalvage(salvage, parts, {}));
    transactions.ForbidUndo();
    const uint64_t try_id = removal.intent.try_id();
    if (parts.size() == removal.part_digests.size()) {
      DEED_RETURN_IF_ERROR(AddPartnerLinks(salvage, removal.intent));
      DEED_RETURN_IF_ERROR(RemoveIntent(salvage, try_id));
      transactions.AddResolution(try_id, removal.shard, salvage.replica.state().partners());
    }
    if (removal.has_damaged_target) {  // The bound parts may have lost their bytes.
      for (PartPointer& part : parts) {
        removed_parts.push_back({std::string(GetNamespaceOfShard(removal.shard)), std::move(part)});
      }
    }
  }
  return {};
}

}  // namespace

Result<std::vector<UnboundPart>> CompleteShares(const std::map<std::string, Salvage*>& salvages,
                                                SharedTransactions& transactions) {
  SharedTransactions evidence = transactions;
  for (const Salvage* salvage : std::views::values(salvages)) {
    evidence.AddSalvage(*salvage);
  }
  std::vector<UnboundPart> removed_parts;
  std::multimap<std::string, uint64_t> resolved_ids;  // By shard.
  for (const SharedTransactions::CompletableTry& transaction : evidence.ListCompletableTries()) {
    pb::Decision decision;
    for (const auto& [shard, intent] : transaction.pending_intents) {
      if (!salvages.contains(shard)) {
        decision.add_shards(shard);
        continue;
      }
      Salvage& salvage = *salvages.at(shard);
      const bool is_whole = HasAllStagedParts(intent, salvage);
      DEED_ASSIGN_OR_RETURN(std::vector<PartPointer> parts, ApplyIntent(intent, salvage));
      if (is_whole) {
        resolved_ids.emplace(shard, transaction.id);
        continue;
      }
      for (PartPointer& part : parts) {
        removed_parts.push_back({std::string(GetNamespaceOfShard(shard)), std::move(part)});
      }
    }
    if (const auto home = salvages.find(transaction.home);
        home != salvages.end() && !transaction.has_decision && !decision.shards().empty()) {
      DEED_RETURN_IF_ERROR(EditSalvage(
          *home->second, {},
          {CreateControlPart(GetTryPartName(kDecisionPrefix, transaction.id), decision)}));
    }
  }
  for (const auto& [shard, salvage] : salvages) {
    DEED_RETURN_IF_ERROR(RemoveOutdatedIntents(*salvage));
    transactions.AddSalvage(*salvage);
  }
  for (const auto& [shard, try_id] : resolved_ids) {
    transactions.AddResolution(try_id, shard, salvages.at(shard)->replica.state().partners());
  }
  DEED_RETURN_IF_ERROR(RepeatLostRemovals(salvages, transactions, removed_parts));
  return removed_parts;
}

}  // namespace deed
