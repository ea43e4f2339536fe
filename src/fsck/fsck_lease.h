#pragma once

#include <optional>

#include "data/semaphore.h"
#include "format/fsck.pb.h"
#include "fsck/fsck_context.h"
#include "gc/index_pin.h"

namespace deed {

// Read-only credentials, a pool that is not upgraded, and a damaged `gc/state` still get a report.
Status IgnoreUnwritableState(const Status& status);

// A pin of the committed index and, for its replacement, a suspension of the collector. Both are
// renewed in the background. They expire a minute after this object, or 30 minutes with a
// checkpoint.
class FsckLease {
 public:
  explicit FsckLease(FsckContext& context);

  // Returns the state that names the pinned index, or nullopt if `gc/state` cannot be written.
  Task<Result<std::optional<pb::CollectorState>>> Acquire(bool suspends);

  // Takes the pin of the newest run with the same `rebuild_index` and a checkpoint, and returns
  // that checkpoint. Returns nullopt if there is none that can be continued.
  Task<Result<std::optional<pb::FsckCheckpoint>>> TakeOver();

  // Returns false if objects that the check needed may have been collected during it, or if another
  // run has taken the pin.
  Task<Result<bool>> Renew();

  // Stores `checkpoint` in place of the previous one.
  Task<Status> SaveCheckpoint(const pb::FsckCheckpoint& checkpoint);

  // Returns true if no other run can be using the temporary runs.
  Task<bool> DiscardCheckpoint();

  // See IndexPin::SubmitCorrection.
  Task<Result<bool>> SubmitCorrection(pb::CollectorObject correction, pb::CollectorState pinned);

  Task<> Release();

  bool has_checkpoint() const { return checkpoint_.has_value(); }

 private:
  Duration GetDuration() const;
  Task<Result<bool>> ReplaceCheckpoint(std::optional<pb::CollectorObject> name);
  Task<Status> SetSuspended(bool is_suspended);
  Task<> RenewForEver();

  FsckContext& context_;
  IndexPin pin_{context_.pool, context_.options.rebuild_index};
  std::optional<pb::CollectorObject> checkpoint_;
  bool is_suspended_ = false;
  Semaphore lock_{1};
  TaskScope renewal_{context_.pool.runtime};
};

}  // namespace deed
