#include "log/log_fence.h"

#include <string>
#include <utility>

#include "attempt/register.h"
#include "format/keys.h"
#include "format/peer.pb.h"
#include "log/commit_witness.h"
#include "log/log_evidence.h"
#include "runtime/combinators.h"
#include "zonal/zonal_store.h"

namespace deed {
namespace {

// S131. Only the existence of the object matters, so a corrupt one serves too.
Task<Status> CreateFenceObject(PoolAccess& pool, LogId log, TimePoint deadline) {
  if (!pool.guard->PoolHasFeature(Feature::kFenceObject)) {
    co_return Status();
  }
  const Status status =
      co_await EnsureObject(pool, GetFenceKey(log), {ObjectKind::kSeal}, deadline);
  co_return status.code() == StatusCode::kCorrupt ? pool.guard->status() : status;
}

}  // namespace

LogFence::LogFence(PoolAccess& pool, LogId log, TimePoint deadline)
    : pool_(pool), log_(log), deadline_(deadline) {
  creation_ = SpawnFuture(tasks_, CreateFenceObject(pool, log, deadline));
}

// The revocation runs beside the write. It is repeated if the writer names another witness first.
Task<Result<pb::Head>> LogFence::WriteHead() {
  const auto fence = [this](pb::Head& head) {
    StartRevocation(head);
    StartMirrorFence(head);
    const bool is_open = head.state() == pb::Head::OPEN;
    head.set_state(pb::Head::FENCED);
    return is_open;
  };
  // A writer may have crashed between its registration and the creation of its head.
  DEED_CO_ASSIGN_OR_RETURN(Revision<pb::Head> head, co_await FindHead(pool_, log_, deadline_));
  DEED_CO_ASSIGN_OR_RETURN(
      head, co_await UpdateRegister<pb::Head>(pool_, GetHeadKey(log_), fence, deadline_, head));
  pool_.runtime.Count<"log.heads_fenced">(head.is_own_write ? 1 : 0);
  if (!IsRevoked()) {
    tasks_.Spawn(OutlastWitness(*revocation_));
  }
  if (mirror_fence_) {
    DEED_CO_RETURN_IF_ERROR(co_await mirror_fence_->Take());
  }
  co_return std::move(head.value);
}

// S213.
void LogFence::StartMirrorFence(const pb::Head& head) {
  ZonalStore* const zonal = GetZonalStore(pool_);
  if (!mirror_fence_ && zonal != nullptr && GetZonalSetNumber(log_) != 0 &&
      head.state() != pb::Head::RETIRED && !skips_revocation_ &&
      pool_.guard->PoolHasFeature(Feature::kMirrorCheck)) {
    mirror_fence_ = SpawnFuture(tasks_, zonal->FenceMirrors(log_, deadline_));
  }
}

void LogFence::StartRevocation(const pb::Head& head) {
  if (!head.has_witness() || head.state() == pb::Head::RETIRED || skips_revocation_) {
    revocation_.reset();
  } else if (!revocation_ || revoked_token_ != head.witness().token()) {
    revoked_token_ = head.witness().token();
    tasks_.Spawn(RevokeToken(head.witness().address(), revocation_.emplace()));
  }
}

Task<> LogFence::RevokeToken(std::string address, Future<bool> revocation) {
  WitnessTransport* const transport = pool_.guard->witness_transport();
  pb::WitnessCall call;
  call.set_kind(pb::WitnessCall::REVOKE);
  call.set_log_id(log_.value);
  if (transport != nullptr && !address.empty() &&
      (co_await transport->CallWitness(std::move(address), std::move(call), deadline_)).ok()) {
    revocation.Set(true);
  }
}

// The writer's last read of an open head without a fence object is then too old for S201.
Task<> LogFence::OutlastWitness(Future<bool> revocation) {
  co_await creation_.Wait();
  if (!co_await revocation.Wait(pool_.runtime.GetTime() + kMissedWitnessDelay)) {
    pool_.runtime.Count<"log.missed_witnesses">();
    revocation.Set(false);
  }
}

Task<> LogFence::WaitForRevocation() {
  if (revocation_) {
    co_await revocation_->Wait();
  }
}

Task<Status> LogFence::WaitForFenceObject() {
  const bool is_late = !creation_.IsReady();
  co_await creation_.Wait();
  DEED_CO_RETURN_IF_ERROR(creation_.Get());
  co_return is_late ? (co_await FindHead(pool_, log_, deadline_)).status() : Status();
}

Task<Result<pb::Head>> FenceHead(PoolAccess& pool, LogId log, TimePoint deadline) {
  LogFence fence(pool, log, deadline);
  DEED_CO_ASSIGN_OR_RETURN(pb::Head head, co_await fence.WriteHead());
  DEED_CO_RETURN_IF_ERROR(co_await fence.WaitForFenceObject());
  co_await fence.WaitForRevocation();
  co_return head;
}

}  // namespace deed
