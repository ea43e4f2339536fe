#include "gc/index_lookup.h"

#include <algorithm>
#include <vector>

#include "gc/index_root.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Together half of the S3 client's bulk connections, so that a lookup does not delay other reads.
constexpr size_t kMaxRunLookupsInFlight = 16;
constexpr size_t kMaxBlocksInFlight = 8;

// Returns the queries that may match a key of a run or a block.
template <typename KeyRange>
Queries SelectQueries(Queries queries, const KeyRange& range) {
  const auto begin = std::ranges::partition_point(queries, [&](std::string_view query) {
    return ComparePrefixes(query, range.lower_bound()) < 0;
  });
  const auto end = std::partition_point(begin, queries.end(), [&](std::string_view query) {
    return ComparePrefixes(query, range.upper_bound()) <= 0;
  });
  return {begin, end};
}

Task<Status> SearchBlock(RunCache& cache, const pb::Run& run, const pb::RunMetadata::Block& block,
                         Queries all_queries, const EntryVisitor& visit, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const Chunk bytes, co_await cache.ReadBlock(run, block, deadline));
  RunCursor cursor(*bytes);
  // S17: the entries below the bound were merged, and their objects may be deleted.
  cursor.SkipBelow(run.lower_bound());
  Queries queries = SelectQueries(all_queries, block);
  while (!queries.empty() && cursor.Advance()) {
    const std::string& key = cursor.entry().object_id;
    while (!queries.empty() && ComparePrefixes(queries.front(), key) < 0) {
      queries = queries.subspan(1);
    }
    if (!queries.empty() && key.starts_with(queries.front())) {
      visit(queries.data() - all_queries.data(), cursor.entry());
    }
  }
  if (cursor.is_malformed()) {
    co_return MakeMalformedRunError(run);
  }
  // Cached blocks need no I/O, so a long lookup would otherwise delay the node's other work.
  co_await Sleep(cache.runtime(), Duration::zero());
  co_return Status();
}

}  // namespace

Task<Status> LookUpInRun(RunCache& cache, const pb::Run& run, Queries queries,
                         const EntryVisitor& visit, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const RunCache::MetadataPointer metadata,
                           co_await cache.ReadBlockIndex(run, deadline));
  const auto may_match = [&](std::string_view query) {
    return query.size() != kBlobPrefixBytes || MayContainBlob(*metadata, query);
  };
  const Queries selected = SelectQueries(queries, run);
  if (std::ranges::none_of(selected, may_match)) {
    co_return Status();
  }
  std::vector<const pb::RunMetadata::Block*> blocks;
  for (const pb::RunMetadata::Block& block : metadata->blocks()) {
    if (!SelectQueries(selected, block).empty()) {
      blocks.push_back(&block);
    }
  }
  co_return co_await RunInParallel(
      cache.runtime(), blocks.size(), kMaxBlocksInFlight, [&](size_t index) {
        return SearchBlock(cache, run, *blocks[index], queries, visit, deadline);
      });
}

Task<Status> LookUpEntries(RunCache& cache, const pb::IndexRoot& root, Queries queries,
                           EntryVisitor visit, TimePoint deadline) {
  std::vector<const pb::Run*> runs;
  const auto select = [&](const pb::Tier& tier) {
    for (const pb::Run& run : tier.runs()) {
      if (!SelectQueries(queries, run).empty()) {
        runs.push_back(&run);
      }
    }
  };
  select(root.base());
  std::ranges::for_each(root.tiers(), select);
  co_return co_await RunInParallel(
      cache.runtime(), runs.size(), kMaxRunLookupsInFlight,
      [&](size_t index) { return LookUpInRun(cache, *runs[index], queries, visit, deadline); });
}

}  // namespace deed
