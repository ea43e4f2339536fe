// The first step of a sealer: it takes away all evidence by which the writer of a log could confirm
// another segment or read (S7, S131, S202, S213).
#pragma once

#include <optional>

#include "attempt/pool_access.h"
#include "format/control.pb.h"
#include "runtime/condition.h"
#include "runtime/task_scope.h"

namespace deed {

// Fences the head, creates the fence object, and revokes the token of the commit witness or fences
// the zonal mirrors, all in parallel. Destroying it cancels the steps that are still running.
class LogFence {
 public:
  // Starts the creation of the fence object.
  LogFence(PoolAccess& pool, LogId log, TimePoint deadline);

  // For a writer that is known to have stopped, such as the sealer itself. Precedes WriteHead.
  void SkipRevocation() { skips_revocation_ = true; }

  // Moves the head to FENCED if it is open, and returns it. The other methods follow its success.
  Task<Result<pb::Head>> WriteHead();

  // Only a walk that starts after the revocation finds every segment that the writer can
  // acknowledge. If the witness does not answer, a delay replaces the revocation.
  bool IsRevoked() const { return !revocation_ || revocation_->IsReady(); }
  Task<> WaitForRevocation();

  // Lets a walk start once the head is fenced. If the fence object is created only later, the guard
  // verifies with a further read that no delayed write has reopened the head before that.
  Task<Status> WaitForFenceObject();

 private:
  void StartRevocation(const pb::Head& head);
  void StartMirrorFence(const pb::Head& head);
  Task<> RevokeToken(std::string address, Future<bool> revocation);
  Task<> OutlastWitness(Future<bool> revocation);

  PoolAccess& pool_;
  const LogId log_;
  const TimePoint deadline_;
  bool skips_revocation_ = false;
  Future<Status> creation_;
  uint64_t revoked_token_ = 0;
  std::optional<Future<bool>> revocation_;  // Of `revoked_token_`; unset without a witness.
  std::optional<Future<Status>> mirror_fence_;
  TaskScope tasks_{pool_.runtime};
};

// Completes all steps of a LogFence, and returns the head.
Task<Result<pb::Head>> FenceHead(PoolAccess& pool, LogId log, TimePoint deadline);

}  // namespace deed
