#include "zonal/mirror.h"

#include <utility>

#include "attempt/reader.h"
#include "format/keys.h"
#include "zonal/slot_copies.h"

namespace deed {

Mirror::Mirror(ZonalBucket& bucket, LogId log, const pb::Head& proposed)
    : bucket_(bucket), log_(log), proposed_(proposed) {
  jobs_.Join(Job::kCreation, [this] { return Create(); });
}

Task<Status> Mirror::WaitForCreation() {
  if (is_created_ || !bucket_.loss().ok()) {
    co_return bucket_.loss();
  }
  const Future<Status> creation = jobs_.Join(Job::kCreation, [this] { return Create(); });
  co_await creation.Wait();
  co_return creation.Get();
}

// S211. The first check keeps `has_writer` out of a bucket that has returned empty. The second
// covers a bucket that does so before the overwrite, and then gets a delayed copy of the create.
Task<Status> Mirror::Create() {
  DEED_CO_ASSIGN_OR_RETURN(last_revision_, co_await CreateRegister(bucket_.pool(), GetHeadKey(log_),
                                                                   pb::Head(), kNoDeadline));
  DEED_CO_RETURN_IF_ERROR(co_await bucket_.CheckIdentity(kNoDeadline));
  DEED_CO_RETURN_IF_ERROR(
      (co_await Overwrite([](const pb::Head& mirror) { return !mirror.has_writer(); })).status());
  DEED_CO_RETURN_IF_ERROR(co_await bucket_.CheckIdentity(kNoDeadline));
  is_created_ = true;
  co_return Status();
}

Task<Result<bool>> Mirror::Check() {
  DEED_CHECK(is_created_);
  TaskScope scope(runtime_);
  const std::optional<AttemptId> verified_attempt_id = verified_attempt_id_;
  std::optional<Future<Result<bool>>> fence_read;
  if (!verified_attempt_id) {
    fence_read = SpawnFuture(scope, IsFenceAbsent());
  }
  const Result<Revision<pb::Head>> mirror = co_await ReadRegister<pb::Head>(
      bucket_.pool(), GetHeadKey(log_), {kNoDeadline, Priority::kLog});
  if (!mirror.ok()) {
    co_return co_await ExplainError(mirror.status());
  }
  DEED_CO_ASSIGN_OR_RETURN(const bool is_open, co_await Classify(mirror->value));
  const AttemptId& attempt_id = mirror->stored.attempt_id;
  if (!is_open || attempt_id == verified_attempt_id || attempt_id == verified_attempt_id_) {
    co_return is_open;
  }
  co_return co_await (fence_read ? fence_read->Take() : IsFenceAbsent());
}

Task<Result<bool>> Mirror::Raise() {
  DEED_CO_RETURN_IF_ERROR(co_await WaitForCreation());
  const auto is_behind = [this](const pb::Head& mirror) {
    return mirror.has_writer() && (mirror.checkpoint_number() < proposed_.checkpoint_number() ||
                                   mirror.min_epoch() < proposed_.min_epoch() ||
                                   mirror.durable_position() < proposed_.durable_position());
  };
  const Result<pb::Head> mirror = co_await Overwrite(is_behind);
  if (!mirror.ok()) {
    co_return co_await ExplainError(mirror.status());
  }
  co_return co_await Classify(*mirror);
}

Future<Status> Mirror::StartPositionUpdate() {
  return jobs_.Join(Job::kPositionUpdate, [this] { return UpdatePosition(); });
}

Task<Status> Mirror::UpdatePosition() {
  const uint64_t position = proposed_.durable_position();
  DEED_CO_ASSIGN_OR_RETURN(const bool is_open, co_await Raise());
  if (is_open) {
    position_ = position;
  } else {
    has_veto_ = true;
  }
  co_return Status();
}

// Stores `proposed_` if the mirror is own and open, and `is_needed` accepts it. Returns the mirror,
// which is fenced if the write has replaced a fenced one.
Task<Result<pb::Head>> Mirror::Overwrite(std::function<bool(const pb::Head&)> is_needed) {
  const auto edit = [&](pb::Head& mirror) {
    if (!IsOwnAndOpen(mirror) || !is_needed(mirror)) {
      return false;
    }
    verified_attempt_id_.reset();  // Check reads the fence beside the mirror, instead of after it.
    mirror = proposed_;
    mirror.set_has_writer(true);
    return true;
  };
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> mirror,
                           co_await UpdateRegister<pb::Head>(bucket_.pool(), GetHeadKey(log_), edit,
                                                             kNoDeadline, last_revision_));
  if (mirror.stored.contents.revision() >= last_revision_.stored.contents.revision()) {
    last_revision_ = mirror;
  }
  if (mirror.is_own_write) {
    DEED_CO_ASSIGN_OR_RETURN(const bool is_fence_absent, co_await IsFenceAbsent());
    if (!is_fence_absent) {
      mirror.value.set_state(pb::Head::FENCED);
    } else if (mirror.is_only_copy &&
               mirror.stored.attempt_id == last_revision_.stored.attempt_id) {
      verified_attempt_id_ = mirror.stored.attempt_id;
    }
  }
  co_return std::move(mirror.value);
}

