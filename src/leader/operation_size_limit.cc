#include "leader/operation_size_limit.h"

#include <algorithm>
#include <string>
#include <utility>
#include <variant>

#include "attempt/resolver.h"
#include "base/errors.h"
#include "format/zonal_keys.h"
#include "pool/probe_objects.h"
#include "store/store_error.h"
#include "zonal/fan_out.h"
#include "zonal/zonal_store.h"

namespace deed {
namespace {

constexpr Duration kFailedSizeProbeInterval = 1s;
constexpr Duration kSizeProbeTimeout = 30s;

bool IsBodyRejection(const Status& status) {
  return GetStoreErrorKind(status) == StoreErrorKind::kBodyTooLarge;
}

Cord CreateProbePayload(size_t size_bytes) {
  const Cord block(std::string(size_t{64} << 10, '\0'));
  Cord payload;
  while (payload.size() < size_bytes) {
    payload.Append(block);
  }
  return payload.Subcord(0, size_bytes);
}

// Writes `payload` to a temporary key, and deletes it.
Task<Status> WriteSizeProbe(PoolAccess& pool, Cord payload) {
  ProbeObjects objects(pool);
  ObjectBody body{.kind = ObjectKind::kProbe, .payload = std::move(payload)};
  const AttemptOutcome outcome =
      co_await CreateObject(pool, objects.CreateKey(), std::move(body),
                            pool.runtime.GetTime() + kSizeProbeTimeout, TrafficClass::kBulk);
  const auto* unresolved = std::get_if<Unresolved>(&outcome);
  const Status status = unresolved == nullptr ? Status() : unresolved->cause;
  if (!IsBodyRejection(status)) {
    std::ignore = co_await objects.DeleteAll();
  }
  co_return status;
}

Task<Result<bool>> CheckBucketAccepts(PoolAccess& pool, Cord payload) {
  DEED_CO_RETURN_IF_ERROR(co_await WriteSizeProbe(pool, std::move(payload)));
  co_return true;
}

}  // namespace

Task<Result<bool>> OperationSizeLimit::TryRaise(size_t size_bytes, TimePoint deadline) {
  const TimePoint start_time = runtime_.GetTime();
  while (size_bytes > max_bytes_) {
    if (rejected_probe_ && rejected_probe_->start_time >= start_time &&
        rejected_probe_->size_bytes <= size_bytes) {
      co_return false;
    }
    const Future<Status> probe = probes_.Join(0, [&] { return RunProbe(size_bytes); });
    if (!co_await probe.Wait(deadline)) {
      co_return MakeError(StatusCode::kUnavailable,
                          "timeout while testing the store's limit on the size of a body");
    }
    DEED_CO_RETURN_IF_ERROR(probe.Get());
  }
  co_return true;
}

// Returns OK also if the store rejects the size.
Task<Status> OperationSizeLimit::RunProbe(size_t size_bytes) {
  if (runtime_.GetTime() < next_probe_time_) {
    co_await SleepUntil(next_probe_time_);
  }
  const TimePoint start_time = runtime_.GetTime();
  runtime_.Count<"node.body_size_probes">();
  // A segment also holds earlier records and copies; see LogOptions::FitBelow.
  const Cord payload = CreateProbePayload(size_bytes + (3 * initial_max_bytes_));
  // The checkpoints of a zonal log are in the standard bucket too.
  Status status = co_await WriteSizeProbe(pool_, payload);
  if (status.ok()) {
    status = co_await ProbeZonalBuckets(payload);
  }
  if (status.ok()) {
    max_bytes_ = std::max(max_bytes_, size_bytes);
    co_return Status();
  }
  next_probe_time_ = start_time + kFailedSizeProbeInterval;
  if (IsBodyRejection(status)) {
    rejected_probe_ = {size_bytes, start_time};
    co_return Status();
  }
  co_return status;
}

// Returns OK for a standard log, and once a quorum of the log's buckets has accepted `payload`.
Task<Status> OperationSizeLimit::ProbeZonalBuckets(Cord payload) {
  const uint32_t set_number = GetZonalSetNumber(log_);
  ZonalStore* const store = GetZonalStore(pool_);
  if (set_number == 0 || store == nullptr) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, store->GetSet(set_number));
  FanOut<bool> writes(*set);
  writes.StartAll(
      [&](size_t index) { return CheckBucketAccepts(set->buckets.at(index)->pool(), payload); });
  co_await writes.changed().WaitUntil([&] {
    return writes.CountValues() >= kZonalQuorum ||
           writes.CountErrors() > kZonalBucketCount - kZonalQuorum;
  });
  if (writes.CountValues() >= kZonalQuorum) {
    co_return Status();
  }
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    if (const auto& result = writes.GetResult(index); result && IsBodyRejection(result->status())) {
      co_return result->status();
    }
  }
  co_return writes.MakeQuorumError("the probe of the body size");
}

}  // namespace deed
