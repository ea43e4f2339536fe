// Changes of a salvage that has losses, and therefore no runs.
#pragma once

#include <vector>

#include "format/shards.pb.h"
#include "repair/salvage.h"

namespace deed {

// An addition replaces any part with its name. Unlike logged removals, these prove nothing.
Status EditSalvage(Salvage& salvage, const std::vector<PartPointer>& removed,
                   std::vector<PartPointer> added);

// Returns the bound parts with `prefix`, which may be that of internal parts.
std::vector<PartPointer> ListSalvagedParts(const Salvage& salvage, std::string_view prefix);

// Also removes the staged parts of the try.
Status RemoveIntent(Salvage& salvage, uint64_t try_id);

// S74: numbers the transaction of `intent`, as its lost resolution has done.
Status AddPartnerLinks(Salvage& salvage, const pb::Intent& intent);

// Retains each of the dropped `parts` that a view or an undo contains, unless it has a copy (S65).
Status AddRetainedCopies(Salvage& salvage, std::vector<PartPointer> parts);

// Purges the resident dropped parts. After a lost record, their drop may have ended or have been
// detached, or their names may belong to another shard.
Status PurgeDroppedParts(Salvage& salvage);

}  // namespace deed
