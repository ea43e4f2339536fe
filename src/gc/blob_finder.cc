#include "gc/blob_finder.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "attempt/reader.h"
#include "attempt/register.h"
#include "format/keys.h"
#include "gc/blob_search.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

constexpr Duration kLoadTimeout = 5s;
constexpr size_t kMaxRunsInFlight = 256;
// The rest holds the filters of a small base, and blocks.
constexpr size_t kCacheBytesPerTierByte = 3;

// Returns the index of the oldest tier that is searched.
int FindFirstTier(const pb::IndexRoot& root, size_t cache_bytes) {
  // In formats 1 and 2, a deleted blob may keep entries that cancel, so all must be summed.
  if (!root.has_base()) {
    return 0;
  }
  size_t size = 0;
  for (int index = root.tiers_size(); index > 0; --index) {
    for (const pb::Run& run : root.tiers(index - 1).runs()) {
      size += HasKind(run.lower_bound(), ObjectId::Kind::kBlob) ? RunCache::EstimateSearchBytes(run)
                                                                : 0;
    }
    if (size * kCacheBytesPerTierByte > cache_bytes) {
      return index;
    }
  }
  return 0;
}

}  // namespace

BlobFinder::BlobFinder(PoolAccess& pool, size_t cache_bytes)
    : pool_(pool),
      cache_bytes_(cache_bytes),
      cache_(pool, cache_bytes),
      loader_(pool.runtime, [this] { return LoadRoot(); }) {}

Task<std::optional<ObjectId>> BlobFinder::FindBlob(Sha256Digest hash, Epoch round,
                                                   TimePoint deadline) {
  if (round > loaded_round_ && !(co_await loader_.Run(deadline)).ok()) {
    co_return std::nullopt;
  }
  const IndexRootPointer root = root_;
  if (root == nullptr || root->round() != round) {
    co_return std::nullopt;
  }
  const std::string prefix = ObjectId::ForBlob(hash, 0).encoded().substr(0, kBlobPrefixBytes);
  const std::vector<const pb::Run*> runs = SelectRuns(*root, prefix);
  std::map<std::string, IndexValue> sums;
  const auto search = [&](size_t index) {
    return SearchRunForBlob(cache_, *runs[index], prefix, sums, deadline);
  };
  if (!(co_await RunInParallel(pool_.runtime, runs.size(), kMaxRunsInFlight, search)).ok()) {
    pool_.runtime.Count<"gc.failed_blob_lookups">();
    co_return std::nullopt;
  }
  // A blob is held before it is written, so only a span or its trailer proves that it exists.
  for (const auto& [object_id, sum] : std::views::reverse(sums)) {
    const std::optional<ObjectId> id = ObjectId::Decode(object_id);
    if (sum.referenced_bytes > 0) {
      co_return id;
    }
    if (id && sum.count > 0 &&
        (co_await ReadMetadata(pool_, id->ToKey(), deadline, kTrailerBytes)).ok()) {
      co_return id;
    }
  }
  co_return std::nullopt;
}

std::vector<const pb::Run*> BlobFinder::SelectRuns(const pb::IndexRoot& root,
                                                   std::string_view prefix) const {
  std::vector<const pb::Run*> runs;
  const auto select = [&](const pb::Tier& tier) {
    auto run = std::partition_point(
        tier.runs().begin(), tier.runs().end(),
        [&](const pb::Run& run) { return ComparePrefixes(run.upper_bound(), prefix) < 0; });
    for (; run != tier.runs().end() && ComparePrefixes(run->lower_bound(), prefix) <= 0; ++run) {
      runs.push_back(&*run);
    }
  };
  select(root.base());
  std::for_each(root.tiers().begin() + first_tier_index_, root.tiers().end(), select);
  return runs;
}

// Loads the index that belongs to the newest announced round.
Task<Status> BlobFinder::LoadRoot() {
  const TimePoint deadline = pool_.runtime.GetTime() + kLoadTimeout;
  DEED_CO_ASSIGN_OR_RETURN(
      const Revision<pb::CollectorState> revision,
      co_await ReadRegister<pb::CollectorState>(pool_, kCollectorStateKey, deadline));
  const pb::CollectorState& state = revision.value;
  announced_round_ = state.announced_round();
  if (state.announced_round() <= loaded_round_ + 1) {
    co_return Status();
  }
  IndexRootPointer root;
  if (state.stop_reason().empty()) {
    const bool is_committed = state.committed_round() == state.announced_round();
    DEED_CO_ASSIGN_OR_RETURN(
        root, co_await ReadIndexRoot(pool_, is_committed ? state.previous_index() : state.index(),
                                     deadline));
    cache_.RetainRuns(*root);
    first_tier_index_ = FindFirstTier(*root, cache_bytes_);
  }
  loaded_round_ = state.announced_round() - 1;
  root_ = std::move(root);
  co_return Status();
}

}  // namespace deed
