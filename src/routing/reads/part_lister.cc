#include "routing/reads/part_lister.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <utility>

#include "catalog/token_codec.h"
#include "format/shard_name.h"
#include "routing/reads/part_decoder.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr size_t kMaxSegmentsInFlight = 32;
constexpr size_t kMaxShardsInFlight = 16;
// Estimates of the memory besides the bytes of the parts.
constexpr uint64_t kBytesPerCacheEntry = 256;
constexpr uint64_t kBytesPerCachedPart = 32;

// Returns a number of the `part_count` names of a page that a shard exceeds very rarely.
uint64_t GetMaxShare(uint64_t part_count, int shard_count) {
  constexpr double kDeviationCount = 5;
  const double mean = static_cast<double>(part_count) / std::max(shard_count, 1);
  return static_cast<uint64_t>(mean + kDeviationCount * std::sqrt(mean)) + 2;
}

}  // namespace

void SetPageTokens(const TokenCodec& codec, pb::Request::List list,
                   const pb::RevisionToken& revision, PartPage& page) {
  page.revision = codec.EncodeRevision(revision);
  if (page.is_truncated) {
    list.set_start_after(std::max(page.parts.empty() ? "" : page.parts.back().name,
                                  page.common_prefixes.empty() ? "" : page.common_prefixes.back()));
    page.next_page_token = codec.EncodePageToken(list, revision);
  }
}

PartLister::PartLister(Runtime& runtime, std::string pool_id, const RoutingTuning& tuning,
                       NamespaceReader& reader, ShardedReader& shards)
    : runtime_(runtime),
      pool_id_(std::move(pool_id)),
      tuning_(tuning),
      reader_(reader),
      shards_(shards) {}

Task<Result<PartPage>> PartLister::ListPage(std::string namespace_name, ListOptions options,
                                            TimePoint deadline) {
  const TokenCodec codec(pool_id_, namespace_name);
  pb::RevisionToken revision;
  DEED_CO_ASSIGN_OR_RETURN(const pb::Request::List list, codec.DecodeOptions(options, revision));
  const bool is_first_page = revision.shards().empty();
  Result<pb::Reply> result = co_await ReadAllShards(namespace_name, list, revision, deadline);
  // A cut can expire before its first page is read, such as when a leader resolves one of its
  // tries.
  while (is_first_page && result.code() == StatusCode::kExpired && !revision.shards().empty()) {
    if (runtime_.GetTime() >= deadline) {
      co_return MakeError(StatusCode::kUnavailable, "timeout before the first page of the listing");
    }
    revision.Clear();
    result = co_await ReadAllShards(namespace_name, list, revision, deadline);
  }
  DEED_CO_ASSIGN_OR_RETURN(const pb::Reply reply, std::move(result));
  PartPage page{
      .is_truncated = reply.is_truncated(),
      .common_prefixes = {reply.common_prefixes().begin(), reply.common_prefixes().end()}};
  page.parts.reserve(reply.parts().size());
  for (const pb::Part& part : reply.parts()) {
    page.parts.push_back(GetPartInfo(part, list.includes_attributes()));
  }
  SetPageTokens(codec, list, revision, page);
  co_return page;
}

Task<Result<pb::Reply>> PartLister::ReadAllShards(const std::string& namespace_name,
                                                  const pb::Request::List& list,
                                                  pb::RevisionToken& revision, TimePoint deadline) {
  if (revision.shards().empty() && shards_.MayHaveOneShard(namespace_name)) {
    pb::Request::List root_list = list;
    Result<pb::Reply> page = co_await ReadPage(namespace_name, root_list, revision, deadline);
    if (root_list.has_position()) {
      *revision.add_shards()->mutable_position() = root_list.position();
      co_return page;
    }
  }
  if (revision.shards().empty()) {
    DEED_CO_ASSIGN_OR_RETURN(revision, co_await shards_.FindCut(namespace_name, deadline));
  }
  // Each shard usually has an equal share of the names of a page, but all of its common prefixes.
  const uint64_t share = GetMaxShare(list.limit(), revision.shards_size());
  if (share < list.limit() && list.delimiter().empty()) {
    DEED_CO_ASSIGN_OR_RETURN(
        MergedPage merged,
        co_await MergeShardPages(namespace_name, list, share, revision, deadline));
    const auto& parts = merged.page.parts();
    if (!merged.end_name || (std::cmp_equal(parts.size(), list.limit()) &&
                             parts.rbegin()->name() <= *merged.end_name)) {
      co_return std::move(merged.page);
    }
    runtime_.Count<"node.uneven_listing_pages">();
  }
  DEED_CO_ASSIGN_OR_RETURN(
      MergedPage merged,
      co_await MergeShardPages(namespace_name, list, list.limit(), revision, deadline));
  co_return std::move(merged.page);
}

