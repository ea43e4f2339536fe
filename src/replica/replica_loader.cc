#include "replica/replica_loader.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "base/names.h"
#include "log/checkpoint.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kLoadTimeout = 120s;

}  // namespace

ReplicaLoader::ReplicaLoader(PoolAccess& pool, LogTailCache& tails, ShardId shard)
    : pool_(pool),
      tail_cache_(tails),
      shard_(std::move(shard)),
      refresher_(pool.runtime, [this] { return LoadUntilStable(); }) {}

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
      !(co_await LoadTerm(replica, term, *view, deadline)).ok()) {
    co_return co_await Refresh(deadline);
  }
  replica_ = std::move(replica);
  current_view_ = view;
  co_return Status();
}

Task<Status> ReplicaLoader::LoadUntilStable() {
  const TimePoint deadline = pool_.runtime.GetTime() + kLoadTimeout;
  std::string missed_section_error;
  while (true) {
    ShardReplica replica = TakeReplica();
    const Status status = binding_.exists() ? co_await Load(replica, deadline) : Status();
    const bool needs_marker = binding_.exists() && !(status.ok() && IsTermInProgress(replica));
    // S11: the load counts only if the binding still lists the same terms.
    DEED_CO_ASSIGN_OR_RETURN(
        BindingRevision binding,
        co_await (needs_marker ? ReadVerifiedBinding : ReadBinding)(pool_, shard_, deadline));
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
      co_return status.ok() ? status
                            : AddContext(status, "namespace " + QuoteText(shard_.namespace_name()));
    }
    // A newer checkpoint may have superseded the section. If the next load needs the same object,
    // whose key the error names, it is lost.
    pool_.runtime.Count<"node.sections_missed">();
    if (std::exchange(missed_section_error, status.message()) == status.message()) {
      co_return MakeError(StatusCode::kCorrupt, "namespace {}: a checkpoint is missing: {}",
                          QuoteText(shard_.namespace_name()), status.message());
    }
  }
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
  current_view_ = views.rbegin()->second;
  // A log forgets a term once the binding drops it. The changes of later terms must not be applied
  // to a state that lacks it.
  if (views.size() > 1) {
    DEED_CO_ASSIGN_OR_RETURN(const BindingRevision binding,
                             co_await ReadBinding(pool_, shard_, deadline));
    if (GetOldestTermNumber(binding.value) != GetOldestTermNumber(binding_.value)) {
      co_return MakeError(StatusCode::kUnavailable, "the binding changed during the load");
    }
  }
  // The newest snapshot makes all earlier terms unnecessary.
  auto view = std::prev(views.end());
  while (view != views.begin() &&
         FindTerm(*view->second->checkpoint, {shard_.namespace_name(), view->first}) == nullptr) {
    --view;
  }
  for (; view != views.end(); ++view) {
    DEED_CO_RETURN_IF_ERROR(co_await LoadTerm(replica, view->first, *view->second, deadline));
    if (std::next(view) != views.end() && !replica.is_released() && !view->second->is_sealed) {
      const auto index = static_cast<int>(view->first - GetOldestTermNumber(binding_.value));
      co_return MakeError(
          StatusCode::kCorrupt,
          "{}: the release or the seal that ended term {} is missing from the store",
          ObjectId::ForSegment({binding_.value.terms(index).log_id()}, view->second->end_position)
              .ToKey(),
          view->first);
    }
  }
  co_return Status();
}

// Loads the checkpoint of a log while its first walk is still reading the segments.
Task<Status> ReplicaLoader::PreloadCurrentTerm(ShardReplica& replica, TimePoint deadline) {
  const pb::Binding::Term term = GetCurrentTerm(binding_.value);
  const std::shared_ptr<LogTail> tail = tail_cache_.Get({term.log_id()});
  if (replica.term() != 0 || tail->view() != nullptr) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const auto checkpoint, co_await tail->GetCheckpoint(deadline));
  const pb::Checkpoint::TermState* entry =
      FindTerm(*checkpoint, {shard_.namespace_name(), term.term()});
  co_return entry == nullptr
      ? Status()
      : co_await LoadCheckpoint(pool_, *checkpoint, *entry, replica, deadline);
}

Task<Result<ReplicaLoader::ViewMap>> ReplicaLoader::RefreshViews(uint64_t first_term,
                                                                 TimePoint deadline) {
  std::vector<pb::Binding::Term> terms;
  std::map<LogId, std::shared_ptr<LogTail>> tails;
  for (const pb::Binding::Term& term : binding_.value.terms()) {
    if (term.term() >= first_term) {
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
    if (view == nullptr || !view->is_sealed) {
      DEED_CO_ASSIGN_OR_RETURN(view, co_await tail.Refresh(deadline));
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
  if (const pb::Checkpoint::TermState* entry =
          FindTerm(*view.checkpoint, {shard_.namespace_name(), term})) {
    DEED_CO_RETURN_IF_ERROR(
        co_await LoadCheckpoint(pool_, *view.checkpoint, *entry, replica, deadline));
  } else if (replica.term() + 1 == term) {
    replica.StartNextTerm();
  } else if (replica.term() != term) {
    const auto index = static_cast<int>(term - GetOldestTermNumber(binding_.value));
    co_return MakeError(StatusCode::kCorrupt,
                        "{} is outdated: no checkpoint holds the state before term {}",
                        GetHeadKey({binding_.value.terms(index).log_id()}), term);
  }
  replica.PassCheckpoint(view.checkpoint->position(), /*is_released=*/false);
  co_return co_await LoadSegments(pool_.runtime, view.segments, replica);
}

}  // namespace deed
