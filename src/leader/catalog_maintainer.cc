#include "leader/catalog_maintainer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/logging.h"
#include "base/names.h"
#include "catalog/flush_plan.h"
#include "catalog/internal_parts.h"
#include "catalog/purge_plan.h"
#include "catalog/run_inheritance.h"
#include "catalog/shard_map.h"
#include "format/shard_name.h"
#include "replica/hidden_parts.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// A table must not depend on one object.
constexpr size_t kRunCopyCount = 2;
constexpr size_t kMaxRunningCompactionCount = 3;
constexpr size_t kIndexesPerPrefetch = 32;
constexpr Duration kCatalogStepTimeout = 60s;
constexpr Duration kCatalogRetryDelay = 5s;
// The try that waits for the scan holds locks in other shards.
constexpr Duration kMaxPlacementScanWait = 1s;
// A drop or a publish may have replaced the hidden parts meanwhile.
constexpr Duration kHiddenPartScanInterval = 5min;

// Returns the position of the latest split, join or transfer, each of which replaces the runs.
uint64_t GetInheritanceIndex(const ShardLeader& shard) {
  const pb::Timeline& timeline = shard.state().timeline().message();
  return std::max(timeline.move_index(), timeline.transfer_index());
}

// S116: no name of another shard may enter a run.
bool MustPurgeBeforeFlush(const ShardLeaderPointer& shard) {
  return !shard->state().dropped_parts().empty() && HasDropBeforeMove(shard->state());
}

std::span<const CatalogTier> SelectDueTiers(ShardLeader& shard, const CatalogTuning& tuning) {
  const std::set<uint64_t>& busy_tiers = shard.catalog_work().busy_tiers;
  const PartTable& table = shard.state().part_table();
  return SelectCompaction(table.runs().tiers(),
                          std::max(busy_tiers.empty() ? 0 : *busy_tiers.rbegin(),
                                   MayHaveHiddenParts(shard) ? GetLastHidingTier(table) : 0),
                          tuning.compaction);
}

// An excision needs all tiers, and every shadow must hide the part that it has removed.
bool CanExciseRange(const LogSession& session, ShardLeader& shard) {
  const auto tiers = shard.state().part_table().runs().tiers();
  return shard.catalog_work().removed_ranges.has_name() && !tiers.empty() &&
         shard.catalog_work().busy_tiers.empty() && session.CanAppend(shard.id()) &&
         !HasNarrowedRun(tiers) && !MayHaveHiddenParts(shard);
}

// Keeps other compactions away from the tiers up to `tier` until the result is destroyed.
auto ReserveTiers(ShardLeader::CatalogWork& work, uint64_t tier) {
  DEED_CHECK(work.busy_tiers.insert(tier).second);
  return absl::Cleanup([&work, tier] {
    work.busy_tiers.erase(tier);
    work.compaction_ended.NotifyAll();
  });
}

Status CheckNoHiddenParts(ShardLeader& shard) {
  return MayHaveHiddenParts(shard)
             ? MakeError(StatusCode::kUnavailable, "{} may have hidden parts; run deed repair",
                         QuoteText(FormatShardName(shard.namespace_name())))
             : Status();
}

// Returns the blocks that a merge of recent parts needs.
std::vector<SortedBlockPointer> DecodeContentBlocks(const SortedRunIndex& index,
                                                    const Cord& bytes) {
  std::vector<SortedBlockPointer> blocks;
  for (const BlockDescriptor& block : index.GetBlocks(kContentSection)) {
    blocks.push_back(
        *SortedBlock::Decode(std::string(bytes.Subcord(block.range.offset, block.range.size))));
  }
  return blocks;
}

}  // namespace

bool MayHaveHiddenParts(ShardLeader& shard) {
  const PartTable& table = shard.state().part_table();
  return shard.catalog_work().checked_inheritance_index != GetInheritanceIndex(shard) &&
         (GetLastHidingTier(table) > 0 || !ListHidingFormerRuns(table).empty());
}

