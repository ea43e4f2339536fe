#include "unload/unloader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>
#include <deque>
#include <functional>
#include <map>
#include <set>
#include <tuple>
#include <utility>
#include <vector>

#include "base/logging.h"
#include "base/names.h"
#include "catalog/run_inheritance.h"
#include "catalog/view_parts.h"
#include "format/collector.pb.h"
#include "format/keys.h"
#include "pool/binding.h"
#include "pool/unloaded_directory.h"
#include "pool/unwritten_markers.h"
#include "repack/shard_isolator.h"
#include "replica/marker_snapshot.h"
#include "runtime/backoff.h"
#include "runtime/offload.h"
#include "unload/waker.h"

namespace deed {
namespace {

constexpr size_t kMaxShardsInFlight = 64;
constexpr size_t kMaxBatchStateBytes = size_t{32} << 20;
// Encoding this many bytes of state takes about a millisecond.
constexpr size_t kMaxInlineStateBytes = size_t{64} << 10;
constexpr Duration kStepTimeout = 30s;
constexpr Duration kEvictionInterval = 100ms;
constexpr Duration kBudgetInterval = 200ms;
// A shard that was used more recently is in use, and is not evicted.
constexpr Duration kMinEvictedIdleDuration = 500ms;
constexpr int kMaxWriteGapFactor = 16;  // About two hours by default.
constexpr int kAwaitedWriteGapCount = 4;
// A namespace that was bound more recently is usually about to get its first write.
constexpr Duration kMinUnwrittenDuration = 2s;
// A slower store gets no load from unloading.
constexpr Duration kMaxHealthyStall = 500ms;

using ShardList = std::vector<ShardLeaderPointer>;

bool HasRemovedNames(const RemovalIndex& removals) {
  bool has_names = false;
  removals.VisitEntriesAfter(0, [&](const pb::ReplacedVersions& versions) {
    has_names = has_names || !versions.last_name().empty();
  });
  return has_names;
}

// The names expire only at a leader (S35). Without them, a listing reads more segments.
RemovalIndex ClearRemovedNames(const RemovalIndex& removals) {
  RemovalIndex result;
  for (size_t index = 0; index < removals.size(); ++index) {
    pb::ReplacedVersions versions = removals[index];
    versions.clear_first_name();
    versions.clear_last_name();
    result.AddEntry(std::move(versions));
  }
  return result;
}

// The unloader of one log.
class LogUnloader {
 public:
  LogUnloader(const UnloaderDependencies& node, const UnloadTuning& tuning,
              const RepackTuning& repack_tuning, LogSession& session)
      : node_(node),
        tuning_(tuning),
        session_(session),
        pool_(node.pool.CreateBackgroundAccess(node.pool.store)),
        isolator_(pool_, repack_tuning, node.own_log, node.epochs, node.holds, node.references) {}

  Task<> Run() {
    while (true) {
      co_await Sleep(runtime_, runtime_.AddJitter(tuning_.min_led_time / 2));
      CountProperties();
      co_await MarkUnwrittenNamespaces();
      co_await UnloadInBatches(FindIdleShards(), std::bind_front(&LogUnloader::IsIdle, this));
    }
  }

  // A shard that cannot be evicted stays loaded until its idle timeout, so no call waits for it.
  Task<> RunEvictions() {
    WokenShards& woken = node_.woken_shards;
    woken.SetUnloaderRunning(true);
    const absl::Cleanup stop = [&woken] { woken.SetUnloaderRunning(false); };
    const auto is_evictable = [&](const ShardLeader& shard) {
      return woken.IsEvictable(shard) && IsUnloadable(shard);
    };
    while (true) {
      ShardList counted_shards = co_await woken.WaitForExcess();
      bool is_size_reduced = false;
      for (const ShardLeaderPointer& shard : counted_shards) {
        // An erasure request suspends all unloading, so a wait for space could free none.
        if (MustStayLoaded(*shard) || node_.epochs.erasure_request_number() != 0) {
          woken.Remove(*shard);
          is_size_reduced = true;
        }
      }
      if (is_size_reduced) {
        continue;
      }
      std::deque<ShardLeaderPointer> shards;
      for (ShardLeaderPointer& shard : std::exchange(counted_shards, {})) {
        if (is_evictable(*shard)) {
          shards.push_back(std::move(shard));
        } else if (woken.ObserveRepeatedUse(*shard) || woken.IsOverdue(*shard)) {
          woken.Remove(*shard);
        }
      }
      runtime_.Count<"node.shard_evictions">(shards.size());
      co_await UnloadInBatches(shards, is_evictable);
      for (; !shards.empty(); shards.pop_front()) {
        woken.Remove(*shards.front());
      }
      co_await Sleep(runtime_, kEvictionInterval);
    }
  }

