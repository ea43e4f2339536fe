// Finds, for each added part, a part of the destination from which its copy can take files instead
// of transferring them. The choice is only a hint, since the staging compares the manifests (S160).
#pragma once

#include <vector>

#include "backup/destination.h"
#include "backup/namespace_plan.h"

namespace deed {

// Sets AddedPart::base to a stored part, or to the staged name of an added part that has no base of
// its own. A base has the same manifest id, or one of the largest files of a large part.
Task<Status> SelectBaseParts(const NodeClient& source, const Destination& destination,
                             std::vector<NamespacePlan>& plans, const BackupOptions& options);

}  // namespace deed
