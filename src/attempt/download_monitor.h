#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>

#include "runtime/runtime.h"
#include "runtime/task.h"
#include "runtime/transfer_progress.h"

namespace deed {

// Observes the reads of a process that track their progress. They share one link, so a load that
// consists of many reads is alive while any of them receives bytes.
class DownloadMonitor {
 public:
  // Exists while a request is in flight.
  class Download {
   public:
    // `progress` may be null.
    Download(DownloadMonitor& monitor, std::shared_ptr<const TransferProgress> progress);
    Download(const Download&) = delete;
    Download& operator=(const Download&) = delete;
    ~Download() { monitor_.downloads_.erase(this); }

    void RecordCompletion();

   private:
    friend class DownloadMonitor;

    DownloadMonitor& monitor_;
    const std::shared_ptr<const TransferProgress> progress_;
  };

  explicit DownloadMonitor(Runtime& runtime) : runtime_(runtime) {}

  // Returns once no download has made progress for `timeout` during this call.
  Task<> WaitForStall(Duration timeout);

 private:
  TimePoint GetProgressTime() const;

  Runtime& runtime_;
  absl::flat_hash_set<const Download*> downloads_;
  TimePoint completion_time_ = TimePoint::min();
};

}  // namespace deed
