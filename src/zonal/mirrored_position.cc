#include "zonal/mirrored_position.h"

#include <algorithm>

#include "attempt/register.h"
#include "attempt/replacement.h"
#include "format/keys.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// A bucket that is down delays each log by this time.
constexpr Duration kThirdMirrorTimeout = 1s;

}  // namespace

Task<Result<uint64_t>> ReadPositionInMirror(ZonalBucket& bucket, LogId log, TimePoint deadline) {
  const Result<Revision<pb::Head>> mirror =
      co_await FindRegister<pb::Head>(bucket.pool(), GetHeadKey(log), deadline);
  DEED_CO_RETURN_IF_ERROR(IsDamage(mirror.code()) ? bucket.pool().guard->status()
                                                  : mirror.status());
  co_return mirror.ok() ? mirror->value.durable_position() : 0;
}

Task<Result<uint64_t>> ReadPositionInAllMirrors(ZonalStore& store, LogId log, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(uint64_t position, co_await store.ReadMirroredPosition(log, deadline));
  if (store.IsAbandoned(GetZonalSetNumber(log))) {
    co_return position;
  }
  DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, co_await store.FindSet(log, deadline));
  Runtime& runtime = store.standard().runtime;
  deadline = std::min(deadline, runtime.GetTime() + kThirdMirrorTimeout);
  const auto read = [&](size_t index) -> Task<Status> {
    const Result<uint64_t> mirrored =
        co_await ReadPositionInMirror(*set->buckets.at(index), log, deadline);
    position = std::max(position, mirrored.ok() ? *mirrored : 0);
    co_return Status();
  };
  const size_t bucket_count = set == nullptr ? 0 : kZonalBucketCount;
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(runtime, bucket_count, kZonalBucketCount, read));
  co_return position;
}

}  // namespace deed
