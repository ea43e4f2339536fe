#include "fsck/fsck_lease.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "attempt/deleter.h"
#include "fsck/fsck_counts.h"
#include "gc/control.h"

namespace deed {
namespace {

constexpr Duration kLeaseDuration = 60s;
constexpr Duration kResumableLeaseDuration = 30min;
constexpr Duration kRenewalInterval = 10s;
constexpr size_t kExpectedCheckpointBytes = size_t{4} << 20;

bool IsValidCheckpoint(const pb::FsckCheckpoint& checkpoint) {
  return pb::FsckCheckpoint::Mode_IsValid(checkpoint.mode()) &&
         pb::FsckCheckpoint::Phase_IsValid(checkpoint.phase()) &&
         std::ranges::all_of(checkpoint.spills(), [](const pb::FsckCheckpoint::Spill& spill) {
           return spill.group() <= kListedGroup && IsWellFormed(spill.tier());
         });
}

}  // namespace

Status IgnoreUnwritableState(const Status& status) {
  return status.code() == StatusCode::kPermissionDenied || status.code() == StatusCode::kCorrupt ||
                 status.code() == StatusCode::kMisconfigured
             ? Status()
             : status;
}

FsckLease::FsckLease(FsckContext& context) : context_(context) { renewal_.Spawn(RenewForEver()); }

Task<Result<std::optional<pb::CollectorState>>> FsckLease::Acquire(bool suspends) {
  const auto permit = co_await lock_.Acquire(1);
  checkpoint_.reset();
  DEED_CO_RETURN_IF_ERROR(co_await SetSuspended(suspends));
  Result<pb::CollectorState> state = co_await pin_.Acquire(GetDuration(), context_.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(state.status()));
  co_return state.ok() ? std::optional(*std::move(state)) : std::nullopt;
}

Task<Result<std::optional<pb::FsckCheckpoint>>> FsckLease::TakeOver() {
  const auto permit = co_await lock_.Acquire(1);
  const Result<std::optional<pb::CollectorObject>> name =
      co_await pin_.TakeOver(kResumableLeaseDuration, context_.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(name.status()));
  checkpoint_ = name.ok() ? *name : std::nullopt;
  if (!checkpoint_) {
    co_return std::optional<pb::FsckCheckpoint>();
  }
  pb::FsckCheckpoint checkpoint;
  const Status status =
      co_await ReadCollectorMetadata(context_.pool, *checkpoint_, ObjectKind::kFsckCheckpoint,
                                     kExpectedCheckpointBytes, checkpoint, context_.GetDeadline());
  if (status.code() == StatusCode::kCorrupt || (status.ok() && !IsValidCheckpoint(checkpoint))) {
    co_return std::optional<pb::FsckCheckpoint>();
  }
  DEED_CO_RETURN_IF_ERROR(status);
  DEED_CO_RETURN_IF_ERROR(co_await SetSuspended(checkpoint.mode() == pb::FsckCheckpoint::REPLACE));
  co_return std::optional(std::move(checkpoint));
}

Task<Result<bool>> FsckLease::Renew() {
  const auto permit = co_await lock_.Acquire(1);
  DEED_CO_RETURN_IF_ERROR(co_await SetSuspended(is_suspended_));
  const Result<bool> is_held =
      co_await pin_.Renew(GetDuration(), checkpoint_, context_.GetDeadline());
  DEED_CO_RETURN_IF_ERROR(IgnoreUnwritableState(is_held.status()));
  co_return is_held.ok() && *is_held;
}

Task<Status> FsckLease::SaveCheckpoint(const pb::FsckCheckpoint& checkpoint) {
  std::string metadata = checkpoint.SerializeAsString();
  pb::CollectorObject name =
      CreateObjectName(context_.pool, checkpoint.state().committed_round() + 1, metadata);
  DEED_CO_RETURN_IF_ERROR(co_await WriteCollectorObject(
      context_.pool, name, {ObjectKind::kFsckCheckpoint, std::move(metadata)},
      context_.GetDeadline()));
  DEED_CO_RETURN_IF_ERROR((co_await ReplaceCheckpoint(std::move(name))).status());
  context_.pool.runtime.Count<"fsck.checkpoints">();
  co_return Status();
}

Task<bool> FsckLease::DiscardCheckpoint() {
  if (!checkpoint_) {
    co_return true;
  }
  const Result<bool> is_held = co_await ReplaceCheckpoint(std::nullopt);
  co_return is_held.ok() && *is_held;
}

Task<Result<bool>> FsckLease::SubmitCorrection(pb::CollectorObject correction,
                                               pb::CollectorState pinned) {
  const auto permit = co_await lock_.Acquire(1);
  co_return co_await pin_.SubmitCorrection(std::move(correction), std::move(pinned),
                                           context_.GetDeadline());
}

Task<> FsckLease::Release() {
  renewal_.CancelAll();
  std::ignore = co_await SetSuspended(false);
  std::ignore = co_await pin_.Renew(Duration::zero(), std::nullopt, context_.GetDeadline());
}

Duration FsckLease::GetDuration() const {
  return checkpoint_ ? kResumableLeaseDuration : kLeaseDuration;
}

// The sweep finds a previous checkpoint that this does not delete.
Task<Result<bool>> FsckLease::ReplaceCheckpoint(std::optional<pb::CollectorObject> name) {
  const std::optional<pb::CollectorObject> previous = std::exchange(checkpoint_, std::move(name));
  DEED_CO_ASSIGN_OR_RETURN(const bool is_held, co_await Renew());
  if (is_held && previous) {
    std::ignore =
        co_await DeleteKeys(context_.pool, {GetCollectorKey(*previous)}, context_.GetDeadline());
  }
  co_return is_held;
}

Task<Status> FsckLease::SetSuspended(bool is_suspended) {
  if (!std::exchange(is_suspended_, is_suspended) && !is_suspended) {
    co_return Status();
  }
  co_return IgnoreUnwritableState(co_await SuspendCollector(
      context_.pool, is_suspended ? GetDuration() : Duration::zero(), context_.GetDeadline()));
}

Task<> FsckLease::RenewForEver() {
  while (true) {
    co_await Sleep(context_.pool.runtime, kRenewalInterval);
    std::ignore = co_await Renew();  // A try that fails asks again.
  }
}

}  // namespace deed
