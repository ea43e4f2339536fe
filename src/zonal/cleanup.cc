#include "zonal/cleanup.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "attempt/deleter.h"
#include "attempt/listing.h"
#include "attempt/replacement.h"
#include "attempt/store_controller.h"
#include "zonal/slot_copies.h"

namespace deed {
namespace {

constexpr Duration kCleanupBucketTimeout = 5s;
// After two buckets have finished, the third gets this time, and twice the time that they took.
constexpr Duration kMinStragglerWait = 100ms;
constexpr size_t kMaxCleanupsInFlight = 8;

Task<Status> ReplaceWithSeal(ZonalBucket& bucket, const std::string& key, TimePoint deadline) {
  while (true) {
    const Result<SlotCopy> copy =
        co_await ReadSlotCopy(bucket.cleanup_pool(), CreateTrailerRequest(key), deadline);
    if (copy.ok() && copy->object && !copy->IsSegment()) {
      co_return Status();
    }
    DEED_CO_RETURN_IF_ERROR(copy.code() == StatusCode::kCorrupt ? Status() : copy.status());
    bucket.pool().runtime.Count<"zonal.erased_losers">(copy.ok() && copy->object ? 1 : 0);
    DEED_CO_RETURN_IF_ERROR(
        co_await RestoreObject(bucket.cleanup_pool(), key, {ObjectKind::kSeal}, deadline));
  }
}

Task<Status> ApplyChanges(ZonalBucket& bucket, const pb::ZonalCleanup& cleanup,
                          TimePoint deadline) {
  for (const std::string& key : cleanup.sealed_keys()) {
    DEED_CO_RETURN_IF_ERROR(co_await ReplaceWithSeal(bucket, key, deadline));
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const std::vector<DeleteFailure> failures,
      co_await DeleteKeys(bucket.cleanup_pool(),
                          {cleanup.deleted_keys().begin(), cleanup.deleted_keys().end()},
                          deadline));
  co_return failures.empty() ? Status() : failures.front().error;
}

Task<Result<bool>> ApplyCleanup(ZonalStore& store, ZonalBucket& bucket, pb::ZonalCleanup cleanup,
                                TimePoint deadline) {
  if (!store.IsForgotten(bucket)) {
    const Status status = co_await ApplyChanges(
        bucket, cleanup,
        std::min(deadline, bucket.pool().runtime.GetTime() + kCleanupBucketTimeout));
    const auto* error = status.GetDetail<StoreError>();
    DEED_CO_RETURN_IF_ERROR(error != nullptr && error->code == "NoSuchBucket" ? Status() : status);
  }
  co_return true;
}

Task<Status> ApplyPendingCleanup(ZonalStore& store, ZonalBucket& bucket, std::string key,
                                 TimePoint deadline) {
  PoolAccess& standard = store.standard();
  Result<pb::ZonalCleanup> cleanup =
      co_await ReadMessage<pb::ZonalCleanup>(standard, key, ObjectKind::kZonalCleanup, deadline);
  if (!IsDamage(cleanup.code())) {  // The sweep finds the keys of a damaged one.
    DEED_CO_RETURN_IF_ERROR(cleanup.status());
    Status status = (co_await ApplyCleanup(store, bucket, *cleanup, deadline)).status();
    // The timeout of a bucket detects one that is down. At a limited rate, a large cleanup may
    // always need longer.
    if (IsTransient(status.code()) && bucket.cleanup_pool().controller->deletes().IsLimited()) {
      status = co_await ApplyChanges(bucket, *cleanup, deadline);
    }
    DEED_CO_RETURN_IF_ERROR(status);
    standard.runtime.Count<"zonal.repeated_cleanups">();
  }
  DEED_CO_ASSIGN_OR_RETURN(const std::vector<DeleteFailure> failures,
                           co_await DeleteKeys(standard, {key}, deadline));
  co_return failures.empty() ? Status() : failures.front().error;
}

// Stops at the first error, so a bucket that is down costs one page.
Task<Status> DrainDirectory(ZonalStore& store, ZonalBucket& bucket, std::string directory,
                            TimePoint deadline) {
  ListRequest request{.prefix = std::move(directory)};
  do {
    DEED_CO_ASSIGN_OR_RETURN(ListReply page,
                             co_await ListPage(store.standard(), request, deadline));
    DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
        bucket.pool().runtime, page.objects.size(), kMaxCleanupsInFlight, [&](size_t index) {
          return ApplyPendingCleanup(store, bucket, page.objects[index].key, deadline);
        }));
    request.continuation_token = std::move(page.continuation_token);
  } while (!request.continuation_token.empty());
  co_return Status();
}

}  // namespace