void ReleaseHiddenParts(ShardLeader& shard) {
  shard.catalog_work().checked_inheritance_index = GetInheritanceIndex(shard);
}

CatalogMaintainer::CatalogMaintainer(PoolAccess& pool, const LeaderTuning& tuning, NodeMode mode,
                                     OwnLog& own_log, ReferenceSource& references,
                                     CatalogReader& reader)
    : runtime_(pool.runtime),
      tuning_(tuning.catalog),
      interval_(tuning.maintenance_interval),
      mode_(mode),
      own_log_(own_log),
      reader_(reader),
      uploader_(pool, references) {}

Task<> CatalogMaintainer::RunPeriodically() {
  while (co_await own_log_.WaitUntilOpen()) {
    co_await Sleep(runtime_, interval_);
    StartDueWork();
  }
}

Task<> CatalogMaintainer::Finish(TimePoint deadline) {
  timer_.CancelAll();
  for (TaskScope* tasks : {&flushes_, &compactions_}) {
    if (mode_ != NodeMode::kServer) {
      StartDueWork();
      co_await tasks->Join(0, deadline);
    }
  }
  for (TaskScope* tasks : {&prefetches_, &flushes_, &compactions_}) {
    tasks->CancelAll();
  }
}

void CatalogMaintainer::StartDueWork() {
  const SessionPointer session = own_log_.GetSession();
  if (session == nullptr) {
    return;
  }
  std::vector<ShardLeaderPointer> flushed_shards;
  std::erase_if(session->catalog_shards(), [&](const ShardId& id) {
    const ShardLeaderPointer shard = session->Find(id);
    if (shard == nullptr) {
      return true;  // Its adoption enters it again.
    }
    if (mode_ == NodeMode::kServer && !std::exchange(shard->catalog_work().has_prefetched, true)) {
      prefetches_.Spawn(ReportFailure(PrefetchIndexes(shard)));
    }
    const bool is_flush_due = shard->state().part_table().IsFlushDue(tuning_.flush_bytes);
    if (is_flush_due) {
      flushed_shards.push_back(shard);
    }
    const bool is_scan_due = StartHiddenPartScan(*session, shard);
    return !StartCompaction(session, shard) && !is_flush_due && !is_scan_due;
  });
  if (flushes_.size() == 0) {
    SelectLargestShards(*session, flushed_shards);
    if (!flushed_shards.empty()) {
      flushes_.Spawn(ReportFailure(FlushShards(session, std::move(flushed_shards))));
    }
  }
}

bool CatalogMaintainer::StartCompaction(const SessionPointer& session,
                                        const ShardLeaderPointer& shard) {
  const bool is_due = !SelectDueTiers(*shard, tuning_).empty();
  const bool can_excise = CanExciseRange(*session, *shard);
  if ((is_due || can_excise) && compactions_.size() < kMaxRunningCompactionCount) {
    compactions_.Spawn(ReportFailure(is_due ? CompactTiers(session, shard, /*rewrites_all=*/false)
                                            : ExciseRange(session, shard)));
  }
  return is_due || can_excise || !shard->catalog_work().busy_tiers.empty();
}

bool CatalogMaintainer::StartHiddenPartScan(const LogSession& session,
                                            const ShardLeaderPointer& shard) {
  if (!MayHaveHiddenParts(*shard)) {
    return false;
  }
  // A large record raises the inheritance index before it edits the runs.
  if (runtime_.GetTime() >= shard->catalog_work().next_hidden_part_scan_time &&
      session.CanAppend(shard->id()) && compactions_.size() < kMaxRunningCompactionCount) {
    compactions_.Spawn(ScanForHiddenParts(shard));
  }
  return true;
}

