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

}  // namespace deed
