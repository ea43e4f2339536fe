#pragma once

#include <vector>

#include "backup/destination.h"
#include "backup/namespace_plan.h"

namespace deed {

// Applies `plans`, whose added parts must be staged. Each namespace changes in one transaction,
// which it shares with others if they fit. None changes before all transactions are prepared,
// and stored if there are several. `report` describes the new state to a recovery.
Task<Status> SwitchNamespaces(const Destination& destination,
                              const std::vector<NamespacePlan>& plans, std::string report,
                              const BackupOptions& options);

}  // namespace deed
