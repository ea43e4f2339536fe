#include "backup/source_views.h"

#include <algorithm>
#include <tuple>

#include "backup/destination.h"
#include "backup/parallel_jobs.h"
#include "backup/pending_switches.h"
#include "base/errors.h"
#include "migration/import_record.h"
#include "node/pool_views.h"

namespace deed {

Task<Status> SourceViews::OpenViews(std::string prefix) {
  // If the source is a backup, a view of its own state shows whether the others divide an update.
  DEED_CO_ASSIGN_OR_RETURN(const bool is_backup, co_await CanHavePendingSwitches(source_));
  std::vector<std::string> internal_names(kMarkerNamespaces.begin(), kMarkerNamespaces.end());
  if (is_backup) {
    internal_names.emplace_back(kBackupNamespace);
  }
  const auto is_excluded = [prefix, internal_names](const std::string& name) {
    return IsUserNamespace(name) ? !name.starts_with(prefix)
                                 : std::ranges::count(internal_names, name) == 0;
  };
  const PoolViewsRequest request{
      .prefix = prefix,
      .is_excluded = is_excluded,
      .lease = lease_,
      .concurrency = concurrency_,
      .timeout = source_.timeout(),
      .further_prefixes = prefix.empty() ? std::vector<std::string>() : internal_names};
  DEED_CO_ASSIGN_OR_RETURN(
      views_, co_await source_.RunWithRetries([&] { return source_.OpenPoolViews(request); }));
  if (const auto state = std::ranges::find(views_, kBackupNamespace, &View::namespace_name);
      state != views_.end()) {
    DEED_CO_RETURN_IF_ERROR(co_await CheckNoPendingSwitch(source_, state->revision));
    // After a failure, its lease ends the view.
    std::ignore = co_await source_.ReleaseView(state->namespace_name, state->id);
    views_.erase(state);
  }
  renewal_.Spawn(RenewViews());
  co_return Status();
}

Task<> SourceViews::ReleaseViews() {
  renewal_.CancelAll();
  const auto release_view = [this](size_t index) -> Task<Status> {
    co_return (co_await source_.ReleaseView(views_[index].namespace_name, views_[index].id))
        .status();
  };
  std::ignore =
      co_await RunParallelJobs(source_.runtime(), views_.size(), concurrency_, release_view);
}

// It ignores errors: the next renewal may succeed, and the reads of an ended view get kExpired.
Task<> SourceViews::RenewViews() const {
  const auto renew_view = [this](size_t index) -> Task<Status> {
    std::ignore = co_await source_.RenewView(views_[index].namespace_name, views_[index].id);
    co_return Status();
  };
  while (true) {
    co_await Sleep(source_.runtime(), lease_ / 4);
    std::ignore =
        co_await RunInParallel(source_.runtime(), views_.size(), concurrency_, renew_view);
  }
}

}  // namespace deed
