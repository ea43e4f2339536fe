#include "leader/drop_purger.h"

#include <set>
#include <tuple>
#include <utility>

#include "catalog/purge_plan.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Of a node that exits, and therefore has no commits to delay.
constexpr size_t kFinalStepBytes = size_t{2} << 20;
constexpr size_t kFinalStepsInFlight = 16;

// Returns false if the shard has nothing to purge. Adoption or a drop enters it again.
Task<bool> PurgeStep(Runtime& runtime, LogSession& session, RetentionClock& retention, ShardId id,
                     size_t step_bytes) {
  std::ignore = co_await session.WaitUntilIdle(kNoDeadline);
  const ShardLeaderPointer shard = session.Find(id);
  if (shard == nullptr || !shard->state().part_table().has_drops()) {
    co_return false;
  }
  const PartTable& table = shard->state().part_table();
  BlockSet blocks(&session.GetCatalogCache());
  Record record;
  // S155: a trace that has applied the intent of a move relies on the dropped parts that it saw.
  while (table.has_drops() && !shard->control().AreRunsLocked()) {
    pb::Change header = shard->CreateChange().header;
    header.set_time_ms(retention.CreateTimestampMs());
    PurgeStepPlan plan =
        PlanPurge(table, shard->catalog_work().purge, session.tuning().max_parts_per_change,
                  step_bytes, blocks, header);
    if (blocks.is_complete()) {
      shard->catalog_work().purge = std::move(plan.progress);
      record.changes = std::move(plan.changes);
      break;
    }
    plan = {};
    if (!(co_await session.ReadMissingBlocks(*shard, blocks, kNoDeadline)).ok()) {
      co_await Sleep(runtime,
                     session.tuning().maintenance_interval);  // Reads and fsck report damage.
      co_return true;
    }
  }
  if (record.changes.empty()) {
    co_await Sleep(runtime, shard->control().AreRunsLocked()
                                ? session.tuning().maintenance_interval / 4
                                : Duration::zero());
    co_return true;
  }
  runtime.Count<"node.parts_purged">(record.changes.front().removed.size());
  runtime.Count<"node.former_purges">(record.changes.front().header.is_former_purge() ? 1 : 0);
  const uint64_t position = session.Append(std::move(record));
  std::ignore = co_await session.writer().WaitUntilEffective(position, kNoDeadline);
  co_return true;
}

}  // namespace

Task<> PurgeDroppedParts(Runtime& runtime, LogSession& session, RetentionClock& retention) {
  std::set<ShardId>& ids = session.purged_shards();
  while (true) {
    if (ids.empty()) {
      co_await Sleep(runtime, session.tuning().maintenance_interval);
    }
    // The shards take turns, so a small drop does not wait for a large one.
    for (auto id = ids.begin(); id != ids.end();) {
      id = co_await PurgeStep(runtime, session, retention, *id, session.tuning().purge_step_bytes)
               ? std::next(id)
               : ids.erase(id);
    }
  }
}

Task<> FinishPurges(Runtime& runtime, LogSession& session, RetentionClock& retention,
                    TimePoint deadline) {
  const auto purge = [&](size_t /*index*/) -> Task<Status> {
    for (const ShardId& id : std::set(session.purged_shards())) {
      while (co_await PurgeStep(runtime, session, retention, id, kFinalStepBytes)) {
      }
    }
    co_return Status();
  };
  co_await RunWithDeadline(
      runtime, RunInParallel(runtime, kFinalStepsInFlight, kFinalStepsInFlight, purge), deadline);
}

}  // namespace deed