  // Keeps the shards and their drops within the ShardBudget.
  Task<> EnforceShardBudget() {
    ShardBudget::Usage& usage = node_.own_log.shard_budget().usage();
    usage.pinned_count = 0;
    const absl::Cleanup stop = [&usage] { usage = {}; };
    TaskScope eviction(runtime_);
    while (true) {
      co_await Sleep(runtime_, kBudgetInterval);
      usage.drop_count = 0;
      for (const ShardId& id : session_.viewed_shards()) {
        const ShardLeaderPointer shard = session_.Find(id);
        usage.drop_count += shard == nullptr ? 0 : shard->views().table().drop_count();
      }
      if (eviction.size() == 0) {
        eviction.Spawn(EvictLeastRecentlyUsed(usage));
      }
    }
  }

 private:
  using ShardPredicate = std::function<bool(const ShardLeader&)>;

  bool IsUnused(const ShardLeader& shard) const {
    return runtime_.GetTime() - GetUseTime(shard) >= kMinEvictedIdleDuration;
  }

  static TimePoint GetUseTime(const ShardLeader& shard) {
    return shard.last_use_time().value_or(shard.adoption_time());
  }

  // Unloads one batch of what exceeds three quarters of either limit, so that calls rarely wait.
  Task<> EvictLeastRecentlyUsed(ShardBudget::Usage& usage) {
    const size_t kept_shard_count = session_.tuning().max_shard_count / 4 * 3;
    const size_t kept_drop_count = session_.tuning().max_drop_count / 4 * 3;
    if (session_.shards().size() <= kept_shard_count && usage.drop_count <= kept_drop_count) {
      usage.pinned_count = 0;
      co_return;
    }
    if (node_.epochs.erasure_request_number() != 0 || !co_await IsCollectorRunning()) {
      usage.pinned_count = SIZE_MAX;
      co_await Sleep(runtime_, tuning_.min_led_time);
      co_return;
    }
    ShardList candidates;
    usage.pinned_count = 0;
    for (const auto& [id, shard] : session_.shards()) {
      if (IsUnused(*shard) && MustStayLoaded(*shard)) {
        ++usage.pinned_count;
      } else if (IsUnused(*shard)) {
        candidates.push_back(shard);
      }
    }
    std::ranges::sort(candidates, {},
                      [](const ShardLeaderPointer& shard) { return GetUseTime(*shard); });
    size_t shard_count = session_.shards().size() - usage.pinned_count;
    size_t drop_count = usage.drop_count;
    std::deque<ShardLeaderPointer> shards;
    for (ShardLeaderPointer& shard : std::exchange(candidates, {})) {
      const size_t own_drop_count = std::min(drop_count, shard->views().table().drop_count());
      // The next use of a shard loads all its drops again.
      const bool frees_drops =
          own_drop_count > 0 && runtime_.GetTime() - GetUseTime(*shard) >= tuning_.min_led_time;
      const bool is_in_excess =
          shard_count > kept_shard_count || (drop_count > kept_drop_count && frees_drops);
      if (is_in_excess && shards.size() < tuning_.batch_shard_count && IsUnloadable(*shard)) {
        --shard_count;
        drop_count -= own_drop_count;
        shards.push_back(std::move(shard));
      }
    }
    if (shards.empty()) {
      co_await Sleep(runtime_, kMinEvictedIdleDuration);
      co_return;
    }
    runtime_.Count<"node.shard_evictions">(shards.size());
    co_await UnloadInBatches(std::move(shards), [this](const ShardLeader& shard) {
      return IsUnused(shard) && IsUnloadable(shard);
    });
  }

  // Finds those that came with a takeover or with another shard's transaction, and those whose
  // eviction has failed.
  void CountProperties() {
    for (const auto& [id, shard] : session_.shards()) {
      if (tuning_.evicts_properties && shard->control().shared_properties() != nullptr &&
          !MustStayLoaded(*shard)) {
        node_.woken_shards.RecordProperties(shard);
      }
    }
  }

