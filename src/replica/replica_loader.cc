#include "replica/replica_loader.h"

#include <algorithm>
#include <ranges>
#include <utility>
#include <vector>

#include "attempt/replacement.h"
#include "attempt/store_controller.h"
#include "base/names.h"
#include "log/checkpoint.h"
#include "log/log_evidence.h"
#include "replica/marker_snapshot.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kStallTimeout = 120s;

}  // namespace

ReplicaLoader::ReplicaLoader(PoolAccess& pool, LogTailCache& tails, ShardId shard)
    : pool_(pool), tail_cache_(tails), shard_(std::move(shard)), refresher_(pool.runtime, [this] {
        return RunWhileProgressing(LoadUntilStable(kNoDeadline));
      }) {}

bool ReplicaLoader::IsTermEnded() const {
  return !binding_.exists() || replica_.is_released() || current_view_->is_sealed;
}

// Such a term has no successor (S10), so a binding that lists it last cannot be outdated.
bool ReplicaLoader::IsTermInProgress(const ShardReplica& replica) const {
  return !replica.is_released() && current_view_->head.state() == pb::Head::OPEN &&
         FindTerm(*current_view_->checkpoint, {shard_.namespace_name(), replica.term()}) != nullptr;
}

std::shared_ptr<LogTail> ReplicaLoader::GetCurrentTail() const {
  return tails_.at({GetCurrentTerm(binding_.value).log_id()});
}

Task<Status> ReplicaLoader::CatchUp(TimePoint deadline) {
  const std::shared_ptr<const LogView> view = GetCurrentTail()->view();
  ShardReplica replica = TakeReplica();
  const uint64_t term = GetCurrentTerm(binding_.value).term();
  if (replica.term() != term || view->head.state() == pb::Head::RETIRED ||
      !(co_await RunWhileProgressing(LoadTerm(replica, term, *view, kNoDeadline))).ok()) {
    co_return co_await Refresh(deadline);
  }
  replica_ = std::move(replica);
  current_view_ = view;
  co_return Status();
}

Task<Status> ReplicaLoader::RunWhileProgressing(Task<Status> load) {
  return pool_.controller->RunWhileProgressing(std::move(load), kStallTimeout,
                                               "namespace " + QuoteText(shard_.namespace_name()));
}

Task<Status> ReplicaLoader::LoadUntilStable(TimePoint deadline) {
  std::string missed_section_error;
  for (bool is_binding_fresh = false;; is_binding_fresh = true) {
    ShardReplica replica = TakeReplica();
    verified_binding_.reset();
    Status status = binding_.exists() ? co_await Load(replica, deadline) : Status();
    // S36: an unloaded term has one state, which was current when the binding was read.
    if (status.ok() && is_binding_fresh && IsUnloaded(binding_.value) &&
        marker_.last_term < GetCurrentTerm(binding_.value).term()) {
      replica_ = std::move(replica);
      has_state_ = true;
      co_return Status();
    }
    // S11: the load counts only if the binding still lists the same terms.
    DEED_CO_ASSIGN_OR_RETURN(BindingRevision binding,
                             co_await RereadBinding(replica, status, deadline));
    const bool is_pruned =
        GetOldestTermNumber(binding.value) != GetOldestTermNumber(binding_.value);
    const bool is_stable =
        !is_pruned && GetCurrentTerm(binding.value).term() == GetCurrentTerm(binding_.value).term();
    binding_ = std::move(binding);
    if (status.ok() && !is_pruned) {
      replica_ = std::move(replica);
    }
    if (!is_stable) {
      continue;
    }
    if (status.code() != StatusCode::kMissingObject) {
      has_state_ = status.ok();
      co_return status.ok() ? status
                            : AddContext(status, "namespace " + QuoteText(shard_.namespace_name()));
    }
    // A newer checkpoint may have superseded the section. If the next load needs the same object,
    // whose key the error names, it is lost.
    pool_.runtime.Count<"node.sections_missed">();
    if (std::exchange(missed_section_error, status.message()) == status.message()) {
      co_return MakeError(StatusCode::kCorrupt, "namespace {}: its stored state is missing: {}",
                          QuoteText(shard_.namespace_name()), status.message());
    }
  }
}

