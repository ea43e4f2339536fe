#include "sharding/transaction_plan.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/errors.h"
#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/key_reservations.h"
#include "catalog/mutated_namespaces.h"
#include "catalog/sequence_reservation.h"
#include "catalog/shard_map.h"
#include "catalog/used_names.h"
#include "format/shard_name.h"
#include "sharding/stated_sequences.h"
#include "sharding/transfer_plan.h"

namespace deed {
namespace {

using Lock = pb::ShardRequest::Lock;
using NameList = google::protobuf::RepeatedPtrField<std::string>;

void SortNames(NameList& names) {
  std::ranges::sort(names);
  names.erase(std::unique(names.begin(), names.end()), names.end());
}

void AddSource(const pb::Mutation& mutation, Lock& lock) {
  const auto add_content = [&](const std::string& name) {
    lock.mutable_scope()->add_names(name);
    lock.add_content_names(name);
  };
  switch (mutation.type()) {
    case pb::Mutation::SNAPSHOT:
      lock.set_reads_all_parts(true);
      lock.set_reads_all_contents(true);
      [[fallthrough]];
    case pb::Mutation::DROP:
    case pb::Mutation::CONDITIONAL_DROP:
    case pb::Mutation::SET_PROPERTIES:
    case pb::Mutation::DELETE_NAMESPACE:
    case pb::Mutation::RENAME_NAMESPACE:
    case pb::Mutation::EXCHANGE_NAMESPACES:
      lock.mutable_scope()->add_prefixes(mutation.source_name());
      if (!mutation.if_owner_prefix().empty()) {
        lock.set_reads_all_parts(true);
      }
      break;
    case pb::Mutation::REQUIRE_PROPERTIES:  // S141: the lock on any name excludes their change.
      break;
    case pb::Mutation::CONCATENATE:
      for (const pb::Mutation::Source& source : mutation.sources()) {
        add_content(source.name());
      }
      break;
    case pb::Mutation::RENAME:
    case pb::Mutation::CLONE:
      add_content(mutation.source_name());
      break;
    default:
      lock.mutable_scope()->add_names(mutation.source_name());
  }
}

// S144
void AddDeletionMarkers(const pb::Operation& operation, const std::string& namespace_name,
                        Lock& lock) {
  if (namespace_name == kDeletionNamespace) {
    for (const std::string& name : GetNamespacesWithNewProperties(operation)) {
      lock.mutable_scope()->add_names(name);
    }
  }
}

// Marks the names that `operation` requires or clones, and does not change.
void MarkSharedNames(const pb::Operation& operation, const std::string& namespace_name,
                     pb::Scope& scope) {
  std::set<std::string_view> shared_names;
  Lock exclusive;
  AddDeletionMarkers(operation, namespace_name, exclusive);
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.target_namespace() == namespace_name) {
      exclusive.mutable_scope()->add_names(mutation.target_name());
    }
    if (mutation.source_namespace() != namespace_name) {
      continue;
    }
    if (mutation.type() == pb::Mutation::REQUIRE || mutation.type() == pb::Mutation::CLONE) {
      shared_names.insert(mutation.source_name());
    } else {
      AddSource(mutation, exclusive);
    }
  }
  for (const std::string& name : exclusive.scope().names()) {
    shared_names.erase(name);
  }
  for (const std::string_view name : shared_names) {
    scope.add_shared_names(std::string(name));
  }
}

ShardId GetOwner(const std::string& namespace_name, const pb::ShardMap& map,
                 std::string_view name) {
  return ShardId(
      GetShardName(namespace_name, GetShardOfName(map, GetCurrentGeneration(map), name)));
}

std::string GetNamespace(const ShardId& shard) {
  return std::string(GetNamespaceOfShard(shard.namespace_name()));
}

