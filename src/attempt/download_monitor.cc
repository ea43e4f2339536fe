#include "attempt/download_monitor.h"

#include <algorithm>
#include <utility>

#include "runtime/condition.h"

namespace deed {

DownloadMonitor::Download::Download(DownloadMonitor& monitor,
                                    std::shared_ptr<const TransferProgress> progress)
    : monitor_(monitor), progress_(std::move(progress)) {
  if (progress_ != nullptr) {
    monitor_.downloads_.insert(this);
  }
}

void DownloadMonitor::Download::RecordCompletion() {
  if (progress_ != nullptr) {
    monitor_.completion_time_ = monitor_.runtime_.GetTime();
  }
}

Task<> DownloadMonitor::WaitForStall(Duration timeout) {
  for (TimePoint time = runtime_.GetTime() + timeout; time > runtime_.GetTime();
       time = GetProgressTime() + timeout) {
    co_await SleepUntil(time);
  }
}

// The acknowledgement of a request counts as its progress, but shows no reply.
TimePoint DownloadMonitor::GetProgressTime() const {
  TimePoint time = completion_time_;
  for (const Download* download : downloads_) {
    if (download->progress_->is_mid_body()) {
      time = std::max(time, download->progress_->last_progress_time());
    }
  }
  return time;
}

}  // namespace deed
