// The dropped parts that a view or the undo of their drop contains before the purge (S37, S65).
#pragma once

#include <vector>

#include "catalog/part_table.h"

namespace deed {

// Gives each such part of `parts`, which are from `table`, the name under which the purge will
// retain it. Omits the other dropped parts, which nothing can read.
std::vector<PartPointer> RetainDroppedParts(const PartTable& table, std::vector<PartPointer> parts);

}  // namespace deed
