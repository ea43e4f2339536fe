#include "gc/index_lookup.h"

#include <algorithm>
#include <vector>

#include "base/errors.h"
#include "gc/index_root.h"
#include "gc/run_format.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// Half of the S3 client's bulk connections, so that a lookup does not delay the node's reads.
constexpr size_t kMaxReadsInFlight = 128;

using Queries = std::span<const std::string_view>;

struct RunRead {
  const pb::Run* run;
  Queries queries;
};

struct BlockRead {
  const pb::Run* run;
  pb::RunMetadata::Block block;
  Queries queries;
};

// Compares as many bytes as both strings have, because either may be a prefix of a key.
int ComparePrefixes(std::string_view a, std::string_view b) {
  return a.substr(0, b.size()).compare(b.substr(0, a.size()));
}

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

bool MayMatch(std::string_view query, const pb::Run& run, const pb::RunMetadata& metadata) {
  return GetGenerationOrZero(query) <= run.max_generation() &&
         (!HasKind(query, ObjectId::Kind::kBlob) || MayContainBlob(metadata, query));
}

Task<Status> PlanBlockReads(RunCache& cache, RunRead read, std::vector<BlockRead>& block_reads,
                            TimePoint deadline) {
  const auto may_match = [&](Queries queries, const pb::RunMetadata& metadata) {
    return std::ranges::any_of(
        queries, [&](std::string_view query) { return MayMatch(query, *read.run, metadata); });
  };
  if (!may_match(read.queries, pb::RunMetadata::default_instance())) {
    co_return Status();
  }
  DEED_CO_ASSIGN_OR_RETURN(const RunCache::MetadataPointer metadata,
                           co_await cache.ReadBlockIndex(*read.run, deadline));
  for (const pb::RunMetadata::Block& block : metadata->blocks()) {
    if (const Queries queries = SelectQueries(read.queries, block); may_match(queries, *metadata)) {
      block_reads.push_back({read.run, block, queries});
    }
  }
  co_await Sleep(cache.runtime(), Duration::zero());
  co_return Status();
}

Task<Status> SearchBlock(RunCache& cache, const BlockRead& read, Queries all_queries,
                         const EntryVisitor& visit, TimePoint deadline) {
  DEED_CO_ASSIGN_OR_RETURN(const RunCache::BlockPointer bytes,
                           co_await cache.ReadBlock(*read.run, read.block, deadline));
  RunCursor cursor(*bytes);
  Queries queries = read.queries;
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
    co_return MakeMalformedRunError(*read.run);
  }
  // Cached blocks need no I/O, so a long lookup would otherwise delay the node's other work.
  co_await Sleep(cache.runtime(), Duration::zero());
  co_return Status();
}

}  // namespace

Task<Status> LookUpEntries(RunCache& cache, const TierList& tiers, Queries queries,
                           EntryVisitor visit, TimePoint deadline) {
  std::vector<RunRead> run_reads;
  for (const pb::Tier& tier : tiers) {
    for (const pb::Run& run : tier.runs()) {
      if (const Queries selected = SelectQueries(queries, run); !selected.empty()) {
        run_reads.push_back({&run, selected});
      }
    }
  }
  std::vector<BlockRead> block_reads;
  DEED_CO_RETURN_IF_ERROR(co_await RunInParallel(
      cache.runtime(), run_reads.size(), kMaxReadsInFlight, [&](size_t index) {
        return PlanBlockReads(cache, run_reads[index], block_reads, deadline);
      }));
  co_return co_await RunInParallel(
      cache.runtime(), block_reads.size(), kMaxReadsInFlight, [&](size_t index) {
        return SearchBlock(cache, block_reads[index], queries, visit, deadline);
      });
}

}  // namespace deed