  // The node of a caller stores such a marker only once its operation has an outcome, and earlier
  // releases stored none.
  Task<> MarkUnwrittenNamespaces() {
    std::set<std::string> marked_names;
    std::vector<std::string> names;
    for (const auto& [id, shard] : session_.shards()) {
      if (shard->state().last_index() > 0 || !shard->control().IsSoleShard()) {
        continue;
      }
      if (marked_names_.contains(id.namespace_name())) {
        marked_names.insert(id.namespace_name());
      } else if (runtime_.GetTime() - shard->adoption_time() >= kMinUnwrittenDuration) {
        names.push_back(id.namespace_name());
      }
    }
    marked_names_ = std::move(marked_names);
    const auto mark = [&](size_t index) -> Task<Status> {
      DEED_CO_RETURN_IF_ERROR(co_await EnsureUnwrittenMarker(pool_, names[index], GetDeadline()));
      marked_names_.insert(names[index]);
      co_return Status();
    };
    if (MayUnload()) {
      std::ignore = co_await RunInParallel(runtime_, names.size(), kMaxShardsInFlight, mark);
    }
  }

  Task<> UnloadInBatches(std::deque<ShardLeaderPointer> shards, ShardPredicate is_due) {
    while (!shards.empty() && MayUnload() && co_await IsCollectorRunning()) {
      ShardList batch;
      for (size_t state_bytes = 0; !shards.empty() && state_bytes < kMaxBatchStateBytes &&
                                   batch.size() < tuning_.batch_shard_count;
           shards.pop_front()) {
        state_bytes += batch.emplace_back(shards.front())->state().EstimateEncodedBytes();
      }
      co_await UnloadShards(std::move(batch), is_due);
    }
  }

  // A released term would delay the report of an erasure request.
  bool MayUnload() const {
    return session_.IsServing() && session_.GetStallDuration() < kMaxHealthyStall &&
           node_.epochs.erasure_request_number() == 0;
  }

  // Without deletions, the copies of small files would only add bytes.
  Task<bool> IsCollectorRunning() {
    const auto state =
        co_await ReadRegister<pb::CollectorState>(pool_, kCollectorStateKey, GetDeadline());
    co_return state.ok() && !state->value.is_paused() && state->value.stop_reason().empty();
  }

  // Returns those of one directory object next to each other.
  std::deque<ShardLeaderPointer> FindIdleShards() const {
    std::array<ShardList, kUnloadedDirectoryCount> groups;
    for (const auto& [id, shard] : session_.shards()) {
      if (IsIdle(*shard)) {
        groups.at(GetUnloadedDirectoryIndex(id)).push_back(shard);
      }
    }
    std::deque<ShardLeaderPointer> shards;
    for (const ShardList& group : groups) {
      shards.insert(shards.end(), group.begin(), group.end());
    }
    return shards;
  }

  // Before the first use in this term, the newest receipt shows the last one.
  Duration GetIdleDuration(const ShardLeader& shard) const {
    const Duration duration = runtime_.GetTime() - GetUseTime(shard);
    if (shard.last_use_time()) {
      return duration;
    }
    const uint64_t now_ms = runtime_.GetWallTimeMs();
    const uint64_t newest_ms = shard.state().receipts().FindNewestTimeMs().value_or(0);
    return std::max<Duration>(duration,
                              std::chrono::milliseconds(now_ms - std::min(now_ms, newest_ms)));
  }

  Duration GetBaseTimeout() const {
    return tuning_.idle_timeout.value_or(session_.retention().GetRetention() +
                                         tuning_.min_led_time);
  }

  // A table that a write has woken after a short time will probably be written again as soon. Each
  // cycle of unloading and waking costs seven store writes.
  Duration GetIdleTimeout(const ShardLeader& shard) const {
    const auto gap = shard.GetIdleTimeBeforeAdoption();
    const bool is_written_rarely = !tuning_.idle_timeout && gap > GetBaseTimeout() &&
                                   gap < kMaxWriteGapFactor * GetBaseTimeout() &&
                                   shard.state().last_index() > shard.adoption_index() &&
                                   shard.state().part_table().GetUsage().bound_count > 0;
    return is_written_rarely ? kAwaitedWriteGapCount * gap : GetBaseTimeout();
  }

