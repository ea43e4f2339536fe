#include "gc/blob_search.h"

#include <algorithm>
#include <cmath>

#include "attempt/reader.h"
#include "gc/index_lookup.h"
#include "gc/index_root.h"
#include "gc/run_format.h"

namespace deed {
namespace {

// The kind and the first bytes of the hash. Only these can be shared with another hash's entry.
constexpr size_t kPositionBytes = 9;
constexpr double kMarginStandardDeviations = 4.5;
constexpr double kMinMarginEntryCount = 32;

// Hashes are uniform, so the rank of one among those of a run has a binomial distribution.
ByteRange EstimateRange(const pb::Run& run, std::string_view prefix) {
  const auto get_position = [](std::string_view key) {
    return static_cast<double>(ParseBigEndian(key.substr(1, kPositionBytes - 1)));
  };
  const double first = get_position(run.lower_bound());
  const double fraction = std::clamp(
      (get_position(prefix) - first) / std::max(1.0, get_position(run.upper_bound()) - first), 0.0,
      1.0);
  const auto count = static_cast<double>(run.entry_count());
  const auto size = static_cast<double>(run.payload_size());
  const double margin = (kMarginStandardDeviations * std::sqrt(count * fraction * (1 - fraction)) +
                         kMinMarginEntryCount) /
                        count;
  const auto begin = static_cast<uint64_t>(size * std::max(0.0, fraction - margin));
  const auto end = static_cast<uint64_t>(std::ceil(size * std::min(1.0, fraction + margin)));
  return {begin, end - begin};
}

// Decides most misses with one request and no metadata. The bytes are not verified, so a match
// proves nothing.
Task<Result<bool>> ProbeRun(PoolAccess& pool, const pb::Run& run, std::string_view prefix,
                            TimePoint deadline) {
  GetRequest request{GetCollectorKey(run.object()), EstimateRange(run, prefix),
                     TrafficClass::kBulk};
  const auto accept = [](const GetReply&) { return Status(); };
  DEED_CO_ASSIGN_OR_RETURN(GetReply reply,
                           co_await ReadVerified(pool, std::move(request), accept, deadline));
  co_return std::string(reply.body).contains(prefix.substr(kPositionBytes));
}

}  // namespace

Task<Status> SearchRunForBlob(RunCache& cache, const pb::Run& run, std::string_view prefix,
                              std::map<std::string, IndexValue>& sums, TimePoint deadline) {
  if (run.lacks_filter() && HasKind(run.lower_bound(), ObjectId::Kind::kBlob) &&
      HasKind(run.upper_bound(), ObjectId::Kind::kBlob)) {
    const Result<bool> may_match = co_await ProbeRun(cache.pool(), run, prefix, deadline);
    if (!may_match.ok() || !*may_match) {
      co_return may_match.status();
    }
  }
  const EntryVisitor add = [&](size_t, const IndexEntry& entry) {
    sums[entry.object_id] += entry.value;
  };
  co_return co_await LookUpInRun(cache, run, {&prefix, 1}, add, deadline);
}

}  // namespace deed
