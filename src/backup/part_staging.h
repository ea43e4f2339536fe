// The phase of a backup that copies bytes. It changes no namespace of the backup. It needs no fence
// either, since a staged name determines its content, so any process may stage any part.
#pragma once

#include <vector>

#include "backup/destination.h"
#include "backup/namespace_plan.h"
#include "copy/part_pipeline.h"

namespace deed {

// Copies each added part of `plans` to its staged name, unless an earlier run has, and sets its
// `manifest_bytes`. It binds that name only after it has read the copy back and compared it with
// the source's manifest. It ends early once a later run has claimed the destination.
Task<Result<CopyReport>> StageParts(const NodeClient& source, const Destination& destination,
                                    std::vector<NamespacePlan>& plans, PipelineOptions options);

}  // namespace deed