// S142. The target of a snapshot or a transfer is locked as a whole until the resolution.
void SetKeyModes(const pb::Operation& operation, const NamespaceMaps& maps, ShareMap& shares) {
  std::set<ShardId> shards;
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (const std::string& name = mutation.target_namespace(); !mutation.target_name().empty()) {
      shards.insert(GetOwner(name, maps.at(name), mutation.target_name()));
    }
  }
  for (const ShardId& shard : shards) {
    shares.at(shard).lock.set_key_mode(shards.size() > 1 ? pb::ShardRequest::EXCLUSIVE_KEYS
                                                         : pb::ShardRequest::SHARED_KEYS);
  }
}

// Gives each namespace a view with only the parts that were read. Its version index is 1 if it was
// ever written and otherwise 0, so the provisional indexes start just above that.
Status AddViews(const NamespaceMaps& maps, ShareMap& shares, PlannerInput& input) {
  for (auto& [shard, share] : shares) {
    NamespaceView& view = input.namespaces[GetNamespace(shard)];
    view.last_index = view.last_index > 0 || share.locked.position().index() > 0 ? 1 : 0;
    view.has_provisional_indexes = true;
    view.log = {share.locked.lock_token()};  // No condition can name a provisional version.
    view.violates_drop_fence = view.violates_drop_fence || share.locked.violates_drop_fence();
    view.properties = std::make_shared<pb::Properties>(share.locked.properties());
    const pb::ShardMap& map = maps.at(GetNamespace(shard));
    view.is_split = GetShardNumbers(map, GetCurrentGeneration(map)).size() > 1;
    view.has_parts = view.has_parts || share.locked.has_parts();
    if (share.lock.mode() == pb::ShardRequest::TRANSFER) {  // No mutation names its parts.
      continue;
    }
    for (PartPointer& part : std::exchange(share.read_parts, {})) {
      if (const Status status = view.parts.Insert(std::move(part)); !status.ok()) {
        return AddContext(status, fmt::format("the shards of namespace {} disagree; run deed fsck",
                                              QuoteText(GetNamespace(shard))));
      }
    }
  }
  return {};
}

// A drop need not read its parts. Each shard finds those with the prefix when it resolves its
// intent. A namespace that was never written must log no change, which would count as a write.
void AddDroppedPrefixes(const pb::Operation& operation, const PlannerInput& input,
                        ShareMap& shares) {
  for (const pb::Mutation& mutation : operation.mutations()) {
    const bool may_move_part = IsDrop(mutation) && UnbindsNameBesideDrop(operation, mutation);
    for (auto& [shard, share] : shares) {
      if (IsDrop(mutation) && GetNamespace(shard) == mutation.source_namespace() &&
          (share.intent.version_count() > 0 ||
           input.namespaces.at(mutation.source_namespace()).last_index > 0)) {
        share.intent.mutable_removed()->add_prefixes(mutation.source_name());
        if (!mutation.is_permanent()) {
          share.intent.mutable_undo()->set_operation_id(operation.operation_id());
          share.intent.mutable_undo()->add_prefixes(mutation.source_name());
          share.intent.mutable_undo()->set_binds_names(share.intent.undo().binds_names() ||
                                                       may_move_part);
        }
      }
    }
  }
}

// S141: each shard of the namespace gets the properties that `change` stores.
void AddProperties(const Change& change, ShareMap& shares) {
  for (auto& [shard, share] : shares) {
    if (GetNamespace(shard) == change.header.namespace_name()) {
      ParseControlPart(*change.added.at(0), *share.intent.mutable_properties());
    }
  }
}

void AddShardKeys(ShardShare& share) {
  for (const PartPointer& part : share.staged_parts) {
    if (const auto key =
            FindDelimitedKey(part->name(), share.locked.properties().shard_key_delimiter())) {
      share.intent.add_shard_keys(std::string(*key));
    }
  }
  SortNames(*share.intent.mutable_shard_keys());
}

