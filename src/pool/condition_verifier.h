#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "attempt/pool_access.h"
#include "pool/false_writes.h"
#include "pool/store_safety.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

// Checks that the store still enforces conditions, in one round trip, so that the check can run
// beside the writes of a takeover (S99). Concurrent callers share it.
class ConditionVerifier {
 public:
  // The keys belong to the log that `get_own_log` returns; see ProbeObjects.
  explicit ConditionVerifier(
      PoolAccess& pool, StoreMonitorTuning tuning = {},
      std::function<std::optional<LogId>()> get_own_log = [] { return std::nullopt; })
      : pool_(pool), tuning_(tuning), get_own_log_(std::move(get_own_log)) {}

  // Starts to create the key of the next checks, unless it exists.
  void PrepareKey();

  // Returns once the store has refused both kinds of false condition, in writes that were sent
  // after this call. Stops the process if ConfirmStoreDefect finds that it accepts them.
  Task<Status> VerifyConditions(TimePoint deadline);

  // Starts a check beside the detection of a failed leader. The result waits for that check, or for
  // a new one if the detection has taken over a second.
  std::function<Task<Status>(TimePoint)> StartSealCheck();

  // Starts to delete the key once no check uses it, instead of at the end of its lifetime.
  void DiscardKey();
  // Also waits for the deletion.
  Task<> DeleteKey(TimePoint deadline);

  // Returns true if `name` is the key of the next checks.
  bool OwnsKey(const std::string& name) const {
    return key_ != nullptr && key_->registers.objects.HasKey(name) && !key_->is_discarded.IsReady();
  }

 private:
  // The keys that consecutive checks share. Without faults, there is one.
  struct ProbeKey {
    ProbeKey(PoolAccess& pool, std::optional<LogId> owner) : registers{ProbeObjects(pool, owner)} {}

    ProbeRegisters registers;
    Future<Status> creation;
    Future<bool> is_discarded;  // No further check starts to use it.
    size_t user_count = 0;
    Condition released;
  };

  Future<Status> JoinNextCheck();
  Task<> KeepKey(std::shared_ptr<ProbeKey> key);
  Task<Status> RunCheck(TimePoint start_time);
  Task<Status> CheckCurrentKey();

  PoolAccess& pool_;
  const StoreMonitorTuning tuning_;
  const std::function<std::optional<LogId>()> get_own_log_;
  Runtime& runtime_ = pool_.runtime;
  std::shared_ptr<ProbeKey> key_;
  // Checks overlap, so that no caller waits for an earlier one.
  std::optional<Future<Status>> next_result_;  // Of the check that has not started.
  TimePoint last_start_time_ = TimePoint::min();
  size_t running_check_count_ = 0;
  Condition check_ended_;
  TaskScope keys_{runtime_};  // Each Task ends with the deletion of one key.
  TaskScope checks_{runtime_};
};

}  // namespace deed
