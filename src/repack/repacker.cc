#include "repack/repacker.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "gc/index_lookup.h"
#include "gc/index_root.h"
#include "repack/location_table.h"
#include "repack/relocator.h"
#include "repack/repack_queue.h"
#include "runtime/combinators.h"
#include "store/counting_store.h"

namespace deed {
namespace {

// Bounds on the work and the memory of one step.
constexpr size_t kMaxReviewCount = 1024;
constexpr size_t kMaxMeasuredCount = 16;
constexpr size_t kMaxRepackCount = 256;
constexpr size_t kIndexCacheBytes = size_t{16} << 20;
constexpr Duration kStepTimeout = 30s;

constexpr Duration kRequestPassInterval = 1s;  // While an erasure request is active.
// A slower store gets no load from repacking.
constexpr Duration kMaxHealthyStall = 500ms;
// The collector intervals until the index includes a change.
constexpr int kIndexDelayIntervals = 2;

// Without deletions, a repack only adds bytes.
bool PermitsRepacking(const pb::CollectorState& state) {
  return !state.is_paused() && state.stop_reason().empty();
}

// The repacker of one log.
class LogRepacker {
 public:
  LogRepacker(PoolAccess& pool, const RepackTuning& tuning, const CollectorOptions& options,
              LogSession& session, EpochTracker& epochs, HoldTable& holds,
              ReferenceSource& references)
      : tuning_(tuning),
        runtime_(pool.runtime),
        session_(session),
        epochs_(epochs),
        holds_(holds),
        interval_(options.interval),
        settle_delay_(std::max(tuning_.min_delay, kIndexDelayIntervals * interval_)),
        store_(runtime_, pool.store),
        pool_(pool.CreateBackgroundAccess(store_)),
        queue_(runtime_, pool.clocks, settle_delay_, options.erasure_period, tuning_),
        table_(runtime_, session, std::bind_front(&LogRepacker::RecordChange, this)),
        index_cache_(pool_, kIndexCacheBytes),
        relocator_(pool_, tuning, session, epochs, holds, references) {
    session_.erasure().Start(runtime_.GetTime(), options.erasure_period);
    if (session_.shards().empty() && session_.writer().GetAppendedPosition() == 0) {
      session_.erasure().RecordEmptyLog(epochs_.erasure_request_number());
    }
  }

  Task<> Run() {
    while (true) {
      // Each pass reads the index, and no object's review can be due more often.
      const Duration delay =
          request_number_ == 0 ? settle_delay_ : std::min(settle_delay_, kRequestPassInterval);
      co_await epochs_.WaitForErasureRequest(request_number_,
                                             runtime_.GetTime() + runtime_.AddJitter(delay));
      if (request_number_ != epochs_.erasure_request_number()) {
        request_number_ = epochs_.erasure_request_number();
        co_await queue_.SetErasureRequested(
            request_number_ == 0 ? std::nullopt
                                 : std::optional(session_.retention().CreateTimestampMs()));
        required_serial_ = queue_.last_serial();
      }
      co_await table_.SynchronizeNamespaces();
      if (!(co_await RunPass()).ok()) {
        runtime_.Count<"repack.failed_passes">();
      }
      session_.erasure().RecordQueueProgress(std::bind_front(&LogRepacker::IsShardQueued, this),
                                             queue_.last_serial(), queue_.GetErasedSerial());
      session_.erasure().RecordRepackPass(IsRequestExecuted() ? request_number_ : 0,
                                          queue_.unerased_bytes());
    }
  }

 private:
  bool IsShardQueued(const std::string& name) const {
    const auto shard = session_.shards().find(ShardId(name));
    return shard == session_.shards().end() || table_.Contains(*shard->second);
  }

  // Ignores the objects of pending shards, and pending objects.
  bool IsRequestExecuted() const {
    // Whatever precedes the erasure has a lower epoch (S81). A request of 0.3.0 states none.
    const Epoch epoch = std::min(epochs_.erasure_view_epoch(), session_.min_epoch());
    return request_number_ != 0 && table_.IsSynchronized(request_number_) &&
           queue_.GetErasedSerial() >= required_serial_ && !HasIntentBelow(epoch) &&
           holds_.IsErased(request_number_, epoch);
  }

