#pragma once

#include "catalog/part_table.h"
#include "format/change.h"

namespace deed {

// Fills `change` with the next step of the purge of `table` (S37): the removal of dropped parts, up
// to the one that reaches a limit, or the end of its oldest drop. Requires that it has a drop.
void PlanPurge(const PartTable& table, int max_part_count, size_t max_bytes, Change& change);

}  // namespace deed
