#include "pool/namespace_listing.h"

#include <utility>

#include "attempt/reader.h"
#include "deed/limits.h"
#include "format/keys.h"
#include "format/shard_name.h"

namespace deed {

Task<Result<NamespacePage>> ListBoundNamespaces(PoolAccess& pool, ListOptions options,
                                                TimePoint deadline) {
  NamespacePage page;
  if (options.prefix.size() > kMaxNamespaceBytes) {
    co_return page;
  }
  ListRequest request{.prefix = GetBindingKeyPrefix(options.prefix)};
  if (!options.start_after.empty()) {
    request.start_after = GetBindingKey(options.start_after.substr(0, kMaxNamespaceBytes));
  }
  do {
    DEED_CO_ASSIGN_OR_RETURN(ListReply reply, co_await ListPage(pool, request, deadline));
    for (const ListedObject& object : reply.objects) {
      std::optional<std::string> name = ParseBindingKey(object.key);
      if (!name || GetShardNumber(*name) != 0) {
        continue;
      }
      if (page.namespace_names.size() == options.limit) {
        page.is_truncated = true;
        co_return page;
      }
      page.namespace_names.push_back(std::move(*name));
    }
    request.continuation_token = std::move(reply.continuation_token);
  } while (!request.continuation_token.empty());
  co_return page;
}

}  // namespace deed
