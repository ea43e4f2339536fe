#pragma once

#include "cli/client.h"

namespace deed {

// Adds to the `outcome` of a committed `drop` what it has removed, and the command that undoes it.
// It omits what the namespace's history does not show.
void AddUndoReport(const CommonOptions& options, Client& client, const Drop& drop, Json& outcome);

}  // namespace deed
