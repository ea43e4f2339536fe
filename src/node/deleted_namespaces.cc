#include "node/deleted_namespaces.h"

#include <algorithm>
#include <set>
#include <utility>

#include "base/names.h"
#include "deed/limits.h"
#include "node/node_components.h"
#include "pool/namespace_listing.h"

namespace deed {
namespace {

// A small page must not pass a long run of deleted names one round trip at a time.
constexpr size_t kMinRefillNameCount = 1000;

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

}  // namespace

Task<Result<NamespacePage>> ListUndeletedNamespaces(NodeComponents& node, ListOptions options,
                                                    TimePoint deadline) {
  const size_t limit = options.limit;
  NamespacePage result{.is_truncated = true};
  std::vector<std::string>& names = result.namespace_names;
  while (result.is_truncated && names.size() < limit) {
    DEED_CO_ASSIGN_OR_RETURN(NamespacePage page,
                             co_await ListBoundNamespaces(node.pool, options, deadline));
    result.is_truncated = page.is_truncated;
    if (!page.namespace_names.empty()) {
      options.start_after = page.namespace_names.back();
      options.limit = std::max(limit, kMinRefillNameCount);
      DEED_CO_RETURN_IF_ERROR(co_await RemoveDeletedNames(node, page.namespace_names, deadline));
      names.insert(names.end(), page.namespace_names.begin(), page.namespace_names.end());
    }
  }
  result.is_truncated = result.is_truncated || names.size() > limit;
  names.resize(std::min(names.size(), limit));
  co_return result;
}

}  // namespace deed