// Also reads the marker if the binding may be outdated (S30), which may void `load_status`.
Task<Result<BindingRevision>> ReplicaLoader::RereadBinding(const ShardReplica& replica,
                                                           Status& load_status,
                                                           TimePoint deadline) {
  // What a successful load reads after its views is immutable, so a read after them suffices.
  const bool is_verified = load_status.ok() && verified_binding_.has_value();
  if (!is_verified && (!binding_.exists() || (load_status.ok() && !IsUnloaded(binding_.value) &&
                                              IsTermInProgress(replica)))) {
    co_return co_await ReadBinding(pool_, shard_, deadline);
  }
  Result<BindingRevision> binding = BindingRevision();
  if (is_verified) {
    binding = *std::move(verified_binding_);
  } else {
    binding = co_await ReadVerifiedBinding(pool_, shard_, marker_, deadline);
  }
  if (load_status.ok() && marker_.snapshot_term == replica.term() && !replica.is_released()) {
    load_status = MakeError(StatusCode::kMissingObject,
                            "{} is outdated: no log has the release of its term {}",
                            GetBindingKey(shard_.namespace_name()), marker_.snapshot_term);
  }
  co_return binding;
}

Task<Status> ReplicaLoader::LoadUnloadedTerm(ShardReplica& replica, TimePoint deadline) {
  const uint64_t term = GetOldestTermNumber(binding_.value);
  DEED_CO_ASSIGN_OR_RETURN(pb::BindingMarker marker,
                           co_await FindMarker(pool_, shard_, marker_, deadline));
  if (marker.term() + 1 != term || marker.snapshot().empty()) {
    // S36: only a named checkpoint of a later term replaces the snapshot.
    for (const pb::Binding::Term& later : binding_.value.terms()) {
      if (later.term() == marker.term() && later.log_id() != 0 && marker.snapshot().empty()) {
        co_return MakeError(
            StatusCode::kMissingObject,
            "{} is outdated: it names no checkpoint with a snapshot of term {}, which {} requires",
            GetHeadKey({later.log_id()}), later.term(),
            GetBindingMarkerKey(shard_.namespace_name()));
      }
    }
    co_return MakeError(StatusCode::kMissingObject, "{} has term {} and no snapshot of term {}",
                        GetBindingMarkerKey(shard_.namespace_name()), marker.term(), term - 1);
  }
  pool_.runtime.Count<"node.marker_snapshots_read">();
  DEED_CO_ASSIGN_OR_RETURN(replica,
                           co_await DecodeMarker(pool_.runtime, shard_, std::move(marker)));
  replica.StartNextTerm();
  replica.PassCheckpoint(0, /*is_released=*/true);
  co_return Status();
}

Task<Status> ReplicaLoader::Load(ShardReplica& replica, TimePoint deadline) {
  if (replica.term() < GetOldestTermNumber(binding_.value)) {
    replica.Reset();
  }
  TaskScope scope(pool_.runtime);
  const auto refresh = SpawnFuture(scope, RefreshViews(replica.term(), deadline));
  const Status preload_status = co_await PreloadCurrentTerm(replica, deadline);
  DEED_CO_ASSIGN_OR_RETURN(const ViewMap views, co_await refresh.Take());
  DEED_CO_RETURN_IF_ERROR(preload_status);
  current_view_ = views.empty() ? std::make_shared<LogView>() : views.rbegin()->second;
  // A log forgets a term once the binding drops it. The changes of later terms must not be applied
  // to a state that lacks it.
  if (views.size() > 1) {
    DEED_CO_ASSIGN_OR_RETURN(BindingRevision binding,
                             co_await ReadVerifiedBinding(pool_, shard_, marker_, deadline));
    if (GetOldestTermNumber(binding.value) != GetOldestTermNumber(binding_.value)) {
      co_return MakeError(StatusCode::kUnavailable, "the binding changed during the load");
    }
    verified_binding_ = std::move(binding);
  }
  // The newest snapshot makes all earlier terms unnecessary.
  const auto newest = std::ranges::find_if(views | std::views::reverse, [this](const auto& entry) {
    return FindSnapshot(*entry.second->checkpoint, {shard_.namespace_name(), entry.first}) !=
           nullptr;
  });
  const bool has_snapshot = newest.base() != views.begin();
  if (!has_snapshot && replica.term() == 0 && binding_.value.terms(0).log_id() == 0) {
    DEED_CO_RETURN_IF_ERROR(co_await LoadUnloadedTerm(replica, deadline));
  }
  auto view = has_snapshot ? std::prev(newest.base()) : views.begin();
  for (; view != views.end(); ++view) {
    DEED_CO_RETURN_IF_ERROR(co_await LoadTerm(replica, view->first, *view->second, deadline));
    if (std::next(view) == views.end() || replica.is_released()) {
      continue;
    }
    const auto index = static_cast<int>(view->first - GetOldestTermNumber(binding_.value));
    const LogId log_id{binding_.value.terms(index).log_id()};
    const LogView& log = *view->second;
    // S30: the takeover of another namespace may have sealed the log again, at a lost segment.
    if (log.end_position < binding_.value.terms(index + 1).previous_end_position()) {
      co_return MakeLostSegmentError(log_id, log.end_position);
    }
    if (!log.is_sealed) {
      const uint64_t slot = log.empty_slots.empty() ? log.end_position : log.empty_slots.front();
      co_return MakeError(
          StatusCode::kCorrupt,
          "{}: the release or the seal that ended term {} is missing from the store",
          ObjectId::ForSegment(log_id, slot).ToKey(), view->first);
    }
  }
  co_return Status();
}

