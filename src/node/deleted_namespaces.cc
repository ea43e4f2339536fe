#include "node/deleted_namespaces.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/names.h"
#include "catalog/properties.h"
#include "deed/limits.h"
#include "node/node_components.h"
#include "pool/namespace_listing.h"
#include "pool/unwritten_markers.h"
#include "runtime/combinators.h"

namespace deed {
namespace {

// A small page must not pass a long run of deleted names one round trip at a time.
constexpr size_t kMinRefillNameCount = 1000;
constexpr size_t kMaxPositionReadsInFlight = 64;

// What remains for the position reads of one page. Each may have to load a namespace.
struct PositionReadBudget {
  size_t read_count = 1000;
  Duration duration = 3s;
};

// Removes the deleted ones from the sorted `names`.
Task<Status> RemoveDeletedNames(NodeComponents& node, std::vector<std::string>& names,
                                TimePoint deadline) {
  std::set<std::string> hidden_names{kDeletionNamespace};
  ListOptions options{.start_after = names.front().substr(0, names.front().size() - 1),
                      .limit = kMaxListLimit};
  for (bool is_truncated = true; is_truncated && options.start_after < names.back();) {
    DEED_CO_ASSIGN_OR_RETURN(const PartPage page,
                             co_await node.lister.ListPage(kDeletionNamespace, options, deadline));
    for (const PartInfo& part : page.parts) {
      options.start_after = part.name;
      if (std::ranges::binary_search(names, part.name)) {
        hidden_names.insert(part.name);
      }
    }
    is_truncated = page.is_truncated;
  }
  std::erase_if(names, [&](const std::string& name) { return hidden_names.contains(name); });
  co_return Status();
}

// Removes those of `names` that were never written. A namespace that cannot be read within `budget`
// stays.
Task<Status> RemoveUnwrittenNames(NodeComponents& node, const std::set<std::string>& marked_names,
                                  std::vector<std::string>& names, PositionReadBudget& budget,
                                  TimePoint deadline) {
  std::vector<std::string> candidates;
  std::ranges::set_intersection(names, marked_names, std::back_inserter(candidates));
  candidates.resize(std::min(candidates.size(), budget.read_count));
  budget.read_count -= candidates.size();
  const TimePoint read_deadline = node.runtime.GetTime() + budget.duration;
  std::set<std::string> unwritten_names;
  std::vector<std::string> written_names;
  const auto check_failure = [&](const Status& error) {
    return node.runtime.GetTime() < deadline ? node.pool.guard->status() : error;
  };
  const auto check = [&](size_t index) -> Task<Status> {
    if (node.runtime.GetTime() >= read_deadline) {
      co_return Status();
    }
    const Result<ShardDrops> shards =
        co_await node.revisions.ReadDrops(candidates[index], std::min(deadline, read_deadline));
    if (!shards.ok()) {
      co_return check_failure(shards.status());
    }
    if (std::ranges::any_of(shards->fence.indexes(), std::identity())) {
      written_names.push_back(candidates[index]);
      co_return Status();
    }
    // A read already shows the parts and properties of a committed intent, which has no index yet.
    const Result<PartPage> page = co_await node.lister.ListPage(candidates[index], {.limit = 1},
                                                                std::min(deadline, read_deadline));
    if (!page.ok() || !page->parts.empty()) {
      co_return page.ok() ? Status() : check_failure(page.status());
    }
    const Result<pb::Properties> properties = co_await node.sharded_reader.ReadProperties(
        candidates[index], std::min(deadline, read_deadline));
    if (properties.ok() && !DecodeProperties(*properties)) {
      unwritten_names.insert(candidates[index]);
    }
    co_return properties.ok() ? Status() : check_failure(properties.status());
  };
  DEED_CO_RETURN_IF_ERROR(
      co_await RunInParallel(node.runtime, candidates.size(), kMaxPositionReadsInFlight, check));
  budget.duration = read_deadline - node.runtime.GetTime();
  std::erase_if(names, [&](const std::string& name) { return unwritten_names.contains(name); });
  if (!written_names.empty() && node.identity.mode != NodeMode::kReadOnly) {
    co_await DeleteUnwrittenMarkers(node.pool, std::move(written_names), deadline);
  }
  co_return Status();
}

}  // namespace

Task<Result<NamespacePage>> ListUndeletedNamespaces(NodeComponents& node, ListOptions options,
                                                    TimePoint deadline) {
  const size_t limit = options.limit;
  NamespacePage result{.is_truncated = true};
  std::vector<std::string>& names = result.namespace_names;
  PositionReadBudget budget;
  while (result.is_truncated && names.size() < limit) {
    TaskScope scope(node.runtime);
    const auto markers = SpawnFuture(scope, ListUnwrittenMarkers(node.pool, options, deadline));
    DEED_CO_ASSIGN_OR_RETURN(NamespacePage page,
                             co_await ListBoundNamespaces(node.pool, options, deadline));
    result.is_truncated = page.is_truncated;
    if (!page.namespace_names.empty()) {
      options.start_after = page.namespace_names.back();
      options.limit = std::max(limit, kMinRefillNameCount);
      DEED_CO_RETURN_IF_ERROR(co_await RemoveDeletedNames(node, page.namespace_names, deadline));
      DEED_CO_ASSIGN_OR_RETURN(const std::set<std::string> marked_names, co_await markers.Take());
      DEED_CO_RETURN_IF_ERROR(co_await RemoveUnwrittenNames(
          node, marked_names, page.namespace_names, budget, deadline));
      names.insert(names.end(), page.namespace_names.begin(), page.namespace_names.end());
    }
  }
  result.is_truncated = result.is_truncated || names.size() > limit;
  names.resize(std::min(names.size(), limit));
  co_return result;
}

}  // namespace deed
