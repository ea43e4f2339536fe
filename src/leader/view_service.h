#pragma once

#include "leader/log_session.h"

namespace deed {

// Opens, renews or releases the view of `request.shard().view()` in one shard, and answers once
// that is proven (S65, S66). The reply has the view, unless a renewal or a release finds none. That
// of an opening is also the reply to a CutRequest. Requires that `session` can append to `shard`.
Task<Result<pb::Reply>> ServeViewRequest(LogSession& session, ShardLeaderPointer shard,
                                         const pb::Request& request, TimePoint deadline);

}  // namespace deed
