#include "repack/repacker.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "gc/erasure_summary.h"
#include "gc/index_lookup.h"
#include "gc/index_root.h"
#include "pool/pool_periods.h"
#include "repack/arrival_relocator.h"
#include "repack/location_table.h"
#include "repack/relocator.h"
#include "repack/repack_queue.h"
#include "repack/shard_eraser.h"
#include "runtime/combinators.h"
#include "store/counting_store.h"

namespace deed {
namespace {

// Bounds on the work and the memory of one step.
constexpr size_t kMaxReviewCount = 1024;
constexpr size_t kMaxMeasuredCount = 16;
constexpr size_t kMaxRepackCount = 256;
constexpr size_t kMaxRunningScanCount = 4;
constexpr size_t kIndexCacheBytes = size_t{16} << 20;
constexpr Duration kStepTimeout = 30s;

constexpr Duration kRequestPassInterval = 1s;  // While an erasure request is active.
// A slower store gets no load from repacking.
constexpr Duration kMaxHealthyStall = 500ms;
// The collector intervals until the index includes a change.
constexpr int kIndexDelayIntervals = 2;

// The repacker of one log.
class LogRepacker {
 public:
  LogRepacker(PoolAccess& pool, const RepackTuning& tuning, const CollectorOptions& options,
              OwnLog& own_log, EpochTracker& epochs, HoldTable& holds, ReferenceSource& references)
      : tuning_(tuning),
        runtime_(pool.runtime),
        session_(*own_log.GetSession()),
        epochs_(epochs),
        holds_(holds),
        interval_(options.interval),
        erasure_period_(options.erasure_period),
        settle_delay_(std::max(tuning_.min_delay, kIndexDelayIntervals * interval_)),
        store_(runtime_, pool.store),
        pool_(pool.CreateBackgroundAccess(store_)),
        queue_(runtime_, pool.clocks, settle_delay_, options.erasure_period, tuning_),
        table_(runtime_, session_, own_log.catalog_reader(), tuning.tracked_manifest_bytes,
               std::bind_front(&RepackQueue::MarkChanged, &queue_)),
        index_cache_(pool_, kIndexCacheBytes),
        relocator_(pool_, tuning, session_, own_log.catalog_reader(), epochs, holds, references),
        isolator_(pool_, tuning, own_log, epochs, holds, references) {
    session_.erasure().Start(runtime_.GetTime(), options.erasure_period);
    session_.SetChangeObserver([this](const ShardLeader& shard, const Change& change) {
      table_.ApplyChange(shard, change);
      arrivals_.ObserveChange(shard, change);
    });
  }
  LogRepacker(const LogRepacker&) = delete;
  LogRepacker& operator=(const LogRepacker&) = delete;
  ~LogRepacker() { session_.SetChangeObserver(nullptr); }

  Task<> Run() {
    while (true) {
      // Each pass reads the index, and no object's review can be due more often.
      const Duration delay =
          request_number_ == 0 ? settle_delay_ : std::min(settle_delay_, kRequestPassInterval);
      co_await epochs_.WaitForErasureRequest(request_number_,
                                             runtime_.GetTime() + runtime_.AddJitter(delay));
      request_number_ = epochs_.erasure_request_number();
      // Whatever precedes the erasure has a lower epoch (S81).
      session_.erasure().set_has_unerased_holds(
          request_number_ != 0 && !holds_.IsErased(request_number_, epochs_.erasure_view_epoch()));
      co_await table_.SynchronizeNamespaces();
      if (request_number_ != 0 && !(co_await ExecuteRequest()).ok()) {
        runtime_.Count<"repack.failed_passes">();
      }
      if (!(co_await RunPass()).ok()) {
        runtime_.Count<"repack.failed_passes">();
      }
      session_.erasure().set_unerased_bytes(queue_.unerased_bytes());
    }
  }

  // Handles the runs, and the parts that the table does not track. A scan may take minutes.
  Task<> RunScans() {
    while (true) {
      co_await Sleep(runtime_, settle_delay_);
      std::vector<ShardLeaderPointer> shards;
      std::ranges::copy_if(
          std::views::values(session_.shards()), std::back_inserter(shards),
          [this](const auto& shard) { return IsErasureDue(*shard) || IsRepackDue(*shard); });
      std::optional<CommittedIndex> index;
      if (!shards.empty() && (co_await RefreshIndex(index)).ok() &&
          PermitsRepacking(index->state)) {
        std::ignore =
            co_await RunInParallel(runtime_, shards.size(), kMaxRunningScanCount,
                                   [&](size_t position) { return ScanShard(shards[position]); });
      }
    }
  }

