#pragma once

#include <cstddef>
#include <vector>

#include "cli/backup/destination.h"
#include "cli/backup/namespace_plan.h"

namespace deed {

// Applies `plans`, whose added parts must be staged. Each namespace changes in one transaction,
// which it shares with others if they fit. None changes before all transactions are prepared,
// and stored if there are several.
Status SwitchNamespaces(const Destination& destination, const std::vector<NamespacePlan>& plans,
                        size_t thread_count);

}  // namespace deed