  bool IsIdle(const ShardLeader& shard) const {
    const Duration idle_duration = GetIdleDuration(shard);
    if (idle_duration < GetIdleTimeout(shard) ||
        runtime_.GetTime() - shard.adoption_time() < tuning_.min_led_time) {
      return false;
    }
    const NamespaceState& state = shard.state();
    const size_t step_count = state.EstimateEncodedBytes() / tuning_.timeout_step_bytes +
                              GetRunBytes(state.part_table()) / tuning_.timeout_step_run_bytes;
    return idle_duration >= GetBaseTimeout() * (1 + step_count) &&
           !HasRemovedNames(state.replaced_versions()) && IsUnloadable(shard);
  }

  // The marker takes a state only after a snapshot of its term.
  bool IsUnloadable(const ShardLeader& shard) const {
    return !IsTooLarge(shard) && shard.has_snapshot() && !shard.state().part_table().has_drops() &&
           !NeedsLeaderForViews(shard) && !NeedsLeaderForExpiry(shard);
  }

  // Ignores the conditions that end with a purge, a sweep or the first checkpoint. An eviction of
  // large runs would free no memory, and its scan would delay the others.
  bool MustStayLoaded(const ShardLeader& shard) const {
    return IsTooLarge(shard) || NeedsLeaderForExpiry(shard) ||
           GetRunBytes(shard.state().part_table()) > tuning_.timeout_step_run_bytes ||
           (!shard.state().part_table().has_drops() && !shard.views().is_sweeping() &&
            NeedsLeaderForViews(shard));
  }

  bool IsTooLarge(const ShardLeader& shard) const {
    return shard.state().EstimateEncodedBytes() > tuning_.max_state_bytes ||
           HasFormerRuns(shard.state().part_table());
  }

  bool NeedsLeaderForExpiry(const ShardLeader& shard) const {
    return !IsInternalNamespace(shard.namespace_name()) &&
           GetExpiryWakeTimeMs(shard.state().GetMinExpiryTimeMs(),
                               node_.settings.receipt_retention_ms()) <=
               node_.pool.clocks.GetMaxTimeMs();
  }

  // Only the view of a drop that expires after a whole pass of the waker can wait for it.
  bool NeedsLeaderForViews(const ShardLeader& shard) const {
    const ShardViews& views = shard.views();
    if (views.table().empty()) {
      return HasRetainedParts(shard.state().part_table());
    }
    const Duration pass_duration = GetWakerPassDuration(node_.settings.receipt_retention_ms());
    const TimePoint now = runtime_.GetTime();
    if (views.table().lease_count() > 0 || views.is_sweeping() ||
        views.table().min_expiry_time() < now + pass_duration) {
      return true;
    }
    // The next leader would restart the undo period of a view whose time is far in the future, or
    // whose end only one clock shows. This leader's monotonic clock ends it.
    const uint64_t pass_ms = pass_duration / 1ms;
    const WallClocks& clocks = node_.pool.clocks;
    bool is_time_doubtful = false;
    VisitViews(shard.state().part_table(), [&](const PartPointer& /*part*/, const pb::View& view) {
      is_time_doubtful = is_time_doubtful || view.time_ms() > clocks.GetMinTimeMs() + pass_ms ||
                         view.time_ms() + view.lease_ms() < clocks.GetMaxTimeMs() + pass_ms;
    });
    return is_time_doubtful;
  }

  // A release that is deferred would follow further changes.
  bool CanRelease(const ShardLeaderPointer& shard, const ShardPredicate& is_due) const {
    return session_.Find(shard->id()) == shard && !session_.is_busy() && !shard->HasTries() &&
           !shard->is_release_requested() && is_due(*shard);
  }

  Task<> UnloadShards(ShardList shards, const ShardPredicate& is_due) {
    std::map<uint32_t, ShardList> groups;  // The released shards, by directory index.
    const auto release = [&](size_t index) -> Task<Status> {
      if (co_await ReleaseIfIdle(shards[index], is_due)) {
        groups[GetUnloadedDirectoryIndex(shards[index]->id())].push_back(shards[index]);
      }
      co_return Status();
    };
    std::ignore = co_await RunInParallel(runtime_, shards.size(), kMaxShardsInFlight, release);
    auto group = groups.begin();
    ShardList listed_shards;
    const auto list = [&](size_t /*index*/) -> Task<Status> {
      const auto& [directory_index, members] = *group++;
      if (co_await Retry([&] { return AddToDirectory(directory_index, members); })) {
        listed_shards.insert(listed_shards.end(), members.begin(), members.end());
      }
      co_return Status();
    };
    std::ignore = co_await RunInParallel(runtime_, groups.size(), kMaxShardsInFlight, list);
    const auto store = [&](size_t index) { return StoreState(*listed_shards[index]); };
    std::ignore = co_await RunInParallel(runtime_, listed_shards.size(), kMaxShardsInFlight, store);
    session_.RequestCheckpoint();
  }