 private:
  Task<Status> ScanShard(ShardLeaderPointer shard) {
    LocationTable::UntrackedParts* untracked = table_.FindUntrackedParts(*shard);
    if (untracked == nullptr || !IsHealthy() || !shard->views().IsErased(request_number_)) {
      co_return Status();
    }
    const LocationTable::UntrackedParts previous =
        std::exchange(*untracked, {untracked->may_exist});
    const Status status = co_await (
        IsErasureDue(*shard)
            ? eraser_.EraseForPeriod(shard, previous.may_exist)
            : isolator_.MoveParts(std::vector(1, shard),
                                  {1 / (1 + tuning_.max_garbage_fraction), session_.min_epoch()}));
    untracked = table_.FindUntrackedParts(*shard);
    if (!status.ok() && untracked != nullptr) {
      runtime_.Count<"repack.failed_passes">();
      untracked->first_zonal_time =
          std::min(untracked->first_zonal_time, previous.first_zonal_time);
    }
    co_return Status();
  }

  // A time in the future postpones nothing.
  bool IsErasureDue(const ShardLeader& shard) {
    const PartTable& parts = shard.state().part_table();
    const LocationTable::UntrackedParts* untracked = table_.FindUntrackedParts(shard);
    const std::chrono::milliseconds age(static_cast<int64_t>(
        pool_.clocks.GetCorrectedTimeMs() - parts.erasure().value_or(ErasureState()).scan_time_ms));
    return untracked != nullptr && (untracked->may_exist || !parts.runs().empty()) &&
           GetErasedEpoch(shard) != kUnboundedEpoch && std::chrono::abs(age) >= erasure_period_;
  }

  // A scan reads all runs, so it must free more than their size.
  bool IsRepackDue(const ShardLeader& shard) {
    const LocationTable::UntrackedParts* untracked = table_.FindUntrackedParts(shard);
    if (untracked == nullptr || !untracked->may_exist) {
      return false;
    }
    const PartTable& parts = shard.state().part_table();
    const auto tolerated_bytes = static_cast<uint64_t>(
        tuning_.max_garbage_fraction * static_cast<double>(parts.GetUsage().content_bytes));
    return untracked->first_zonal_time <= runtime_.GetTime() - tuning_.zonal_residence ||
           (tuning_.saves_space &&
            untracked->garbage_bytes > std::max(tolerated_bytes, GetRunBytes(parts)));
  }

  Task<Status> ExecuteRequest() {
    std::optional<CommittedIndex> index;
    const Epoch epoch = GetErasureRequestEpoch(request_number_);
    const std::vector<ShardLeaderPointer> shards = eraser_.SelectDueShards(request_number_);
    // S68: a copy of a retained part would stay in a pack that the request does not cover.
    if (!shards.empty() && table_.AreRetainedPartsErased(request_number_)) {
      // The table knows all users of these objects, so their copies stay shared.
      std::vector<std::string> object_ids = co_await table_.ListObjects(shards);
      std::erase_if(object_ids, [&](const auto& id) { return GetObjectErasedEpoch(id) >= epoch; });
      std::span<const std::string> rest = object_ids;
      do {
        DEED_CO_RETURN_IF_ERROR(co_await RefreshIndex(index));
        if (!IsHealthy() || !PermitsRepacking(index->state)) {
          co_return Status();
        }
        const auto ids = rest.first(std::min(rest.size(), kMaxRepackCount));
        rest = rest.subspan(ids.size());
        DEED_CO_RETURN_IF_ERROR(co_await EraseObjects({ids.begin(), ids.end()}));
      } while (!rest.empty());
      DEED_CO_RETURN_IF_ERROR(co_await eraser_.VerifyDueShards(request_number_));
    }
    if (eraser_.IsRequestExecuted(request_number_) &&
        holds_.IsErased(request_number_, epochs_.erasure_view_epoch())) {
      session_.erasure().RecordRepack(epoch);
    }
    co_return Status();
  }

