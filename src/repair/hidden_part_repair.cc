#include "repair/hidden_part_repair.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>
#include <string>

#include "base/names.h"
#include "catalog/shard_control.h"
#include "catalog/shard_map.h"
#include "format/keys.h"
#include "format/shard_name.h"
#include "leader/catalog_maintainer.h"
#include "node/node_components.h"
#include "repair/removed_parts.h"
#include "repair/repair_node.h"
#include "replica/hidden_parts.h"
#include "replica/replica_loader.h"

namespace deed {
namespace {

constexpr size_t kMisplacedPartsPerRecord = 100;
// A server takes the shard back when it gets a call for it.
constexpr int kMaxRewriteTryCount = 8;

Task<Result<std::vector<PartPointer>>> FindMisplacedParts(RepairContext& context, std::string shard,
                                                          const NamespaceState& state) {
  const pb::ShardMap map = ShardControl(shard, state).map();
  std::vector<PartPointer> parts;
  const auto add_parts = [&](std::vector<PartPointer> batch) -> Task<Status> {
    std::ranges::copy_if(batch, std::back_inserter(parts), [&](const PartPointer& part) {
      return GetShardOfName(map, GetCurrentGeneration(map), part->name()) != GetShardNumber(shard);
    });
    co_return Status();
  };
  if (context.options.discards_lost || context.options.is_dry_run) {
    DEED_CO_RETURN_IF_ERROR(
        co_await context.fsck.catalog.ScanParts(state.part_table(), {}, add_parts, kNoDeadline));
  }
  co_return parts;
}

// No operation binds a misplaced name, so each of these parts has its copy.
Task<Status> RemoveMisplacedPartsAsLeader(RepairContext& context, LogSession& session,
                                          ShardLeaderPointer leader) {
  const uint64_t change_count = leader->change_count();
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<PartPointer> parts,
      co_await FindMisplacedParts(context, leader->namespace_name(), leader->state()));
  if (parts.empty()) {
    co_return Status();
  }
  if (session.Find(leader->id()) != leader || !session.CanAppend(leader->id()) ||
      leader->change_count() != change_count || !leader->control().locks().locks().empty()) {
    co_return MakeError(StatusCode::kUnavailable, "{} has changed meanwhile",
                        QuoteText(FormatShardName(leader->namespace_name())));
  }
  for (size_t index = 0; index < parts.size(); index += kMisplacedPartsPerRecord) {
    Change change = leader->CreateChange();
    change.header.set_is_relocation(true);
    std::ranges::copy(parts | std::views::drop(index) | std::views::take(kMisplacedPartsPerRecord),
                      std::back_inserter(change.removed));
    session.Append({.changes = {std::move(change)}});
  }
  co_return Status();
}

Task<Status> RewriteRunsAsLeader(RepairContext& context, NodeComponents& node, ShardId shard,
                                 bool has_hidden_parts) {
  const TimePoint deadline = context.GetDeadline();
  while (node.own_log.Find(shard) == nullptr) {
    DEED_CO_RETURN_IF_ERROR(
        co_await node.directory.Establish(shard, LeaderDirectory::Goal::kLocalLeader, deadline));
  }
  const SessionPointer session = node.own_log.GetSession();
  const ShardLeaderPointer leader = node.own_log.Find(shard);
  DEED_CO_RETURN_IF_ERROR(co_await RemoveMisplacedPartsAsLeader(context, *session, leader));
  if (has_hidden_parts) {
    CatalogMaintainer& maintainer = node.own_log.catalog_maintainer();
    ReleaseHiddenParts(*leader);
    DEED_CO_RETURN_IF_ERROR(co_await maintainer.RewriteShard(session, leader));
    for (const PartPointer& part : ListHidingFormerRuns(leader->state().part_table())) {
      DEED_CO_RETURN_IF_ERROR(co_await maintainer.RewriteFormerRuns(session, leader, part));
    }
  }
  co_return co_await session->writer().WaitUntilEffective(session->writer().GetAppendedPosition(),
                                                          context.GetDeadline());
}

Task<Status> RewriteRunsOfShard(RepairContext& context, ShardId shard, bool has_hidden_parts) {
  RepairNode node(context);
  node.core().components().own_log.StartCatalogMaintenance(node.core().GetReferenceSource());
  DEED_CO_RETURN_IF_ERROR((co_await node.OpenLog()).status());
  Status status;
  int try_count = 0;
  do {
    status =
        co_await RewriteRunsAsLeader(context, node.core().components(), shard, has_hidden_parts);
  } while (IsTransient(status.code()) && ++try_count < kMaxRewriteTryCount);
  if (IsTransient(status.code())) {
    status = AddContext(status, fmt::format("stop the writers of {}, and repeat the repair",
                                            QuoteText(FormatShardName(shard.namespace_name()))));
  }
  const Status closure = co_await node.CloseLogs();
  co_return status.ok() ? closure : status;
}

Task<Status> RepairHiddenPartsOfShard(RepairContext& context, std::string shard) {
  ReplicaLoader loader(context.pool, context.fsck.tails, ShardId(shard));
  DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(context.GetDeadline()));
  DEED_CO_ASSIGN_OR_RETURN(std::vector<PartPointer> hidden_parts,
                           co_await FindHiddenParts(context.fsck.catalog, loader.state()));
  DEED_CO_ASSIGN_OR_RETURN(std::vector<PartPointer> misplaced_parts,
                           co_await FindMisplacedParts(context, shard, loader.state()));
  std::vector<UnboundPart> parts;
  for (const auto& [found, remover] :
       {std::pair(&hidden_parts, "a join of release 0.5.0"),
        std::pair(&misplaced_parts, "the repair of a misplacement")}) {
    for (PartPointer& part : *found) {
      parts.push_back({std::string(GetNamespaceOfShard(shard)), std::move(part), remover});
    }
  }
  if (parts.empty()) {
    co_return Status();
  }
  const size_t loss_count = context.report.losses.size();
  DEED_CO_RETURN_IF_ERROR(
      co_await CopyRemovedParts(context, std::move(parts), context.report.losses));
  if (context.report.losses.size() > loss_count && !context.options.discards_lost) {
    co_return Status();
  }
  co_return co_await context.RunAction(
      GetBindingKey(shard),
      fmt::format("rewrite the catalog of {} without those parts",
                  QuoteText(FormatShardName(shard))),
      RewriteRunsOfShard(context, ShardId(shard), !hidden_parts.empty()));
}

}  // namespace

Task<Status> RepairHiddenParts(RepairContext& context, const std::vector<FsckProblem>& problems) {
  std::set<std::string> shards;
  for (const FsckProblem& problem : problems) {
    if (problem.kind == FsckProblemKind::kHiddenPart ||
        problem.kind == FsckProblemKind::kMisplacedPart) {
      shards.insert(problem.namespace_name);
    }
  }
  for (const std::string& shard : shards) {
    DEED_CO_RETURN_IF_ERROR(co_await RepairHiddenPartsOfShard(context, shard));
  }
  co_return Status();
}

}  // namespace deed
