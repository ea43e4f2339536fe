#pragma once

#include <functional>
#include <string>
#include <vector>

#include "format/fsck.pb.h"
#include "fsck/fsck_context.h"

namespace deed {

using PageVisitor = std::function<Task<Status>(std::vector<ListedObject>)>;

// Calls `visit` for each page that remains of `range`, and then advances `range`. A large
// listing is split into up to 256 concurrent ones. Keys that share two digits are visited in order.
Task<Status> ListInParallel(FsckContext& context, pb::ListingRange& range, PageVisitor visit);

}  // namespace deed