Task<> CatalogMaintainer::ScanForHiddenParts(ShardLeaderPointer shard) {
  ShardLeader::CatalogWork& work = shard->catalog_work();
  const uint64_t inheritance_index = GetInheritanceIndex(*shard);
  work.next_hidden_part_scan_time = kNoDeadline;
  runtime_.Count<"catalog.hidden_part_scans">();
  const Result<std::vector<PartPointer>> parts =
      co_await FindHiddenParts(reader_, shard->state(), /*max_count=*/1);
  work.next_hidden_part_scan_time = runtime_.GetTime();
  if (!parts.ok()) {
    work.next_hidden_part_scan_time += kCatalogRetryDelay;
  } else if (parts->empty()) {
    work.checked_inheritance_index = inheritance_index;
  } else {
    work.next_hidden_part_scan_time += kHiddenPartScanInterval;
    GetLogger().error(
        "a join of release 0.5.0 has hidden parts of {}, such as {}; run `deed repair`, for which "
        "erasures wait",
        QuoteText(FormatShardName(shard->namespace_name())), QuoteText(parts->front()->name()));
  }
}

// Above the limit of the whole log, every shard is a candidate.
void CatalogMaintainer::SelectLargestShards(const LogSession& session,
                                            std::vector<ShardLeaderPointer>& shards) const {
  const auto get_bytes = [](const ShardLeaderPointer& shard) {
    return shard->state().part_table().flushable_bytes();
  };
  const bool is_log_full = session.flushable_bytes() > tuning_.max_resident_bytes;
  if (is_log_full) {
    const auto all_shards = std::views::values(session.shards());
    shards.assign(all_shards.begin(), all_shards.end());
  }
  std::erase_if(shards, MustPurgeBeforeFlush);
  std::ranges::sort(shards, std::greater(), get_bytes);
  const size_t max_bytes =
      is_log_full ? session.flushable_bytes() - tuning_.max_resident_bytes / 4 * 3 : SIZE_MAX;
  size_t count = 0;
  for (size_t size_bytes = 0;
       count < shards.size() && size_bytes < std::min(max_bytes, tuning_.max_flush_bytes);) {
    size_bytes += get_bytes(shards[count++]);
  }
  shards.resize(count);
}

Task<> CatalogMaintainer::ReportFailure(Task<Status> task) {
  const Status status = co_await task;
  if (!status.ok() && !IsTransient(status.code()) && status.code() != StatusCode::kMissingObject) {
    GetLogger().error("cannot maintain the catalog: {}", status.message());
    co_await Sleep(runtime_, kCatalogRetryDelay);
  }
}

// Each new name needs one index of each tier, so only further ones are worth reading early.
Task<Status> CatalogMaintainer::PrefetchIndexes(ShardLeaderPointer shard) {
  const CatalogRunList list = shard->state().part_table().runs();
  const std::vector<CatalogRunPointer> runs = list.GetRuns();
  uint64_t size_bytes = 0;
  for (size_t index = 0; index < runs.size() && runs.size() > list.tiers().size() &&
                         size_bytes < reader_.cache().limit_bytes() / 2;) {
    BlockSet blocks;
    for (const size_t end = std::min(runs.size(), index + kIndexesPerPrefetch); index < end;
         ++index) {
      blocks.PrefetchBlock(runs[index], GetIndexRange(*runs[index]));
      size_bytes += runs[index]->index_size();
    }
    DEED_CO_RETURN_IF_ERROR(
        co_await reader_.ReadMissingBlocks(blocks, runtime_.GetTime() + kCatalogStepTimeout));
  }
  co_return Status();
}

Task<Status> CatalogMaintainer::FlushShard(SessionPointer session, ShardLeaderPointer shard) {
  while (shard->catalog_work().is_flushing) {
    co_await Sleep(runtime_, interval_);
  }
  co_return co_await FlushShards(std::move(session), std::vector(1, shard));
}

