#include "zonal/zonal_listing.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>
#include <vector>

#include "attempt/reader.h"

namespace deed {
namespace {

constexpr std::string_view kTokenPrefix = "zonal ";
constexpr std::string_view kLogDirectory = "logs/";
constexpr size_t kLogPrefixBytes = kLogDirectory.size() + (2 * sizeof(LogId));
constexpr Duration kPageTimeout = 1s;

// `position` counts the buckets of all sets.
std::string EncodeToken(size_t position, const std::string& bucket_token) {
  return fmt::format("{}{} {}", kTokenPrefix, position, bucket_token);
}

std::string GetDirectory(const std::string& prefix) {
  return prefix.size() >= kLogPrefixBytes ? prefix.substr(0, kLogPrefixBytes) + "/"
                                          : std::string(kLogDirectory);
}

}  // namespace

bool MayCoverSlots(const std::string& prefix) {
  return kLogDirectory.starts_with(prefix) ||
         (prefix.starts_with(kLogDirectory) && !prefix.contains("/checkpoints"));
}

std::string GetFirstZonalToken(const pb::ZonalConfig& config) {
  return config.sets().empty() ? "" : EncodeToken(0, "");
}

bool IsZonalToken(const std::string& continuation_token) {
  return continuation_token.starts_with(kTokenPrefix);
}

Task<Result<ListReply>> ListZonalPage(ZonalStore& store, ListRequest request, TimePoint deadline) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(
      request.continuation_token.substr(kTokenPrefix.size()), absl::MaxSplits(' ', 1));
  const auto count_buckets = [&] { return kZonalBucketCount * store.config().sets().size(); };
  size_t position = 0;
  const bool is_number = absl::SimpleAtoi(fields.first, &position);
  if (position >= count_buckets()) {  // The token is from another process.
    DEED_CO_RETURN_IF_ERROR(co_await store.RefreshConfig(deadline));
  }
  if (!is_number || position >= count_buckets()) {
    co_return ListReply();
  }
  DEED_CO_ASSIGN_OR_RETURN(BucketSet* const set, store.GetSet((position / kZonalBucketCount) + 1));
  ZonalBucket& bucket = *set->buckets.at(position % kZonalBucketCount);
  Result<ListReply> page = ListReply();
  if (!store.IsForgotten(bucket)) {
    page = co_await ListPage(
        bucket.pool(),
        {.prefix = GetDirectory(request.prefix), .continuation_token = fields.second},
        request.waits_for_zonal_buckets
            ? deadline
            : std::min(deadline, set->runtime().GetTime() + kPageTimeout));
  }
  if (!page.ok()) {
    set->runtime().Count<"zonal.skipped_listings">();
    const auto* error = page.status().GetDetail<StoreError>();
    page = ListReply{.skips_zonal_bucket = error == nullptr || error->code != "NoSuchBucket"};
  }
  std::erase_if(page->objects, [&](const ListedObject& object) {
    return !IsZonalSlotKey(object.key) || !object.key.starts_with(request.prefix) ||
           object.key <= request.start_after;
  });
  position += page->continuation_token.empty() ? 1 : 0;
  page->continuation_token =
      position < count_buckets() ? EncodeToken(position, page->continuation_token) : "";
  co_return page;
}

}  // namespace deed