  // S42: readers may have seen the removals of an intent that the shard has not applied yet.
  bool HasIntentBelow(Epoch epoch) const {
    const auto is_earlier = [epoch](const LockTable::Lock& lock) {
      return lock.state == LockTable::State::kPrepared && lock.intent.epoch() < epoch;
    };
    return std::ranges::any_of(
        std::views::values(session_.shards()), [&](const ShardLeaderPointer& shard) {
          return std::ranges::any_of(std::views::values(shard->control().locks().locks()),
                                     is_earlier);
        });
  }

  void RecordChange(const SpanChange& change) {
    ErasureProgress& progress = session_.erasure();
    const bool is_added = queue_.MarkChanged(
        change, change.is_new_object && progress.FollowsRequest(request_number_));
    if (is_added && change.cause == SpanChange::Cause::kRecord) {
      if (!change.is_new_object &&
          progress.AddPendingObject(change.span.object_id, queue_.last_serial(),
                                    session_.min_epoch())) {
        return;
      }
      progress.WithdrawReport(session_.min_epoch());
    }
    if (change.cause == SpanChange::Cause::kPurge ||
        (is_added && change.cause != SpanChange::Cause::kAdoption)) {
      required_serial_ = queue_.last_serial();
    }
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
        DEED_CO_RETURN_IF_ERROR(co_await EraseObjects(start_time));
      } else {
        DEED_CO_RETURN_IF_ERROR(co_await RepackObjects(queue_.TakeCandidates(kMaxRepackCount)));
      }
    }
    co_return co_await RepackUnconfirmedObjects(index);
  }

  // Each rename or clone out of a full object makes it pending in another log again, because that
  // log sees only its write time. A copy has a time after the request.
  Task<Status> RepackUnconfirmedObjects(std::optional<CommittedIndex>& index) {
    if (request_number_ == 0 || session_.shards().empty() || !IsHealthy() ||
        std::exchange(checked_epoch_, epochs_.epoch()) == epochs_.epoch()) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(co_await RefreshIndex(index));
    const auto& hashes = index->root->erasure().unconfirmed().objects();
    if (hashes.empty() || !PermitsRepacking(index->state) ||
        !table_.AreRetainedPartsErased(request_number_)) {
      co_return Status();
    }
    co_return co_await RepackObjects(
        co_await queue_.FindFullObjects({hashes.begin(), hashes.end()}));
  }

  // S35. The index cannot show which bytes other leaders use, so each leader leaves every object
  // that its own parts do not fill.
  Task<Status> EraseObjects(TimePoint due_time) {
    const TimePoint start_time = runtime_.GetTime();
    const UsageMap usages = co_await MeasureObjects(
        queue_.TakeDueErasures(due_time, kMaxRepackCount), /*keeps_spans=*/false);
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
            .deletion_delay = std::chrono::milliseconds(state.retention_ms()) + interval_};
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
  const Duration settle_delay_;
  CountingStore<"repack.store_requests"> store_;
  PoolAccess pool_;
  RepackQueue queue_;
  LocationTable table_;
  RunCache index_cache_;
  TimePoint index_read_time_;
  uint64_t request_number_ = 0;   // Of the erasure request that `queue_` executes.
  uint64_t required_serial_ = 0;  // Even a partial report awaits the objects up to this one.
  Epoch checked_epoch_ = 0;       // Of the latest search for unconfirmed objects.
  Relocator relocator_;
};

}  // namespace

Task<> RunRepacker(PoolAccess& pool, RepackTuning tuning, CollectorOptions options, OwnLog& own_log,
                   EpochTracker& epochs, HoldTable& holds, ReferenceSource& references) {
  while (true) {
    co_await own_log.WaitUntilOpen();
    const SessionPointer session = own_log.GetSession();
    LogRepacker repacker(pool, tuning, options, *session, epochs, holds, references);
    TaskScope scope(pool.runtime);
    scope.Spawn(repacker.Run());
    co_await session->writer().WaitUntilEnded();
  }
}

}  // namespace deed