// Loads the checkpoint of a log while its first walk is still reading the segments.
Task<Status> ReplicaLoader::PreloadCurrentTerm(ShardReplica& replica, TimePoint deadline) {
  const pb::Binding::Term term = GetCurrentTerm(binding_.value);
  const std::shared_ptr<LogTail> tail = tail_cache_.Get({term.log_id()});
  if (replica.term() != 0 || tail->view() != nullptr || term.log_id() == 0) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto checkpoint, co_await tail->GetCheckpoint(deadline));
  const pb::Checkpoint::TermState* entry =
      FindSnapshot(*checkpoint, {shard_.namespace_name(), term.term()});
  co_return entry == nullptr
      ? Status()
      : co_await LoadCheckpoint(pool_, *checkpoint, *entry, replica, deadline);
}

Task<Result<ReplicaLoader::ViewMap>> ReplicaLoader::RefreshViews(uint64_t first_term,
                                                                 TimePoint deadline) {
  std::vector<pb::Binding::Term> terms;
  std::map<LogId, std::shared_ptr<LogTail>> tails;
  for (const pb::Binding::Term& term : binding_.value.terms()) {
    if (term.term() >= first_term && term.log_id() != 0) {
      terms.push_back(term);
      tails.emplace(LogId{term.log_id()}, tail_cache_.Get({term.log_id()}));
    }
  }
  tails_ = std::move(tails);
  ViewMap views;
  const auto refresh = [&](size_t index) -> Task<Status> {
    const LogId log{terms[index].log_id()};
    LogTail& tail = *tails_.at(log);
    std::shared_ptr<const LogView> view = tail.view();
    if (!tail.HasFinalView()) {
      DEED_CO_ASSIGN_OR_RETURN(view, co_await (allows_unchecked_end_ ? tail.PollView(deadline)
                                                                     : tail.Refresh(deadline)));
    }
    if (!view->head.has_writer()) {
      co_return MakeError(StatusCode::kCorrupt, "{} is missing from the store", GetHeadKey(log));
    }
    views.emplace(terms[index].term(), std::move(view));
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(pool_.runtime, terms.size(), 16, refresh));
  co_return views;
}

Task<Status> ReplicaLoader::LoadTerm(ShardReplica& replica, uint64_t term, const LogView& view,
                                     TimePoint deadline) {
  const pb::Checkpoint::TermState* entry =
      FindTerm(*view.checkpoint, {shard_.namespace_name(), term});
  const bool has_snapshot = entry != nullptr && !entry->is_continuation();
  if (!has_snapshot && replica.term() + 1 == term) {
    replica.StartNextTerm();
  } else if (!has_snapshot && replica.term() != term) {
    const auto index = static_cast<int>(term - GetOldestTermNumber(binding_.value));
    co_return MakeError(StatusCode::kCorrupt,
                        "{} is outdated: no checkpoint holds the state before term {}",
                        GetHeadKey({binding_.value.terms(index).log_id()}), term);
  }
  if (entry != nullptr) {
    DEED_CO_RETURN_IF_ERROR(
        co_await LoadCheckpoint(pool_, *view.checkpoint, *entry, replica, deadline));
  }
  replica.PassCheckpoint(view.checkpoint->position(), /*is_released=*/false);
  DEED_CO_RETURN_IF_ERROR(co_await LoadSegments(pool_.runtime, view.segments, replica));
  co_return Status();
}

}  // namespace deed
