#include "zonal/zonal_bucket.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "attempt/reader.h"
#include "base/logging.h"
#include "format/envelope.h"
#include "format/zonal_keys.h"

namespace deed {
namespace {

// Five times the p99 latency of a write to S3 Express One Zone.
constexpr Duration kMinLag = 100ms;

struct LostIdentity {};

}  // namespace

bool IsBucketLoss(const Status& error) {
  const auto* store_error = error.GetDetail<StoreError>();
  return error.GetDetail<LostIdentity>() != nullptr ||
         (store_error != nullptr && store_error->code == "NoSuchBucket");
}

ZonalBucket::Straggler::Straggler(ZonalBucket& bucket) : bucket_(bucket) {
  ++bucket.straggler_count_;
  bucket.silence_start_time_ = bucket.silence_start_time_.value_or(bucket.pool_.runtime.GetTime());
}

ZonalBucket::ZonalBucket(Runtime& runtime, std::string name, std::unique_ptr<ObjectStore> store)
    : name_(std::move(name)), store_(std::move(store)), pool_{runtime, *store_}, tasks_(runtime) {
  pool_.control_writes.latency = LatencyTracker(10ms);
  pool_.control_reads.latency = LatencyTracker(5ms);
  pool_.bulk_reads.latency = LatencyTracker(10ms);
}

Task<Status> ZonalBucket::CheckIdentity(TimePoint deadline) {
  const uint64_t first_later_number = sent_check_number_ + 1;
  const auto is_passed = [&] { return passed_check_number_ >= first_later_number; };
  co_await check_ended_.WaitUntil([&] { return running_check_count_ == 0 || is_passed(); },
                                  deadline);
  if (!loss_.ok() || is_passed()) {
    co_return loss_;
  }
  const uint64_t number = ++sent_check_number_;
  ++running_check_count_;
  const absl::Cleanup end_check = [this] {
    --running_check_count_;
    check_ended_.NotifyAll();
  };
  DEED_CO_RETURN_IF_ERROR(co_await ReadIdentity(deadline));
  passed_check_number_ = std::max(passed_check_number_, number);
  co_return Status();
}

Task<Status> ZonalBucket::ReadIdentity(TimePoint deadline) {
  GetRequest request{.key = kZonalIdentityKey, .range = ByteRange{.length = 1}};
  const Result<GetReply> reply = co_await ReadVerified(
      pool_, std::move(request), [](const GetReply&) { return Status(); }, deadline);
  // A delayed create can bring back only the placeholder, which consists of a trailer.
  const bool is_lost =
      reply.ok() ? reply->object_size <= kTrailerBytes : reply.code() == StatusCode::kMissingObject;
  if (is_lost && loss_.ok()) {
    pool_.runtime.Count<"zonal.lost_buckets">();
    loss_ = MakeError(StatusCode::kCorrupt, "the zonal bucket {} has lost its objects", name_)
                .WithDetail(LostIdentity());
    GetLogger().error("{}; run `deed zonal enable` to use three buckets again", loss_.message());
  }
  co_return loss_.ok() ? reply.status() : loss_;
}

bool ZonalBucket::IsLagging() const {
  return !loss_.ok() || (straggler_count_ > 0 && silence_start_time_ &&
                         pool_.runtime.GetTime() > *silence_start_time_ + kMinLag);
}

}  // namespace deed
