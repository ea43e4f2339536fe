#include "repair/transaction_undo.h"

#include <algorithm>
#include <iterator>
#include <map>
#include <ranges>

#include "base/names.h"
#include "catalog/internal_parts.h"
#include "catalog/manifest.h"
#include "catalog/properties.h"
#include "catalog/shard_control.h"
#include "deed/limits.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "repair/repair_node.h"
#include "replica/replica_loader.h"

namespace deed {
namespace {

using RemovalList = std::vector<const UnboundPart*>;
using RemovalsByTry = std::map<uint64_t, RemovalList>;

struct UndoPlan {
  RemovalList removals;
  pb::DropFence fence;
};

Result<std::vector<std::string>> ListExtentHashes(const pb::Content& content) {
  DEED_ASSIGN_OR_RETURN(const pb::FileList files, DecodeFiles(content));
  std::vector<std::string> hashes;
  for (const pb::File& file : files.files()) {
    std::ranges::transform(file.extents(), std::back_inserter(hashes),
                           [](const pb::Extent& extent) { return extent.hash(); });
  }
  return hashes;
}

// Erases each try after which a record binds an extent of one of its parts. A clone and a snapshot
// log nothing in their source, so only the records of their targets show that they have copied a
// part of a lost share.
Task<Status> EraseCopiedTries(TermDirectory& directory, RemovalsByTry& removals) {
  std::multimap<std::string, const UnboundPart*> removals_by_hash;
  for (const UnboundPart* removal : std::views::values(removals) | std::views::join) {
    DEED_CO_ASSIGN_OR_RETURN(std::vector<std::string> hashes,
                             ListExtentHashes(removal->part->DecodeContent()));
    for (std::string& hash : hashes) {
      removals_by_hash.emplace(std::move(hash), removal);
    }
  }
  const auto check_part = [&](const pb::Part& part, uint64_t time_ms) {
    const Result<std::vector<std::string>> hashes = ListExtentHashes(part.content());
    if (!hashes.ok()) {
      removals.clear();
      return;
    }
    for (const std::string& hash : *hashes) {
      for (auto [entry, end] = removals_by_hash.equal_range(hash); entry != end; ++entry) {
        if (time_ms >= entry->second->time_ms) {
          removals.erase(entry->second->try_id);
        }
      }
    }
  };
  const auto check_segment = [&](const pb::Segment& segment) {
    for (const pb::Change& change : segment.changes()) {
      for (const pb::Part& part : change.added()) {
        // A staged part has an internal name, and its resolution may be pending.
        if (GetNamespaceOfShard(change.namespace_name()) != kLostNamespace && part.has_content() &&
            (!change.is_relocation() || IsInternalName(part.name()))) {
          check_part(part, change.time_ms());
        }
      }
    }
  };
  co_return co_await directory.VisitRecentSegments(check_segment);
}

// Returns nullopt if the namespace of `removals` has later properties, or a later part, also among
// the `removed_parts` that other undos may bind. Such a part may be a rewrite of a moved one, and
// then has its rows in other extents.
Task<Result<std::optional<pb::DropFence>>> CreateUndoFence(
    RepairContext& context, const RemovalList& removals,
    const std::vector<UnboundPart>& removed_parts) {
  const UnboundPart& last = *std::ranges::max(removals, {}, &UnboundPart::position);
  ReplicaLoader loader(context.pool, context.fsck.tails, ShardId(last.namespace_name));
  DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
  const pb::Properties properties = ShardControl(last.namespace_name, loader.state()).properties();
  // A part that was bound between the intent and the resolution has an index below the position.
  const auto is_later = [&](const PartPointer& part) {
    return !IsInternalName(part->name()) && (part->version().index() > last.position ||
                                             part->GetFields().commit_time_ms >= last.time_ms);
  };
  bool has_later_part = std::ranges::any_of(removed_parts, [&](const UnboundPart& other) {
    return other.namespace_name == last.namespace_name && other.try_id != last.try_id &&
           is_later(other.part);
  });
  const auto check_parts = [&](std::vector<PartPointer> parts) -> Task<Status> {
    has_later_part = has_later_part || std::ranges::any_of(parts, is_later);
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await context.fsck.catalog.ScanParts(loader.state().part_table(), {},
                                                                  check_parts, kNoDeadline));
  if (has_later_part || properties.min_index() > last.position) {
    co_return std::optional<pb::DropFence>();
  }
  pb::DropFence fence;
  fence.set_namespace_name(last.namespace_name);
  fence.set_properties_version(FormatPropertiesVersion(properties));
  fence.add_indexes(last.position);
  co_return std::optional(std::move(fence));
}

Task<Status> UndoTry(RepairContext& context, NodeCore& node, const UndoPlan& plan) {
  const auto& [removals, fence] = plan;
  Transaction transaction{
      .timeout = std::max(std::chrono::ceil<std::chrono::milliseconds>(context.fsck.timeout),
                          kDefaultTimeout)};
  for (const UnboundPart* removal : removals) {
    const pb::Part part = removal->part->Decode();
    transaction.mutations.emplace_back(
        Clone{.namespace_name = kLostNamespace,
              .name = GetCopyName(*removal),
              .to_name = part.name(),
              .to_namespace = removal->namespace_name,
              .sequence = part.sequence() > 0 ? part.sequence() : part.version().index()});
    transaction.mutations.emplace_back(Remove{kLostNamespace, GetCopyName(*removal)});
  }
  const Result<Outcome> outcome = co_await node.Commit(std::move(transaction), nullptr, &fence);
  if (!outcome.ok() || outcome->kind == OutcomeKind::kRefused) {  // The copies remain.
    co_return outcome.code() == StatusCode::kInvalidArgument ? Status() : outcome.status();
  }
  const bool is_committed = outcome->kind == OutcomeKind::kCommitted;
  context.pool.runtime.Count<"repair.undone_transactions">(is_committed ? 1 : 0);
  for (const UnboundPart* removal : removals) {
    context.report.actions.push_back(
        {GetBindingKey(removal->namespace_name),
         fmt::format("undo a divided transaction: move part {} from {} back to namespace {}{}",
                     QuoteText(removal->part->name()), kLostNamespace,
                     QuoteText(removal->namespace_name),
                     is_committed ? "" : "; the outcome of this move is unresolved")});
  }
  co_return Status();
}

}  // namespace

Task<Status> UndoTries(RepairContext& context, TermDirectory& directory,
                       const std::set<uint64_t>& try_ids, const std::vector<UnboundPart>& parts) {
  RemovalsByTry removals;
  for (const UnboundPart& part : parts) {
    if (try_ids.contains(part.try_id)) {
      removals[part.try_id].push_back(&part);
    }
  }
  std::erase_if(removals, [](const auto& entry) {
    return std::ranges::any_of(entry.second, [&](const UnboundPart* removal) {
      return removal->part->Decode().ttl_ms() > 0 || removal->shard_number != 0 ||
             removal->namespace_name != entry.second.front()->namespace_name;
    });
  });
  if (removals.empty() || context.options.is_dry_run) {
    co_return Status();
  }
  DEED_CO_RETURN_IF_ERROR(co_await EraseCopiedTries(directory, removals));
  std::vector<UndoPlan> plans;  // All precede the first undo, which binds later parts.
  for (const RemovalList& list : std::views::values(removals)) {
    DEED_CO_ASSIGN_OR_RETURN(std::optional<pb::DropFence> fence,
                             co_await CreateUndoFence(context, list, parts));
    if (fence) {
      plans.push_back({list, *std::move(fence)});
    }
  }
  if (plans.empty()) {
    co_return Status();
  }
  RepairNode node(context);
  DEED_CO_RETURN_IF_ERROR((co_await node.OpenLog()).status());
  Status status;
  for (const UndoPlan& plan : plans) {
    status = status.ok() ? co_await UndoTry(context, node.core(), plan) : status;
  }
  const Status closure = co_await node.CloseLogs();
  co_return status.ok() ? closure : status;
}

}  // namespace deed