Task<Result<PartLister::MergedPage>> PartLister::MergeShardPages(const std::string& namespace_name,
                                                                 const pb::Request::List& list,
                                                                 uint64_t shard_limit,
                                                                 const pb::RevisionToken& revision,
                                                                 TimePoint deadline) {
  std::optional<pb::Reply> page;
  std::optional<std::string> end_name;
  const auto read = [&](size_t index) -> Task<Status> {
    const pb::RevisionToken::Shard& shard = revision.shards(static_cast<int>(index));
    const std::string shard_name = GetShardName(namespace_name, shard.id());
    pb::Request::List shard_list = list;
    shard_list.set_limit(shard_limit);
    *shard_list.mutable_position() = shard.position();
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply,
                             co_await ReadPage(shard_name, shard_list, revision, deadline));
    if (reply.is_truncated()) {
      const std::string name = reply.parts().empty() ? "" : reply.parts().rbegin()->name();
      end_name = std::min(name, end_name.value_or(name));
    }
    if (page) {
      page->MergeFrom(reply);
      NormalizePage(list.limit(), *page);
    } else {
      page = std::move(reply);
    }
    co_return Status();
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, revision.shards_size(), kMaxShardsInFlight, read));
  co_return MergedPage{std::move(page).value_or(pb::Reply()), std::move(end_name)};
}

Task<Result<pb::Reply>> PartLister::ReadPage(const std::string& namespace_name,
                                             pb::Request::List& list,
                                             const pb::RevisionToken& revision,
                                             TimePoint deadline) {
  pb::Request request;
  request.set_namespace_name(namespace_name);
  *request.mutable_committed_try_ids() = revision.unresolved_try_ids();
  pb::Request::List& scan = *request.mutable_list() = list;
  scan.set_max_skipped_count(tuning_.max_skipped_part_count);
  pb::Reply page;
  RemovedEntries removed(list);
  while (true) {
    DEED_CO_ASSIGN_OR_RETURN(pb::Reply reply, co_await reader_.Query(request, deadline));
    if (reply.code() != pb::Reply::OK) {
      co_return reply;
    }
    const pb::Reply::Listing& listing = reply.listing();
    *list.mutable_position() = listing.position();  // If it expires, a first page starts again.
    DEED_CO_RETURN_IF_ERROR(co_await AddRemovedParts(namespace_name, listing, removed, deadline));
    scan.set_limit(scan.limit() - reply.parts().size() - reply.common_prefixes().size());
    if (page.parts().empty()) {
      page.mutable_parts()->Swap(reply.mutable_parts());
    } else {
      page.mutable_parts()->MergeFrom(reply.parts());
    }
    page.mutable_common_prefixes()->MergeFrom(reply.common_prefixes());
    if (!listing.has_scan_end() || removed.IsFullAt(listing.scan_end())) {
      page.set_is_truncated(reply.is_truncated());
      removed.MergeInto(page);
      co_return page;
    }
    runtime_.Count<"node.listing_scans_continued">();
    scan.set_scan_after(listing.scan_end());
    *scan.mutable_position() = listing.position();  // Also a first page skips removed names.
    co_await Sleep(runtime_, Duration::zero());     // A local leader answers without suspending.
    if (runtime_.GetTime() >= deadline) {
      co_return MakeError(StatusCode::kUnavailable,
                          "timeout while skipping parts that are newer than the revision");
    }
  }
}

