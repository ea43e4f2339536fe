#include "gc/blob_finder.h"

#include <array>
#include <map>

#include "attempt/register.h"
#include "format/keys.h"
#include "gc/index_lookup.h"
#include "gc/run_format.h"

namespace deed {
namespace {

constexpr Duration kLoadTimeout = 5s;

}  // namespace

BlobFinder::BlobFinder(PoolAccess& pool, size_t cache_bytes)
    : pool_(pool),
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
  const std::array<std::string_view, 1> queries = {prefix};
  std::map<std::string, IndexValue> sums;
  const auto add = [&](size_t, const IndexEntry& entry) { sums[entry.object_id] += entry.value; };
  if (!(co_await LookUpEntries(cache_, root->tiers(), queries, add, deadline)).ok()) {
    pool_.runtime.Count<"gc.failed_blob_lookups">();
    co_return std::nullopt;
  }
  // A blob is held before it is written, so only the bytes of a span prove that it exists.
  std::optional<ObjectId> newest;
  for (const auto& [object_id, sum] : sums) {
    if (sum.count > 0 && sum.referenced_bytes > 0) {
      newest = ObjectId::Decode(object_id);
    }
  }
  co_return newest;
}

// Loads the index that belongs to the newest announced round.
Task<Status> BlobFinder::LoadRoot() {
  const TimePoint deadline = pool_.runtime.GetTime() + kLoadTimeout;
  DEED_CO_ASSIGN_OR_RETURN(
      const Revision<pb::CollectorState> revision,
      co_await ReadRegister<pb::CollectorState>(pool_, kCollectorStateKey, deadline));
  const pb::CollectorState& state = revision.value;
  if (state.announced_round() <= loaded_round_ + 1) {
    co_return Status();
  }
  IndexRootPointer root;
  if (state.stop_reason().empty()) {
    const bool is_committed = state.committed_round() == state.announced_round();
    DEED_CO_ASSIGN_OR_RETURN(
        root, co_await ReadIndexRoot(pool_, is_committed ? state.previous_index() : state.index(),
                                     deadline));
    cache_.RetainRuns(root->tiers());
  }
  loaded_round_ = state.announced_round() - 1;
  root_ = std::move(root);
  co_return Status();
}

}  // namespace deed