Task<Status> CatalogMaintainer::RewriteShard(SessionPointer session, ShardLeaderPointer shard) {
  ShardLeader::CatalogWork& work = shard->catalog_work();
  const uint64_t change_count = shard->change_count();
  const PartTable& table = shard->state().part_table();
  while (!table.shadows().empty() && work.flushed_change_count < change_count) {
    DEED_CO_RETURN_IF_ERROR(
        co_await WaitUntilEditable(*session, shard, GetInheritanceIndex(*shard)));
    if (MustPurgeBeforeFlush(shard)) {
      co_return MakeError(StatusCode::kUnavailable, "{} must purge its dropped parts first",
                          QuoteText(FormatShardName(shard->namespace_name())));
    }
    DEED_CO_RETURN_IF_ERROR(co_await FlushShard(session, shard));
  }
  while (!work.busy_tiers.empty() || !session->CanAppend(shard->id())) {
    if (work.busy_tiers.empty()) {
      DEED_CO_RETURN_IF_ERROR(co_await session->WaitUntilIdle(kNoDeadline));
    } else {
      co_await work.compaction_ended.Wait();
    }
  }
  DEED_CO_RETURN_IF_ERROR(CheckNoHiddenParts(*shard));
  co_return co_await CompactTiers(session, shard, /*rewrites_all=*/true);
}

Task<Status> CatalogMaintainer::CheckPlacement(ShardLeaderPointer shard, TimePoint deadline) {
  const ShardControl& control = shard->control();
  const uint32_t generation = GetCurrentGeneration(control.map());
  if (GetShardCount(control.map(), generation) == 1 || !control.IsInGeneration(generation) ||
      control.map().generations().rbegin()->has_checked_placement() ||
      shard->state().part_table().runs().empty()) {
    co_return Status();
  }
  std::erase_if(placement_scans_, [](const auto& entry) {
    return entry.first.expired() || (entry.second.IsReady() && !entry.second.Get().ok());
  });
  if (!placement_scans_.contains(shard)) {
    runtime_.Count<"catalog.placement_scans">();
    placement_scans_.emplace(shard, SpawnFuture(prefetches_, FindMisplacedName(shard)));
  }
  const auto scan = placement_scans_.at(shard);
  const std::string name = QuoteText(FormatShardName(shard->namespace_name()));
  if (!co_await scan.Wait(std::min(deadline, runtime_.GetTime() + kMaxPlacementScanWait)) ||
      !scan.Get().ok()) {
    co_return MakeError(StatusCode::kUnavailable,
                        "{} must check the parts that an earlier release has stored first", name);
  }
  const std::optional<std::string>& part_name = *scan.Get();
  co_return part_name
      ? MakeError(StatusCode::kUnavailable,
                  "{} has parts whose names belong to other shards, such as {}; run deed fsck",
                  name, QuoteText(*part_name))
      : Status();
}

