#pragma once

#include "deed/view.h"
#include "format/token.pb.h"
#include "sim/context.h"

namespace deed::sim {

// S261, S262. Checks `versions`, the listing of the state that a `before` or a `time_ms` has
// selected. `revision` is that of `point`.
void CheckSelectedState(Context& context, const RestoreRequest& request, const RestoreReport& point,
                        const pb::RevisionToken& revision, const VersionMap& versions);

}  // namespace deed::sim
