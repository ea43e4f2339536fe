#include "sim/cluster/two_copy_segments.h"

#include <string>
#include <tuple>
#include <utility>

#include "attempt/resolver.h"
#include "format/segment_kind.h"
#include "zonal/fan_out.h"

namespace deed::sim {
namespace {

Task<Result<bool>> WriteZonalCopy(ZonalBucket& bucket, Attempt attempt) {
  const AttemptOutcome outcome =
      co_await ResolveAttempt(bucket.pool(), std::move(attempt), kNoDeadline);
  if (!std::holds_alternative<Committed>(outcome)) {
    co_return Status(StatusCode::kUnavailable, "the copy is not proven");
  }
  co_return true;
}

Cord ChangeKindToSegment(const Cord& object) {
  const Trailer trailer = *DecodeTrailer(object);
  return EncodeObject({ObjectKind::kSegment, *DecodeMetadata(object, trailer),
                       object.Subcord(0, object.size() - trailer.metadata_size - kTrailerBytes),
                       trailer.format_version},
                      trailer.attempt_id);
}

}  // namespace

Task<bool> WriteTwoCopySegment(BucketSet& set, Attempt attempt) {
  FanOut<bool> copies(set);
  copies.StartAll([&](size_t index) {
    ZonalBucket& bucket = *set.buckets.at(index);
    return bucket.RunWithIdentityCheck(WriteZonalCopy(bucket, attempt), kNoDeadline);
  });
  co_await copies.changed().WaitUntil(
      [&] { return copies.CountValues() >= kZonalQuorum || copies.IsFinished(); });
  co_return copies.CountValues() >= kZonalQuorum;
}

void ConvertToTwoCopySegments(Cluster& cluster, LogId log) {
  for (size_t index = 0; index < kZonalBucketCount; ++index) {
    ObjectTable& objects = cluster.zonal_buckets().server(index).objects();
    for (const std::string& stored_key : objects.ListKeys()) {
      const std::string key = RemoveSetDirectory(stored_key);
      const Cord body = objects.Get(stored_key)->body;
      if (FindZonalLog(key) == log && RequiresAllCopies(body)) {
        DEED_CHECK(objects.Overwrite(stored_key, ChangeKindToSegment(body)).ok());
        std::ignore = cluster.server().objects().Delete(key);
      }
    }
  }
}

}  // namespace deed::sim
