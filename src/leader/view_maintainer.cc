#include "leader/view_maintainer.h"

#include <algorithm>
#include <iterator>
#include <ranges>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "catalog/purge_plan.h"
#include "catalog/run_inheritance.h"
#include "leader/catalog_maintainer.h"
#include "replica/hidden_parts.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr int kIdleIntervalFactor = 5;  // Of the maintenance interval.
// Sweeps that remove nothing take a few percent of the thread at most.
constexpr size_t kVisitedCountPerPause = 1000;
constexpr Duration kPauseDuration = 10ms;

class ViewMaintainer {
 public:
  ViewMaintainer(Runtime& runtime, LogSession& session, const EpochTracker& epochs)
      : runtime_(runtime), session_(session), epochs_(epochs) {}

  // The shards take turns. Returns once none of them is sweeping.
  Task<bool> RunUntilIdle() {
    std::set<ShardId>& ids = session_.viewed_shards();
    // A shard that takes note of a request now keeps the views that it gets later.
    if (const uint64_t number = epochs_.erasure_request_number();
        std::exchange(erasure_request_number_, number) < number) {
      std::ranges::copy(std::views::keys(session_.shards()), std::inserter(ids, ids.end()));
    }
    for (bool is_sweeping = true; std::exchange(is_sweeping, false);) {
      for (const ShardId& id : std::vector(ids.begin(), ids.end())) {
        if (session_.is_busy()) {
          std::ignore = co_await session_.WaitUntilIdle(kNoDeadline);
        }
        is_sweeping = co_await RunStep(id) || is_sweeping;
        if (unproven_bytes_ >= session_.tuning().purge_step_bytes ||
            visited_count_ >= kVisitedCountPerPause) {
          co_await Pause();
        }
      }
    }
    co_return true;
  }

 private:
  // Returns true if the shard needs another step.
  Task<bool> RunStep(ShardId id) {
    const ShardLeaderPointer shard = session_.Find(id);
    if (shard == nullptr) {
      session_.viewed_shards().erase(id);  // Its adoption enters it again.
      co_return false;
    }
    ShardViews& views = shard->views();
    const std::vector<PartPointer> ended = views.PlanExpiry(
        runtime_.GetTime(), epochs_.erasure_request_number(), epochs_.erasure_view_epoch());
    runtime_.Count<"view.expired">(ended.size());
    AppendRemoval(*shard, ended);
    ExpireFormerRuns(*shard);
    BlockSet blocks(&session_.GetCatalogCache());
    const auto plan_sweep = [&] {
      return views.PlanSweep(session_.tuning().max_parts_per_change,
                             session_.tuning().purge_step_bytes, blocks);
    };
    ShardViews::SweepStep step = plan_sweep();
    for (; !blocks.is_complete(); step = plan_sweep()) {
      if (!(co_await session_.ReadMissingBlocks(*shard, blocks, kNoDeadline)).ok()) {
        co_return false;  // The next pass tries again. Reads and fsck report damage.
      }
    }
    runtime_.Count<"view.swept_parts">(step.removed.size());
    AppendRemoval(*shard, step.removed);
    unproven_bytes_ += step.removed_bytes;
    visited_count_ += step.visited_count;
    if (views.table().empty() && !views.is_sweeping() &&
        !HasFormerRuns(shard->state().part_table())) {
      session_.viewed_shards().erase(id);
    }
    co_return views.is_sweeping();
  }

  // Only an erasure with an override shortens the retention period, as it does for deletions.
  bool IsRetained(const ShardLeader& shard, uint64_t time_ms) {
    const pb::CollectorState* state = epochs_.polled_state();
    if (epochs_.erasure_request_number() != 0 && state != nullptr &&
        state->has_erasure_retention_ms()) {
      const uint64_t now_ms = session_.retention().CreateTimestampMs();
      if (now_ms - std::min(now_ms, time_ms) >= state->erasure_retention_ms()) {
        return false;
      }
    }
    return time_ms >= shard.GetMinHistoryTimeMs();
  }

  // S117
  void ExpireFormerRuns(ShardLeader& shard) {
    const PartTable& table = shard.state().part_table();
    while (const std::optional<pb::FormerRuns> former = FindOldestFormerRuns(table)) {
      if (IsRetained(shard, former->time_ms()) || HasDetachedDrop(table, former->position()) ||
          shard.views().table().HasLeaseBelow(former->position()) ||
          (MayHideParts(*former) && MayHaveHiddenParts(shard))) {
        return;
      }
      runtime_.Count<"catalog.expired_former_runs">();
      Change change = shard.CreateChange();
      PlanFormerRunsExpiry(table, change);
      position_ = session_.Append({.changes = {std::move(change)}});
    }
  }

  void AppendRemoval(const ShardLeader& shard, const std::vector<PartPointer>& parts) {
    Record record;
    for (const PartPointer& part : parts) {
      if (record.changes.empty() ||
          std::ssize(record.changes.back().removed) >= session_.tuning().max_parts_per_change) {
        record.changes.emplace_back(shard.CreateChange()).header.set_is_relocation(true);
      }
      record.changes.back().removed.push_back(part);
    }
    if (!record.changes.empty()) {
      position_ = session_.Append(std::move(record));
    }
  }

  // One small record is in flight at a time, since it shares its segment with commits.
  Task<> Pause() {
    unproven_bytes_ = visited_count_ = 0;
    co_await Sleep(runtime_, kPauseDuration);
    std::ignore = co_await session_.writer().WaitUntilEffective(position_, kNoDeadline);
  }

  Runtime& runtime_;
  LogSession& session_;
  const EpochTracker& epochs_;
  uint64_t erasure_request_number_ = 0;
  uint64_t position_ = 0;
  size_t unproven_bytes_ = 0;
  size_t visited_count_ = 0;
};

}  // namespace

Task<> MaintainViews(Runtime& runtime, LogSession& session, const EpochTracker& epochs) {
  ViewMaintainer maintainer(runtime, session, epochs);
  while (true) {
    co_await Sleep(runtime, kIdleIntervalFactor * session.tuning().maintenance_interval);
    co_await maintainer.RunUntilIdle();
  }
}

Task<> FinishViewMaintenance(Runtime& runtime, LogSession& session, const EpochTracker& epochs,
                             TimePoint deadline) {
  ViewMaintainer maintainer(runtime, session, epochs);
  co_await RunWithDeadline(runtime, maintainer.RunUntilIdle(), deadline);
}

}  // namespace deed