// S62: the feed of a namespace finds the shares of one transaction by their number.
void CountShares(const pb::Operation& operation, ShareMap& shares) {
  std::map<std::string, uint32_t> share_counts;
  for (const auto& [shard, share] : shares) {
    ++share_counts[GetNamespace(shard)];
  }
  for (auto& [shard, share] : shares) {
    pb::Intent& intent = share.intent;
    intent.set_operation_id(operation.operation_id());
    intent.set_principal(operation.principal());
    // Both conditions hold in all shares of a namespace, or in none.
    const bool is_changed = intent.version_count() > 0 || !intent.removed().prefixes().empty();
    if (const uint32_t count = share_counts.at(GetNamespace(shard)); is_changed && count > 1) {
      intent.set_share_count(count);
    }
  }
}

}  // namespace

Lock GetNamespaceLock(const pb::Operation& operation, const std::string& namespace_name) {
  Lock lock;
  if (IsSequenceReservation(operation)) {
    lock.mutable_scope()->add_prefixes("");
    return lock;
  }
  AddDeletionMarkers(operation, namespace_name, lock);
  for (const pb::Mutation& mutation : operation.mutations()) {
    if (mutation.source_namespace() == namespace_name) {
      AddSource(mutation, lock);
    }
    if (mutation.target_namespace() != namespace_name) {
      continue;
    }
    if (mutation.type() == pb::Mutation::SNAPSHOT) {
      lock.set_reads_all_parts(true);
      lock.mutable_scope()->add_prefixes("");
    } else if (IsTransfer(mutation)) {
      lock.mutable_scope()->add_prefixes("");
    } else {
      lock.mutable_scope()->add_names(mutation.target_name());
    }
  }
  SortNames(*lock.mutable_scope()->mutable_names());
  SortNames(*lock.mutable_content_names());
  if (lock.scope().prefixes().empty()) {
    MarkSharedNames(operation, namespace_name, *lock.mutable_scope());
    if (lock.scope().names().empty() &&
        !operation.mutations().empty()) {  // The operation only requires the properties.
      lock.mutable_scope()->add_names(std::string(kPropertiesPartName));
      lock.mutable_scope()->add_shared_names(std::string(kPropertiesPartName));
    }
  }
  return lock;
}

ShareMap DivideLocks(const pb::Operation& operation, const NamespaceMaps& maps) {
  ShareMap shares;
  bool is_bulk = false;
  for (const auto& [namespace_name, map] : maps) {
    const Lock whole = GetNamespaceLock(operation, namespace_name);
    for (const std::string& name : whole.scope().names()) {
      shares[GetOwner(namespace_name, map, name)].lock.mutable_scope()->add_names(name);
    }
    for (const std::string& name : whole.scope().shared_names()) {
      shares[GetOwner(namespace_name, map, name)].lock.mutable_scope()->add_shared_names(name);
    }
    for (const std::string& name : whole.content_names()) {
      shares[GetOwner(namespace_name, map, name)].lock.add_content_names(name);
    }
    if (whole.scope().prefixes().empty()) {
      if (StatesSequence(operation, namespace_name)) {
        AddSequenceShares(namespace_name, map, shares);
      }
      continue;
    }
    is_bulk = true;
    for (const uint32_t number : GetShardNumbers(map, GetCurrentGeneration(map))) {
      Lock& lock = shares[ShardId(GetShardName(namespace_name, number))].lock;
      *lock.mutable_scope()->mutable_prefixes() = whole.scope().prefixes();
      lock.set_reads_all_parts(whole.reads_all_parts());
      lock.set_reads_all_contents(whole.reads_all_contents());
    }
  }
  SetKeyModes(operation, maps, shares);
  const bool is_within_namespace = !UsesSeveralNamespaces(operation);
  const std::map<std::string, std::string> transfer_sources = GetTransferSources(operation);
  for (auto& [shard, share] : shares) {
    share.lock.set_is_within_namespace(is_within_namespace);
    if (GetNamespace(shard) == operation.drop_fence().namespace_name()) {
      *share.lock.mutable_drop_fence() = operation.drop_fence();
    }
    share.generation = GetCurrentGeneration(maps.at(GetNamespace(shard)));
    share.lock.set_mode(is_bulk ? pb::ShardRequest::BULK : pb::ShardRequest::NAMES);
    if (transfer_sources.contains(GetNamespace(shard))) {
      share.lock.set_mode(pb::ShardRequest::TRANSFER);
      share.lock.set_reads_all_contents(true);
    }
    if (is_bulk) {  // It waits while it holds locks, so no try may queue behind them.
      share.lock.mutable_scope()->clear_shared_names();
    }
  }
  return shares;
}

