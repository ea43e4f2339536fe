#pragma once

#include <functional>
#include <string>
#include <vector>

#include "fsck/fsck_context.h"

namespace deed {

using PageVisitor = std::function<Task<Status>(const std::vector<ListedObject>&)>;

// Calls `visit` for each page of the keys that continue `prefix` with hexadecimal digits. A large
// listing is split into up to 256 concurrent ones. Keys that share two digits are visited in order.
Task<Status> ListInParallel(FsckContext& context, std::string prefix, PageVisitor visit);

}  // namespace deed
