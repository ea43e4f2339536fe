#include "server/scoped_listing.h"

#include <utility>

#include "base/errors.h"

namespace deed {

Task<Result<NamespacePage>> ListReadableNamespaces(NodeService& service, const AccessScope& scope,
                                                   ListOptions options, MemoryReservation& memory,
                                                   TimePoint deadline) {
  NamespacePage result;
  const std::string start_after = options.start_after;
  for (const NamespacePattern& pattern : scope.GetReadablePatterns(options.prefix)) {
    options.prefix = pattern.text;
    options.start_after = start_after;
    for (bool is_truncated = true; is_truncated;) {
      DEED_CO_ASSIGN_OR_RETURN(NamespacePage page,
                               co_await service.ListNamespaces(options, memory, deadline));
      for (std::string& name : page.namespace_names) {
        options.start_after = name;
        if (!pattern.Matches(name) || !scope.Permits(Permission::kRead, name)) {
          continue;
        }
        if (result.namespace_names.size() == options.limit) {
          result.is_truncated = true;
          co_return result;
        }
        result.namespace_names.push_back(std::move(name));
      }
      // An exact name is the first with its prefix.
      is_truncated = page.is_truncated && !pattern.is_exact;
      if (is_truncated && result.namespace_names.size() == options.limit) {
        result.is_truncated = true;
        co_return result;
      }
    }
  }
  co_return result;
}

}  // namespace deed