Task<Result<std::optional<std::string>>> CatalogMaintainer::FindMisplacedName(
    ShardLeaderPointer shard) {
  const pb::ShardMap map = shard->control().map();
  std::optional<std::string> name;
  const auto check_parts = [&](std::vector<PartPointer> parts) -> Task<Status> {
    for (const PartPointer& part : parts) {
      if (!name && GetShardOfName(map, GetCurrentGeneration(map), part->name()) !=
                       shard->control().number()) {
        name = part->name();
      }
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await reader_.ScanParts(
      shard->state().part_table(), {.needs_contents = false}, check_parts, kNoDeadline));
  co_return name;
}

Task<Status> CatalogMaintainer::RewriteFormerRuns(SessionPointer session, ShardLeaderPointer shard,
                                                  PartPointer control_part) {
  const uint64_t inheritance_index = GetInheritanceIndex(*shard);
  DEED_CO_RETURN_IF_ERROR(CheckNoHiddenParts(*shard));
  pb::FormerRuns former;
  ParseControlPart(*control_part, former);
  const auto builder = std::make_shared<CatalogRunBuilder>(tuning_.runs);
  StoredRuns stored;
  const auto add_parts = [&](std::vector<PartPointer> parts, bool is_last) -> Task<Status> {
    auto build = [builder, is_last, parts = std::move(parts)] {
      for (const PartPointer& part : parts) {
        builder->AddEntry({std::string(part->name()), part});
      }
      if (is_last) {
        builder->EndRun();
      }
      return builder->TakeEndedRuns();
    };
    co_return co_await StoreRuns(*session, co_await RunOnWorker(runtime_, std::move(build)),
                                 /*caches_blocks=*/false, stored);
  };
  const auto visit = [&](std::vector<PartPointer> parts) {
    return add_parts(std::move(parts), /*is_last=*/false);
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await reader_.ScanParts(LoadRunSet(former.run_set()), {}, visit, kNoDeadline));
  DEED_CO_RETURN_IF_ERROR(co_await add_parts({}, /*is_last=*/true));
  DEED_CO_RETURN_IF_ERROR(co_await WaitUntilEditable(*session, shard, inheritance_index));
  const PartTable& table = shard->state().part_table();
  if (const PartPointer current = table.FindResident(control_part->name());
      current == nullptr || current->bytes() != control_part->bytes() ||
      HasDetachedDrop(table, former.position())) {
    co_return MakeError(StatusCode::kUnavailable,
                        "the former runs of {} have expired or are purged",
                        QuoteText(FormatShardName(shard->namespace_name())));
  }
  const uint64_t tier = former.run_set().runs(0).tier();
  former.clear_run_set();
  for (pb::CatalogRun& run : stored.runs) {
    run.set_tier(tier);
    *former.mutable_run_set()->add_runs() = std::move(run);
  }
  Change change = shard->CreateChange();
  change.header.set_is_relocation(true);
  change.removed.push_back(control_part);
  if (former.has_run_set()) {  // A part without runs would mark the earlier positions as expired.
    change.added.push_back(CreateControlPart(control_part->name(), former, former.run_set()));
  }
  session->Append({.changes = {std::move(change)}});
  co_return Status();
}

Task<Status> CatalogMaintainer::FlushShards(SessionPointer session,
                                            std::vector<ShardLeaderPointer> shards) {
  struct Job {
    std::vector<CatalogEntry> entries;
    uint64_t inheritance_index = 0;
    std::optional<uint64_t> change_count = {};  // Of the shard, if the job has all its entries.
    size_t run_count = 0;
  };
  DEED_CO_RETURN_IF_ERROR(co_await session->WaitUntilIdle(kNoDeadline));
  std::erase_if(shards, [&](const ShardLeaderPointer& shard) {
    return session->Find(shard->id()) != shard || shard->catalog_work().is_flushing ||
           shard->control().AreRunsLocked() || MustPurgeBeforeFlush(shard) ||
           shard->state().part_table().flushable_bytes() == 0;
  });
  auto jobs = std::make_shared<std::vector<Job>>();
  for (const ShardLeaderPointer& shard : std::exchange(shards, {})) {
    const PartTable& table = shard->state().part_table();
    const bool is_whole = table.flushable_bytes() <= tuning_.max_flush_bytes;
    if (auto entries = CaptureFlushEntries(table, is_whole ? SIZE_MAX : tuning_.max_flush_bytes);
        !entries.empty()) {
      shard->catalog_work().is_flushing = true;
      shards.push_back(shard);
      jobs->push_back({std::move(entries), GetInheritanceIndex(*shard),
                       is_whole ? std::optional(shard->change_count()) : std::nullopt});
    }
  }
  const absl::Cleanup end_flush = [&] {
    for (const ShardLeaderPointer& shard : shards) {
      shard->catalog_work().is_flushing = false;
    }
  };
  // On a slow link, the runs would otherwise delay the segments with the same parts.
  DEED_CO_RETURN_IF_ERROR(co_await session->writer().WaitUntilEffective(
      session->writer().GetAppendedPosition(), kNoDeadline));
  auto build = [jobs, options = tuning_.runs] {
    std::vector<BuiltCatalogRun> runs;
    CatalogRunBuilder builder(options);
    for (Job& job : *jobs) {
      for (const CatalogEntry& entry : job.entries) {
        builder.AddEntry(entry);
      }
      builder.EndRun();
      const size_t first_index = runs.size();
      std::ranges::move(builder.TakeEndedRuns(), std::back_inserter(runs));
      job.run_count = runs.size() - first_index;
    }
    return runs;
  };
  StoredRuns stored;
  DEED_CO_RETURN_IF_ERROR(co_await StoreRuns(
      *session, co_await RunOnWorker(runtime_, std::move(build)), /*caches_blocks=*/true, stored));

  std::span<const pb::CatalogRun> unlisted_runs = stored.runs;
  for (size_t index = 0; index < shards.size(); ++index) {
    const Job& job = (*jobs)[index];
    ShardLeader& shard = *shards[index];
    const auto runs =
        std::exchange(unlisted_runs, unlisted_runs.subspan(job.run_count)).first(job.run_count);
    Change change = shard.CreateChange();
    if ((co_await WaitUntilEditable(*session, shards[index], job.inheritance_index)).ok() &&
        PlanFlush(shard.state().part_table(), job.entries, {runs.begin(), runs.end()}, change)) {
      runtime_.Count<"catalog.flushes">();
      runtime_.Count<"catalog.kept_shadows">(change.header.catalog_edit().shadows_size());
      Record record;
      record.changes.push_back(std::move(change));
      session->Append(std::move(record));
      shard.catalog_work().removed_ranges.RecordFlush(job.entries,
                                                      tuning_.compaction.min_excised_count);
      shard.catalog_work().flushed_change_count =
          std::max(shard.catalog_work().flushed_change_count, job.change_count);
    }
    co_await Sleep(runtime_, Duration::zero());
  }
  DestroyOnWorker(runtime_, std::move(jobs));
  co_return Status();
}

Task<Status> CatalogMaintainer::CompactTiers(SessionPointer session, ShardLeaderPointer shard,
                                             bool rewrites_all) {
  // S115: a large record raises the inheritance index in its first step, and edits the runs in its
  // last one. The compaction stays due.
  if (!session->CanAppend(shard->id())) {
    DEED_CHECK(!rewrites_all);
    co_return Status();
  }
  const CatalogRunList list = shard->state().part_table().runs();  // Keeps the tiers.
  const std::span<const CatalogTier> tiers =
      rewrites_all ? list.tiers() : SelectDueTiers(*shard, tuning_);
  if (tiers.empty()) {
    co_return Status();
  }
  const auto reservation = ReserveTiers(shard->catalog_work(), tiers.front().GetNumber());
  const uint64_t inheritance_index = GetInheritanceIndex(*shard);
  const bool has_oldest_tier = &tiers.back() == &list.tiers().back();
  const CompactionPlan plan = PlanCompaction(
      tiers, rewrites_all ? UINT64_MAX : tuning_.runs.run_bytes / 2, has_oldest_tier);
  Change change = shard->CreateChange();
  pb::CatalogEdit& edit = *change.header.mutable_catalog_edit();
  uint64_t input_bytes = 0;
  for (const CatalogTier& tier : tiers) {
    input_bytes += tier.size_bytes;
    for (const CatalogRunPointer& run : tier.runs) {
      *edit.add_removed_runs() = *run;
    }
  }
  StoredRuns stored;
  for (const CatalogRunPointer& run : plan.kept_runs) {
    stored.runs.push_back(*run);
  }
  for (const std::vector<CatalogRunPointer>& runs : plan.merges) {
    DEED_CO_RETURN_IF_ERROR(co_await MergeRuns(
        *session, shard, std::make_shared<CatalogMerger>(runs, has_oldest_tier, tuning_.runs),
        /*caches_blocks=*/input_bytes < reader_.cache().limit_bytes() / 4, stored));
  }
  for (pb::CatalogRun& run : stored.runs) {
    run.set_tier(tiers.back().GetNumber());
    *edit.add_added_runs() = std::move(run);
  }
  DEED_CO_RETURN_IF_ERROR(co_await WaitUntilEditable(*session, shard, inheritance_index));
  runtime_.Count<"catalog.compactions">();
  runtime_.Count<"catalog.kept_runs">(plan.kept_runs.size());
  session->Append({.changes = {std::move(change)}});
  for (const CatalogRunPointer& run : std::views::join(plan.merges)) {
    reader_.cache().EraseRun(*run);
  }
  co_return Status();
}

// A later flush shadows only parts that are live in `list`, so the range stays valid (S263).
Task<Status> CatalogMaintainer::ExciseRange(SessionPointer session, ShardLeaderPointer shard) {
  if (!CanExciseRange(*session, *shard)) {  // Other tasks have run since this one was spawned.
    co_return Status();
  }
  const CatalogRunList list = shard->state().part_table().runs();
  RemovedRangeHints& hints = shard->catalog_work().removed_ranges;
  const auto reservation = ReserveTiers(shard->catalog_work(), list.tiers().front().GetNumber());
  const uint64_t inheritance_index = GetInheritanceIndex(*shard);
  const auto finder = std::make_shared<RemovedRangeFinder>(
      std::vector(list.tiers().begin(), list.tiers().end()), hints.TakeName());
  while (!finder->is_finished() || !finder->blocks().is_complete()) {
    DEED_CO_RETURN_IF_ERROR(co_await session->ReadMissingBlocks(
        *shard, finder->blocks(), runtime_.GetTime() + kCatalogStepTimeout));
    co_await RunOnWorker(runtime_, [finder] {
      finder->ScanNext();
      return finder->is_finished();
    });
  }
  const std::shared_ptr<const RemovedRange> range(finder, &finder->range());
  if (range->dead_count < tuning_.compaction.min_excised_count) {
    co_return Status();
  }
  Change change = shard->CreateChange();
  pb::CatalogEdit& edit = *change.header.mutable_catalog_edit();
  StoredRuns stored;
  std::vector<CatalogRunPointer> runs = list.GetRuns();
  std::erase_if(runs, [&](const CatalogRunPointer& run) { return !range->Overlaps(*run); });
  for (const CatalogRunPointer& run : runs) {
    *edit.add_removed_runs() = *run;
    if (!range->Covers(*run)) {
      DEED_CO_RETURN_IF_ERROR(co_await MergeRuns(
          *session, shard,
          std::make_shared<CatalogMerger>(std::vector(1, run), /*has_oldest_tier=*/false,
                                          tuning_.runs, range),
          /*caches_blocks=*/false, stored));
    }
    for (pb::CatalogRun& rewritten : std::exchange(stored.runs, {})) {
      rewritten.set_tier(run->tier());
      *edit.add_added_runs() = std::move(rewritten);
    }
  }
  DEED_CO_RETURN_IF_ERROR(co_await WaitUntilEditable(*session, shard, inheritance_index));
  runtime_.Count<"catalog.excised_names">(range->dead_count);
  session->Append({.changes = {std::move(change)}});
  hints.EraseNames(*range);
  for (const CatalogRunPointer& run : runs) {
    reader_.cache().EraseRun(*run);
  }
  co_return Status();
}

Task<Status> CatalogMaintainer::MergeRuns(LogSession& session, const ShardLeaderPointer& shard,
                                          std::shared_ptr<CatalogMerger> merger, bool caches_blocks,
                                          StoredRuns& stored) {
  // One run is uploaded while the next is read and merged.
  TaskScope scope(runtime_);
  std::optional<Future<Status>> upload;
  while (!merger->is_finished()) {
    std::vector<BuiltCatalogRun> runs =
        co_await RunOnWorker(runtime_, [merger] { return merger->MergeNext(); });
    if (!runs.empty()) {
      DEED_CO_RETURN_IF_ERROR(upload ? co_await upload->Take() : Status());
      upload = SpawnFuture(scope, StoreRuns(session, std::move(runs), caches_blocks, stored));
    }
    DEED_CO_RETURN_IF_ERROR(co_await session.ReadMissingBlocks(
        *shard, merger->blocks(), runtime_.GetTime() + kCatalogStepTimeout));
  }
  co_return upload ? co_await upload->Take() : Status();
}

// Small runs share a pack.
Task<Status> CatalogMaintainer::StoreRuns(const LogSession& session,
                                          std::vector<BuiltCatalogRun> runs, bool caches_blocks,
                                          StoredRuns& stored) {
  for (std::span<BuiltCatalogRun> remaining = runs; !remaining.empty();) {
    size_t count = 1;
    for (size_t size_bytes = remaining[0].bytes.size(); count < remaining.size(); ++count) {
      size_bytes += remaining[count].bytes.size();
      if (size_bytes > session.tuning().log.checkpoint_object_bytes) {
        break;
      }
    }
    DEED_CO_RETURN_IF_ERROR(co_await StorePack(remaining.first(count), caches_blocks, stored));
    remaining = remaining.subspan(count);
  }
  co_return Status();
}

Task<Status> CatalogMaintainer::StorePack(std::span<BuiltCatalogRun> runs, bool caches_blocks,
                                          StoredRuns& stored) {
  Cord payload;
  std::vector<pb::Span> spans;
  for (BuiltCatalogRun& built : runs) {
    spans.emplace_back().set_offset(payload.size());
    spans.back().set_size(built.bytes.size());
    spans.back().set_write_time_ms(runtime_.GetWallTimeMs());
    payload.Append(std::move(built.bytes));
  }
  const auto store_copy = [&](size_t /*index*/) -> Task<Status> {
    DEED_CO_ASSIGN_OR_RETURN(HeldObject pack, co_await uploader_.StoreObject({.payload = payload}));
    for (size_t index = 0; index < runs.size(); ++index) {
      pb::Span& copy = *runs[index].run.add_copies() = spans[index];
      copy.set_object_id(pack.id.encoded());
      copy.set_object_size(payload.size());
    }
    runtime_.Count<"catalog.written_bytes">(payload.size());
    stored.packs.push_back(std::move(pack));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, kRunCopyCount, kRunCopyCount, store_copy));

  CatalogCache& cache = reader_.cache();
  for (const auto& [run, moved_bytes, index] : runs) {
    stored.runs.push_back(run);
    cache.InsertBlock(GetCatalogBlockId(run, GetIndexRange(run)), {.index = index});
    if (!caches_blocks) {
      continue;
    }
    auto decode = [index, bytes = payload.Subcord(run.copies(0).offset(), run.copies(0).size())] {
      return DecodeContentBlocks(*index, bytes);
    };
    auto descriptor = index->GetBlocks(kContentSection).begin();
    for (SortedBlockPointer& block : co_await RunOnWorker(runtime_, std::move(decode))) {
      cache.InsertBlock(GetCatalogBlockId(run, descriptor++->range), {.entries = std::move(block)});
    }
  }
  co_return Status();
}

// S115: a split, a join or a transfer has read the runs and the resident entries, and replaces
// them. After a success, the caller may append an edit until it suspends.
Task<Status> CatalogMaintainer::WaitUntilEditable(LogSession& session,
                                                  const ShardLeaderPointer& shard,
                                                  uint64_t inheritance_index) {
  while (session.Find(shard->id()) == shard && GetInheritanceIndex(*shard) == inheritance_index) {
    if (session.CanAppend(shard->id()) && !shard->control().AreRunsLocked()) {
      co_return Status();
    }
    co_await Sleep(runtime_, interval_ / 4);
  }
  runtime_.Count<"catalog.abandoned_edits">();
  co_return MakeError(StatusCode::kUnavailable,
                      "{} has another leader, or has inherited other runs",
                      QuoteText(FormatShardName(shard->namespace_name())));
}

}  // namespace deed
