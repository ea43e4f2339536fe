#pragma once

#include "catalog/namespace_state.h"
#include "format/peer.pb.h"

namespace deed {

// Returns the shard's map, and the views or the earlier position that `query` asks for. The reply
// has no position if the shard has forgotten it.
pb::Reply AnswerViewQuery(const NamespaceState& state, const pb::ViewQuery& query);

}  // namespace deed
