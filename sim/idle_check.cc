#include "sim/idle_check.h"

#include <string>
#include <utility>

#include "catalog/internal_parts.h"
#include "catalog/run_inheritance.h"
#include "catalog/view_parts.h"
#include "format/shard_name.h"
#include "node/node_components.h"
#include "pool/namespace_listing.h"
#include "replica/replica_loader.h"

namespace deed::sim {
namespace {

constexpr Duration kIdleTimeout = 10min;
constexpr Duration kIdlePollInterval = 15s;

// Returns an empty string if the shard has no pending work.
Task<Result<std::string>> DescribePendingWork(NodeComponents& reader, ShardId shard,
                                              bool allows_views, TimePoint deadline) {
  ReplicaLoader loader(reader.pool, reader.tails, std::move(shard));
  DEED_CO_RETURN_IF_ERROR(co_await loader.Refresh(deadline));
  const PartTable table = loader.state().part_table();
  bool has_views = false;
  VisitViews(table,
             [&](const PartPointer& /*part*/, const pb::View& /*view*/) { has_views = true; });
  for (const auto& [prefix, description] :
       {std::pair(kIntentPrefix, "an intent"), std::pair(kDecisionPrefix, "a decision")}) {
    if (const auto entry = table.map().lower_bound(prefix);
        entry != table.map().end() && entry->second->name().starts_with(prefix)) {
      co_return std::string(description);
    }
  }
  if (has_views && !allows_views) {
    co_return std::string("a view");
  }
  if (HasFormerRuns(table)) {
    co_return std::string("former runs");
  }
  if (table.has_drops() || HasRetainedParts(table)) {
    co_return std::string(table.has_drops() ? "dropped parts" : "retained parts");
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<PartPointer> parts,
                           co_await reader.own_log.catalog_reader().ReadParts(
                               table, {.needs_contents = false}, deadline));
  for (const PartPointer& part : parts) {
    if (part->GetFields().ttl_ms > 0) {
      co_return fmt::format("the part {} with a TTL", part->name());
    }
  }
  co_return std::string();
}

// The reads go to the store, so no leader notices them.
Task<Status> FindPendingWork(NodeComponents& reader, bool allows_views) {
  const TimePoint deadline = reader.runtime.GetTime() + 1min;
  const auto visit = [&](std::string name) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(
        const std::string work,
        co_await DescribePendingWork(reader, ShardId(name), allows_views, deadline));
    co_return work.empty()
        ? Status()
        : MakeError(StatusCode::kUnavailable, "{} has {}", FormatShardName(name), work);
  };
  co_return co_await VisitBoundShards(reader.pool, /*max_visits_in_flight=*/1, visit, deadline);
}

}  // namespace

void CheckIdlePoolSettles(Cluster& cluster, Reporter& reporter, bool allows_views) {
  reporter.Trace("the pool is idle");
  SimNode& reader = cluster.StartNode("idle-reader", NodeMode::kReadOnly);
  const TimePoint deadline = cluster.scheduler().GetTime() + kIdleTimeout;
  Status status;
  do {
    cluster.scheduler().RunFor(kIdlePollInterval);
    status = reader.Run(FindPendingWork(reader.core().components(), allows_views));
  } while (!status.ok() && cluster.scheduler().GetTime() < deadline);
  reporter.Check(status.ok(), "liveness: the idle pool does not settle: {}", status.message());
  cluster.CloseNode(reader);
}

void CheckIdlePoolIsErased(Cluster& cluster, Reporter& reporter) {
  reporter.Trace("the idle pool is erased");
  SimNode& node = cluster.StartNode("idle-eraser", NodeMode::kTransient);
  const Status status =
      node.Run(node.core().EraseGarbage(0s, node.runtime().GetTime() + kIdleTimeout)).status();
  reporter.Check(status.ok(), "liveness: the erasure of the idle pool fails: {}", status.message());
  cluster.CloseNode(node);
}

}  // namespace deed::sim
