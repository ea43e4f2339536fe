#pragma once

#include <string>

#include "fsck/fsck_context.h"
#include "replica/replica_loader.h"

namespace deed {

FsckProblem DescribeLostReceipts(const std::string& namespace_name, const pb::ReceiptRun& run,
                                 const std::string& cause);

// Reads every receipt run of the namespace that `loader` has loaded, and reports the corrupt ones.
// The trace reports those that are missing.
Task<Status> VerifyReceiptRuns(FsckContext& context, const ReplicaLoader& loader,
                               std::string namespace_name);

}  // namespace deed
