#include "cli/backup/source_views.h"

#include <set>
#include <tuple>

#include "base/errors.h"
#include "base/names.h"
#include "cli/backup/destination.h"
#include "cli/backup/parallel_jobs.h"
#include "cli/migration/import_record.h"
#include "cli/migration/retries.h"

namespace deed {

SourceViews::~SourceViews() {
  stop_signal_.set_value();
  renewal_thread_ = {};
  const auto release_view = [this](size_t index) {
    const View& view = views_[index];
    return view.id.empty()
               ? Status()
               : source_.node.ReleaseView({view.namespace_name, view.id, source_.timeout}).status();
  };
  // After a failure, the leases end the remaining views.
  std::ignore = RunParallelJobs(views_.size(), thread_count_, release_view);
}

Status SourceViews::OpenViews(const std::string& prefix) {
  DEED_RETURN_IF_ERROR(OpenMissingViews(prefix));
  // Parts may have moved into a new namespace between the listing and the views.
  DEED_RETURN_IF_ERROR(OpenMissingViews(prefix));
  renewal_thread_ = std::jthread(&SourceViews::RenewViews, this, stop_signal_.get_future());
  return {};
}

Status SourceViews::OpenMissingViews(const std::string& prefix) {
  DEED_ASSIGN_OR_RETURN(const std::vector<std::string> names, source_.ListNamespaces(prefix));
  std::set<std::string> opened_names;
  for (const View& view : views_) {
    opened_names.insert(view.namespace_name);
  }
  const size_t first_index = views_.size();
  for (const std::string& name : names) {
    if (!IsBackupNamespace(name) && name != kImportNamespace && !opened_names.contains(name)) {
      views_.emplace_back().namespace_name = name;
    }
  }
  return RunParallelJobs(views_.size() - first_index, thread_count_, [&](size_t index) {
    View& view = views_[first_index + index];
    const OpenViewRequest request{view.namespace_name, lease_, source_.timeout};
    const Result<View> opened =
        RunWithRetries([&] { return source_.node.OpenView(request); }, source_.timeout);
    if (!opened.ok()) {
      return AddContext(opened.status(), "namespace " + QuoteText(view.namespace_name));
    }
    view = *opened;
    return Status();
  });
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
