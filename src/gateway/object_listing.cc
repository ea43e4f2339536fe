#include "gateway/object_listing.h"

#include <absl/strings/numbers.h>

#include <utility>

#include "base/errors.h"
#include "s3_server/s3_error.h"

namespace deed {
namespace {

constexpr char kTimeSeparator = '.';

// Removes the time from `revision`. Returns 0 if it has none.
uint64_t TakeStartTimeMs(std::string& revision) {
  const size_t offset = revision.find(kTimeSeparator);
  uint64_t time_ms = 0;
  if (offset == std::string::npos || !absl::SimpleAtoi(revision.substr(0, offset), &time_ms)) {
    return 0;
  }
  revision.erase(0, offset + 1);
  return time_ms;
}

}  // namespace

Task<Result<PartPage>> ListBucketPage(PoolClient client, std::string bucket, ListOptions options,
                                      std::chrono::milliseconds retention) {
  const uint64_t now_ms = client.GetCorrectedTimeMs();
  uint64_t start_time_ms = options.revision.empty() ? now_ms : TakeStartTimeMs(options.revision);
  Result<PartPage> page = co_await client.ListParts(bucket, options);
  if (page.code() == StatusCode::kExpired) {
    const Status expiry =
        MakeS3Error(S3ErrorCode::kInvalidArgument, "continuation-token has expired: {}",
                    page.status().message());
    if (client.GetCorrectedTimeMs() < start_time_ms + retention.count()) {
      co_return expiry;
    }
    std::string revision = std::exchange(options.revision, {});
    page = co_await client.ListParts(bucket, std::move(options));
    // This read follows the page, so it covers every change between the two instants.
    DEED_CO_ASSIGN_OR_RETURN(
        const bool may_have_changed,
        co_await client.MayHaveNativeChange(bucket, std::move(revision), start_time_ms));
    if (may_have_changed) {
      co_return expiry;
    }
    start_time_ms = now_ms;
  }
  if (page.ok()) {
    page->revision = fmt::format("{}{}{}", start_time_ms, kTimeSeparator, page->revision);
  }
  co_return page;
}

}  // namespace deed
