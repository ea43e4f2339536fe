// The mirror of a log's head in one zonal bucket (S52, S210-S212).
//
// A read of the mirror tells its writer three things about one bucket, so the writer reads neither
// the head nor the bucket's identity after a write:
//
// - No sealer or repair has fenced the log there, and no other run of the process has raised the
//   mirror for a checkpoint. One of these precedes each deletion of a slot.
// - The bucket has kept its objects. Only the first overwrite sets `has_writer`, so a delayed
//   create cannot bring back a mirror that counts.
// - No delayed write has reopened the mirror in a bucket that ignores conditions. That takes a read
//   of the fence object too, except for a revision that was verified after its write.
//
// Each log has its own keys for this. The identity, which all nodes share, is read twice per log.
#pragma once

#include <cstdint>
#include <optional>

#include "attempt/register.h"
#include "runtime/single_flight.h"
#include "zonal/zonal_bucket.h"

namespace deed {

// The writer's side. No method has a deadline.
class Mirror {
 public:
  // Starts the creation. `proposed` has the greatest values that the writer may store, and must
  // outlive this object.
  Mirror(ZonalBucket& bucket, LogId log, const pb::Head& proposed);

  // Repeats a creation that has failed. Fails at once for a bucket that has lost its objects.
  Task<Status> WaitForCreation();

  // Each returns false if the log has ended, and fails if the bucket does not count.
  Task<Result<bool>> Check();
  Task<Result<bool>> Raise();  // Stores `proposed`.

  // Starts to store the proposed durable position, unless that is in progress.
  Future<Status> StartPositionUpdate();
  // The mirror states this durable position or a later one.
  uint64_t position() const { return position_; }
  // An update of the position has found the log ended.
  bool has_veto() const { return has_veto_; }

 private:
  Task<Status> Create();
  Task<Status> UpdatePosition();
  Task<Result<pb::Head>> Overwrite(std::function<bool(const pb::Head&)> is_needed);
  Task<Result<bool>> IsFenceAbsent();
  Task<Status> ExplainError(Status error);
  Task<Result<bool>> Classify(const pb::Head& mirror);
  bool IsOwnAndOpen(const pb::Head& mirror) const;

  ZonalBucket& bucket_;
  Runtime& runtime_ = bucket_.pool().runtime;
  const LogId log_;
  const pb::Head& proposed_;
  bool is_created_ = false;
  Revision<pb::Head> last_revision_;  // Saves the read before an overwrite.
  // The write of a revision that has replaced no fenced one, and of which this process has no copy
  // in transit. While the mirror has that revision, it has never been fenced.
  std::optional<AttemptId> verified_attempt_id_;
  uint64_t position_ = 0;
  bool has_veto_ = false;
  enum class Job { kCreation, kPositionUpdate };
  SingleFlight<Job> jobs_{runtime_};
};

// Creates the fence object of `log` in `bucket`, and then fences or creates its mirror. The writer
// then finds the log ended after every later write to a slot.
Task<Status> FenceMirror(ZonalBucket& bucket, LogId log, TimePoint deadline);

}  // namespace deed
