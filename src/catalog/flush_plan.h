// The steps of a flush that perform no I/O (S113).
#pragma once

#include <vector>

#include "catalog/part_table.h"
#include "format/change.h"

namespace deed {

// Returns the first resident entries that a run may hold, up to the one that reaches `max_bytes`.
std::vector<CatalogEntry> CaptureFlushEntries(const PartTable& table, size_t max_bytes);

// Makes `change` replace the `captured` entries by `runs`, which hold them. The entries that have
// changed since the capture stay resident. Returns false if they are too many for one change.
// Requires that no other flush and no split has changed `table` since the capture.
bool PlanFlush(const PartTable& table, std::span<const CatalogEntry> captured,
               std::vector<pb::CatalogRun> runs, Change& change);

}  // namespace deed
