#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "format/peer.pb.h"

namespace deed {

// Returns the part names that planning `operation` reads in a namespace, or nullopt for all.
std::optional<std::vector<std::string>> GetUsedNames(const pb::Operation& operation,
                                                     std::string_view namespace_name);

// Returns true if another mutation than a drop unbinds a name that has the prefix of `drop`. The
// view of `drop` then has a part that may have moved to another namespace (S175).
bool UnbindsNameBesideDrop(const pb::Operation& operation, const pb::Mutation& drop);

}  // namespace deed
