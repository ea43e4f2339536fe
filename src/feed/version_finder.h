#pragma once

#include <optional>
#include <string>
#include <vector>

#include "deed/resolves.h"
#include "feed/follower_lister.h"

namespace deed {

// Returns the version that each name of `request` has at its `revision`, or nullopt if the name is
// absent there. Names that are close in order share a page of the listing.
Task<Result<std::vector<std::optional<std::string>>>> FindVersions(Runtime& runtime,
                                                                   FollowerLister& lister,
                                                                   const ResolveRequest& request,
                                                                   TimePoint deadline);

}  // namespace deed
