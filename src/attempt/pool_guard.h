#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "deed/status.h"
#include "format/ids.h"
#include "runtime/runtime.h"
#include "runtime/task.h"

namespace deed {

namespace pb {
class Register;
}  // namespace pb

// Notices that the pool of a process was deleted, replaced or restored, and from then on fails all
// of that process's store requests (S27).
class PoolGuard {
 public:
  // The newest revision of a register that the process has seen; revision 0 for none.
  struct Watermark {
    uint64_t revision = 0;
    AttemptId attempt_id;
  };

  // `is_upgraded` is false for a pool from before format version 3, which creates its registers
  // on demand.
  void SetPool(std::string pool_id, bool is_upgraded);

  // Permits writes to a pool that is not upgraded. Requires that no earlier release is running.
  void BeginUpgrade() { is_upgrading_ = true; }

  // Fails if the process is stopped. Until BeginUpgrade, also fails with kMisconfigured if an
  // earlier release may read `key`, since it cannot decode what this one writes (S72).
  Status CheckWritable(std::string_view key) const;

  // For a process that has not checked the store at its start. `check` then precedes each write
  // outside `probe/`, which fails with its error (S28).
  void SetStoreCheck(std::function<Task<Status>(TimePoint)> check) {
    store_check_ = std::move(check);
  }
  bool NeedsStoreCheck(std::string_view key) const {
    return store_check_ != nullptr && !key.starts_with("probe/") && CheckWritable(key).ok();
  }
  Task<Status> CheckStore(TimePoint deadline) const { return store_check_(deadline); }

  Watermark GetWatermark(const std::string& key) const;

  // Records that a request, sent when `key` had `watermark`, showed the revision `stored`. Stops
  // the process unless that revision belongs to this pool and descends from `watermark`.
  Status ObserveRevision(const std::string& key, const Watermark& watermark,
                         const pb::Register& stored, const AttemptId& attempt_id);

  // Logs `evidence` and returns the status. Only the first call has an effect.
  Status Stop(std::string_view evidence);

  // The same for a cause other than damage.
  Status StopWithError(Status error);

  // An error once the process is stopped.
  const Status& status() const { return status_; }
  bool is_stopped() const { return is_stopped_; }  // Thread-safe.
  const std::string& pool_id() const { return pool_id_; }
  bool is_upgraded() const { return is_upgraded_; }

 private:
  std::string pool_id_;
  bool is_upgraded_ = true;
  bool is_upgrading_ = false;
  std::map<std::string, Watermark> watermarks_;
  std::function<Task<Status>(TimePoint)> store_check_;
  Status status_;
  std::atomic<bool> is_stopped_ = false;
};

}  // namespace deed
