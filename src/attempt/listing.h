#pragma once

#include <functional>
#include <utility>

#include "attempt/reader.h"
#include "base/errors.h"

namespace deed {

// Calls `visit` for the objects of all pages. `page_timeout` bounds each page. A listed key proves
// that its object existed; an omitted key proves nothing.
inline Task<Status> ListAllObjects(PoolAccess& pool, ListRequest request,
                                   std::function<void(const ListedObject&)> visit,
                                   Duration page_timeout) {
  do {
    DEED_CO_ASSIGN_OR_RETURN(
        ListReply page, co_await ListPage(pool, request, pool.runtime.GetTime() + page_timeout));
    for (const ListedObject& object : page.objects) {
      visit(object);
    }
    request.continuation_token = std::move(page.continuation_token);
  } while (!request.continuation_token.empty());
  co_return Status();
}

}  // namespace deed