  Task<Status> RunPass() {
    std::optional<CommittedIndex> index;
    const TimePoint start_time = runtime_.GetTime();
    while (queue_.HasDueReviews(start_time) && IsHealthy()) {
      DEED_CO_RETURN_IF_ERROR(co_await ReviewObjects(start_time, index));
    }
    while ((queue_.HasDueErasures(start_time) || queue_.HasExcessGarbage()) && IsHealthy()) {
      DEED_CO_RETURN_IF_ERROR(co_await RefreshIndex(index));
      if (!PermitsRepacking(index->state)) {
        break;
      }
      co_await table_.SynchronizeNamespaces();
      // S68: a copy of a retained part would stay in a pack that the request does not cover.
      if (!table_.AreRetainedPartsErased(request_number_)) {
        break;
      }
      if (queue_.HasDueErasures(start_time)) {
        DEED_CO_RETURN_IF_ERROR(
            co_await EraseObjects(queue_.TakeDueErasures(start_time, kMaxRepackCount)));
      } else {
        DEED_CO_RETURN_IF_ERROR(co_await RepackObjects(queue_.TakeCandidates(kMaxRepackCount)));
      }
    }
    co_return Status();
  }

  // S35. The index cannot show which bytes other leaders use, so each leader leaves every object
  // that its own parts do not fill.
  Task<Status> EraseObjects(std::vector<std::string> object_ids) {
    const TimePoint start_time = runtime_.GetTime();
    const UsageMap usages = co_await MeasureObjects(std::move(object_ids), /*keeps_spans=*/false);
    // A requested erasure includes segments that are still being written.
    LogWriter& writer = session_.writer();
    DEED_CO_RETURN_IF_ERROR(
        co_await writer.WaitUntilEffective(writer.GetAppendedPosition(), GetDeadline()));
    std::vector<std::string> batch;
    uint64_t batch_bytes = 0;
    for (const auto& [object_id, usage] : usages) {
      if (RecordIfUnusedOrFull(object_id, usage, start_time)) {
        continue;
      }
      runtime_.Count<"repack.erased_objects">();
      batch.push_back(object_id);
      batch_bytes += usage.used_bytes;
      if (batch_bytes >= tuning_.batch_bytes) {
        DEED_CO_RETURN_IF_ERROR(co_await RepackObjects(std::exchange(batch, {})));
        batch_bytes = 0;
      }
    }
    co_return co_await RepackObjects(std::move(batch));
  }

  // Returns false for an object that may keep removed data.
  bool RecordIfUnusedOrFull(const std::string& object_id, const ObjectUsage& usage,
                            TimePoint start_time) {
    if (MayKeepRemovedData(usage)) {
      return false;
    }
    queue_.RecordReview(object_id, start_time, {.used_bytes = usage.used_bytes, .is_full = true});
    return true;
  }

  bool IsHealthy() const {
    return session_.IsServing() && !session_.writer().IsOverloaded() &&
           session_.GetStallDuration() < kMaxHealthyStall;
  }

  TimePoint GetDeadline() const { return runtime_.GetTime() + kStepTimeout; }

  // The runs of an index are deleted two rounds after it.
  Task<Status> RefreshIndex(std::optional<CommittedIndex>& index) {
    if (!index || runtime_.GetTime() > index_read_time_ + interval_) {
      index_read_time_ = runtime_.GetTime();
      DEED_CO_ASSIGN_OR_RETURN(index, co_await ReadCommittedIndex(pool_, GetDeadline()));
      index_cache_.RetainRuns(*index->root);
    }
    co_return Status();
  }

  std::vector<PartReference> FindReferences(std::span<const std::string> object_ids) const {
    std::vector<PartReference> references;
    for (const std::string& object_id : object_ids) {
      table_.FindReferences(object_id, references);
    }
    return references;
  }

  // Decodes the manifests on a worker thread. The extents of dense objects would take much memory,
  // so the result has none unless `keeps_spans` is set.
  Task<UsageMap> MeasureObjects(std::vector<std::string> object_ids, bool keeps_spans) {
    UsageMap usages;
    for (std::span<const std::string> rest = object_ids; !rest.empty();) {
      const auto ids = rest.first(std::min(rest.size(), kMaxMeasuredCount));
      rest = rest.subspan(ids.size());
      auto measure = [keeps_spans, ids = std::vector(ids.begin(), ids.end()),
                      references = FindReferences(ids)] {
        UsageMap measured = MeasureUsage(ids, references);
        if (!keeps_spans) {
          std::ranges::for_each(measured, [](auto& entry) { entry.second.spans.clear(); });
        }
        return measured;
      };
      usages.merge(co_await RunOnWorker(runtime_, std::move(measure)));
    }
    co_return usages;
  }