std::string GetCleanupDirectory(uint32_t set_number, size_t bucket_index) {
  return fmt::format("{}{}-{}/", kZonalCleanupDirectory, set_number, bucket_index);
}

Task<Status> RunCleanup(ZonalStore& store, BucketSet& set, pb::ZonalCleanup cleanup,
                        TimePoint deadline) {
  PoolAccess& standard = store.standard();
  Runtime& runtime = standard.runtime;
  const TimePoint start_time = runtime.GetTime();
  FanOut<bool> results(set);
  results.StartAll(
      [&](size_t index) { return ApplyCleanup(store, *set.buckets.at(index), cleanup, deadline); });
  co_await results.changed().WaitUntil(
      [&] { return results.CountValues() >= kZonalQuorum || results.IsFinished(); });
  const TimePoint now = runtime.GetTime();
  co_await results.changed().WaitUntil([&] { return results.IsFinished(); },
                                       now + kMinStragglerWait + 2 * (now - start_time));
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    if (results.FindValue(index) == nullptr) {
      runtime.Count<"zonal.deferred_cleanups">();
      const std::string key = GetCleanupDirectory(set.description.number(), index) +
                              EncodeHex(ViewBytes(standard.CreateAttemptId().bytes));
      DEED_CO_RETURN_IF_ERROR(co_await EnsureObject(
          standard, key, {ObjectKind::kZonalCleanup, cleanup.SerializeAsString()}, deadline));
    }
  }
  co_return Status();
}

Task<Status> EraseLosingSegments(PoolAccess& pool, ObjectId slot, TimePoint deadline) {
  ZonalStore* const store = GetZonalStore(pool);
  if (store == nullptr) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, co_await store->FindSet(slot.GetLog(), deadline));
  if (set == nullptr) {
    co_return Status();
  }
  // Only the standard bucket decides for a seal.
  const Result<SlotCopy> stored =
      co_await ReadSlotCopy(store->standard(), CreateTrailerRequest(slot.ToKey()), deadline);
  if (!stored.ok() || !stored->object || stored->IsSegment()) {
    co_return stored.status();
  }
  pb::ZonalCleanup cleanup;
  cleanup.add_sealed_keys(slot.ToKey());
  co_return co_await RunCleanup(*store, *set, std::move(cleanup), deadline);
}

Task<Status> ApplyPendingCleanups(PoolAccess& pool, TimePoint deadline) {
  ZonalStore* const store = GetZonalStore(pool);
  DEED_CO_RETURN_IF_ERROR(store == nullptr ? Status() : co_await store->RefreshConfig(deadline));
  if (store == nullptr || store->config().sets().empty()) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(
      const ListReply page,
      co_await ListPage(store->standard(), {.prefix = kZonalCleanupDirectory}, deadline));
  if (page.objects.empty() && page.continuation_token.empty()) {
    co_return Status();
  }
  Status error;
  for (int number = 1; number <= store->config().sets_size(); ++number) {
    DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, store->GetSet(number));
    for (size_t index = 0; index < kZonalBucketCount; ++index) {
      ZonalBucket& bucket = *set->buckets.at(index);
      const Status status =
          co_await DrainDirectory(*store, bucket, GetCleanupDirectory(number, index), deadline);
      if (!status.ok()) {
        error = MakeError(StatusCode::kUnavailable,
                          "the zonal bucket {} still holds collected segments: {}; if it is lost, "
                          "run `deed zonal forget`",
                          bucket.name(), status.message());
      }
    }
  }
  co_return error;
}

}  // namespace deed