Result<pb::Receipt> PlanShares(const pb::Operation& operation, PlannerInput input,
                               const NamespaceMaps& maps, ShareMap& shares) {
  DEED_RETURN_IF_ERROR(AddViews(maps, shares, input));
  input.exceeds_index_limit = ExceedsIndexLimit(operation, maps, shares);
  const std::set<std::string> stated_names = StartStatedSequences(operation, shares, input);
  std::vector<Change> changes = PlanOperation(operation, input);
  for (const std::string& name : stated_names) {
    StateSequences(name, input.home, changes);
  }
  std::map<std::string, uint64_t> version_counts;
  std::map<std::string, uint64_t> max_sequences{
      {operation.drop_fence().namespace_name(), operation.drop_fence().max_copied_sequence()}};
  std::map<std::string, uint64_t> state_digests;
  std::map<std::string, uint64_t> record_ids;
  for (Change& change : changes) {
    if (change.header.is_relocation()) {
      AddProperties(change, shares);
      continue;
    }
    const std::string& name = change.header.namespace_name();
    version_counts[name] = std::max(version_counts[name], change.header.last_index());
    for (const PartPointer& part : change.removed) {
      ShardShare& share = shares.at(GetOwner(name, maps.at(name), part->name()));
      // The others are under a dropped prefix.
      if (std::ranges::binary_search(share.lock.scope().names(), part->name())) {
        share.intent.mutable_removed()->add_names(std::string(part->name()));
      }
    }
    for (PartPointer& part : change.added) {
      max_sequences[name] = std::max(max_sequences[name], part->GetFields().sequence);
      shares.at(GetOwner(name, maps.at(name), part->name())).staged_parts.push_back(part);
      state_digests[name] = change.header.restored_state_digest();
      record_ids[name] = change.header.restore_record_id();
    }
  }
  for (auto& [shard, share] : shares) {
    share.intent.set_version_count(version_counts[GetNamespace(shard)]);
    share.intent.set_max_sequence(max_sequences[GetNamespace(shard)]);
    share.intent.set_restored_state_digest(state_digests[GetNamespace(shard)]);
    share.intent.set_restore_record_id(record_ids[GetNamespace(shard)]);
    share.intent.set_time_ms(input.time_ms);
    AddShardKeys(share);
  }
  pb::Receipt& receipt = *changes.back().header.mutable_receipt();
  receipt.clear_last_index();  // S147: each shard chooses its position when it resolves its intent.
  if (receipt.refusal() == pb::Receipt::NONE) {
    AddDroppedPrefixes(operation, input, shares);
    DEED_RETURN_IF_ERROR(PlanTransfers(operation, maps, shares));
    CountShares(operation, shares);
  }
  return std::move(receipt);
}

void AssignVersions(const std::string& home_namespace, const NamespaceMaps& maps,
                    const ShareMap& shares, pb::Receipt& receipt) {
  for (pb::Receipt::BoundName& bound : *receipt.mutable_bound_names()) {
    if (bound.name().empty()) {  // The version of properties is final.
      continue;
    }
    const std::string& name =
        bound.namespace_name().empty() ? home_namespace : bound.namespace_name();
    const ShardId shard = GetOwner(name, maps.at(name), bound.name());
    const uint64_t provisional_index = bound.version().index();
    pb::Version& version = *bound.mutable_version() = shares.at(shard).first_version;
    version.set_index(AdvanceIndex(GetShardNumber(shard.namespace_name()), version.index() - 1,
                                   provisional_index));
  }
}

}  // namespace deed