// S212. Only the existence of the object matters.
Task<Result<bool>> Mirror::IsFenceAbsent() {
  const Result<GetReply> fence = co_await ReadVerified(
      bucket_.pool(), CreateTrailerRequest(GetFenceKey(log_)),
      [](const GetReply&) { return Status(); }, {kNoDeadline, Priority::kLog});
  DEED_CO_RETURN_IF_ERROR(fence.code() == StatusCode::kMissingObject ? Status() : fence.status());
  co_return !fence.ok();
}

// Returns the loss of the bucket if that has caused `error`. Later requests then fail at once.
Task<Status> Mirror::ExplainError(Status error) {
  if (!IsTransient(error.code())) {
    DEED_CO_RETURN_IF_ERROR(co_await bucket_.CheckIdentity(kNoDeadline));
  }
  co_return error;
}

Task<Result<bool>> Mirror::Classify(const pb::Head& mirror) {
  if (IsOwnAndOpen(mirror) && !mirror.has_writer()) {
    co_return co_await ExplainError(MakeError(StatusCode::kCorrupt,
                                              "{} has its first revision again in {}",
                                              GetHeadKey(log_), bucket_.name()));
  }
  co_return IsOwnAndOpen(mirror);
}

bool Mirror::IsOwnAndOpen(const pb::Head& mirror) const {
  return mirror.state() == pb::Head::OPEN &&
         mirror.checkpoint_number() <= proposed_.checkpoint_number() &&
         mirror.min_epoch() <= proposed_.min_epoch() &&
         mirror.durable_position() <= proposed_.durable_position();
}

// S212: a write that replaces the fenced mirror follows the fence object, so its writer finds that.
Task<Status> FenceMirror(ZonalBucket& bucket, LogId log, TimePoint deadline) {
  PoolAccess& pool = bucket.pool();
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> mirror,
                           co_await FindRegister<pb::Head>(pool, GetHeadKey(log), deadline));
  if (mirror.value.state() != pb::Head::OPEN) {
    co_return Status();
  }
  const Status status =
      co_await EnsureObject(pool, GetFenceKey(log), {ObjectKind::kSeal}, deadline);
  DEED_CO_RETURN_IF_ERROR(status.code() == StatusCode::kCorrupt ? pool.guard->status() : status);
  const auto fence = [](pb::Head& value) {
    const bool is_open = value.state() == pb::Head::OPEN;
    value.set_state(pb::Head::FENCED);
    return is_open;
  };
  co_return (
      co_await UpdateRegister<pb::Head>(pool, GetHeadKey(log), fence, deadline, std::move(mirror)))
      .status();
}

}  // namespace deed