  // Returns true once the release is in effect.
  Task<bool> ReleaseIfIdle(ShardLeaderPointer shard, const ShardPredicate& is_due) {
    if (!CanRelease(shard, is_due)) {
      co_return false;
    }
    if (!co_await isolator_.IsolateShard(shard)) {
      shard->RecordUse(runtime_.GetTime());  // Delays the next try.
      co_return false;
    }
    if (!CanRelease(shard, is_due)) {
      co_return false;
    }
    shard->ExpireRemovals();
    node_.receipts.ExpireShard(session_, *shard);
    co_return (co_await session_.Release(shard, kNoDeadline)).ok();
  }

  Task<Status> AddToDirectory(uint32_t directory_index, const ShardList& shards) {
    const auto add = [&](UnloadedEntryMap& entries) {
      bool is_changed = false;
      for (const ShardLeaderPointer& shard : shards) {
        const auto stored = entries.find(shard->namespace_name());
        if (stored != entries.end() && stored->second.term() >= shard->term()) {
          continue;
        }
        if (std::optional<UnloadedEntry> entry = CreateUnloadedEntry(
                shard->id(), shard->term(), shard->state(), node_.settings.receipt_retention_ms(),
                runtime_.GetWallTimeMs())) {
          entries[shard->namespace_name()] = *std::move(entry);
          is_changed = true;
        } else if (stored != entries.end()) {
          entries.erase(stored);
          is_changed = true;
        }
      }
      return is_changed;
    };
    co_return co_await UpdateUnloadedDirectory(pool_, directory_index, add, GetDeadline());
  }

  Task<Status> StoreState(const ShardLeader& shard) {
    auto encode = [term = shard.term(), snapshot = shard.state().TakeSnapshot(),
                   piece_bytes = session_.tuning().log.section_bytes]() mutable {
      if (HasRemovedNames(snapshot.replaced_versions)) {
        snapshot.replaced_versions = ClearRemovedNames(snapshot.replaced_versions);
      }
      return EncodeMarker(term, std::move(snapshot), piece_bytes);
    };
    const pb::BindingMarker marker = co_await RunOnWorkerIf(
        shard.state().EstimateEncodedBytes() > kMaxInlineStateBytes, runtime_, std::move(encode));
    if (co_await Retry(
            [&] { return BindUnloadedTerm(pool_, shard.id(), marker, GetDeadline()); })) {
      runtime_.Count<"node.shards_unloaded">();
    }
    co_return Status();
  }

  // After a permanent error, the shard stays in the checkpoint as released, until its next use.
  Task<bool> Retry(std::function<Task<Status>()> step) {
    Backoff backoff(runtime_, 100ms, 5s);
    while (true) {
      const Status status = co_await step();
      if (status.ok()) {
        co_return true;
      }
      if (!IsTransient(status.code())) {
        GetLogger().warn("cannot unload an idle namespace: {}", status.message());
        co_return false;
      }
      co_await backoff.Wait();
    }
  }

  TimePoint GetDeadline() const { return runtime_.GetTime() + kStepTimeout; }

  const UnloaderDependencies& node_;
  Runtime& runtime_ = node_.pool.runtime;
  const UnloadTuning& tuning_;
  LogSession& session_;
  PoolAccess pool_;
  ShardIsolator isolator_;
  std::set<std::string> marked_names_;  // Of the unwritten namespaces that this log leads.
};

}  // namespace

Task<> RunUnloader(UnloaderDependencies node, UnloadTuning tuning, RepackTuning repack_tuning) {
  while (true) {
    co_await node.own_log.WaitUntilOpen();
    const SessionPointer session = node.own_log.GetSession();
    LogUnloader unloader(node, tuning, repack_tuning, *session);
    TaskScope scope(node.pool.runtime);
    scope.Spawn(unloader.Run());
    scope.Spawn(unloader.RunEvictions());
    if (session->tuning().max_shard_count != SIZE_MAX) {
      scope.Spawn(unloader.EnforceShardBudget());
    }
    co_await session->writer().WaitUntilEnded();
  }
}

}  // namespace deed
