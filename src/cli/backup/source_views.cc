#include "cli/backup/source_views.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "base/errors.h"
#include "cli/backup/destination.h"
#include "cli/backup/parallel_jobs.h"
#include "cli/backup/pending_switches.h"
#include "cli/migration/import_record.h"
#include "cli/migration/retries.h"
#include "library/embedded_node.h"
#include "node/pool_views.h"

namespace deed {

SourceViews::~SourceViews() {
  stop_signal_.set_value();
  renewal_thread_ = {};
  const auto release_view = [this](size_t index) {
    const View& view = views_[index];
    return source_.node.ReleaseView({view.namespace_name, view.id, source_.timeout}).status();
  };
  // After a failure, the leases end the remaining views.
  std::ignore = RunParallelJobs(views_.size(), thread_count_, release_view);
}

Status SourceViews::OpenViews(const std::string& prefix) {
  // If the source is a backup, a view of its own state shows whether the others divide an update.
  DEED_ASSIGN_OR_RETURN(const bool is_backup, CanHavePendingSwitches(source_));
  const auto is_excluded = [&](const std::string& name) {
    return name == kBackupNamespace ? !is_backup
                                    : IsBackupNamespace(name) || !name.starts_with(prefix);
  };
  const PoolViewsRequest request{.prefix = is_backup ? "" : prefix,
                                 .is_excluded = is_excluded,
                                 .lease = lease_,
                                 .concurrency = thread_count_,
                                 .timeout = source_.timeout};
  const auto open_views = [&] {
    return static_cast<EmbeddedNode&>(source_.node).RunBlocking([&](LibraryComponents& node) {
      return OpenPoolViews(*node.core, request);
    });
  };
  DEED_ASSIGN_OR_RETURN(views_, RunWithRetries(open_views, source_.timeout));
  if (const auto state = std::ranges::find(views_, kBackupNamespace, &View::namespace_name);
      state != views_.end()) {
    DEED_RETURN_IF_ERROR(CheckNoPendingSwitch(source_, state->revision));
  }
  // Neither is copied. The fence of the markers has kept imports from creating further namespaces.
  const auto is_state_view = [](const View& view) {
    return view.namespace_name == kBackupNamespace || IsMarkerNamespace(view.namespace_name);
  };
  for (const View& view : views_ | std::views::filter(is_state_view)) {
    // After a failure, its lease ends the view.
    std::ignore = source_.node.ReleaseView({view.namespace_name, view.id, source_.timeout});
  }
  std::erase_if(views_, is_state_view);
  renewal_thread_ = std::jthread(&SourceViews::RenewViews, this, stop_signal_.get_future());
  return {};
}

// It ignores errors: the next renewal may succeed, and the reads of an ended view get kExpired.
void SourceViews::RenewViews(const std::future<void>& stop_signal) const {
  const auto renew_view = [this](size_t index) {
    const View& view = views_[index];
    std::ignore = source_.node.RenewView({view.namespace_name, view.id, source_.timeout});
    return Status();
  };
  while (stop_signal.wait_for(lease_ / 4) == std::future_status::timeout) {
    std::ignore = RunParallelJobs(views_.size(), thread_count_, renew_view);
  }
}

}  // namespace deed
