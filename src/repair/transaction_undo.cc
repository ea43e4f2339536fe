#include "repair/transaction_undo.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/names.h"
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

// Returns nullopt if the properties of the namespace have changed since `removals`.
Task<Result<std::optional<pb::DropFence>>> CreateUndoFence(RepairContext& context,
                                                           const RemovalList& removals) {
  const UnboundPart& first = *removals.front();
  ReplicaLoader loader(context.pool, context.fsck.tails,
                       ShardId(GetShardName(first.namespace_name, first.shard_number)));
  DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
  const pb::Properties properties =
      ShardControl(GetShardName(first.namespace_name, first.shard_number), loader.state())
          .properties();
  if (properties.min_index() > first.position) {
    co_return std::optional<pb::DropFence>();
  }
  pb::DropFence fence;
  fence.set_namespace_name(first.namespace_name);
  fence.set_properties_version(FormatPropertiesVersion(properties));
  for (const UnboundPart* removal : removals) {
    const auto number = static_cast<int>(removal->shard_number);
    fence.mutable_indexes()->Resize(std::max(fence.indexes_size(), number + 1), 0);
    fence.set_indexes(number, removal->position);
  }
  co_return std::optional(std::move(fence));
}

Task<Status> UndoTry(RepairContext& context, NodeCore& node, const RemovalList& removals) {
  DEED_CO_ASSIGN_OR_RETURN(const std::optional<pb::DropFence> fence,
                           co_await CreateUndoFence(context, removals));
  if (!fence) {
    co_return Status();
  }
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
  const Result<Outcome> outcome = co_await node.Commit(std::move(transaction), nullptr, &*fence);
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

Task<Status> UndoTries(RepairContext& context, const std::set<uint64_t>& try_ids,
                       const std::vector<UnboundPart>& parts) {
  std::map<uint64_t, RemovalList> removals;  // By try id.
  for (const UnboundPart& part : parts) {
    if (try_ids.contains(part.try_id)) {
      removals[part.try_id].push_back(&part);
    }
  }
  std::erase_if(removals, [](const auto& entry) {
    return std::ranges::any_of(entry.second, [&](const UnboundPart* removal) {
      return removal->part->Decode().ttl_ms() > 0 ||
             removal->namespace_name != entry.second.front()->namespace_name;
    });
  });
  if (removals.empty() || context.options.is_dry_run) {
    co_return Status();
  }
  RepairNode node(context);
  DEED_CO_RETURN_IF_ERROR((co_await node.OpenLog()).status());
  Status status;
  for (const RemovalList& list : std::views::values(removals)) {
    status = status.ok() ? co_await UndoTry(context, node.core(), list) : status;
  }
  const Status closure = co_await node.CloseLogs();
  co_return status.ok() ? closure : status;
}

}  // namespace deed