Task<Status> PartLister::AddRemovedParts(const std::string& namespace_name,
                                         const pb::Reply::Listing& listing, RemovedEntries& entries,
                                         TimePoint deadline) {
  runtime_.Count<"node.listed_recent_removals">(listing.removed_parts().size());
  for (const pb::Part& part : listing.removed_parts()) {
    entries.Add(SerializePart(part));
  }
  std::vector<const pb::ReplacedVersions*> small_removals;
  std::vector<const pb::ReplacedVersions*> large_removals;
  for (const pb::ReplacedVersions& versions : listing.removal_segments()) {
    (versions.last_name().empty() ? small_removals : large_removals).push_back(&versions);
  }
  std::set<std::pair<uint64_t, uint64_t>> added_slots;
  const auto add = [&](const pb::ReplacedVersions* versions) -> Task<Status> {
    if (!added_slots.emplace(versions->log_id(), versions->sequence()).second) {
      co_return Status();
    }
    co_return co_await AddSegment(
        {namespace_name, listing.position().index(), versions->log_id(), versions->sequence()},
        entries, deadline);
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(runtime_, small_removals.size(), kMaxSegmentsInFlight,
                             [&](size_t index) { return add(small_removals[index]); }));
  // A drop may fill hundreds of segments, of which a page needs the first one or two.
  std::ranges::sort(large_removals, {}, &pb::ReplacedVersions::first_name);
  for (const pb::ReplacedVersions* versions : large_removals) {
    if (entries.NeedsRange(versions->first_name(), versions->last_name())) {
      DEED_CO_RETURN_IF_ERROR(co_await add(versions));
    }
  }
  co_return Status();
}

Task<Status> PartLister::AddSegment(CacheKey key, RemovedEntries& entries, TimePoint deadline) {
  const auto add = [&](const PartPointer& part) { entries.Add(part); };
  EvictCacheEntries();
  if (const auto cached = cache_.find(key); cached != cache_.end()) {
    std::ranges::for_each(cached->second.parts, add);
    co_return Status();
  }
  const auto& [namespace_name, index, log_id, sequence] = key;
  const auto select = [index](const pb::Change& change, const pb::Part& part) {
    return std::max(part.version().index(), part.version().bound_index()) <= index &&
                   change.last_index() > index
               ? SummarizePart(*SerializePart(part))
               : nullptr;
  };
  runtime_.Count<"node.listing_segments_read">();
  DEED_CO_ASSIGN_OR_RETURN(
      std::vector<PartPointer> parts,
      co_await reader_.ReadRemovedParts(namespace_name, {log_id}, sequence, select, deadline));
  std::ranges::for_each(parts, add);
  AddToCache(std::move(key), std::move(parts));
  co_return Status();
}

void PartLister::AddToCache(CacheKey key, std::vector<PartPointer> parts) {
  uint64_t size_bytes = kBytesPerCacheEntry + std::get<std::string>(key).size();
  for (const PartPointer& part : parts) {
    size_bytes += kBytesPerCachedPart + part->bytes().size();
  }
  if (const auto [entry, is_new] =
          cache_.try_emplace(std::move(key), std::move(parts), size_bytes, runtime_.GetTime());
      is_new) {
    insertion_order_.push_back(entry);
    cache_bytes_ += size_bytes;
  }
  EvictCacheEntries();
}

void PartLister::EvictCacheEntries() {
  constexpr Duration kMaxAge = 5s;  // S35: an erasure may have deleted the segment.
  for (; !insertion_order_.empty() &&
         (cache_bytes_ > tuning_.listing_cache_bytes ||
          runtime_.GetTime() - insertion_order_.front()->second.read_time > kMaxAge);
       insertion_order_.pop_front()) {
    cache_bytes_ -= insertion_order_.front()->second.size_bytes;
    cache_.erase(insertion_order_.front());
  }
}

}  // namespace deed