  Task<Status> ReviewObjects(TimePoint due_time, std::optional<CommittedIndex>& index) {
    const TimePoint start_time = runtime_.GetTime();
    const UsageMap usages = co_await MeasureObjects(
        queue_.TakeDueReviews(due_time, kMaxReviewCount), /*keeps_spans=*/false);
    std::vector<std::string_view> sparse_ids;
    for (const auto& [object_id, usage] : usages) {
      if (!RecordIfUnusedOrFull(object_id, usage, start_time)) {
        sparse_ids.push_back(object_id);
      }
    }
    if (sparse_ids.empty()) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await RefreshIndex(index));
    std::vector<IndexValue> values(sparse_ids.size());
    DEED_CO_RETURN_IF_ERROR(co_await LookUpEntries(
        index_cache_, *index->root, sparse_ids,
        [&](size_t position, const IndexEntry& entry) { values[position] += entry.value; },
        GetDeadline()));
    for (size_t position = 0; position < sparse_ids.size(); ++position) {
      const std::string object_id(sparse_ids[position]);
      queue_.RecordReview(object_id, start_time,
                          CreateReview(usages.at(object_id), values[position], index->state));
    }
    co_return Status();
  }

  ObjectReview CreateReview(const ObjectUsage& usage, const IndexValue& indexed,
                            const pb::CollectorState& state) const {
    // A span that another leader shares counts twice, because each leader would copy it.
    const int64_t foreign_bytes =
        std::max<int64_t>(0, indexed.referenced_bytes - usage.referenced_bytes);
    const int64_t garbage_bytes = std::max<int64_t>(
        0, indexed.object_size - static_cast<int64_t>(usage.used_bytes) - foreign_bytes);
    const uint64_t now_ms = pool_.clocks.GetCorrectedTimeMs();
    return {.used_bytes = usage.used_bytes,
            .garbage_bytes = static_cast<uint64_t>(garbage_bytes),
            .foreign_bytes = static_cast<uint64_t>(foreign_bytes),
            .is_provisional = indexed.count != usage.reference_count || foreign_bytes > 0,
            .data_age =
                std::chrono::milliseconds(now_ms - std::min(now_ms, usage.oldest_commit_time_ms)),
            .deletion_delay = std::chrono::milliseconds(GetRetentionMs(state)) + interval_};
  }

  Task<Status> RepackObjects(std::vector<std::string> object_ids) {
    const UsageMap usages = co_await MeasureObjects(object_ids, /*keeps_spans=*/true);
    co_return co_await relocator_.MoveObjects(usages, [&] { return FindReferences(object_ids); });
  }

  const RepackTuning& tuning_;
  Runtime& runtime_;
  LogSession& session_;
  EpochTracker& epochs_;
  const HoldTable& holds_;
  const Duration interval_;  // Of the collector.
  const Duration erasure_period_;
  const Duration settle_delay_;
  CountingStore<"repack.store_requests"> store_;
  PoolAccess pool_;
  RepackQueue queue_;
  LocationTable table_;
  RunCache index_cache_;
  TimePoint index_read_time_;
  uint64_t request_number_ = 0;  // Of the active erasure request.
  Relocator relocator_;
  ShardIsolator isolator_;
  ShardEraser eraser_{runtime_, session_, epochs_, isolator_};
  ArrivalRelocator arrivals_{runtime_, session_, epochs_, isolator_};
};

}  // namespace

Task<> RunRepacker(PoolAccess& pool, RepackTuning tuning, CollectorOptions options, OwnLog& own_log,
                   EpochTracker& epochs, HoldTable& holds, ReferenceSource& references) {
  while (true) {
    co_await own_log.WaitUntilOpen();
    const SessionPointer session = own_log.GetSession();
    LogRepacker repacker(pool, tuning, options, own_log, epochs, holds, references);
    TaskScope scope(pool.runtime);
    scope.Spawn(repacker.Run());
    scope.Spawn(repacker.RunScans());
    co_await session->writer().WaitUntilEnded();
  }
}

}  // namespace deed
