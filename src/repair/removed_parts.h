// Keeps the parts that a divided transaction has removed (S108).
#pragma once

#include <string>
#include <vector>

#include "format/serialized_part.h"
#include "repair/repair_context.h"

namespace deed {

inline constexpr const char* kLostNamespace = ".deed-lost";

struct UnboundPart {
  std::string namespace_name;
  PartPointer part;
};

// Publishes a copy of each part whose bytes are still stored in kLostNamespace, which must be
// readable, and lists that as an action. It copies the bytes, because a collector may have
// condemned them, and they must then get no new reference (S17).
Task<Status> CopyRemovedParts(RepairContext& context, std::vector<UnboundPart> parts);

}  // namespace deed
